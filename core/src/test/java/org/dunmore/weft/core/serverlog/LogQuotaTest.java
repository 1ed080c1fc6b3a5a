package org.dunmore.weft.core.serverlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;

/** The shares of a log of 256 MiB, at their real sizes. All rows share one array. */
class LogQuotaTest {
    private static final int ROWS_PER_MIB = 16;
    private static final byte[] VALUE = new byte[(1 << 20) / ROWS_PER_MIB];

    private final MemoryStore disk = new MemoryStore();
    private final ServerIdentity identity = createIdentity();
    private ReplicatedStore store = openStore();
    private int rowCount;

    @Test
    void floodOfOneSourceLeavesTheMessagesOfOthersInTheLog() {
        ChunkTable inboxes = openTable(Table.DEVICE_INBOXES);

        putRows(inboxes, 'a', 40 * ROWS_PER_MIB);

        assertThat(store.getIndex().getByteCount()).isBetween(31L << 20, 33L << 20);
        assertThat(isLogged(Table.DEVICE_INBOXES, putRows(inboxes, 'b', 1))).isTrue();
        assertThat(isLogged(Table.DEVICE_INBOXES, putRows(inboxes, 'a', 1))).isFalse();
        inboxes.streamKeys(new byte[] {'a'}).forEach(inboxes::deleteRow);
        assertThat(isLogged(Table.DEVICE_INBOXES, putRows(inboxes, 'a', 1))).isTrue();
    }

    @Test
    void largeBackupLeavesSpaceForThatOfAnotherUserAndGrowsWithTheQuota() {
        ChunkTable keys = openTable(Table.BACKUP_KEYS);

        assertThat(isLogged(Table.BACKUP_KEYS, putRows(keys, 'a', 193 * ROWS_PER_MIB)))
                .isFalse();
        assertThat(isLogged(Table.BACKUP_KEYS, putRows(keys, 'b', 1))).isTrue();

        assertThat(store.getIndex().getQuota().updateQuota(600L << 20)).isTrue();
        store = openStore();
        keys = openTable(Table.BACKUP_KEYS);
        assertThat(isLogged(Table.BACKUP_KEYS, putRows(keys, 'a', 20 * ROWS_PER_MIB)))
                .isTrue();
    }

    @Test
    void subtotalsAreComputedForALogOfDataFormat7() {
        store.put(Table.UPLOAD_CHUNKS.createKey(1, 0), VALUE);
        store.put(Table.DEVICE_INBOXES.createKey(1), new byte[10]);
        store.put(Table.ACCOUNT_DATA.createKey(1), new byte[20]);
        LogIndex index = store.getIndex();
        disk.put(
                Table.LOG_TOTALS.createKey(),
                new ByteWriter()
                        .writeVarint(index.getRecordCount())
                        .writeVarint(index.getByteCount())
                        .writeVarint(0)
                        .toByteArray());

        LogIndex reopened = openStore().getIndex();

        assertThat(reopened.getUploadBytes()).isEqualTo(index.getUploadBytes()).isGreaterThan(VALUE.length);
        assertThat(reopened.getQueuedBytes()).isEqualTo(index.getQueuedBytes()).isBetween(10L, 1000L);
    }

    @Test
    void overflowedBackupKeyEntersTheLogWhenTheQuotaGrows() {
        byte[] key = putRows(openTable(Table.BACKUP_KEYS), 'a', 193 * ROWS_PER_MIB);
        moveOverflowRows();
        if (isLogged(Table.BACKUP_KEYS, key) || !store.getIndex().getQuota().updateQuota(600L << 20)) {
            throw new IllegalStateException("the key has not overflowed, or the quota has not grown");
        }

        store = openStore();
        moveOverflowRows();

        assertThat(store.listKeys(Table.BACKUP_KEY_OVERFLOW.createKey())).isEmpty();
        assertThat(isLogged(Table.BACKUP_KEYS, key))
                .as("the overflowed key is in the log")
                .isTrue();
    }

    private void moveOverflowRows() {
        ChunkTable table = openTable(Table.BACKUP_KEYS);
        while (table.moveOverflowRows(4)) {}
    }

    /** Returns the key of the last row. */
    private byte[] putRows(ChunkTable table, char account, int count) {
        byte[] key = {};
        for (int index = 0; index < count; index++) {
            key = new ByteWriter().writeByte(account).writeInt(rowCount++).toByteArray();
            table.putRow(key, VALUE);
        }
        return key;
    }

    private boolean isLogged(Table table, byte[] key) {
        return store.hasRecord(table.startKey().writeBytes(key).toByteArray());
    }

    private ChunkTable openTable(Table replicatedTable) {
        return new ChunkTable(store, replicatedTable, key -> Character.toString(key[0]));
    }

    private ReplicatedStore openStore() {
        return new ReplicatedStore(disk, identity, false, new Random(rowCount)::nextLong);
    }

    static ServerIdentity createIdentity() {
        SigningKey key = SigningKey.generate();
        return new ServerIdentity(
                new CertificateAuthority(key).issueCertificate("camp.test", key.getPublicKey(), 1), key);
    }
}
