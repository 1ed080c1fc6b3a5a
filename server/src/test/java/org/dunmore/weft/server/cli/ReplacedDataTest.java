package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.account.RestoredAccounts;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.RocksDB;
import tools.jackson.databind.node.ObjectNode;

/** The end of a format 5 backup's run is known only within a margin, which a few writes do not exceed. */
class ReplacedDataTest {
    @TempDir
    Path live;

    @TempDir
    Path snapshot;

    @TempDir
    Path backup;

    @ParameterizedTest
    @CsvSource({"registration, 0", "deactivation, 0", "password, 0", "logout, 0", "registration, 500", "logout, 500"})
    void slightlyOlderDataUndoesNoChangeOfAFormat5Backup(String change, int divergedWriteCount) throws Exception {
        assertChangeOfTheBackupIsKept(change, divergedWriteCount);
    }

    @Test
    @ExpectedToFail("format 5 does not record which of two passwords is the later one")
    void divergedFormat5DataUndoesNoPasswordChangeOfTheBackup() throws Exception {
        assertChangeOfTheBackupIsKept("password", 500);
    }

    @Test
    void damagedAccountsPreventNoCopyOfTheRevocations() throws Exception {
        createFormat5Stores("password");
        byte[] revocationKey = Table.REVOCATIONS.createKey(1);
        try (RocksDB rocks = RocksDB.open(snapshot.toString())) {
            rocks.put(revocationKey, new byte[] {1});
            try (var rows = rocks.newIterator()) {
                for (Table table : List.of(Table.ACCOUNTS, Table.ACCESS_TOKENS)) {
                    rows.seek(table.createKey());
                    rocks.put(rows.key(), new byte[] {'{'});
                }
            }
        }

        try (Database restored = new Database(backup)) {
            String report = new ReplacedData(snapshot, restored, new MediaConfig(1, 1, 1, 1), createIdentity())
                    .copyLaterChanges();

            assertThat(report).contains("cannot be read");
            assertThat(new OverlayStore(restored).get(revocationKey)).containsExactly(1);
        }
    }

    /** Writes {@code snapshot}, then {@code backup} with one more change, and returns the backup's credentials. */
    private List<ObjectNode> createFormat5Stores(String change) throws Exception {
        List<ObjectNode> expected;
        try (Database database = new Database(live)) {
            database.applyWrites(store -> {
                store.delete(Table.RUNS.createKey(0));
                store.delete(Table.RUNS.createKey(1));
                store.put(
                        Table.FORMAT_VERSION.createKey(),
                        new ByteWriter().writeInt(5).toByteArray());
                putAccount(store, "@alice:north", "argon2id");
                long deviceNumber = new Counter(store, "device").incrementAndGet();
                new JsonTable(store, Table.ACCESS_TOKENS)
                        .put(JsonFields.createObject().put("number", deviceNumber), "token");
            });
            DataDirectories.moveFiles(database.createCheckpoint(), snapshot);
            database.applyWrites(store -> {
                switch (change) {
                    case "registration" -> putAccount(store, "@bob:north", "argon2id");
                    case "deactivation" -> putAccount(store, "@alice:north", "deactivated");
                    case "password" -> putAccount(store, "@alice:north", "argon2id");
                    default -> new JsonTable(store, Table.ACCESS_TOKENS).delete("token");
                }
            });
            expected = listCredentials(database);
            DataDirectories.moveFiles(database.createCheckpoint(), backup);
        }
        Files.copy(live.resolve("IDENTITY"), snapshot.resolve("IDENTITY"));
        return expected;
    }

    private void assertChangeOfTheBackupIsKept(String change, int divergedWriteCount) throws Exception {
        List<ObjectNode> expected = createFormat5Stores(change);
        try (RocksDB rocks = RocksDB.open(snapshot.toString())) {
            for (int index = 0; index < divergedWriteCount; index++) {
                rocks.delete(Table.RUNS.createKey(0));
            }
        }

        try (Database restored = new Database(backup)) {
            String report = new ReplacedData(snapshot, restored, new MediaConfig(1, 1, 1, 1), createIdentity())
                    .copyLaterChanges();

            assertThat(report).contains("does not continue the backup");
            assertThat(listCredentials(restored)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"reactivation", "password", "token", "new token", "sweep"})
    void changeAfterAnUpgradeFollowsAFormat5Backup(String change) {
        KeyValueStore older = new MemoryStore();
        KeyValueStore upgraded = new MemoryStore();
        for (KeyValueStore store : List.of(older, upgraded)) {
            putAccount(store, "@alice:north", "argon2id");
            putAccount(store, "@nurse:north", "deactivated");
            new JsonTable(store, Table.REGISTRATION_TOKENS).put(JsonFields.createObject(), "token");
        }

        JsonTable accounts = new JsonTable(upgraded, Table.ACCOUNTS);
        ObjectNode account = JsonFields.createObject().put("argon2id", "new").put("password_format", 6);
        switch (change) {
            case "reactivation" -> {
                account.putArray("deactivation_ids").add("0");
                accounts.put(account.put("user_id", "@nurse:north"), "@nurse:north");
            }
            case "password" -> accounts.put(account.put("user_id", "@alice:north"), "@alice:north");
            case "new token" ->
                new JsonTable(upgraded, Table.REGISTRATION_TOKENS)
                        .put(JsonFields.createObject().put("token_format", 6).put("age_ms", 0), "new");
            case "sweep" ->
                new JsonTable(upgraded, Table.REGISTRATION_TOKENS)
                        .put(JsonFields.createObject().put("age_ms", 60_000), "token");
            default -> new JsonTable(upgraded, Table.REGISTRATION_TOKENS).delete("token");
        }

        assertThat(RestoredAccounts.hasCurrentCredentials(upgraded, older)).isTrue();
    }

    @Test
    void sweptTokenThatTheBackupLacksDoesNotCountAsLater() {
        KeyValueStore upgraded = new MemoryStore();
        new JsonTable(upgraded, Table.REGISTRATION_TOKENS)
                .put(JsonFields.createObject().put("age_ms", 60_000), "token");

        assertThat(RestoredAccounts.hasCurrentCredentials(upgraded, new MemoryStore()))
                .isFalse();
    }

    @Test
    @ExpectedToFail("an account that format 5 has reactivated equals one from before its deactivation")
    void reactivationByFormat5FollowsItsBackup() {
        KeyValueStore older = new MemoryStore();
        KeyValueStore newer = new MemoryStore();
        putAccount(older, "@nurse:north", "deactivated");
        putAccount(newer, "@nurse:north", "argon2id");

        assertThat(RestoredAccounts.hasCurrentCredentials(newer, older)).isTrue();
    }

    private static ServerIdentity createIdentity() {
        SigningKey key = SigningKey.generate();
        return new ServerIdentity(
                new CertificateAuthority(SigningKey.generate()).issueCertificate("north", key.getPublicKey(), 1), key);
    }

    private static void putAccount(KeyValueStore store, String userId, String field) {
        JsonTable accounts = new JsonTable(store, Table.ACCOUNTS);
        accounts.put(JsonFields.createObject().put("user_id", userId).put(field, accounts.contains(userId)), userId);
    }

    private static List<ObjectNode> listCredentials(Database database) {
        return List.of(Table.ACCOUNTS, Table.ACCESS_TOKENS).stream()
                .flatMap(table -> new JsonTable(new OverlayStore(database), table).list().stream())
                .toList();
    }
}
