package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that is no longer in a room: it learns that, and its last events arrive. */
class RemovalTest {
    private static final int SERVER_COUNT = 12;
    private static final int REMOVED_INDEX = SERVER_COUNT - 1;

    /**
     * A concurrent change of the join rule drops a join. Only its writer and server 1 see it live.
     * The others get it in one pack with later events, whose
     * signatures cover it. The removed server is metered and far, so it makes few connections by itself.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsOneOfTheFewServersThatCanProveItsRemoval(boolean isWriterDown) {
        for (long seed = 1; seed <= 5; seed++) {
            Simulation simulation = new Simulation(seed, SERVER_COUNT);
            List<SimulatedServer> members = simulation.getServers().subList(0, REMOVED_INDEX);
            simulation.getNetwork().addLink(members, simulation.selectServers(REMOVED_INDEX), 10_000_000, 600, 0);
            simulation.getServer(REMOVED_INDEX).setMetered(true);
            simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(2)));
            simulation.selectServers(0, 1).forEach(server -> server.setMetered(true));
            Fixture fixture = Fixture.createFixture(simulation, REMOVED_INDEX);
            fixture.splitNetwork(0, 1);
            fixture.awaitEvent(
                    2,
                    simulation.awaitResult(
                            fixture.getUser(REMOVED_INDEX).joinRoom(fixture.roomId(), fixture.getServer(2))));
            simulation.runFor(Simulation.CONVERGENCE_MILLIS);
            fixture.getServer(REMOVED_INDEX).cutPower();
            EventId removal = fixture.setJoinRule("invite");
            fixture.awaitEvent(1, removal);
            EventId later = fixture.sendMessage(0);
            fixture.awaitEvent(1, later);
            fixture.getNetwork().healNetwork();
            simulation.awaitConvergence(fixture.roomId(), members);
            fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(REMOVED_INDEX));
            fixture.getServer(REMOVED_INDEX).start();
            if (!isWriterDown) {
                fixture.restartServer(REMOVED_INDEX, server -> server.setBehindNat(true));
                fixture.getNetwork().healNetwork();
                fixture.getServer(1).cutPower();
            }

            fixture.awaitEvent(REMOVED_INDEX, removal);
            assertThat(fixture.hasEvent(REMOVED_INDEX, later)).isFalse();
        }
    }

    @Test
    void memberThatGetsAKickWithinAGapCanProveIt() {
        Fixture fixture = Fixture.createFixture(4);
        fixture.getServer(3).cutPower();
        fixture.splitNetwork(0, 1);
        fixture.awaitEvent(0, fixture.sendMessages(1, 10));
        EventId kick = fixture.setMembership(0, 3, "leave");
        fixture.awaitEvent(1, fixture.sendMessages(0, 10));
        EventId later = fixture.sendMessages(1, 10);
        fixture.simulation().runFor(30_000);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);
        fixture.simulation().selectServers(0, 1).forEach(SimulatedServer::cutPower);

        fixture.getServer(3).start();

        fixture.awaitEvent(3, kick);
        assertThat(fixture.hasEvent(3, later)).isFalse();
    }

    /** No member can dial server 2, and it has no reason of its own to dial one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastEventsArriveAfterARestart(boolean replacesKey) {
        Simulation simulation = new Simulation(1, 4);
        simulation.getServer(2).setBehindNat(true);
        simulation.getServer(2).setMetered(true);
        simulation.getServer(2).setSeeds(simulation.selectServers(3));
        Fixture fixture = Fixture.createFixture(simulation, 3);
        fixture.splitNetwork(2);
        EventId leave = simulation.awaitResult(fixture.getUser(2).leaveRoom(fixture.roomId()));
        fixture.restartServer(2, server -> {
            if (replacesKey) {
                server.replaceKey();
            }
        });
        fixture.getNetwork().healNetwork();

        fixture.awaitEvent(0, leave);
    }
}
