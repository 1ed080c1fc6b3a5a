package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database.Write;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A server accepts sends with much less free space than its database takes, so a rebuild must work with that too. */
class RebuildSpaceTest {
    private static final int VALUE_BYTES = 16 << 10;
    private static final long DATA_BYTES = 48 << 20;

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "a rebuild writes two full copies beside the database",
            withExceptions = AssertionFailedError.class)
    void rebuildNeedsLessFreeSpaceThanTheDatabaseTakes() throws IOException {
        Random random = new Random(1);
        try (Database database = new Database(directory)) {
            for (int index = 0; index < DATA_BYTES / VALUE_BYTES; index++) {
                byte[] value = new byte[VALUE_BYTES];
                random.nextBytes(value);
                database.writeBatch(List.of(new Write(Table.ACCOUNT_DATA.createKey(index), value)), false);
            }
        }
        FileFault.deleteMirror(directory);
        long initialBytes = measureFiles(directory.toFile());

        CompletableFuture<Void> rebuild = CompletableFuture.runAsync(() -> {
            try {
                StoreRebuild.rebuildStore(
                        directory, RandomRows.IDENTITY, new StorageException("damage", new IOException("bad page")));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        long peakBytes = 0;
        while (!rebuild.isDone()) {
            peakBytes = Math.max(peakBytes, measureFiles(directory.toFile()));
            LockSupport.parkNanos(1_000_000);
        }
        rebuild.join();

        long extraBytes = Math.max(peakBytes, measureFiles(directory.toFile())) - initialBytes;
        assertThat(extraBytes < DATA_BYTES / 2)
                .as("%d extra bytes are less than half of %d", extraBytes, DATA_BYTES)
                .isTrue();
    }

    /** Counts a file or a directory that is deleted meanwhile as empty. */
    private static long measureFiles(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(RebuildSpaceTest::measureFiles).sum();
    }
}
