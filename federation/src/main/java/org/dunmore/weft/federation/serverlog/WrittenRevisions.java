package org.dunmore.weft.federation.serverlog;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.wire.LogMessage;

/**
 * The revisions before and after this disk's last write to each replica. A copy that still has one of them holds nothing later
 * than this disk, which a server with a new key can therefore tell without opening that copy.
 */
record WrittenRevisions(KeyValueStore store) {
    private static final byte[] KEY_PREFIX = Table.DATA_LOSS.createKey(7);

    /** Call it only if this disk has merged all records of the copy. */
    void recordWrite(Peer replica, LogMessage.Write write) {
        store.put(
                createKey(replica, write.logId()),
                new ByteWriter()
                        .writeLong(write.expectedRevision())
                        .writeLong(write.newRevision())
                        .toByteArray());
    }

    /** Returns false after a known loss, because damage can remove rows and keep the revisions. */
    boolean isCovered(Peer replica, long logId, long revision) {
        byte[] value = store.get(createKey(replica, logId));
        return value != null
                && (ByteReader.getLong(value, 0) == revision || ByteReader.getLong(value, Long.BYTES) == revision)
                && DataLoss.readFrom(store) == null;
    }

    private static byte[] createKey(Peer replica, long logId) {
        return new ByteWriter()
                .writeBytes(KEY_PREFIX)
                .writeLong(logId)
                .writeString(replica.getName())
                .toByteArray();
    }
}
