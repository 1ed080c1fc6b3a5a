package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sites on a short link. Server 4 ranks first in its site, and so passes the gap on to servers 5 to 7. */
@Tag("slow")
class SlowRelayTest {
    private static final long FAST_BITS_PER_SECOND = 1_000_000_000;

    private record Heal(long millis, long linkByteCount) {}

    @Test
    void relayThatLacksCpuTimeDoesNotSlowTheHealOfOthers() {
        Heal undisturbed = measureHeal(FAST_BITS_PER_SECOND, 1);

        Heal slow = measureHeal(FAST_BITS_PER_SECOND, 20);

        assertThat(slow.millis).isLessThan(2 * undisturbed.millis + 2000);
        assertThat(slow.linkByteCount).isLessThan(3 * undisturbed.linkByteCount / 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000_000, 5_000_000})
    void relayBehindAThinLinkIsNotBypassed(long bitsPerSecond) {
        long copyByteCount = measureHeal(FAST_BITS_PER_SECOND, 1).linkByteCount;

        Heal heal = measureHeal(bitsPerSecond, 1);
        assertThat(heal.linkByteCount).isLessThan(11 * copyByteCount / 10);
    }

    private static Heal measureHeal(long bitsPerSecond, double relayCostFactor) {
        TreeFixture fixture = new TreeFixture("aaaabbbb").addLink("ab", bitsPerSecond, 10);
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
        long startByteCount = countLinkBytes(fixture);

        fixture.network.healNetwork();

        long millis = simulation.runUntil(
                () -> others.stream().allMatch(server -> server.hasEvent(roomId, eventId)),
                Simulation.CONVERGENCE_MILLIS,
                () -> "a server lacks the gap");
        return new Heal(millis, countLinkBytes(fixture) - startByteCount);
    }

    private static long countLinkBytes(TreeFixture fixture) {
        return fixture.network.countBytes(fixture.selectSites("a"), fixture.selectSites("b"));
    }
}
