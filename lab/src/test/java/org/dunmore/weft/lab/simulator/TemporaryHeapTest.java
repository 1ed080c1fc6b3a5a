package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.LastServers;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;

/** A task that reads a whole state must not hold its decoded events at once. {@link StateMemoryTest} sees only retained heap. */
final class TemporaryHeapTest {
    private static final int BAN_COUNT = 10_000;
    private static final int BATCH_SIZE = 500;
    private static final int PAGE_CACHE_BYTES = 256 << 10;
    private static final int BLOCK_BYTES = 32 << 10;

    /** Less than the IDs of the bans take as objects. */
    private static final int DIGEST_HEAP_BYTES = 448 << 10;

    /** Less than the decoded bans take. */
    private static final int SEARCH_HEAP_BYTES = 3 << 19;

    @Test
    void digestAndSearchForReopeningJoinsNeedLittleFreeHeap() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx96m",
                        "-XX:+UseSerialGC",
                        "-XX:MarkSweepDeadRatio=0",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        TemporaryHeapTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Runs in a process of its own, because it fills the heap. */
    static void main() {
        Simulation simulation = new Simulation(1, 1);
        simulation.getServer(0).pageCacheBytes = PAGE_CACHE_BYTES;
        simulation.disableEventChecks();
        Fixture fixture = Fixture.createFixture(simulation, 1);
        String serverName = fixture.getServer(0).getName();
        for (int start = 0; start < BAN_COUNT; start += BATCH_SIZE) {
            List<EventBody> bans = IntStream.range(start, start + BATCH_SIZE)
                    .mapToObj(number -> "@" + "u".repeat(200) + number + ":" + serverName)
                    .map(userId -> fixture.getUser(0).createBody(EventTypes.MEMBER, userId, "{\"membership\":\"ban\"}"))
                    .toList();
            simulation.awaitResult(fixture.getUser(0).sendEvents(fixture.roomId(), bans));
        }
        Room room = fixture.getRoom(0);
        // These calls load the classes and fill the caches.
        byte[] expectedDigest = room.getCurrentState().computeDigest();
        assertThat(LastServers.findReopeningJoins(room, serverName)).isEmpty();

        ArrayDeque<byte[]> blocks = fillHeap(DIGEST_HEAP_BYTES);
        byte[] digest = room.getCurrentState().computeDigest();
        releaseBlocks(blocks, SEARCH_HEAP_BYTES - DIGEST_HEAP_BYTES);
        boolean hasReopeningJoin =
                !LastServers.findReopeningJoins(room, serverName).isEmpty();
        blocks.clear();

        assertThat(digest).isEqualTo(expectedDigest);
        assertThat(hasReopeningJoin).isFalse();
        assertThat(fixture.getRoom(0).getCurrentState().size()).isGreaterThan(BAN_COUNT);
    }

    /** Returns arrays that leave {@code freeBytes} of the heap. */
    private static ArrayDeque<byte[]> fillHeap(int freeBytes) {
        ArrayDeque<byte[]> blocks = new ArrayDeque<>((int) (Runtime.getRuntime().maxMemory() / BLOCK_BYTES));
        try {
            while (true) {
                blocks.add(new byte[BLOCK_BYTES]);
            }
        } catch (OutOfMemoryError _) {
            releaseBlocks(blocks, freeBytes);
            return blocks;
        }
    }

    private static void releaseBlocks(ArrayDeque<byte[]> blocks, int byteCount) {
        for (int count = 0; count < byteCount / BLOCK_BYTES; count++) {
            blocks.removeLast();
        }
    }
}
