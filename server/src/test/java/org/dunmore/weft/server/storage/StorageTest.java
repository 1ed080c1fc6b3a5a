package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.storage.Database.Write;
import org.dunmore.weft.server.transport.Sockets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
    private static final byte[] KEY = {0x70, 1};

    @TempDir
    Path directory;

    @Test
    void overlayMatchesMemoryStoreAtEveryStageOfACommit() {
        Random random = new Random(1);
        try (Database database = new Database(directory)) {
            OverlayStore store = new OverlayStore(database);
            MemoryStore expected = new MemoryStore();
            List<Write> batch = List.of();
            for (int step = 0; step < 6000; step++) {
                byte[] key = {0x70, (byte) (random.nextInt(40) * 6)};
                if (random.nextInt(3) == 0) {
                    store.delete(key);
                    expected.delete(key);
                } else {
                    byte[] value = new byte[random.nextInt(20) == 0 ? 5000 : random.nextInt(3)];
                    random.nextBytes(value);
                    store.put(key, value);
                    expected.put(key, value);
                }
                switch (step % 30) {
                    case 0 -> batch = store.copyWrites();
                    case 10 -> database.writeBatch(batch, false);
                    case 20 -> store.removeCommitted(batch);
                    default -> {}
                }
                int start = random.nextInt(255);
                byte[] startKey = {0x70, (byte) start};
                byte[] endKey = {0x70, (byte) random.nextInt(start, 256)};
                int limit = 1 + random.nextInt(20);
                boolean ascending = random.nextBoolean();
                assertThat(store.get(startKey)).isEqualTo(expected.get(startKey));
                assertThat(scanRange(store, startKey, endKey, ascending, limit))
                        .isEqualTo(scanRange(expected, startKey, endKey, ascending, limit));
            }
        }
    }

    @Test
    void completesWaitersInOrderAfterTheirWritesReachTheDatabase() throws Exception {
        try (Fixture fixture = new Fixture(directory)) {
            List<Integer> completed = new ArrayList<>();
            CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
            for (int index = 0; index < 300; index++) {
                int number = index;
                byte[] key = Table.TAIL_ROWS.createKey(number);
                last = fixture.runOnLoop(() -> {
                    // Every hundredth value exceeds the limit on pending bytes.
                    fixture.committer.getStore().put(key, new byte[number % 100 == 50 ? 9 << 20 : 10]);
                    return fixture.committer
                            .awaitDurable()
                            .thenRun(() -> completed.add(fixture.database.get(key) == null ? -1 : number));
                });
            }
            last.get(30, TimeUnit.SECONDS);
            assertThat(completed).isEqualTo(IntStream.range(0, 300).boxed().toList());
            assertThat(fixture.eventLoop
                            .submit(() -> fixture.committer.awaitDurable().isDone())
                            .get())
                    .isTrue();
        }
    }

    @Test
    void closeCommitsWritesThatNobodyAwaited() throws Exception {
        try (Fixture fixture = new Fixture(directory)) {
            fixture.eventLoop
                    .submit(() -> fixture.committer.getStore().put(KEY, KEY))
                    .get();
        }
        try (Database database = new Database(directory)) {
            assertThat(database.get(KEY)).isEqualTo(KEY);
        }
    }

    @Test
    void abortFailsWaitersAndDiscardsTheUnfinishedTask() {
        try (Fixture fixture = new Fixture(directory)) {
            CompletableFuture<Void> durable = fixture.runOnLoop(() -> {
                fixture.committer.getStore().put(KEY, KEY);
                CompletableFuture<Void> waiter = fixture.committer.awaitDurable();
                fixture.committer.abortCommits(new IllegalStateException("injected"));
                return waiter;
            });
            assertThatThrownBy(durable::join).hasRootCauseMessage("injected");
        }
        try (Database database = new Database(directory)) {
            assertThat(database.get(KEY)).isNull();
        }
    }

    @Test
    void refusesAnotherFormatVersion() {
        try (Database database = new Database(directory)) {
            database.writeBatch(List.of(new Write(Table.FORMAT_VERSION.createKey(), new byte[] {0, 0, 0, 99})), true);
        }
        assertThatThrownBy(() -> new Database(directory)).hasMessageContaining("format version 99");
    }

    /** The sync that prevents a gap between two log files depends on when RocksDB replaces a memtable. */
    @Test
    void newLogFileFollowsOnlyANearlyFullMemtable() throws Exception {
        Random random = new Random(1);
        Set<Path> logFiles = new HashSet<>();
        try (Database database = new Database(directory)) {
            logFiles.addAll(listFiles(".log"));
            for (int index = 0; logFiles.size() < 12; index++) {
                boolean synced = database.isMemtableNearlyFull();
                byte[] value = new byte[random.nextInt(1 << (15 + logFiles.size() % 7))];
                database.writeBatch(List.of(new Write(Table.TAIL_ROWS.createKey(index), value)), false);
                if (logFiles.addAll(listFiles(".log"))) {
                    assertThat(synced).as("synced before write %d", index).isTrue();
                }
            }
        }
    }

    @Test
    void purgeRemovesDeletedValuesFromEveryFile() throws IOException {
        byte[] value = new byte[8000];
        new Random(1).nextBytes(value);
        String prefix = new String(value, 0, 32, StandardCharsets.ISO_8859_1);
        byte[] smallKey = {0x70, 2};
        byte[] keptKey = {0x70, 3};
        try (Database database = new Database(directory)) {
            database.writeBatch(
                    List.of(
                            new Write(KEY, value),
                            new Write(smallKey, Arrays.copyOf(value, 100)),
                            new Write(keptKey, new byte[8000])),
                    true);
            Files.move(database.createCheckpoint(), directory.resolve(Database.CHECKPOINT_PREFIX + 1));
            database.writeBatch(List.of(new Write(KEY, null), new Write(smallKey, KEY)), true);

            database.purgeDeletedData();

            for (Path file : FileFault.listFilesAndCopies(directory)) {
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(prefix))
                        .as("%s", file)
                        .isFalse();
            }
            assertThat(database.get(keptKey)).hasSize(8000);
        }
    }

    @Test
    void missingCurrentFileDestroysNoData() throws Exception {
        try (Database database = new Database(directory)) {
            database.writeBatch(List.of(new Write(KEY, KEY)), true);
        }
        new Database(directory).close();
        FileFault.deleteMirror(directory);
        Path savedFile = Files.move(directory.resolve("CURRENT"), directory.resolve("saved"));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> new Database(directory)).hasMessageContaining("lacks the file CURRENT");
        }
        Files.move(savedFile, directory.resolve("CURRENT"));
        try (Database database = new Database(directory)) {
            assertThat(database.get(KEY)).isEqualTo(KEY);
        }
    }

    @Test
    void damagedManifestIsRefusedAndDestroysNoData() throws Exception {
        Path manifest = createManifest(3);
        FileFault.deleteMirror(directory);
        byte[] content = Files.readAllBytes(manifest);
        for (int offset = 0; offset < content.length; offset++) {
            byte[] damaged = content.clone();
            damaged[offset] ^= 0x10;
            Files.write(manifest, damaged);
            assertThatThrownBy(() -> new Database(directory).close(), "offset %d", offset)
                    .isInstanceOfAny(ConfigException.class, StorageException.class);
        }
        Files.write(manifest, content);
        try (Database database = new Database(directory)) {
            assertThat(database.get(createLongKey(0))).isEqualTo(KEY);
        }
    }

    @Test
    void interruptedWriteToTheManifestIsNotDamage() throws Exception {
        byte[] content = Files.readAllBytes(createManifest(120));
        assertThat(content.length).isGreaterThan(32 << 10);
        for (int length = 0; length <= content.length; length += length < 1000 ? 1 : 13) {
            assertThat(LogFileCheck.isDamaged(Arrays.copyOf(content, length)))
                    .as("length %d", length)
                    .isFalse();
        }
    }

    /** Each checkpoint flushes a table, which adds a record with its first and last key to the manifest. */
    private Path createManifest(int tableCount) throws IOException {
        try (Database database = new Database(directory)) {
            for (int index = 0; index < tableCount; index++) {
                database.writeBatch(List.of(new Write(createLongKey(index), KEY)), false);
                database.createCheckpoint();
            }
        }
        return directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    }

    private static byte[] createLongKey(int index) {
        return Arrays.copyOf(Table.TAIL_ROWS.createKey(index), 60);
    }

    private List<Path> listFiles(String suffix) throws IOException {
        return DataDirectories.listEntries(directory).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    private static List<String> scanRange(
            KeyValueStore store, byte[] startKey, byte[] endKey, boolean ascending, int limit) {
        List<String> entries = new ArrayList<>();
        KeyValueStore.Visitor visitor =
                (key, value) -> entries.add(key[1] + "=" + Arrays.hashCode(value)) && entries.size() < limit;
        if (ascending) {
            store.scan(startKey, endKey, visitor);
        } else {
            store.scanBackward(startKey, endKey, visitor);
        }
        return entries;
    }

    private static final class Fixture implements AutoCloseable, GroupCommitter.Listener {
        final EventLoop eventLoop = Sockets.createEventLoop();
        final Database database;
        final GroupCommitter committer;

        Fixture(Path directory) {
            database = new Database(directory);
            committer = new GroupCommitter(database, eventLoop, this);
        }

        @SuppressWarnings("FutureReturnValueIgnored") // thenCompose awaits the inner future.
        CompletableFuture<Void> runOnLoop(Supplier<CompletableFuture<Void>> task) {
            return CompletableFuture.supplyAsync(task, eventLoop).thenCompose(result -> result);
        }

        @Override
        public void onWritten() {}

        @Override
        public void onAvailabilityChanged(boolean available) {}

        @Override
        public void onFailed(RuntimeException cause) {}

        @Override
        public void close() {
            Sockets.stopEventLoop(eventLoop);
            committer.close();
            database.close();
        }
    }
}
