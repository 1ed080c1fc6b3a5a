package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * A hybrid logical clock that tells when an archive last held all chunks of a store. A repair copies only the chunks that are
 * current, so of two stores of one server, the one with the later value has the keys that the archives can resolve.
 * A chunk that a restore has kept, although the replaced store had a later value, has a row with its own value.
 */
public record ArchiveClock(KeyValueStore store) {
    private static final byte[] KEY = Table.ARCHIVE_CLOCK.createKey();

    /** Returns 0 for the data of an earlier release. */
    public long getMillis() {
        byte[] value = store.get(KEY);
        return value == null ? 0 : ByteReader.getLong(value, 0);
    }

    long getMillis(ChunkReference reference) {
        byte[] value = store.get(createKey(reference));
        return value == null ? getMillis() : ByteReader.getLong(value, 0);
    }

    /** Records that an archive holds all chunks of the store at {@code wallMillis}. */
    public void confirmChunks(long wallMillis) {
        store.listKeys(KEY).stream().filter(key -> key.length > KEY.length).forEach(store::delete);
        advanceClock(wallMillis);
    }

    /** Takes the value of {@code source} if that is later. Only the chunks that both stores name advance with it. */
    public void mergeClock(ArchiveClock source) {
        long mergedMillis = Math.max(getMillis(), source.getMillis());
        Set<ByteBuffer> sourceKeys = new HashSet<>();
        source.streamReferences().forEach(reference -> sourceKeys.add(ByteBuffer.wrap(reference.key())));
        streamReferences().forEach(reference -> {
            long millis = sourceKeys.contains(ByteBuffer.wrap(reference.key()))
                    ? Math.max(getMillis(reference), source.getMillis(reference))
                    : getMillis(reference);
            if (millis < mergedMillis) {
                store.put(
                        createKey(reference), new ByteWriter().writeLong(millis).toByteArray());
            } else {
                store.delete(createKey(reference));
            }
            store.commitWritesIfLarge();
        });
        if (mergedMillis > getMillis()) {
            advanceClock(mergedMillis);
        }
    }

    private Stream<ChunkReference> streamReferences() {
        return store.streamKeys(Table.EVICTED_CHUNKS.createKey())
                .map(key -> ChunkReference.decodeRow(key, requireNonNull(store.get(key))));
    }

    private static byte[] createKey(ChunkReference reference) {
        return Table.ARCHIVE_CLOCK
                .startKey()
                .writeBytes(reference.computeName())
                .toByteArray();
    }

    /** Advances the clock by at least 1, and to at least {@code minMillis}. */
    void advanceClock(long minMillis) {
        store.put(
                KEY,
                new ByteWriter().writeLong(Math.max(getMillis() + 1, minMillis)).toByteArray());
    }
}
