package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogImportTest {
    private static final int ROW_COUNT = 40_000;

    @TempDir
    Path directory;

    @Test
    void importAndKeyReplacementCommitInBatchesAndSurviveCrashes() {
        MemoryStore reference = new MemoryStore();
        for (int number = 0; number < ROW_COUNT; number++) {
            reference.put(Table.ACCOUNT_DATA.createKey(number), new byte[20]);
        }
        CertificateAuthority authority = new CertificateAuthority(SigningKey.generate());
        try (Database database = new Database(directory)) {
            database.applyWrites(store -> reference.copyPrefix(Table.ACCOUNT_DATA.createKey(), store));
            for (int generation = 1; generation <= 2; generation++) {
                SigningKey key = SigningKey.generate();
                ServerIdentity identity =
                        new ServerIdentity(authority.issueCertificate("a.test", key.getPublicKey(), generation), key);
                assertThatThrownBy(() -> openLog(new CrashingOwner(database, ROW_COUNT * 3 / 2).store, identity))
                        .isInstanceOf(CancellationException.class);
                assertThatThrownBy(() -> openLog(new CrashingOwner(database, ROW_COUNT).store, identity))
                        .isInstanceOf(CancellationException.class);
                CrashingOwner owner = new CrashingOwner(database, Integer.MAX_VALUE);
                ReplicatedStore actual = openLog(owner.store, identity);
                ReplicatedStore expected = openLog(reference, identity);

                assertThat(listDigests(actual)).hasSizeGreaterThan(ROW_COUNT).isEqualTo(listDigests(expected));
                assertThat(actual.findReplacedLogId()).isEqualTo(expected.findReplacedLogId());
                assertThat(actual.getIndex().getUncopiedCounts())
                        .isEqualTo(expected.getIndex().getUncopiedCounts());
                assertThat(actual.get(Table.LOG_TOTALS.createKey()))
                        .isEqualTo(expected.get(Table.LOG_TOTALS.createKey()));
                assertThat(actual.hasDeletion(Table.ACCOUNT_DATA.createKey(1))).isEqualTo(generation == 2);
                actual.delete(Table.ACCOUNT_DATA.createKey(generation));
                expected.delete(Table.ACCOUNT_DATA.createKey(generation));
                owner.store.commitWrites();
            }
        }
    }

    private static ReplicatedStore openLog(KeyValueStore store, ServerIdentity identity) {
        return new ReplicatedStore(store, identity, false, () -> 1);
    }

    private static Map<RecordId, Long> listDigests(ReplicatedStore store) {
        return store.listDigests(RecordId.HEADER, RecordId.END, Integer.MAX_VALUE);
    }

    /** Checks the number of uncommitted writes, and throws {@link CancellationException} after {@code maxWriteCount}. */
    private static final class CrashingOwner implements OverlayStore.Listener {
        final OverlayStore store;
        private final int maxWriteCount;
        private int writeCount;

        CrashingOwner(Database database, int maxWriteCount) {
            this.maxWriteCount = maxWriteCount;
            store = new OverlayStore(database, this);
        }

        @Override
        public void onWritten(int heapBytes) {
            if (++writeCount > maxWriteCount) {
                throw new CancellationException();
            }
            if (writeCount % 1000 == 0) {
                assertThat(store.copyWrites().size()).isLessThan(45_000);
            }
        }
    }
}
