package org.dunmore.weft.core.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.collection.PageCache;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map of byte strings, used from one thread.
 *
 * <p>Reads see all earlier writes at once. The owner of the store commits writes between tasks, atomically and in
 * order, so a crash keeps a prefix of whole tasks. Callers must not modify an array after they pass or receive it, or
 * write during a scan.
 */
public interface KeyValueStore {
    byte @Nullable [] get(byte[] key);

    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** Visits keys from {@code startKey} up to but excluding {@code endKey}, ascending as unsigned bytes. */
    void scan(byte[] startKey, byte[] endKey, Visitor visitor);

    /** Visits the same range as {@link #scan}, descending. */
    void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor);

    /**
     * Reports that {@code cause} has interrupted a change, so that the heap and the uncommitted writes are inconsistent. A
     * store that commits then discards those writes, and its owner reloads. The caller rethrows {@code cause}.
     */
    default void abortWrites(Throwable cause) {}

    /**
     * Commits the writes so far if they take much heap. Only a restartable job may call it, in the first task of the store's
     * owner, because a crash then keeps a part of that task.
     */
    default void commitWritesIfLarge() {}

    /** Returns a new cache for data that is derived from this store, with a swap file on the store's kind of medium. */
    default PageCache createPageCache() {
        return new PageCache(new MemorySwapFile(), PageCache.DEFAULT_MAX_BYTES, 0);
    }

    /** Visits the keys that start with {@code prefix}, ascending. */
    default void scanPrefix(byte[] prefix, Visitor visitor) {
        scan(prefix, createEndKey(prefix), visitor);
    }

    /** Returns the least key above all that start with {@code prefix}. */
    static byte[] createEndKey(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] endKey = Arrays.copyOf(prefix, length);
        endKey[length - 1]++;
        return endKey;
    }

    /** Returns the keys of {@link #scanPrefix}, which it reads in pages. The consumer may write. */
    default Stream<byte[]> streamKeys(byte[] prefix) {
        int pageSize = 1024;
        byte[] endKey = createEndKey(prefix);
        return Stream.iterate(
                        listKeys(prefix, endKey, pageSize),
                        page -> !page.isEmpty(),
                        page -> listKeys(Arrays.copyOf(page.getLast(), page.getLast().length + 1), endKey, pageSize))
                .flatMap(List::stream);
    }

    /** Puts the entries of {@link #scanPrefix} into another store. */
    default void copyPrefix(byte[] prefix, KeyValueStore target) {
        scanPrefix(prefix, (key, value) -> {
            target.put(key, value);
            return true;
        });
    }

    /** Puts all rows of {@code table} into another store, and calls its {@link #commitWritesIfLarge} after each. */
    default void copyTable(Table table, KeyValueStore target) {
        scanPrefix(table.createKey(), (key, value) -> {
            target.put(key, value);
            target.commitWritesIfLarge();
            return true;
        });
    }

    /** Returns the keys of {@link #scanPrefix}. */
    default List<byte[]> listKeys(byte[] prefix) {
        List<byte[]> keys = new ArrayList<>();
        scanPrefix(prefix, (key, _) -> keys.add(key));
        return keys;
    }

    /** Returns the first {@code maxCount} keys in the range of {@link #scan}. */
    default List<byte[]> listKeys(byte[] startKey, byte[] endKey, int maxCount) {
        List<byte[]> keys = new ArrayList<>();
        scan(startKey, endKey, (key, _) -> keys.add(key) && keys.size() < maxCount);
        return keys;
    }

    /** Returns what {@code decoder} makes of the last key and value in the range of {@link #scan}, or null if it is empty. */
    default <T> @Nullable T findLast(byte[] startKey, byte[] endKey, BiFunction<byte[], byte[], T> decoder) {
        List<T> results = new ArrayList<>(1);
        scanBackward(startKey, endKey, (key, value) -> {
            results.add(decoder.apply(key, value));
            return false;
        });
        return results.isEmpty() ? null : results.getFirst();
    }

    /** Receives the entries of a scan. */
    @FunctionalInterface
    interface Visitor {
        /** Returns false to stop the scan. */
        boolean visit(byte[] key, byte[] value);
    }
}
