package org.dunmore.weft.core.serverlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReplicatedStoreTest {
    private static final Table TABLE = Table.LOG_REPLICAS;
    private static final CertificateAuthority AUTHORITY = new CertificateAuthority(SigningKey.generate());
    private static final ServerIdentity IDENTITY = createIdentity(1);

    private final MemoryStore disk = new MemoryStore();
    private final ReplicatedStore store = openStore(disk);

    @Test
    void recordsMergeInAnyOrderAcrossManyRuns() {
        Random random = new Random(1);
        List<LogRecord> history = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            ReplicatedStore run = openStore(disk);
            if (random.nextInt(4) == 0) {
                run.delete(TABLE.createKey(random.nextInt(4)));
            } else {
                putRow(run, random.nextInt(4), "value " + step);
            }
            history.addAll(listRecords(run));
        }
        for (int repetition = 0; repetition < 20; repetition++) {
            Collections.shuffle(history, random);
            ReplicatedStore wiped = openStore(new MemoryStore());
            wiped.setResolver(TABLE, _ -> {
                throw new AssertionError("sequential writes count as concurrent");
            });
            history.forEach(wiped::mergeRecord);

            assertThat(listDigests(wiped)).isEqualTo(listDigests(store));
            assertThat(readRows(wiped)).isEqualTo(readRows(disk));
        }
    }

    @Test
    void resolvedConflictReplacesBothVersions() {
        putRow(store, 0, "backup");
        ReplicatedStore restored = openStore(disk.copy());
        putRow(store, 0, "lost");
        putRow(store, 0, "lost later");
        putRow(restored, 0, "after the restore");

        listRecords(store).forEach(restored::mergeRecord);
        listRecords(restored).forEach(store::mergeRecord);

        assertThat(readRows(store)).isEqualTo(Map.of(0, "after the restore"));
        assertThat(listDigests(store)).isEqualTo(listDigests(restored));
    }

    @Test
    void rowsOfABackupWithoutALogAreOnlyDefaults() {
        MemoryStore data = new MemoryStore();
        putRow(data, 0, "backup");
        putRow(data, 1, "backup");
        ReplicatedStore restored = new ReplicatedStore(data.copy(), IDENTITY, true, new Random()::nextLong);
        putRow(data, 0, "before the upgrade");
        ReplicatedStore upgraded = openStore(data);
        upgraded.delete(TABLE.createKey(1));

        listRecords(restored).forEach(upgraded::mergeRecord);
        listRecords(upgraded).forEach(restored::mergeRecord);

        assertThat(readRows(restored)).isEqualTo(Map.of(0, "before the upgrade"));
    }

    @Test
    void writeOnAWipedDiskIsConcurrentWithAnImportedRow() {
        MemoryStore data = new MemoryStore();
        putRow(data, 0, "imported");
        putRow(store, 0, "created again");
        store.setResolver(TABLE, Conflict::other);

        listRecords(openStore(data)).forEach(store::mergeRecord);

        assertThat(readRows(store)).isEqualTo(Map.of(0, "imported"));
    }

    @Test
    void recordsRepairMissingAndOutdatedRowsOfARebuiltStore() {
        IntStream.range(0, 3).forEach(number -> putRow(store, number, "current"));
        store.delete(TABLE.createKey(2));
        List<LogRecord> records = listRecords(store);
        MemoryStore rebuilt = new MemoryStore();
        Stream.of(Table.values())
                .filter(table -> table.getKind() != Table.Kind.DERIVED)
                .forEach(table -> disk.copyPrefix(table.createKey(), rebuilt));
        rebuilt.delete(TABLE.createKey(0));
        putRow(rebuilt, 1, "outdated");
        putRow(rebuilt, 2, "deleted");

        records.forEach(new ReplicatedStore(rebuilt, IDENTITY, true, new Random()::nextLong)::mergeRecord);

        assertThat(readRows(rebuilt)).isEqualTo(Map.of(0, "current", 1, "current"));
    }

    @Test
    void inboxOutlastsASecondRestoreAndAKeyReplacement() {
        putRow(store, 0, "backup");
        MemoryStore first = disk.copy();
        MemoryStore second = disk.copy();
        putRow(store, 0, "replaced data");
        ServerIdentity nextIdentity = createIdentity(2);

        LogInbox.copyRecords(disk, nextIdentity.signingKey(), writes -> writes.accept(first));
        LogInbox.copyRecords(first, nextIdentity.signingKey(), writes -> writes.accept(second));
        LogInbox.mergeRecords(new ReplicatedStore(second, nextIdentity, true, new Random()::nextLong));

        assertThat(readRows(second)).isEqualTo(Map.of(0, "replaced data"));
    }

    @Test
    void lastOfThreeUpgradesOutlastsOutdatedReplicasAndAWipe() {
        List<LogRecord> history = new ArrayList<>();
        for (int upgradeNumber = 1; upgradeNumber <= 3; upgradeNumber++) {
            MemoryStore data = new MemoryStore();
            putRow(data, 0, "import " + upgradeNumber);
            putRow(data, 1, "import " + upgradeNumber);
            putRow(data, 2, "backup");
            ReplicatedStore upgraded = openStore(data);
            history.forEach(upgraded::mergeRecord);
            history.addAll(listRecords(upgraded));
            if (upgradeNumber < 3) {
                putRow(upgraded, 1, "write " + upgradeNumber);
                putRow(upgraded, 2, "write " + upgradeNumber);
                history.addAll(listRecords(upgraded));
            }
        }
        Random random = new Random(1);
        for (int repetition = 0; repetition < 50; repetition++) {
            Collections.shuffle(history, random);
            ReplicatedStore wiped = openStore(new MemoryStore());
            history.forEach(wiped::mergeRecord);

            assertThat(readRows(wiped)).isEqualTo(Map.of(0, "import 3", 1, "import 3", 2, "write 2"));
        }
    }

    @Test
    void deletionsAreBounded() {
        for (int number = 0; number < LogIndex.MAX_DELETION_COUNT + 100; number++) {
            putRow(store, number, "login");
            store.delete(TABLE.createKey(number));
        }

        assertThat(disk.listKeys(Table.LOG_INDEX.createKey())).hasSize(LogIndex.MAX_DELETION_COUNT);
        assertThat(store.getIndex().getUncopiedCounts()).isEqualTo(Map.of(TABLE, LogIndex.MAX_DELETION_COUNT));
        assertThat(store.findDigest(store.getCipher().computeRecordId(TABLE.createKey(99))))
                .isNull();
        assertThat(store.hasDeletion(TABLE.createKey(100))).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"ALIASES", "BACKUP_KEYS"})
    void oldDeletionByAUserOutlastsAWipeAndAStaleReplica(Table table) {
        store.put(table.createKey(1), new byte[1]);
        LogRecord staleRecord = getRecord(store, table.createKey(1));
        store.delete(table.createKey(1));
        expireDeletions();
        ReplicatedStore wiped = openStore(new MemoryStore());

        wiped.mergeRecord(staleRecord);
        if (store.findDigest(store.getCipher().computeRecordId(table.createKey(1))) != null) {
            wiped.mergeRecord(getRecord(store, table.createKey(1)));
        }

        assertThat(wiped.get(table.createKey(1))).isNull();
    }

    @Test
    void deletionThatHasLeftTheLogOutlastsAStaleReplicaAndARestore() {
        putRow(store, -1, "deleted");
        putRow(store, -2, "replaced");
        MemoryStore backup = disk.copy();
        List<LogRecord> staleRecords = listRecords(store);
        store.delete(TABLE.createKey(-1));
        store.delete(TABLE.createKey(-2));
        expireDeletions();
        ReplicatedStore restarted = openStore(disk);
        restarted.setResolver(TABLE, Conflict::other);
        putRow(restarted, -2, "created again");

        staleRecords.forEach(restarted::mergeRecord);
        LogInbox.copyRecords(disk, IDENTITY.signingKey(), writes -> writes.accept(backup));
        LogInbox.mergeRecords(new ReplicatedStore(backup, IDENTITY, true, new Random(1)::nextLong));

        assertThat(readRows(disk)).isEqualTo(Map.of(-2, "created again"));
        assertThat(readRows(backup)).isEqualTo(Map.of(-2, "created again"));
    }

    @ParameterizedTest
    @EnumSource(names = {"DEVICES", "ACCESS_TOKENS", "REGISTRATION_TOKENS", "DEVICE_KEYS"})
    void oldDeletionOfACredentialOutlastsAWipe(Table table) {
        store.put(table.createKey(0), new byte[1]);
        LogRecord staleRecord = getRecord(store, table.createKey(0));
        store.delete(table.createKey(0));
        expireDeletions();
        ReplicatedStore wiped = openStore(new MemoryStore());

        wiped.mergeRecord(staleRecord);
        wiped.mergeRecord(getRecord(store, table.createKey(0)));

        assertThat(wiped.get(table.createKey(0))).isNull();
    }

    @ParameterizedTest
    @EnumSource(names = {"DEVICE_INBOXES", "MAILBOX_PAYLOADS", "BACKUP_KEYS"})
    void staleReplicaReturnsOnlyTheChunksThatWereLost(Table table) {
        List<byte[]> keys = IntStream.range(0, 6000).mapToObj(table::createKey).toList();
        keys.subList(0, 3000).forEach(key -> store.put(key, new byte[1]));
        MemoryStore snapshot = disk.copy();
        keys.subList(3000, 6000).forEach(key -> store.put(key, new byte[1]));
        List<LogRecord> staleRecords = listRecords(store);
        ReplicatedStore rolledBack = openStore(snapshot);
        keys.subList(0, 3000).forEach(rolledBack::delete);

        staleRecords.forEach(rolledBack::mergeRecord);
        assertThat(snapshot.listKeys(table.createKey())).containsExactlyElementsOf(keys.subList(3000, 6000));

        keys.forEach(rolledBack::delete);
        staleRecords.forEach(openStore(snapshot)::mergeRecord);
        assertThat(snapshot.listKeys(table.createKey())).isEmpty();
    }

    @Test
    void deliveredMessagesLeaveNoRows() {
        store.put(Table.DEVICE_INBOXES.createKey(-1), new byte[1]);
        for (int number = 0; number < 100; number++) {
            store.put(Table.DEVICE_INBOXES.createKey(number), new byte[1]);
            store.delete(Table.DEVICE_INBOXES.createKey(number));
        }

        assertThat(store.getIndex().getRecordCount()).isOne();
        assertThat(disk.listKeys(Table.CONSUMED_CHUNKS.createKey())).hasSize(1);
    }

    @Test
    void deletedBackupKeyLeavesARestoredBackup() {
        byte[] key = Table.BACKUP_KEYS.createKey(0);
        store.put(key, new byte[1]);
        ReplicatedStore restored = openStore(disk.copy());
        store.delete(key);

        listRecords(store).forEach(restored::mergeRecord);

        assertThat(restored.get(key)).isNull();
    }

    @Test
    void onlyTheRecoveryKeyOpensTheLogOfALostKey() {
        RecoveryKey recoveryKey = RecoveryKey.generateKey();
        store.setRecoveryKey(recoveryKey.getPublicKey());
        putRow(store, 0, "password hash");
        RecordId id = listDigests(store).lastKey();
        byte[] sealed = store.sealRecord(id);
        LogHeader header = LogHeader.decodeHeader(store.sealRecord(RecordId.HEADER), AUTHORITY.getTrustRoot());
        RecoveryKey typedKey = RecoveryKey.parseKey(
                " " + recoveryKey.formatKey().toLowerCase(Locale.ROOT).replace('-', ' ') + "\r\n");

        assertThat(new String(sealed, UTF_8)).doesNotContain("password hash");
        assertThat(header.unwrapSecret(RecoveryKey.generateKey())).isNull();
        assertThatThrownBy(() ->
                        LogCipher.fromServerKey(createIdentity(2).signingKey()).openRecord(id, sealed))
                .isInstanceOf(MalformedDataException.class);
        assertThat(new LogCipher(
                                header.unwrapSecret(typedKey),
                                header.certificate().key())
                        .openRecord(id, sealed)
                        .value())
                .asString(UTF_8)
                .isEqualTo("password hash");
    }

    @Test
    void holderOfTheSecretCannotForgeARecord() {
        byte[] forged = store.getCipher()
                .sealRecord(new LogRecord(TABLE.createKey(0), RowVersion.UPGRADED, new byte[1]), SigningKey.generate());

        assertThatThrownBy(() -> store.getCipher().openRecord(RecordId.HEADER, forged))
                .hasMessageContaining("not signed");
    }

    @Test
    void mistypedRecoveryKeyIsRefused() {
        assertThatThrownBy(() -> RecoveryKey.parseKey("0000-".repeat(10))).hasMessageContaining("mistyped");
        assertThatThrownBy(() -> RecoveryKey.parseKey("0000-".repeat(9))).hasMessageContaining("the input has 36");
    }

    @Test
    @ExpectedToFail(
            value = "a log above half of its quota drops old deletions of rows that are no credentials",
            withExceptions = AssertionError.class)
    void oldDeletionInAHalfFullLogOutlastsAWipeAndAStaleReplica() {
        byte[] value = new byte[1 << 16];
        for (int number = 0; !store.getIndex().getQuota().isHalfFull(); number++) {
            store.put(Table.BACKUP_KEYS.createKey(number), value);
        }
        byte[] key = Table.ALIASES.createKey(1);
        store.put(key, new byte[1]);
        LogRecord staleRecord = getRecord(store, key);
        store.delete(key);
        expireDeletions();
        ReplicatedStore wiped = openStore(new MemoryStore());

        wiped.mergeRecord(staleRecord);
        if (store.findDigest(store.getCipher().computeRecordId(key)) != null) {
            wiped.mergeRecord(getRecord(store, key));
        }

        assertThat(wiped.get(key)).as("the deleted alias").isNull();
    }

    private void expireDeletions() {
        for (int number = 0; number < LogIndex.MAX_DELETION_COUNT; number++) {
            putRow(store, number, "temporary");
            store.delete(TABLE.createKey(number));
        }
    }

    private static LogRecord getRecord(ReplicatedStore source, byte[] key) {
        RecordId id = source.getCipher().computeRecordId(key);
        return source.getCipher().openRecord(id, source.sealRecord(id));
    }

    private static ServerIdentity createIdentity(int generation) {
        SigningKey key = SigningKey.generate();
        return new ServerIdentity(AUTHORITY.issueCertificate("camp.test", key.getPublicKey(), generation), key);
    }

    private static ReplicatedStore openStore(MemoryStore source) {
        return new ReplicatedStore(source, IDENTITY, false, new Random()::nextLong);
    }

    private static void putRow(KeyValueStore target, int number, String value) {
        target.put(TABLE.createKey(number), value.getBytes(UTF_8));
    }

    private static Map<Integer, String> readRows(KeyValueStore source) {
        return source.listKeys(TABLE.createKey()).stream()
                .collect(Collectors.toMap(key -> Table.getKeyPart(key, 0), key -> new String(source.get(key), UTF_8)));
    }

    private static NavigableMap<RecordId, Long> listDigests(ReplicatedStore source) {
        return source.listDigests(RecordId.HEADER, RecordId.END, Integer.MAX_VALUE);
    }

    private static List<LogRecord> listRecords(ReplicatedStore source) {
        return listDigests(source).keySet().stream()
                .skip(1)
                .map(id -> source.getCipher().openRecord(id, source.sealRecord(id)))
                .toList();
    }
}
