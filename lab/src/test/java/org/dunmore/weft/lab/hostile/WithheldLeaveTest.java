package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WithheldLeaveTest {
    private static final int LEAVING_INDEX = 3;

    /** The leaving server reaches only the withholding one at first. Afterwards no member can dial it. */
    @Test
    void lastEventsReachHonestMembersAlthoughAHostileOneConfirmedThem() {
        assertLeaveArrives(List.of(1), true, false);
    }

    @Test
    void lastEventsReachAnHonestMemberAlthoughThreeHostileOnesConfirmedThem() {
        assertLeaveArrives(List.of(1, 4, 5), true, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastEventsReachAnHonestMemberAlthoughSixHostileOnesConfirmedThem(boolean behindNat) {
        assertLeaveArrives(List.of(1, 4, 5, 6, 7, 8), behindNat, false);
    }

    @Test
    void lastEventsReachAnHonestMemberAfterARestart() {
        assertLeaveArrives(List.of(1, 4, 5), false, true);
    }

    /** Server 0 is honest. The leaving server reaches only {@code hostileIndexes} until the heal. */
    private static void assertLeaveArrives(List<Integer> hostileIndexes, boolean behindNat, boolean restarts) {
        AttackFixture fixture = new AttackFixture(
                1,
                3 + hostileIndexes.size(),
                hostileIndexes.stream()
                        .map(index -> new AttackFixture.Attacker(index, Behavior.WITHHOLD))
                        .toList());
        Simulation simulation = fixture.simulation;
        SimulatedServer leaving = simulation.getServer(LEAVING_INDEX);
        leaving.kill();
        leaving.setBehindNat(behindNat);
        leaving.setMetered(true);
        leaving.setSeeds(simulation.selectServers(1));
        leaving.start();
        // Lets the sweep after the start finish, which would otherwise reach the members after the heal.
        simulation.runFor(20_000);
        simulation
                .getNetwork()
                .cutGroups(
                        List.of(leaving),
                        fixture.getHonestServers().stream()
                                .filter(server -> !server.equals(leaving))
                                .toList());
        fixture.startAttacks();
        simulation.runFor(10_000);
        EventId leave = simulation.awaitResult(simulation.getUser(LEAVING_INDEX).leaveRoom(fixture.roomId));
        simulation.runFor(120_000);
        assertThat(simulation.getServer(1).hasEvent(fixture.roomId, leave)).isTrue();
        assertThat(simulation.getServer(0).hasEvent(fixture.roomId, leave)).isFalse();
        if (restarts) {
            leaving.kill();
            leaving.start();
            simulation.runFor(120_000);
        }
        simulation.getNetwork().healNetwork();

        simulation.runUntil(
                () -> simulation.getServer(0).hasEvent(fixture.roomId, leave),
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 0 lacks the leave event");
    }
}
