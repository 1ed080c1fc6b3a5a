package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.MediaConfig;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.OverlayStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedDataTest {
    @TempDir
    Path live;

    @TempDir
    Path backup;

    @Test
    void damagedAccountsPreventNoCopyOfTheRevocations() {
        assertThat(assertRestoreKeepsRow(Table.REVOCATIONS, List.of(Table.LOG_ID, Table.LOG_INDEX)))
                .contains("cannot be read");
    }

    @Test
    void restoreKeepsTheMarkOfARegistration() {
        assertRestoreKeepsRow(Table.UNVERIFIED_ACCOUNTS, List.of());
    }

    /** Returns the report of the restore. */
    private String assertRestoreKeepsRow(Table table, List<Table> damagedTables) {
        try (Database database = new Database(live)) {
            database.applyWrites(store -> {
                store.put(table.createKey(1), new byte[] {1});
                damagedTables.forEach(damaged -> store.put(damaged.createKey(), new byte[] {'{'}));
            });
        }
        try (Database restored = new Database(backup)) {
            String report = new ReplacedData(live, restored, new MediaConfig(1, 1, 1, 1), createIdentity())
                    .copyLaterChanges(live);

            assertThat(new OverlayStore(restored).get(table.createKey(1))).containsExactly(1);
            return report;
        }
    }

    private static ServerIdentity createIdentity() {
        SigningKey key = SigningKey.generate();
        return new ServerIdentity(
                new CertificateAuthority(SigningKey.generate()).issueCertificate("north", key.getPublicKey(), 1), key);
    }
}
