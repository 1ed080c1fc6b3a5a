package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 2 joins over a slow link through server 1, which cannot divide the packs of the stopped server 0. */
@Tag("slow")
class SlowJoinTest {
    @ParameterizedTest
    @CsvSource({"64000, 2300", "32000, 2000", "32000, 6000", "16000, 1200", "12000, 900"})
    void joinWaitsForAPackThatIsArriving(int bitsPerSecond, int messageCount) {
        assertJoinsSucceed(bitsPerSecond, messageCount, 1);
    }

    @ParameterizedTest
    @CsvSource({"64000, 2300, 3", "32000, 1200, 6"})
    void joinWaitsBehindThePacksOfOtherRooms(int bitsPerSecond, int messageCount, int roomCount) {
        assertJoinsSucceed(bitsPerSecond, messageCount, roomCount);
    }

    @Test
    void joinWaitsBehindTheHealOfAnotherRoom() {
        Simulation simulation = startServers(32_000, 0, 1);
        assertJoinWaitsBehindHeal(simulation, simulation.getServer(1));
    }

    @Test
    void joinWaitsBehindAHealAlthoughANamedServerLacksTheRoom() {
        Simulation simulation = startServers(32_000, 0, 1, 3);
        simulation.createRoom(simulation.selectServers(2, 3));
        assertJoinWaitsBehindHeal(simulation, simulation.getServer(1), simulation.getServer(3));
    }

    /** The three gaps are smaller than the history, so they cross first. Each takes about a minute. */
    @Test
    void oneRequestWaitsWhileItsSourceDeliversTheGapsOfOtherRooms() {
        Simulation simulation = startServers(32_000, 0, 1);
        List<RoomId> healingRoomIds = Stream.generate(() -> simulation.createRoom(simulation.selectServers(1, 2)))
                .limit(3)
                .toList();
        RoomId roomId = simulation.createRoom(simulation.selectServers(1));
        simulation.getNetwork().cutGroups(simulation.selectServers(0, 1), simulation.selectServers(2));
        healingRoomIds.forEach(
                id -> simulation.awaitResult(simulation.getUser(1).sendMessages(id, 1000, 400)));
        simulation.awaitResult(simulation.getUser(1).sendMessages(roomId, 1500, 400));
        simulation.getNetwork().healNetwork();
        simulation.runFor(10_000);

        CompletableFuture<EventId> join = simulation.getUser(2).requestJoin(roomId, simulation.getServer(1));

        simulation.runUntil(join::isDone, 600_000, () -> "the join has no response");
        assertThat(join).isCompleted();
    }

