package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How soon a tree replaces a neighbor that has stopped responding. Times are simulated. */
@Tag("slow")
class FailoverTest {
    private static final int SIDE_SIZE = 8;
    private static final long INTERRUPT_BYTES = 1_000_000;

    @Test
    void sideDeliversAcrossACutBeforeTheResponseTimeout() {
        int sideSize = 24;
        Fixture fixture = Fixture.createFixture(2 * sideSize);

        assertThat(fixture.measureDeliveryMillisAfterCut(sideSize)).isLessThan(2000);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "2, 0", "2, 1"})
    void pausedEndOfATransferIsReplacedBeforeItTimesOut(int seed, int side) {
        long undisturbedMillis = healSatellite(seed, side, _ -> {});

        long pausedMillis =
                healSatellite(seed, side, server -> server.getProcess().setPaused(true));

        // Slow start on the new connection takes 3 s of this. Waiting for the timeouts cost about 10 s.
        assertThat(pausedMillis - undisturbedMillis).isLessThan(5500);
    }

    /** With seed 8, the first receipts of the replacement wait behind the transfer in the other direction. */
    @Test
    void pausedEndOfATransferIsReplacedInTimeOnRareSeeds() {
        pausedEndOfATransferIsReplacedBeforeItTimesOut(8, 0);
        pausedEndOfATransferIsReplacedBeforeItTimesOut(8, 1);
    }

    /** Returns the heal time. {@code fault} is applied to the first server of {@code side} to send 1 MB across the link. */
    private static long healSatellite(int seed, int side, Consumer<SimulatedServer> fault) {
        Simulation simulation = new Simulation(seed, 2 * SIDE_SIZE);
        simulation.disableEventChecks();
        List<SimulatedServer> west = simulation.getServers().subList(0, SIDE_SIZE);
        List<SimulatedServer> east = simulation.getServers().subList(SIDE_SIZE, 2 * SIDE_SIZE);
        simulation.getNetwork().addLink(west, east, 10_000_000, 600, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2 * SIDE_SIZE);
        simulation.runFor(60_000);
        fixture.getNetwork().cutGroups(west, east);
        fixture.sendMessage(0);
        fixture.sendMessage(SIDE_SIZE);
        simulation.runFor(30_000);
        for (int batch = 0; batch < 80; batch++) {
            simulation.awaitResult(fixture.getUser(batch % 2 * SIDE_SIZE).sendMessages(fixture.roomId(), 250, 800));
        }
        List<EventId> lastIds = List.of(fixture.sendMessage(0), fixture.sendMessage(SIDE_SIZE));
        simulation.runFor(30_000);

        Map<SimulatedServer, Long> sentBytes = new HashMap<>();
        simulation.addFrameListener((source, target, frame) -> {
            if (source.getIndex() / SIDE_SIZE == side
                    && target.getIndex() / SIDE_SIZE != side
                    && MessageCodec.decode(frame) instanceof Message.PackChunk) {
                sentBytes.merge(source, (long) frame.length, Long::sum);
            }
        });
        fixture.getNetwork().healNetwork();
        long millis = simulation.runUntil(
                () -> sentBytes.values().stream().anyMatch(bytes -> bytes > INTERRUPT_BYTES),
                60_000,
                () -> "no transfer");
        SimulatedServer sender = Collections.max(sentBytes.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        fault.accept(sender);
        return millis
                + simulation.runUntil(
                        () -> simulation.getServers().stream()
                                .filter(server -> !server.equals(sender))
                                .allMatch(server ->
                                        lastIds.stream().allMatch(id -> server.hasEvent(fixture.roomId(), id))),
                        60_000,
                        () -> "a server lacks the other side's gap");
    }
}
