package org.dunmore.weft.server.client.timeline;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.GroupCommitter;
import org.dunmore.weft.server.transport.Sockets;

/** A {@link TestServer} on RocksDB and a real event loop, with one room that 150 origins write to. */
final class BenchmarkServer implements AutoCloseable, GroupCommitter.Listener {
    static final int ORIGIN_COUNT = 150;

    private static final int PACK_LENGTH = 4000;
    private static final int RECENT_COUNT = 8;

    final TestServer server = new TestServer("bench.test");
    final TestUser reader = server.getUser("reader");
    final EventLoop eventLoop = Sockets.createEventLoop();
    final GroupCommitter committer;
    final RoomId roomId;

    private final Path directory = Files.createTempDirectory("weft-timeline-benchmark");
    private final Database database = new Database(directory);
    private final SplittableRandom random = new SplittableRandom(1);
    private final String[] words =
            Stream.generate(this::createWord).limit(20_000).toArray(String[]::new);
    private final EventFactory factory;

    /** One ID of every 64 events, for hostile origins to cite. */
    private final List<EventId> sampledIds = new ArrayList<>();

    /** Gives the timestamp of an origin's event. */
    interface Clock {
        long getTimestamp(int eventIndex, int originIndex);
    }

    BenchmarkServer() throws IOException {
        committer = new GroupCommitter(database, eventLoop, this);
        roomId = callOnLoop(() -> {
            server.monotonicClock = () -> System.nanoTime() / 1_000_000;
            server.start(committer.getStore(), eventLoop);
            return reader.createRoom();
        });
        factory = new EventFactory(roomId, ORIGIN_COUNT);
    }

    <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, eventLoop).join();
    }

    List<EventId> getTipIds() {
        return callOnLoop(() -> server.getRoom(roomId).getTipIds());
    }

    long getLoopCpuNanos() {
        return callOnLoop(() -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }

    /**
     * Imports {@code count} events of the origins in a range. Each cites two recent events, beginning with {@code
     * firstParents}, and {@code ancientParentCount} events from anywhere in the history.
     */
    void appendEvents(
            List<EventId> firstParents,
            int count,
            int firstOrigin,
            int endOrigin,
            Clock clock,
            int ancientParentCount) {
        List<EventId> recentIds = new ArrayList<>(firstParents);
        for (int index = 0; index < count; index++) {
            int originIndex = random.nextInt(firstOrigin, endOrigin);
            List<EventId> parents =
                    new ArrayList<>(List.of(recentIds.getLast(), recentIds.get(random.nextInt(recentIds.size()))));
            random.ints(ancientParentCount, 0, Math.max(1, sampledIds.size()))
                    .forEach(sample -> parents.add(sampledIds.get(sample)));
            recentIds.add(
                    factory.addEvent(originIndex, clock.getTimestamp(index, originIndex), createContent(), parents));
            if (recentIds.size() > RECENT_COUNT) {
                recentIds.removeFirst();
            }
            if (index % 64 == 0) {
                sampledIds.add(recentIds.getLast());
            }
            if ((index + 1) % (PACK_LENGTH / (1 + ancientParentCount)) == 0 || index + 1 == count) {
                Pack pack = factory.takePack();
                callOnLoop(() -> {
                            server.importPack(roomId, pack);
                            return committer.awaitDurable();
                        })
                        .join();
            }
        }
    }

    @Override
    public void onWritten() {}

    @Override
    public void onAvailabilityChanged(boolean available) {}

    @Override
    public void onFailed(RuntimeException cause) {
        throw cause;
    }

    @Override
    public void close() throws IOException {
        Sockets.stopEventLoop(eventLoop);
        committer.close();
        database.close();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    /** Returns a message of 12 words on average, drawn with a Zipf distribution. */
    private byte[] createContent() {
        String text = random.doubles(1 + random.nextInt(23))
                .mapToObj(draw -> words[(int) Math.pow(words.length, draw) - 1])
                .collect(Collectors.joining(" "));
        return TestServer.toJson("{'msgtype':'m.text','body':'" + text + "'}");
    }

    private String createWord() {
        return random.ints(2 + random.nextInt(7), 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