    /** The first pack takes about three minutes. */
    @Test
    @ExpectedToFail(
            value = "only a whole pack can be checked, so a request gets 503 after 115 s without one",
            withExceptions = AssertionError.class)
    void oneRequestWaitsForALongPack() {
        Simulation simulation = startServers(16_000, 0, 1);
        RoomId roomId = simulation.createRoom(simulation.selectServers(0));
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 1200, 400));
        simulation.awaitResult(simulation.getUser(1).joinRoom(roomId, simulation.getServer(0)));
        simulation.awaitConvergence(roomId, simulation.selectServers(0, 1));
        simulation.getServer(0).kill();

        CompletableFuture<EventId> join = simulation.getUser(2).requestJoin(roomId, simulation.getServer(1));

        simulation.runUntil(join::isDone, 600_000, () -> "the join has no response");
        assertThat(join).isCompleted();
    }

    private static void assertJoinWaitsBehindHeal(Simulation simulation, SimulatedServer... namedServers) {
        RoomId healingRoomId = simulation.createRoom(simulation.selectServers(0, 1, 2));
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        simulation.getNetwork().cutGroups(simulation.selectServers(0, 1), simulation.selectServers(2));
        simulation.awaitResult(simulation.getUser(0).sendMessages(healingRoomId, 6000, 400));
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 1200, 400));
        simulation.runFor(30_000);
        simulation.getServer(0).kill();
        simulation.getNetwork().healNetwork();
        simulation.runFor(20_000);

        CompletableFuture<EventId> join = simulation.getUser(2).joinRoom(roomId, namedServers);

        simulation.runUntil(join::isDone, 900_000, () -> "the join has no response");
        assertThat(join).isCompleted();
    }

    /** The joins alternate between servers 1 and 3, and the last of them waits 15 minutes. */
    @Test
    void joinsWithTwoSourcesWaitBehindEachOther() {
        Simulation simulation = startServers(32_000, 0, 1, 3);
        List<RoomId> roomIds = Stream.generate(() -> simulation.createRoom(simulation.selectServers(0, 1, 3)))
                .limit(6)
                .toList();
        for (RoomId roomId : roomIds) {
            simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 2000, 400));
        }
        simulation.runFor(30_000);
        simulation.getServer(0).kill();

        List<CompletableFuture<EventId>> joins = roomIds.stream()
                .map(roomId -> simulation.getUser(2).joinRoom(roomId, simulation.getServer(1), simulation.getServer(3)))
                .toList();

        simulation.runUntil(
                () -> joins.stream().allMatch(CompletableFuture::isDone), 1_200_000, () -> "a join has no response");
        assertThat(joins).allSatisfy(join -> assertThat(join).isCompleted());
    }

    /** Member 3 is connected only to server 2, so it lacks the invite and refuses the join. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinWaitsForThePackOfTheInviterAlthoughAMemberLacksTheInvite(boolean namesMember) {
        Simulation simulation = startServers(64_000, 0, 1, 3);
        simulation.createRoom(simulation.selectServers(2, 3));
        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("invite"));
        for (int index : new int[] {1, 3}) {
            simulation.awaitResult(simulation.getUser(0).setMembership(roomId, simulation.getUser(index), "invite"));
            simulation.awaitResult(simulation.getUser(index).joinRoom(roomId, simulation.getServer(0)));
        }
        simulation.runFor(30_000);
        simulation.getNetwork().cutGroups(simulation.selectServers(0, 1), simulation.selectServers(3));
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 2000, 400));
        simulation.runFor(30_000);
        simulation.getServer(0).kill();
        simulation.awaitResult(simulation.getUser(1).setMembership(roomId, simulation.getUser(2), "invite"));
        simulation.runFor(30_000);

        CompletableFuture<EventId> join =
                simulation.getUser(2).joinRoom(roomId, simulation.getServer(namesMember ? 3 : 1));

        simulation.runUntil(join::isDone, 600_000, () -> "the join has no response");
        assertThat(join).isCompleted();
    }

    private static Simulation startServers(int bitsPerSecond, int... remoteIndexes) {
        Simulation simulation = new Simulation(1, remoteIndexes.length + 1);
        simulation.disableEventChecks();
        simulation.getServer(2).setSite("camp");
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(remoteIndexes), simulation.selectServers(2), bitsPerSecond, 200, 0);
        simulation.startServers();
        return simulation;
    }

    private static void assertJoinsSucceed(int bitsPerSecond, int messageCount, int roomCount) {
        Simulation simulation = startServers(bitsPerSecond, 0, 1);
        List<RoomId> roomIds = Stream.generate(() -> simulation.createRoom(simulation.selectServers(0)))
                .limit(roomCount)
                .toList();
        simulation.runFor(5000);
        for (RoomId roomId : roomIds) {
            simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, messageCount, 400));
            simulation.awaitResult(simulation.getUser(1).joinRoom(roomId, simulation.getServer(0)));
            simulation.awaitConvergence(roomId, simulation.selectServers(0, 1));
        }
        simulation.getServer(0).kill();

        List<CompletableFuture<EventId>> joins = roomIds.stream()
                .map(roomId -> simulation.getUser(2).joinRoom(roomId, simulation.getServer(1)))
                .toList();

        // Twice the time of the texts on the link, at 5 bits for each letter.
        long timeoutMillis = 2L * roomCount * messageCount * 400 * 5 * 1000 / bitsPerSecond;
        simulation.runUntil(
                () -> joins.stream().allMatch(CompletableFuture::isDone),
                timeoutMillis,
                () -> "a join has no response");
        assertThat(joins).allSatisfy(join -> assertThat(join).isCompleted());
    }
}
