package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two sites on a fast link. Server 4 ranks first in its site, and so passes the gap on to servers 5 to 7. */
@Tag("slow")
class SlowRelayTest {
    @Test
    @ExpectedToFail(
            value =
                    "a relay passes on a pack only after its own import, and no rule avoids a source that needs under 30 s",
            withExceptions = AssertionError.class)
    void relayThatLacksCpuTimeDoesNotSlowTheHealOfOthers() {
        long undisturbedMillis = measureHealMillis(1);

        long slowMillis = measureHealMillis(20);

        assertThat(slowMillis).isLessThan(2 * undisturbedMillis + 2000);
    }

    private static long measureHealMillis(double relayCostFactor) {
        TreeFixture fixture = new TreeFixture("aaaabbbb").addLink("ab", 1_000_000_000, 10);
        Simulation simulation = fixture.simulation;
        simulation.disableEventChecks();
        simulation
                .getServers()
                .forEach(server -> server.setCpuCostFactor(server.getIndex() == 4 ? relayCostFactor : 1));
        RoomId roomId = fixture.startServers().createRankedRoom(0, 1, 2, 3, 4, 5, 6, 7);
        fixture.cutSites("a", "b");
        EventId eventId = simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 60_000, 40));
        simulation.runFor(20_000);
        List<SimulatedServer> others = simulation.selectServers(5, 6, 7);

        fixture.network.healNetwork();

        return simulation.runUntil(
                () -> others.stream().allMatch(server -> server.hasEvent(roomId, eventId)),
                Simulation.CONVERGENCE_MILLIS,
                () -> "a server lacks the gap");
    }
}
