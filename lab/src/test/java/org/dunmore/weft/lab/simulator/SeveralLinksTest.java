package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.ToIntFunction;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site d returns over three links of 1 Mbit/s, of which one alone needs 47 s for the gap. Times are simulated. */
@Tag("slow")
class SeveralLinksTest {
    private static final int BATCH_COUNT = 200;
    private static final int BATCH_SIZE = 50;
    private static final int BODY_BYTES = 1000;
    private static final int SHORT_ROUND_TRIP_MILLIS = 10;

    /** Random letters compress to 4.7 bits each. */
    private static final long COPY_BYTES = (long) (BATCH_COUNT * BATCH_SIZE * (BODY_BYTES * 4.7 / 8));

    private final TreeFixture fixture = new TreeFixture("abcd");
    private final Simulation simulation = fixture.simulation;
    private long receivedBytes;
    private int receivedEventCount;
    private int rangeRequestCount;

    @Test
    void linksShareOneCopyOfTheGap() {
        RoomId roomId = startHeal();

        assertThat(simulation.awaitConvergence(roomId, simulation.getServers())).isLessThan(30_000);
        assertThat(receivedBytes).isBetween(COPY_BYTES, COPY_BYTES * 115 / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void rangesOfAPausedSourceAreReassigned(int sourceIndex) {
        RoomId roomId = startHeal();
        simulation.runUntil(() -> receivedBytes > COPY_BYTES / 3, 60_000, () -> "no transfer");

        simulation.getServer(sourceIndex).getProcess().setPaused(true);

        assertThat(simulation.awaitConvergence(roomId, simulation.selectServers((sourceIndex + 1) % 3, 3)))
                .isLessThan(35_000);
        assertThat(receivedBytes).isLessThan(COPY_BYTES * 13 / 10);
    }

    /** The wide link alone needs 4 s for the gap, and about as long for its connection and slow start. */
    @ParameterizedTest
    @ValueSource(strings = {"ad", "bd", "cd"})
    void thinLinksDoNotDelayAWideOne(String widePair) {
        RoomId roomId = startHeal(widePair);

        assertThat(simulation.awaitConvergence(roomId, simulation.getServers())).isLessThan(13_000);
        assertThat(receivedBytes).isLessThan(COPY_BYTES * 13 / 10);
    }

    /** The live events take a third of one link. */
    @Test
    void liveEventsCrossOnceAfterADividedGap() {
        RoomId roomId = startHeal();
        int gapEndLength = simulation.getServer(0).getRoom(roomId).getLength();
        simulation.repeatAction(15, () -> {
            var _ = simulation.getUser(0).sendMessages(roomId, 1, BODY_BYTES);
        });
        simulation.runUntil(
                () -> simulation.getServer(3).getRoom(roomId).getLength() >= gapEndLength, 40_000, () -> "no heal");
        simulation.runFor(10_000);
        int requestCount = rangeRequestCount;
        simulation.runFor(10_000);

        assertThat(rangeRequestCount).isEqualTo(requestCount);
        assertThat(receivedEventCount)
                .isLessThan(simulation.getServer(3).getRoom(roomId).getLength() * 110 / 100);
    }

    @Test
    void allLinksAreUsedAfterShortContacts() {
        RoomId roomId = startHeal();
        for (int contact = 0; contact < 3; contact++) {
            simulation.runFor(6000);
            fixture.cutSites("abc", "d");
            simulation.runFor(40_000);
            fixture.network.healNetwork();
        }
        long remainingEventCount =
                (long) simulation.getServer(0).getRoom(roomId).getLength()
                        - simulation.getServer(3).getRoom(roomId).getLength();

        assertThat(remainingEventCount).isGreaterThan(BATCH_COUNT * BATCH_SIZE * 2 / 3);
        assertThat(simulation.awaitConvergence(roomId, simulation.getServers())).isLessThan(30_000);
    }

    @Test
    void thinLinksWithAShortRoundTripShareTheGap() {
        RoomId roomId = startHeal(_ -> 1_000_000, SHORT_ROUND_TRIP_MILLIS);

        assertThat(simulation.awaitConvergence(roomId, simulation.getServers())).isLessThan(30_000);
        assertThat(receivedBytes).isLessThan(COPY_BYTES * 13 / 10);
    }

    @Test
    void wideLinksWithAShortRoundTripCarryNoRanges() {
        RoomId roomId = startHeal(_ -> 100_000_000, SHORT_ROUND_TRIP_MILLIS);

        simulation.awaitConvergence(roomId, simulation.getServers());

        assertThat(rangeRequestCount).isZero();
        assertThat(receivedBytes).isLessThan(COPY_BYTES * 115 / 100);
    }

    private RoomId startHeal() {
        return startHeal("");
    }

    /** The link {@code widePair} has 12 Mbit/s. */
    private RoomId startHeal(String widePair) {
        return startHeal(sitePair -> sitePair.equals(widePair) ? 12_000_000 : 1_000_000, 600);
    }

    private RoomId startHeal(ToIntFunction<String> getBitsPerSecond, int roundTripMillis) {
        List.of("ad", "bd", "cd")
                .forEach(sitePair -> fixture.addLink(sitePair, getBitsPerSecond.applyAsInt(sitePair), roundTripMillis));
        RoomId roomId = fixture.startServers().createRankedRoom(0, 1, 2, 3);
        fixture.cutSites("abc", "d");
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            simulation.awaitResult(simulation.getUser(batch % 3).sendMessages(roomId, BATCH_SIZE, BODY_BYTES));
        }
        simulation.runFor(30_000);
        simulation.addFrameListener((_, target, frame) -> {
            Message message = MessageCodec.decode(frame);
            if (target.getIndex() == 3 && message instanceof Message.PackChunk chunk) {
                receivedBytes += chunk.bytes().length;
                receivedEventCount += chunk.offset() == 0 ? PackCodec.readEventCount(chunk.bytes()) : 0;
            } else if (message instanceof Message.RangeRequest) {
                rangeRequestCount++;
            }
        });
        fixture.network.healNetwork();
        return roomId;
    }
}
