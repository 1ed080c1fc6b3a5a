package org.dunmore.weft.federation.serverlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.LogMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The byte quotas of a replica, at their real sizes. All records share one array. */
class LogHostTest {
    private static final int RECORDS_PER_MIB = 8;
    private static final byte[] RECORD = new byte[(1 << 20) / RECORDS_PER_MIB - 64];

    private final NodeContext context = createContext();
    private boolean storageAvailable = true;
    private LogHost host = new LogHost(context, () -> storageAvailable);

    @Test
    void fullLogAcceptsOnlyWritesThatDoNotEnlargeIt() {
        assertThat(fillLog("a.test", 1)).isEqualTo(256 * RECORDS_PER_MIB);

        assertThat(tryWrite("a.test", 1, 0, new byte[RECORD.length + 1])).isFalse();
        assertThat(tryWrite("a.test", 1, 0, RECORD)).isTrue();
        assertThat(tryWrite("a.test", 1, 0, new byte[0])).isTrue();
        assertThat(tryWrite("a.test", 1, 9000, RECORD)).isTrue();
        assertThat(host.getBytesByOwner()).isEqualTo(Map.of("a.test", 256L << 20));
    }

    @Test
    void quotaOfAnOwnerOutlastsARestart() {
        assertThat(fillLog("a.test", 1) + fillLog("a.test", 2)).isEqualTo(512 * RECORDS_PER_MIB);

        host = new LogHost(context, () -> true);

        assertThat(tryWrite("a.test", 3, 0, new byte[1])).isFalse();
        assertThat(tryWrite("b.test", 3, 0, RECORD)).isTrue();
    }

    @Test
    void fifthLogOfAnOwnerIsRefused() {
        for (int logId = 1; logId <= 5; logId++) {
            assertThat(tryWrite("a.test", logId, 0, RECORD)).isEqualTo(logId < 5);
        }
    }

    @Test
    void allOwnersShareTwoGibibytes() {
        for (int index = 0; index <= 8; index++) {
            assertThat(fillLog(index + ".test", 1)).isEqualTo(index < 8 ? 256 * RECORDS_PER_MIB : 0);
        }
    }

    @Test
    void ownerBeyondTheLimitIsRefused() {
        for (int index = 0; index <= 1024; index++) {
            assertThat(tryWrite(index + ".test", 1, 0, new byte[1])).isEqualTo(index < 1024);
        }
    }

    /** Each stored byte takes two of the disk, because of the mirror. */
    @Test
    void logsLeaveAThirdOfASmallDisk() {
        LongSupplier spareBytes = () -> (120L << 20)
                - 2
                        * host.getBytesByOwner().values().stream()
                                .mapToLong(Long::longValue)
                                .sum();
        host.setSpareBytes(spareBytes);

        assertThat(writeUploads("a.test", 100)).isEqualTo(20);
        assertThat(fillLog("a.test", 1)).isEqualTo(20 * RECORDS_PER_MIB);

        assertThat(fillLog("b.test", 1) + writeUploads("c.test", 100)).isZero();
        assertThat(spareBytes.getAsLong()).isEqualTo(40L << 20);
    }

    @Test
    void uploadsAndOtherRecordsHaveSeparateQuotas() {
        assertThat(fillLog("a.test", 1)).isEqualTo(256 * RECORDS_PER_MIB);

        assertThat(writeUploads("a.test", 300)).isEqualTo(256);
        assertThat(fillLog("a.test", 1)).isEqualTo(256 * RECORDS_PER_MIB);
    }

    @Test
    void quotaFollowsThePoolAndCoversTheStoredUploads() {
        host.setPoolSize(() -> 1L << 30);
        assertThat(host.listLogs("a.test").quota()).isEqualTo(new LogMessage.Quota(512L << 20, 512L << 20));
        assertThat(writeUploads("a.test", 400)).isEqualTo(400);
        assertThat(host.listLogs("b.test").quota().uploadBytes()).isEqualTo(312L << 20);

        host = new LogHost(context, () -> true);
        host.setPoolSize(() -> 0);

        assertThat(host.listLogs("a.test").quota()).isEqualTo(new LogMessage.Quota(256L << 20, 480L << 20));
        assertThat(host.listLogs("b.test").quota()).isEqualTo(new LogMessage.Quota(256L << 20, 0));
    }

    @Test
    void fullDiskAcceptsADeletionButNoRecord() {
        assertThat(tryWrite("a.test", 1, 0, RECORD)).isTrue();
        storageAvailable = false;

        assertThat(tryWrite("a.test", 1, 1, RECORD)).isFalse();
        assertThat(tryWrite("a.test", 1, 0, new byte[0])).isTrue();
        assertThat(host.getBytesByOwner()).isEmpty();
    }

