package org.dunmore.weft.server.storage;

import java.util.UUID;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Names the writes of a store since it last may have lost some. It orders nothing, and only tells a restore whether to warn.
 *
 * @param live false for a finished backup
 */
public record Lineage(String id, boolean live) {
    /** Data format 6 stored a row for each run, with this in place of the end of the live one. */
    private static final long LIVE_MARK = -1;

    static Lineage createLineage() {
        return new Lineage(UUID.randomUUID().toString(), true);
    }

    /** A store of data format 5 or earlier gets an ID that equals no other. */
    static Lineage readFrom(KeyValueStore store) {
        Lineage stored =
                store.findLast(Table.RUNS.createKey(0), Table.RUNS.createKey(Integer.MAX_VALUE), (_, value) -> {
                    ByteReader reader = new ByteReader(value);
                    return new Lineage(reader.readTrustedString(), reader.readLong() == LIVE_MARK);
                });
        return stored != null ? stored : new Lineage(createLineage().id, false);
    }

    public void writeTo(KeyValueStore store) {
        store.listKeys(Table.RUNS.createKey()).forEach(store::delete);
        store.put(
                Table.RUNS.createKey(0),
                new ByteWriter().writeString(id).writeLong(live ? LIVE_MARK : 0).toByteArray());
    }
}
