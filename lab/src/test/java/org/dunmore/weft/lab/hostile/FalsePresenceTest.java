package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 withholds and claims to reach every member, so that no honest member looks for a missing one. */
class FalsePresenceTest {
    private static final int LAST_INDEX = 3;

    @Test
    void wipedMeteredServerFindsAnHonestMember() {
        AttackFixture fixture = createFixture();
        Simulation simulation = fixture.simulation;
        SimulatedServer wiped = simulation.getServer(LAST_INDEX);
        wiped.kill();
        wiped.setMetered(true);
        wiped.setSeeds(simulation.selectServers(1));
        wiped.start();
        fixture.startAttacks();
        simulation.runFor(200_000);

        wiped.kill();
        wiped.wipeDisk();
        wiped.start();

        simulation.awaitConvergence(fixture.roomId, fixture.getHonestServers());
    }

    /** The honest members regard the server as having left, and the split outlasts its audits. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3})
    void rejoinThatOnlyTheHostileMemberConfirmedReachesTheOthers(int index) {
        AttackFixture fixture = createFixture();
        Simulation simulation = fixture.simulation;
        SimulatedUser user = simulation.getUser(index);
        simulation.awaitResult(user.leaveRoom(fixture.roomId));
        simulation.runFor(5000);
        fixture.startAttacks();
        simulation.runFor(1000);
        simulation
                .getNetwork()
                .cutGroups(
                        List.of(user.server()),
                        fixture.getHonestServers().stream()
                                .filter(server -> server.getIndex() != index)
                                .toList());
        simulation.awaitResult(user.joinRoom(fixture.roomId, simulation.getServer(1)));
        simulation.runFor(100_000);
        assertThat(simulation.hasConverged(fixture.roomId, fixture.getHonestServers()))
                .isFalse();

        simulation.getNetwork().healNetwork();

        simulation.awaitConvergence(fixture.roomId, fixture.getHonestServers());
    }

    /** The only honest member is metered, so no audit reaches it. */
    @Test
    void rejoinIsOfferedAgainAfterARestart() {
        AttackFixture fixture =
                new AttackFixture(1, 3, List.of(new AttackFixture.Attacker(1, Behavior.WITHHOLD)), simulation -> {
                    simulation.selectServers(0, 1).forEach(server -> server.setMetered(true));
                    simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(1)));
                });
        Simulation simulation = fixture.simulation;
        simulation.awaitResult(simulation.getUser(2).leaveRoom(fixture.roomId));
        simulation.runFor(5000);
        fixture.startAttacks();
        simulation.getNetwork().cutGroups(simulation.selectServers(2), simulation.selectServers(0));
        simulation.runFor(1000);
        simulation.awaitResult(simulation.getUser(2).joinRoom(fixture.roomId, simulation.getServer(1)));
        simulation.runFor(1000);
        simulation.getServer(2).kill();
        simulation.runFor(100_000);

        simulation.getNetwork().healNetwork();
        simulation.getServer(2).start();

        simulation.awaitConvergence(fixture.roomId, fixture.getHonestServers());
    }

    /** The kicking server is down afterwards, and no event arrives that would start an audit. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void restartedServerLearnsOfItsKick(int index) {
        AttackFixture fixture = createFixture();
        Simulation simulation = fixture.simulation;
        SimulatedServer kicked = simulation.getServer(index);
        kicked.kill();
        kicked.setSeeds(simulation.selectServers(1));
        EventId kickId = simulation.awaitResult(
                simulation.getUser(0).setMembership(fixture.roomId, simulation.getUser(index), "leave"));
        simulation.runFor(10_000);
        simulation.getServer(0).kill();
        fixture.startAttacks();
        simulation.runFor(10_000);

        kicked.start();

        simulation.runUntil(
                () -> kicked.hasEvent(fixture.roomId, kickId),
                Simulation.CONVERGENCE_MILLIS,
                () -> kicked + " lacks its kick");
    }

    /** Each side has a hostile member, so no server sees an absent member on either. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 9})
    void silentSidesConvergeThroughOnePair(int index) {
        int siteSize = 12;
        AttackFixture fixture = new AttackFixture(
                1,
                2 * siteSize,
                List.of(
                        new AttackFixture.Attacker(1, Behavior.WITHHOLD),
                        new AttackFixture.Attacker(siteSize + 1, Behavior.WITHHOLD)));
        Simulation simulation = fixture.simulation;
        List<SimulatedServer> west = simulation.getServers().subList(0, siteSize);
        List<SimulatedServer> east = simulation.getServers().subList(siteSize, 2 * siteSize);
        fixture.startAttacks();
        simulation.getNetwork().addLink(west, east, 10_000_000, 600, 0);
        simulation.runFor(300_000);
        simulation.getNetwork().cutGroups(west, east);
        simulation.awaitResult(simulation.getUser(0).sendMessage(fixture.roomId));
        simulation.awaitResult(simulation.getUser(siteSize).sendMessage(fixture.roomId));
        simulation.runFor(200_000);

        simulation.getNetwork().healNetwork(List.of(west.get(index)), List.of(east.get(index)));

        simulation.awaitConvergence(fixture.roomId, fixture.getHonestServers());
    }

    private static AttackFixture createFixture() {
        return new AttackFixture(1, LAST_INDEX + 1, List.of(new AttackFixture.Attacker(1, Behavior.WITHHOLD)));
    }
}
