package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.store.Table;

/** Random writes that fill every kind of {@link DataFile}, and the rows that they must leave. */
final class RandomRows {
    static final int KEY_COUNT = 3000;
    private static final SigningKey KEY = SigningKey.generate();
    static final ServerIdentity IDENTITY =
            new ServerIdentity(new CertificateAuthority(KEY).issueCertificate("north", KEY.getPublicKey(), 1), KEY);

    private final Random random;
    private final NavigableMap<Integer, ByteBuffer> expectedRows = new TreeMap<>();

    private final Set<ByteBuffer> writtenValues = new HashSet<>();

    RandomRows(Random random) {
        this.random = random;
    }

    static byte[] createKey(int index) {
        return Table.TEXT_BLOCKS.createKey(0, index);
    }

    static NavigableMap<Integer, ByteBuffer> readRows(Database database, boolean ascending) {
        NavigableMap<Integer, ByteBuffer> rows = new TreeMap<>();
        database.scan(createKey(0), createKey(KEY_COUNT), ascending, (key, value) -> {
            assertThat(rows.put(Table.getKeyPart(key, 1), ByteBuffer.wrap(value)))
                    .isNull();
            return true;
        });
        return rows;
    }

    NavigableMap<Integer, ByteBuffer> getExpectedRows() {
        return expectedRows;
    }

    boolean wasWritten(ByteBuffer value) {
        return writtenValues.contains(value);
    }

    /** Writes three tables, each of which overwrites and deletes rows of the earlier ones, and a write-ahead log. */
    void fillDatabase(Database database) throws IOException {
        for (int flushCount = 0; flushCount < 3; flushCount++) {
            writeBatches(database);
            DataDirectories.deleteDirectory(database.createCheckpoint());
        }
        writeBatches(database);
    }

    void writeBatches(Database database) {
        writeBatch(database, 30, 5000);
        for (int batchCount = 0; batchCount < 20; batchCount++) {
            writeBatch(database, 1, 5000);
            writeBatch(database, 40, 100);
        }
    }

    void assertMatches(Database database, String description) {
        for (boolean ascending : random.nextBoolean() ? List.of(true, false) : List.of(false, true)) {
            assertThat(readRows(database, ascending).equals(expectedRows))
                    .as(description)
                    .isTrue();
        }
    }

    private void writeBatch(Database database, int rowCount, int valueBytes) {
        database.applyWrites(store -> {
            for (int count = 0; count < rowCount; count++) {
                int index = random.nextInt(KEY_COUNT);
                byte[] value = new byte[valueBytes];
                random.nextBytes(value);
                // RocksDB compresses only the blocks of the lower keys.
                Arrays.fill(value, 0, index < KEY_COUNT / 2 ? valueBytes / 2 : 1, (byte) 1);
                if (valueBytes < ValueLog.MIN_VALUE_BYTES && random.nextInt(4) == 0) {
                    store.delete(createKey(index));
                    expectedRows.remove(index);
                } else {
                    store.put(createKey(index), value);
                    writtenValues.add(ByteBuffer.wrap(value));
                    expectedRows.put(index, ByteBuffer.wrap(value));
                }
            }
        });
    }
}
