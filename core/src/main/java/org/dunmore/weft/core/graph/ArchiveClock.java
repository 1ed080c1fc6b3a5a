package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * A hybrid logical clock that tells when an archive last held all chunks of a store. A repair copies only the chunks that are
 * current, so of two stores of one server, the one with the later value has the keys that the archives can resolve.
 */
public record ArchiveClock(KeyValueStore store) {
    private static final byte[] KEY = Table.ARCHIVE_CLOCK.createKey();

    /** Returns 0 for the data of an earlier release. */
    public long getMillis() {
        byte[] value = store.get(KEY);
        return value == null ? 0 : ByteReader.getLong(value, 0);
    }

    /** Advances the clock by at least 1, and to at least {@code minMillis}. */
    public void advanceClock(long minMillis) {
        store.put(
                KEY,
                new ByteWriter().writeLong(Math.max(getMillis() + 1, minMillis)).toByteArray());
    }
}
