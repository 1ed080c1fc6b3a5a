package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Server 3 follows server 0, could follow server 2, and also exchanges events with server 1. Times are simulated. */
class LateOnFullLinkTest {
    private static final int ROUND_TRIP_MILLIS = 200;

    /** Longer than a late response takes, and shorter than the connection's timeout. */
    private static final int SILENCE_MILLIS = 3000;

    @ParameterizedTest
    @CsvSource({"0, false, 2", "0, true, 2", "150, false, 0", "150, true, 2"})
    void lateParentBehindAQueueIsReplacedOnlyIfItsSiteIsSilent(int queueMillis, boolean cutsSite, int expectedParent) {
        TreeFixture fixture = new TreeFixture("aabc")
                .addLink("ab", 10_000_000, 40)
                .addLink("ac", 10_000_000, ROUND_TRIP_MILLIS)
                .addLink("bc", 10_000_000, 2 * ROUND_TRIP_MILLIS)
                .startServers();
        Simulation simulation = fixture.simulation;
        RoomId roomId = fixture.createRankedRoom(0, 2, 3);
        RoomId otherRoomId = fixture.createRankedRoom(1, 3);
        simulation.repeatAction(200, () -> {
            var _ = simulation.getUser(3).sendMessage(roomId);
            var _ = simulation.getUser(3).sendMessage(otherRoomId);
        });
        simulation.runFor(30_000);
        fixture.addLink("ac", 10_000_000, ROUND_TRIP_MILLIS + queueMillis);
        simulation.runFor(3000);
        assertThat(fixture.getParents(roomId)).containsEntry(3, 0);

        fixture.network.cutGroups(
                cutsSite ? fixture.selectSites("a") : simulation.selectServers(0), fixture.selectSites("c"));
        simulation.runFor(SILENCE_MILLIS);

        assertThat(fixture.getParents(roomId)).containsEntry(3, expectedParent);
    }
}
