package org.dunmore.weft.core.serverlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumedChunksTest {
    private final ServerIdentity identity = LogQuotaTest.createIdentity();

    @Test
    void acknowledgedMessageStaysDeletedAfterARebuildThatLosesNoRow() {
        MemoryStore disk = new MemoryStore();
        ReplicatedStore store = new ReplicatedStore(disk, identity, false, () -> 1);
        byte[] key = Table.DEVICE_INBOXES.createKey(0);
        store.put(key, new byte[1]);
        RecordId id = store.getCipher().computeRecordId(key);
        LogRecord staleRecord = store.getCipher().openRecord(id, store.sealRecord(id));
        store.delete(key);
        MemoryStore rebuiltDisk = new MemoryStore();
        Stream.of(Table.values())
                .filter(table -> table.getKind().isCopiedByRebuild())
                .forEach(table -> disk.copyTable(table, rebuiltDisk));

        new ReplicatedStore(rebuiltDisk, identity, true, () -> 2).mergeRecord(staleRecord);

        assertThat(rebuiltDisk.get(key)).isNull();
    }

    @Test
    void messageThatDamageHasRemovedReturns() {
        MemoryStore disk = new MemoryStore();
        ReplicatedStore store = new ReplicatedStore(disk, identity, false, () -> 1);
        byte[] key = Table.DEVICE_INBOXES.createKey(0);
        store.put(key, new byte[1]);
        RecordId id = store.getCipher().computeRecordId(key);
        LogRecord record = store.getCipher().openRecord(id, store.sealRecord(id));
        disk.delete(key);

        LogRepair repair = new LogRepair(disk, identity.signingKey(), Table.DEVICE_INBOXES::containsKey, 2);
        repair.repairRows(List.of());
        repair.repairQueues(Table.DEVICE_INBOXES::equals);
        new ReplicatedStore(disk, identity, true, () -> 3).mergeRecord(record);

        assertThat(disk.get(key)).isNotNull();
    }

    /** A row above {@link LogRecord#MAX_ROW_BYTES} goes to the overflow table. */
    @ParameterizedTest
    @CsvSource({"BACKUP_KEYS, 200000", "DEVICE_INBOXES, 200000", "DEVICE_INBOXES, 1"})
    void restoreDropsDeletedRowsButNoneThatOlderDataNeverHad(Table table, int valueBytes) {
        MemoryStore disk = new MemoryStore();
        ChunkTable rows = openTable(disk, table, 1);
        rows.putRow(new byte[] {1}, new byte[valueBytes]);
        MemoryStore rolledBackDisk = disk.copy();
        rows.putRow(new byte[] {2}, new byte[valueBytes]);
        MemoryStore backup = disk.copy();
        ChunkTable laterRows = openTable(rolledBackDisk, table, 2);
        laterRows.deleteRow(new byte[] {1});
        laterRows.putRow(new byte[] {3}, new byte[valueBytes]);

        DeletedChunks.copyDeletions(rolledBackDisk, backup, writes -> writes.accept(backup));

        assertThat(openTable(backup, table, 3).streamKeys(new byte[0])).containsExactly(new byte[] {2});
    }

    @Test
    void restoreDropsABackupKeyThatDataFormat7HasDeletedAndNoReplicaReturnsIt() {
        byte[] key = Table.BACKUP_KEYS.createKey(1);
        LogRecord record = new LogRecord(key, RowVersion.SALVAGED, new byte[1]);
        MemoryStore backup = new MemoryStore();
        new ReplicatedStore(backup, identity, false, () -> 1).mergeRecord(record);
        MemoryStore replaced = new MemoryStore();
        byte[] hash = Arrays.copyOf(Sha256.hash(key), Long.BYTES);
        replaced.put(
                Table.COUNTERS
                        .startKey()
                        .writeString("deleted")
                        .writeInt(Math.floorMod(ByteReader.getLong(hash, 0), 1 << 20))
                        .toByteArray(),
                hash);

        DeletedChunks.copyDeletions(replaced, backup, writes -> writes.accept(backup));
        new ReplicatedStore(backup, identity, true, () -> 2).mergeRecord(record);

        assertThat(backup.get(key)).isNull();
    }

    private ChunkTable openTable(MemoryStore disk, Table table, long writerId) {
        return new ChunkTable(new ReplicatedStore(disk, identity, false, () -> writerId), table, _ -> "user");
    }
}
