package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.gateway.JoinFetcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void serverThatIsShortOfSpaceSendsItsOwnEventsAndStoresNoOthers() {
        Fixture fixture = Fixture.createFixture(2);
        SimulatedServer server = fixture.getServer(1);
        server.getNode().getDiskState().setSpace(true, true);
        server.getProcess().setStorageAvailable(true);

        EventId remoteId = fixture.sendMessage(0);
        fixture.awaitEvent(0, fixture.sendMessage(1));
        fixture.simulation().runFor(60_000);

        assertThat(fixture.hasEvent(1, remoteId)).isFalse();
        server.getNode().getDiskState().setSpace(false, true);
        server.getProcess().setStorageAvailable(true);
        fixture.awaitConvergence(0, 1);
    }

    @Test
    void gapWaitsWhileTheDiskHasABacklog() {
        Fixture fixture = Fixture.createFixture(2);
        fixture.splitNetwork(1);
        EventId lastId = writeBacklog(fixture, 0);
        fixture.simulation().runFor(20_000);
        fixture.getServer(1).getNode().getDiskState().setBacklogCheck(() -> true);

        fixture.simulation().getNetwork().healNetwork();
        fixture.simulation().runFor(20_000);

        assertThat(fixture.hasEvent(1, lastId)).isFalse();
        fixture.getServer(1).getNode().getDiskState().setBacklogCheck(() -> false);
        fixture.awaitEvent(1, lastId);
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
    void joinThatCannotFitEndsEarlyLeavesNothingAndIsNotFetchedAgain() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        Fixture fixture = Fixture.createFixture(simulation, 1);
        RoomId roomId = fixture.roomId();
        simulation.awaitResult(fixture.getUser(0).sendMessages(roomId, 1500, 40_000));
        LongSupplier receivedBytes =
                () -> simulation.getNetwork().countBytes(simulation.selectServers(0), simulation.selectServers(1));
        JoinFetcher fetcher = fixture.getServer(1).getNode().getJoinFetcher();
        fetcher.setSpareBytes(() -> 5 << 20);

        assertJoinLacksSpace(fixture);
        long sampleBytes = receivedBytes.getAsLong();
        assertJoinLacksSpace(fixture);
        simulation.runFor(5000);

        assertThat(receivedBytes.getAsLong() - sampleBytes).isLessThan(1 << 20);
        assertThat(fixture.getServer(1).findRoom(roomId)).isNull();
        fetcher.setSpareBytes(() -> 1L << 30);
        simulation.awaitResult(fixture.getUser(1).joinRoom(roomId, fixture.getServer(0)));
        assertThat(receivedBytes.getAsLong() - sampleBytes).isGreaterThan(2 * sampleBytes);
    }

    @Test
    void joinSucceedsIfOnlyTheFirstEventsOfASmallHistoryAreLong() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        Fixture fixture = Fixture.createFixture(simulation, 1);
        RoomId roomId = fixture.roomId();
        simulation.awaitResult(fixture.getUser(0).sendMessages(roomId, 250, 40_000));
        EventId lastId = simulation.awaitResult(fixture.getUser(0).sendMessages(roomId, 10_000, 10));
        fixture.getServer(1).getNode().getJoinFetcher().setSpareBytes(() -> 100 << 20);

        simulation.awaitResult(fixture.getUser(1).joinRoom(roomId, fixture.getServer(0)));

        assertThat(fixture.hasEvent(1, lastId)).isTrue();
    }

    @Test
    void failedJoinLeavesSpaceForAPurgeIfOnlyTheLastEventsAreLong() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        Fixture fixture = Fixture.createFixture(simulation, 1);
        simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 10_000, 10));
        simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 1500, 40_000));
        long initialSpareBytes = 20 << 20;
        LongSupplier spareBytes = () -> initialSpareBytes
                - simulation.getNetwork().countBytes(simulation.selectServers(0), simulation.selectServers(1));
        fixture.getServer(1).getNode().getJoinFetcher().setSpareBytes(spareBytes);

        assertJoinLacksSpace(fixture);

        assertThat(spareBytes.getAsLong()).isGreaterThan(initialSpareBytes / 2);
    }

    private static void assertJoinLacksSpace(Fixture fixture) {
        CompletableFuture<EventId> join = fixture.getUser(1).joinRoom(fixture.roomId(), fixture.getServer(0));
        fixture.simulation().runUntil(join::isDone, 60_000, () -> "the join still waits");
        assertThatThrownBy(join::join).hasMessageContaining("larger than the free space");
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

        for (int step = 0; step < 20; step++) {
            simulation.runFor(15_000);
            assertThat(server.getNode().getRecovery().isReady(null)).isFalse();
            assertThat(server.getNode().getRecovery().isReady(laterRoomId)).isFalse();
            assertThat(server.getNode().getRecovery().isReady(fixture.roomId())).isTrue();
        }

        server.getProcess().setStorageAvailable(true);
        simulation.runUntil(() -> server.getNode().getRecovery().isReady(null), 10_000, () -> "room lists still wait");
        assertThat(server.isJoined(laterRoomId)).isTrue();
    }

    @Test
    void serversThatJoinThroughAFullServerConvergeOrAreRefused() {
        Simulation simulation = new Simulation(1, 3);
        simulation.startServers();
        Fixture room = new Fixture(simulation, simulation.createRoom(simulation.selectServers(0)));
        simulation.getServer(0).getProcess().setStorageAvailable(false);
        List<CompletableFuture<EventId>> joins = IntStream.of(1, 2)
                .mapToObj(index -> room.getUser(index).joinRoom(room.roomId(), room.getServer(0)))
                .toList();

        simulation.runUntil(() -> joins.stream().allMatch(CompletableFuture::isDone), 60_000, () -> "a join waits");

        joins.forEach(join -> assertThatThrownBy(join::join)
                .cause()
                .hasMessageContaining("has no disk space")
                .isInstanceOfSatisfying(
                        RemoteFailureException.class,
                        failure ->
                                assertThat(failure.getReason()).isEqualTo(RemoteFailureException.Reason.UNREACHABLE)));
        simulation.getServer(0).getProcess().setStorageAvailable(true);
        IntStream.of(1, 2)
                .forEach(index ->
                        simulation.awaitResult(room.getUser(index).joinRoom(room.roomId(), room.getServer(0))));
        room.awaitConvergence(0, 1, 2);
    }

    @Test
    @ExpectedToFail(
            value = "the room's only server cannot store the joins, so nobody tells the joiners of each other",
            withExceptions = AssertionError.class)
    void joinersMeetAlthoughTheDiskFillsAfterTheirHistory() {
        Simulation simulation = new Simulation(1, 3);
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0), simulation.selectServers(1, 2), 10_000_000, 200, 0);
        Fixture room = Fixture.createFixture(simulation, 1);
        List<CompletableFuture<EventId>> joins = IntStream.of(1, 2)
                .mapToObj(index -> room.getUser(index).joinRoom(room.roomId(), room.getServer(0)))
                .toList();
        simulation.runUntil(() -> joins.stream().anyMatch(CompletableFuture::isDone), 60_000, () -> "both joins wait");

        room.getServer(0).getProcess().setStorageAvailable(false);

        joins.forEach(simulation::awaitResult);
        room.awaitEvent(2, room.sendMessage(1));
    }

    @Test
    void fullServerRefersAJoinToAnotherMember() {
        Fixture room = Fixture.createFixture(new Simulation(1, 3), 2);
        room.getServer(0).getProcess().setStorageAvailable(false);

        room.simulation().awaitResult(room.getUser(2).joinRoom(room.roomId(), room.getServer(0)));

        room.awaitConvergence(1, 2);
    }

    @ParameterizedTest
    @CsvSource({"3200000, 150, 1", "1000000, 300, 1", "20000000, 300, 1", "20000000, 300, 2", "100000000, 20, 1"})
    void transferResumesAfterEachOfManyStorageOutages(long bitsPerSecond, int delayMillis, long seed) {
        Simulation simulation = new Simulation(seed, 2);
        simulation.disableEventChecks();
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0), simulation.selectServers(1), bitsPerSecond, delayMillis, 0);
        simulation.startServers();
        Fixture room = new Fixture(simulation, simulation.createRoom(simulation.selectServers(0, 1)));
        room.splitNetwork(1);
        simulation.awaitResult(room.getUser(0).sendMessages(room.roomId(), 30_000, 1000));
        simulation.getNetwork().healNetwork();

        for (int outageCount = 0;
                outageCount < 14 && room.getServer(1).findRoom(room.roomId()).getLength() < 30_000;
                outageCount++) {
            int length = room.getServer(1).findRoom(room.roomId()).getLength();
            simulation.runUntil(
                    () -> room.getServer(1).findRoom(room.roomId()).getLength() > length,
                    15_000,
                    () -> "no event within 15 s of free space at length " + length);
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
