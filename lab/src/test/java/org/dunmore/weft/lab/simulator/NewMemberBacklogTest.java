package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 gets a backlog from server 3, whose join ends that backlog. Server 2 has the invitee. */
class NewMemberBacklogTest {
    /** The backlog cancels the withdrawal of an invite in its first pack, and withdraws that invite in its last. */
    @ParameterizedTest
    @ValueSource(ints = {1_000_000, 64_000})
    void inviteIsNotRenewedWithinTheBacklog(int bitsPerSecond) {
        Simulation simulation = new Simulation(1, 4);
        simulation.disableEventChecks();
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0, 3), simulation.selectServers(1, 2), bitsPerSecond, 50, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        SimulatedUser creator = fixture.getUser(0);
        fixture.awaitEvent(
                1, simulation.awaitResult(creator.setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50))));
        fixture.awaitEvent(0, fixture.setMembership(1, 2, "invite"));
        simulation.runFor(10_000);
        fixture.splitNetwork(0, 3);
        simulation.awaitResult(creator.setPowerLevels(fixture.roomId(), Map.of()));
        EventId lastOwnId = fixture.setMembership(1, 2, "leave");
        simulation.awaitResult(creator.sendMessages(fixture.roomId(), 3000, 400));
        fixture.setMembership(0, 2, "leave");
        EventId joinId = simulation.awaitResult(fixture.getUser(3).joinRoom(fixture.roomId(), fixture.getServer(0)));
        simulation.runFor(10_000);
        fixture.getServer(0).kill();

        fixture.getNetwork().healNetwork();
        simulation.runUntil(
                () -> fixture.hasEvent(1, joinId),
                Simulation.CONVERGENCE_MILLIS * (1_000_000 / bitsPerSecond),
                () -> "server 1 lacks the join");
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.getRoom(1)
                        .getServers()
                        .findLatestBranch(fixture.getServer(1).getName())
                        .getHeadId())
                .as("the last event of server 1")
                .isEqualTo(lastOwnId);
    }
}
