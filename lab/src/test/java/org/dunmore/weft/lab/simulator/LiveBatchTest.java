package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.Random;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.runtime.AppendRate;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Live events in a tree with three levels below its root. Times are simulated. */
class LiveBatchTest {
    private static final int SERVER_COUNT = 24;
    private static final long MAX_UNBATCHED_MILLIS = 25;

    private final Fixture fixture = Fixture.createFixture(SERVER_COUNT);
    private final Simulation simulation = fixture.simulation();
    private final Random random = new Random(1);
    private LongSummaryStatistics delays = new LongSummaryStatistics();
    private int packCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventWaitsForOneBatchOnAnyPath(boolean skewsClocks) {
        simulation.getServers().forEach(server -> server.setClockSkewMillis(skewsClocks ? random.nextInt(5000) : 0));
        startMeasuring();
        sendMessages(400, 5);

        sendMessages(400, 5);

        assertThat(packCount).isLessThan(400 * (SERVER_COUNT - 1) / 4);
        assertAllDelivered(400, AppendRate.BATCH_MILLIS + MAX_UNBATCHED_MILLIS);
    }

    @Test
    void eventsDoNotWaitBelowTheBusyRateOrAfterABurst() {
        startMeasuring();
        sendMessages(400, 5);
        simulation.runFor(1500);

        sendMessages(100, 30);

        assertAllDelivered(100, MAX_UNBATCHED_MILLIS);
    }

    private void startMeasuring() {
        simulation.runFor(30_000);
        simulation.addFrameListener(
                (_, _, frame) -> packCount += MessageCodec.decode(frame) instanceof Message.PackChunk ? 1 : 0);
        for (SimulatedServer server : simulation.getServers()) {
            int[] length = {server.getRoom(fixture.roomId()).getLength()};
            server.getNode().getRooms().addAppendListener(room -> {
                while (length[0] < room.getLength()) {
                    recordDelay(room, length[0]++);
                }
            });
        }
    }

    private void recordDelay(Room room, int position) {
        String originName =
                room.getOrigin(room.getEvent(position)).getCertificate().name();
        SimulatedServer origin = simulation.getServers().stream()
                .filter(server -> server.getName().equals(originName))
                .findAny()
                .orElseThrow();
        delays.accept(
                origin.getProcess().getWallMillis() - room.getEvent(position).getTimestamp());
    }

    /** Resets the measurements, and sends from random servers. */
    private void sendMessages(int messageCount, long intervalMillis) {
        simulation.runFor(2 * AppendRate.BATCH_MILLIS);
        delays = new LongSummaryStatistics();
        packCount = 0;
        for (int index = 0; index < messageCount; index++) {
            var _ = fixture.getUser(random.nextInt(SERVER_COUNT)).sendMessage(fixture.roomId());
            simulation.runFor(intervalMillis);
        }
    }

    private void assertAllDelivered(int messageCount, long maxDelayMillis) {
        simulation.runFor(maxDelayMillis);
        assertThat(delays.getCount()).isEqualTo((long) messageCount * SERVER_COUNT);
        assertThat(delays.getMax()).isLessThanOrEqualTo(maxDelayMillis);
    }
}