    /** The earlier copy has records 1 and 2, and the later one another value of 1, no 2, and 3. The sizes are in bytes. */
    @ParameterizedTest
    @CsvSource({
        "COMPLETE, true, '11,0,30'",
        "INCOMPLETE, true, '11,20,30'",
        "OTHER_LINEAGE, true, '11,20,30'",
        "COMPLETE, false, '11,20,30'",
        "INCOMPLETE, false, '11,20,30'"
    })
    void mergeKeepsTheLaterCopyOfEachRecord(
            HostedLogMerge.Source relation, boolean isSourceLater, String expectedSizes) {
        tryWrite("a.test", 1, 1, new byte[10]);
        tryWrite("a.test", 1, 2, new byte[20]);
        MemoryStore earlier = copyHostedLogs();
        tryWrite("a.test", 1, 1, new byte[11]);
        tryWrite("a.test", 1, 2, new byte[0]);
        tryWrite("a.test", 1, 3, new byte[30]);
        tryWrite("b.test", 1, 1, new byte[40]);
        MemoryStore later = copyHostedLogs();
        MemoryStore target = isSourceLater ? earlier : later;

        HostedLogMerge.mergeLogs(isSourceLater ? later : earlier, target, relation);

        List<HostedLog> logs = HostedLog.loadLogs(target);
        assertThat(IntStream.rangeClosed(1, 3)
                        .mapToObj(number -> logs.getFirst().findRecord(new RecordId(0, number)))
                        .map(update -> String.valueOf(update == null ? 0 : update.sealed().length)))
                .containsExactly(expectedSizes.split(","));
        assertThat(logs.getLast().ownerName).isEqualTo("b.test");
        logs.forEach(HostedLog::dropRecords);
        assertThat(target.listKeys(Table.HOSTED_LOGS.createKey())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredLogReplacesALaterBackupOnlyAfterAWriteOfItsOwner(boolean isWrittenAgain) {
        RecordId id = new RecordId(0, 1);
        tryWrite("a.test", 1, 1, new byte[10]);
        MemoryStore restored = copyHostedLogs();
        tryWrite("a.test", 1, 1, new byte[11]);
        tryWrite("a.test", 1, 1, new byte[12]);
        MemoryStore laterBackup = copyHostedLogs();
        HostedLogMerge.markRestored(restored);
        if (isWrittenAgain) {
            HostedLog log = HostedLog.loadLogs(restored).getFirst();
            List<LogMessage.Update> updates = List.of(new LogMessage.Update(id, 1, new byte[13]));
            log.applyUpdates(updates, log.computeGrowth(updates));
        }

        HostedLogMerge.mergeLogs(restored, laterBackup, HostedLogMerge.Source.OTHER_LINEAGE);

        assertThat(HostedLog.loadLogs(laterBackup).getFirst().findRecord(id).sealed())
                .hasSize(isWrittenAgain ? 13 : 12);
    }

    private MemoryStore copyHostedLogs() {
        MemoryStore copy = new MemoryStore();
        context.store().copyTable(Table.HOSTED_LOGS, copy);
        return copy;
    }

    /** Returns the number of accepted records. */
    private int fillLog(String ownerName, long logId) {
        int recordCount = 0;
        while (recordCount < 1024 * RECORDS_PER_MIB && tryWrite(ownerName, logId, recordCount, RECORD)) {
            recordCount++;
        }
        return recordCount;
    }

    /** Returns the accepted mebibytes. */
    private long writeUploads(String ownerName, int mebibytes) {
        return IntStream.range(0, mebibytes * RECORDS_PER_MIB)
                        .filter(number -> tryWrite(
                                ownerName, 1, new RecordId(RecordId.FIRST_UPLOAD_CHUNK.high(), number), RECORD))
                        .count()
                / RECORDS_PER_MIB;
    }

    private boolean tryWrite(String ownerName, long logId, int recordNumber, byte[] sealed) {
        return tryWrite(ownerName, logId, new RecordId(0, recordNumber), sealed);
    }

    private boolean tryWrite(String ownerName, long logId, RecordId id, byte[] sealed) {
        long revision = host.listLogs(ownerName).revisions().getOrDefault(logId, LogMessage.NO_REVISION);
        List<LogMessage.Update> updates = List.of(new LogMessage.Update(id, 1, sealed));
        return host.applyWrite(ownerName, new LogMessage.Write(logId, revision, revision + 1, updates)) != revision;
    }

    private static NodeContext createContext() {
        SigningKey key = SigningKey.generate();
        CertificateAuthority authority = new CertificateAuthority(key);
        ServerIdentity identity =
                new ServerIdentity(authority.issueCertificate("host.test", key.getPublicKey(), 1), key);
        ReplicatedStore store = new ReplicatedStore(new MemoryStore(), identity, false, new Random(1)::nextLong);
        return new NodeContext(identity, authority.getTrustRoot(), null, store, null, null);
    }
}
