package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server does not learn of a room, a removal or a server although a peer that it can reach knows of it. */
class UnreportedRoomTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wipedServerRecoversARoomInWhichResolutionDroppedItsJoin(boolean endsWithAMerge) {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        Simulation simulation = fixture.simulation();
        fixture.splitNetwork(0);
        fixture.setJoinRule("invite");
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(1)));
        EventId eventId = fixture.sendMessage(2);
        if (endsWithAMerge) {
            fixture.sendMessage(1);
            fixture.awaitConvergence(1, 2);
            SimulatedServer server = fixture.getServer(2);
            server.getProcess().runTask(() -> server.getNode().getRooms().mergeTips(fixture.getRoom(2)));
            simulation.runFor(1000);
            eventId = fixture.listEventIds(2).getLast();
            assertThat(fixture.getRoom(2)
                            .getEvent(fixture.getRoom(2).findPosition(eventId))
                            .isMerge())
                    .isTrue();
        }
        fixture.awaitEvent(1, eventId);
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(fixture.getServer(2).isJoined(fixture.roomId())).isFalse();

        fixture.restartServer(2, SimulatedServer::wipeDisk);

        fixture.awaitEvent(2, eventId);
        EventId laterEventId = fixture.sendMessage(0);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(fixture.getServer(2).isJoined(fixture.roomId())).isFalse();
        assertThat(fixture.listEventIds(2)).doesNotContain(laterEventId);
        assertThat(fixture.getServer(2).getNode().getRecovery().getStatus().recovering())
                .isFalse();
    }

    /** Server 1 receives the join rule in one pack with a later message, and is then the only member in contact. */
    @Test
    void serverLearnsOfItsDroppedJoinFromAMemberThatLacksTheSignature() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        Simulation simulation = fixture.simulation();
        fixture.splitNetwork(0);
        SimulatedUser creator = fixture.getUser(0);
        simulation.awaitResult(creator.sendEvents(
                fixture.roomId(),
                List.of(
                        creator.createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"invite\"}"),
                        creator.createBody(EventTypes.MESSAGE, null, "{\"body\":\"later\"}"))));
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(1)));
        fixture.awaitConvergence(1, 2);
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(2);
        fixture.awaitConvergence(0, 1);
        fixture.getServer(0).kill();

        fixture.getNetwork().healNetwork();

        simulation.runUntil(
                () -> !fixture.getServer(2).isJoined(fixture.roomId()),
                10 * Simulation.CONVERGENCE_MILLIS,
                () -> "server 2 regards itself as joined");
    }

    @Test
    @ExpectedToFail(
            value = "before its first contact, it has the disk and the input of a new server",
            withExceptions = AssertionError.class)
    void wipedServerWithoutSeedsAnswersOnlyWithItsRooms() {
        Fixture fixture = wipeServerWithoutSeeds();

        fixture.simulation()
                .runUntil(
                        () -> fixture.getServer(1).getNode().getRecovery().isReady(null),
                        Simulation.CONVERGENCE_MILLIS,
                        () -> "server 1 still waits");

        assertThat(fixture.getServer(1).findRoom(fixture.roomId()))
                .as("the room at the first answer")
                .isNotNull();
    }

    @Test
    void wipedServerWithoutSeedsAnswersOnlyWithItsRoomsFromItsFirstContact() {
        Fixture fixture = wipeServerWithoutSeeds();
        Simulation simulation = fixture.simulation();
        RoomRecovery recovery = fixture.getServer(1).getNode().getRecovery();

        simulation.runUntil(
                () -> recovery.getStatus().recovering() || fixture.getServer(1).findRoom(fixture.roomId()) != null,
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 1 knows of no loss");
        simulation.runFor(1);
        simulation.runUntil(() -> recovery.isReady(null), Simulation.CONVERGENCE_MILLIS, () -> "server 1 still waits");

        assertThat(fixture.getServer(1).findRoom(fixture.roomId()))
                .as("the room at the first answer after the contact")
                .isNotNull();
    }

    private static Fixture wipeServerWithoutSeeds() {
        Simulation simulation = new Simulation(1, 2);
        simulation.getServer(0).setSeeds(simulation.selectServers(1));
        simulation.getServer(1).setSeeds(List.of());
        simulation.getServer(0).setMetered(true);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.getServer(1).kill();
        simulation.runFor(600_000);
        fixture.getServer(1).wipeDisk();
        fixture.getServer(1).start();
        return fixture;
    }
}
