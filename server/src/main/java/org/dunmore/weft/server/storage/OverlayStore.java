package org.dunmore.weft.server.storage;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.server.storage.Database.Write;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KeyValueStore} that keeps writes in the heap, in front of a {@link Database}, until its owner has committed
 * them. Without an owner that commits, it never changes the database.
 */
public final class OverlayStore implements KeyValueStore {
    /** The approximate heap cost of one entry besides its key and value. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    /** A page cache takes the heap limit divided by this. */
    private static final int PAGE_CACHE_DIVISOR = 16;

    private static final int LARGE_BATCH_BYTES = 4 << 20;

    private final Database database;
    private final Listener listener;
    private final NavigableMap<byte[], Write> overlay = new TreeMap<>(Arrays::compareUnsigned);
    private long writtenBytes;

    public OverlayStore(Database database) {
        this(database, new Listener() {});
    }

    OverlayStore(Database database, Listener listener) {
        this.database = database;
        this.listener = listener;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Write write = overlay.get(key);
        try {
            return write != null ? write.value() : database.get(key);
        } catch (StorageException e) {
            listener.onReadFailed(e);
            throw e;
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        overlay.put(key, new Write(key, value));
        writtenBytes += ENTRY_OVERHEAD_BYTES + value.length;
        listener.onWritten(ENTRY_OVERHEAD_BYTES + key.length + value.length);
    }

    @Override
    public void delete(byte[] key) {
        overlay.put(key, new Write(key, null));
        writtenBytes += ENTRY_OVERHEAD_BYTES;
        listener.onWritten(ENTRY_OVERHEAD_BYTES + key.length);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
        scanRange(startKey, endKey, true, visitor);
    }

    @Override
    public void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor) {
        scanRange(startKey, endKey, false, visitor);
    }

    @Override
    public void abortWrites(Throwable cause) {
        listener.onAborted(cause);
    }

    @Override
    public PageCache createPageCache() {
        return new PageCache(
                database.createSwapFile(listener::onReadFailed),
                Runtime.getRuntime().maxMemory() / PAGE_CACHE_DIVISOR,
                new SecureRandom().nextLong());
    }

    /** Durably commits the writes of a store that has no other owner. */
    void commitWrites() {
        database.writeBatch(copyWrites(), true);
        overlay.clear();
        writtenBytes = 0;
    }

    @Override
    public void commitWritesIfLarge() {
        if (writtenBytes >= LARGE_BATCH_BYTES) {
            commitWrites();
        }
    }

    /** Returns the latest write of each key that {@link #removeCommitted} has not removed. */
    List<Write> copyWrites() {
        return new ArrayList<>(overlay.values());
    }

    /** Removes writes that the database now holds, and keeps later writes to the same keys. */
    void removeCommitted(List<Write> writes) {
        for (Write write : writes) {
            overlay.remove(write.key(), write);
        }
    }

    private void scanRange(byte[] startKey, byte[] endKey, boolean ascending, Visitor visitor) {
        NavigableMap<byte[], Write> range = overlay.subMap(startKey, true, endKey, false);
        Merge merge =
                new Merge((ascending ? range : range.descendingMap()).values().iterator(), ascending, visitor);
        try {
            database.scan(startKey, endKey, ascending, merge);
        } catch (StorageException e) {
            listener.onReadFailed(e);
            throw e;
        }
        merge.visitRemainingWrites();
    }

    /** What the owner learns about the use of the store. */
    interface Listener {
        default void onWritten(int heapBytes) {}

        default void onReadFailed(StorageException failure) {}

        default void onAborted(Throwable cause) {}
    }

    /** Interleaves the overlay's writes with the database's entries. A write replaces the entry with its key. */
    private static final class Merge implements Visitor {
        private final Iterator<Write> writes;
        private final int direction;
        private final Visitor target;
        private @Nullable Write nextWrite;
        private boolean continuing = true;

        Merge(Iterator<Write> writes, boolean ascending, Visitor target) {
            this.writes = writes;
            this.target = target;
            direction = ascending ? 1 : -1;
            nextWrite = writes.hasNext() ? writes.next() : null;
        }

        @Override
        public boolean visit(byte[] key, byte[] value) {
            while (continuing && nextWrite != null) {
                int order = direction * Arrays.compareUnsigned(nextWrite.key(), key);
                if (order > 0) {
                    break;
                }
                visitWrite(nextWrite);
                if (order == 0) {
                    return continuing;
                }
            }
            continuing = continuing && target.visit(key, value);
            return continuing;
        }

        void visitRemainingWrites() {
            while (continuing && nextWrite != null) {
                visitWrite(nextWrite);
            }
        }

        private void visitWrite(Write write) {
            byte[] value = write.value();
            continuing = value == null || target.visit(write.key(), value);
            nextWrite = writes.hasNext() ? writes.next() : null;
        }
    }
}
