package org.dunmore.weft.federation.bundle;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The loss ID in each server's last imported bundle. Each later bundle for that server repeats it. */
final class RecoveryRequests {
    /** Follows the key space of {@link ErasureReceipts} in its table. */
    private static final int KEY_SPACE = 3;

    private final KeyValueStore store;

    RecoveryRequests(KeyValueStore store) {
        this.store = store;
    }

    @Nullable
    Long findLossId(String serverName) {
        byte[] value = store.get(createKey(serverName));
        return value == null ? null : new ByteReader(value).readLong();
    }

    void storeLossId(String serverName, long lossId) {
        store.put(createKey(serverName), new ByteWriter().writeLong(lossId).toByteArray());
    }

    private static byte[] createKey(String serverName) {
        return Table.BUNDLE_RECEIPTS
                .startKey()
                .writeByte(KEY_SPACE)
                .writeString(serverName)
                .toByteArray();
    }
}
