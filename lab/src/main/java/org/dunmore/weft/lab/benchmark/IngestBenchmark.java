package org.dunmore.weft.lab.benchmark;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.PackCodec;
import org.dunmore.weft.server.storage.DataDirectories;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.GroupCommitter;
import org.dunmore.weft.server.transport.Sockets;

/**
 * Measures the size of a gap and the CPU time to import and to serve it, without sockets (docs/performance.md).
 *
 * <pre>
 * write FILE EVENTS ORIGINS DELAY covering|every   generates a gap; DELAY is the number of events in flight
 * read FILE DIRECTORY [ROUNDS]                     imports and serves it, first in a cold JVM; 3 rounds by default
 * </pre>
 */
public final class IngestBenchmark {
    private static final int PACK_SIZE = 4096;
    private static final int DEFAULT_ROUND_COUNT = 3;

    private IngestBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path file = Path.of(arguments[1]);
        if (arguments[0].equals("write")) {
            Room room = new GapGenerator(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]))
                    .generateRoom(Integer.parseInt(arguments[2]));
            writeGap(room, arguments[5].equals("every"), file);
            return;
        }
        ByteReader input = new ByteReader(Files.readAllBytes(file));
        RoomId roomId = RoomId.read(input);
        List<byte[]> packs = input.readList(
                Integer.MAX_VALUE, "pack count", reader -> reader.readSizedBytes(PackCodec.MAX_BYTES, "pack length"));
        int roundCount = arguments.length > 3 ? Integer.parseInt(arguments[3]) : DEFAULT_ROUND_COUNT;
        for (int round = 0; round < roundCount; round++) {
            System.out.print(round == 0 ? "cold: " : "warm: ");
            measureRound(roomId, packs, Path.of(arguments[2], "round-" + round));
        }
    }

    private static void writeGap(Room room, boolean signEveryEvent, Path file) throws IOException {
        ByteWriter output = new ByteWriter();
        room.getId().write(output);
        output.writeList(encodePacks(room, signEveryEvent), (pack, writer) -> writer.writeSizedBytes(pack));
        Files.write(file, output.toByteArray());
        System.out.printf(
                Locale.ROOT,
                "%d events, %.1f bytes an event%n",
                room.getLength(),
                (double) output.size() / room.getLength());
    }

    /** Imports each pack in one task of an event loop, and keeps it for relaying, as a server does. */
    private static void measureRound(RoomId roomId, List<byte[]> packs, Path directory) throws IOException {
        EventLoop eventLoop = Sockets.createEventLoop();
        try (Database database = new Database(directory);
                GroupCommitter committer = new GroupCommitter(database, eventLoop, new FailingListener())) {
            RoomRegistry rooms = GapGenerator.createRegistry(committer.getStore(), "receiver.test");
            Room room = rooms.openRoom(roomId);
            long startNanos = 0;
            for (int index = 0; index < packs.size(); index++) {
                byte[] pack = packs.get(index);
                // The first pack holds the joins, which precede a split.
                startNanos = index == 1 ? getCpuNanos() : startNanos;
                eventLoop
                        .submit(() -> {
                            byte[] key = Table.PACKS.createKey(0, room.getLength());
                            PackImport packImport = GapGenerator.importPack(rooms, room, PackCodec.decode(pack));
                            committer
                                    .getStore()
                                    .put(key, Arrays.copyOf(pack, pack.length - packImport.getStoredSuffixLength()));
                        })
                        .syncUninterruptibly();
            }
            CompletableFuture.completedFuture(null)
                    .thenComposeAsync(_ -> committer.awaitDurable(), eventLoop)
                    .join();
            long importedNanos = getCpuNanos();
            eventLoop.submit(() -> encodePacks(room, false)).syncUninterruptibly();
            System.out.printf(
                    Locale.ROOT,
                    "import %.2f, serve %.2f microseconds of CPU an event%n",
                    (importedNanos - startNanos)
                            / 1000.0
                            / (room.getLength() - PackCodec.readEventCount(packs.getFirst())),
                    (getCpuNanos() - importedNanos) / 1000.0 / room.getLength());
            Sockets.stopEventLoop(eventLoop);
        }
        DataDirectories.deleteDirectory(directory);
    }

    private static List<byte[]> encodePacks(Room room, boolean signEveryEvent) {
        List<byte[]> packs = new ArrayList<>();
        for (int position = 0; position < room.getLength(); ) {
            PackBuilder.Result result = PackBuilder.buildPack(room, position, room.getLength(), PACK_SIZE, _ -> false);
            Pack pack = requireNonNull(result.pack());
            packs.add(PackCodec.encode(signEveryEvent ? addAllSignatures(pack, result.events()) : pack));
            position = result.endPosition();
        }
        return packs;
    }

    private static Pack addAllSignatures(Pack pack, List<StoredEvent> events) {
        List<Pack.Entry> entries = new ArrayList<>();
        for (Pack.Entry entry : pack.entries()) {
            entries.add(new Pack.Entry(
                    entry.format(),
                    entry.origin(),
                    entry.sequence(),
                    entry.references(),
                    entry.timestamp(),
                    entry.packedBody(),
                    events.get(entries.size()).getSignature()));
        }
        return new Pack(pack.externalIds(), entries, pack.certificates());
    }

    /** Counts the compiler and the collector too. */
    private static long getCpuNanos() {
        return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
                .getProcessCpuTime();
    }

    private static final class FailingListener implements GroupCommitter.Listener {
        @Override
        public void onWritten() {}

        @Override
        public void onAvailabilityChanged(boolean available) {}

        @Override
        public void onFailed(RuntimeException cause) {
            throw cause;
        }
    }
}
