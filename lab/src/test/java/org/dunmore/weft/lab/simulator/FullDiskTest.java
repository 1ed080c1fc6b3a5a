package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RemoteFailureException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server that cannot store events keeps reading its connections, and ends the waits for its imports. */
class FullDiskTest {
    private static final int ROOM_COUNT = 6;

    @Test
    void serverServesItsBacklogAndLaterCatchesUp() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        simulation.startServers();
        List<Fixture> rooms = createRooms(simulation, 0, 1);
        rooms.getFirst().splitNetwork(0);
        rooms.forEach(room -> writeBacklog(room, 0));
        List<EventId> lastIds =
                rooms.stream().map(room -> writeBacklog(room, 1)).toList();
        simulation.runFor(20_000);
        simulation.getServer(1).getProcess().setStorageAvailable(false);

        simulation.getNetwork().healNetwork();

        IntStream.range(0, ROOM_COUNT).forEach(index -> rooms.get(index).awaitEvent(0, lastIds.get(index)));
        simulation.runFor(600_000);
        simulation.getServer(1).getProcess().setStorageAvailable(true);
        rooms.forEach(room -> room.awaitConvergence(0, 1));
    }

    @Test
    void hubKeepsRelaying() {
        Simulation simulation = new Simulation(1, 3);
        simulation.disableEventChecks();
        simulation.selectServers(1, 2).forEach(server -> server.setBehindNat(true));
        simulation.startServers();
        List<Fixture> hubRooms = createRooms(simulation, 0, 1);
        Fixture relayedRoom = new Fixture(simulation, simulation.createRoom(simulation.selectServers(1, 2)));
        simulation.getServer(0).getProcess().setStorageAvailable(false);

        hubRooms.forEach(room -> writeBacklog(room, 1));
        simulation.runFor(5000);

        assertThat(relayedRoom.awaitEvent(2, relayedRoom.sendMessage(1))).isLessThan(1000);
    }

    @Test
    void joinFailsWhenItsHistoryFillsTheDisk() {
        Simulation simulation = new Simulation(1, 2);
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 1_000_000, 50, 0);
        Fixture fixture = Fixture.createFixture(simulation, 1);
        RoomId roomId = fixture.roomId();
        writeBacklog(fixture, 0);
        CompletableFuture<EventId> join = fixture.getUser(1).joinRoom(roomId, fixture.getServer(0));
        simulation.runUntil(() -> fixture.getServer(1).findRoom(roomId) != null, 60_000, () -> "no pack");

        fixture.getServer(1).getProcess().setStorageAvailable(false);

        simulation.runUntil(join::isDone, 1000, () -> "the join still waits");
        assertThatThrownBy(join::join)
                .cause()
                .isInstanceOfSatisfying(
                        RemoteFailureException.class,
                        failure -> assertThat(failure.getReason()).isEqualTo(RemoteFailureException.Reason.DISK_FULL));
        fixture.getServer(1).getProcess().setStorageAvailable(true);
        simulation.awaitResult(fixture.getUser(1).joinRoom(roomId, fixture.getServer(0)));
        fixture.awaitConvergence(0, 1);
    }

    @Test
    void wipedServerRecoversItsRoomOnceItHasSpace() {
        Fixture fixture = Fixture.createFixture(2);
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        fixture.getServer(1).getProcess().setStorageAvailable(false);
        fixture.simulation().runFor(300_000);

        fixture.getServer(1).getProcess().setStorageAvailable(true);

        fixture.awaitConvergence(0, 1);
    }

    @Test
    @ExpectedToFail("recovery takes its own refusal of events for a peer that does not deliver")
    void restoredServerListsNoRoomsWhileItCannotStoreAKnownOne() {
        Fixture fixture = Fixture.createFixture(2);
        Simulation simulation = fixture.simulation();
        SimulatedServer server = fixture.getServer(1);
        SimulatedServer.Snapshot backup = server.takeSnapshot();
        RoomId laterRoomId = simulation.createRoom(simulation.selectServers(0, 1));
        server.kill();
        server.restoreBackup(backup);
        server.start();
        server.getProcess().setStorageAvailable(false);

        simulation.runFor(45_000);

        assertThat(server.isJoined(laterRoomId)
                        || !server.getNode().getRecovery().isReady(null))
                .as("the room is back, or room lists still wait")
                .isTrue();
    }

    @Test
    @ExpectedToFail("a full server serves joins, but neither stores nor relays them")
    void serversThatJoinThroughAFullServerConvergeOrAreRefused() {
        Simulation simulation = new Simulation(1, 3);
        simulation.startServers();
        Fixture room = new Fixture(simulation, simulation.createRoom(simulation.selectServers(0)));
        simulation.getServer(0).getProcess().setStorageAvailable(false);
        List<CompletableFuture<EventId>> joins = IntStream.of(1, 2)
                .mapToObj(index -> room.getUser(index).joinRoom(room.roomId(), room.getServer(0)))
                .toList();

        simulation.runUntil(() -> joins.stream().allMatch(CompletableFuture::isDone), 60_000, () -> "a join waits");

        if (joins.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
            room.awaitConvergence(1, 2);
        }
    }

    @Test
    @ExpectedToFail("ServingGuard counts the bytes in flight of a paused stream as a repeated request")
    void transferResumesAfterEachOfManyStorageOutages() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 3_200_000, 150, 0);
        simulation.startServers();
        Fixture room = new Fixture(simulation, simulation.createRoom(simulation.selectServers(0, 1)));
        room.splitNetwork(1);
        simulation.awaitResult(room.getUser(0).sendMessages(room.roomId(), 30_000, 1000));
        simulation.getNetwork().healNetwork();

        for (int outageCount = 0; outageCount < 14; outageCount++) {
            int length = room.getServer(1).findRoom(room.roomId()).getLength();
            simulation.runUntil(
                    () -> room.getServer(1).findRoom(room.roomId()).getLength() > length,
                    30_000,
                    () -> "no event within 30 s of free space at length " + length);
            room.getServer(1).getProcess().setStorageAvailable(false);
            simulation.runFor(2000);
            room.getServer(1).getProcess().setStorageAvailable(true);
        }
    }

    private static List<Fixture> createRooms(Simulation simulation, int... memberIndexes) {
        return IntStream.range(0, ROOM_COUNT)
                .mapToObj(_ -> new Fixture(simulation, simulation.createRoom(simulation.selectServers(memberIndexes))))
                .toList();
    }

    /** Writes about three windows of credit. */
    private static EventId writeBacklog(Fixture room, int serverIndex) {
        return room.simulation().awaitResult(room.getUser(serverIndex).sendMessages(room.roomId(), 2000, 1000));
    }
}
