package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Concurrent events remove a server, which then reaches only a member that received one of them in a gap. */
class LargeRoomRemovalTest {
    @ParameterizedTest
    @CsvSource({"18, 1", "18, 7", "8, 8"})
    void removedServerLearnsOfAKick(int writerCount, int leaveCount) {
        assertThat(isKickDelivered(writerCount, leaveCount)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "with over 16 active origins, a pack omits the signatures at a kick that leaves 8 joined users",
            withExceptions = AssertionError.class)
    void removedServerLearnsOfAKickBesideEightLeaves() {
        assertThat(isKickDelivered(18, 8)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 18})
    void droppedServerLearnsOfADemotion(int writerCount) {
        assertThat(isDemotionDelivered(writerCount)).isTrue();
    }

    /** The demotion cancels the concurrent invite of the last server's only user. */
    private static boolean isDemotionDelivered(int writerCount) {
        int relayIndex = writerCount;
        int removedIndex = writerCount + 1;
        Fixture fixture = Fixture.createFixture(new Simulation(1, writerCount + 2), writerCount + 1);
        fixture.setJoinRule("invite");
        fixture.awaitEvent(relayIndex, setUserLevel(fixture, relayIndex, 50));

        fixture.splitNetwork(IntStream.range(0, writerCount).toArray());
        fixture.setMembership(relayIndex, removedIndex, "invite");
        CompletableFuture<EventId> join =
                fixture.getUser(removedIndex).joinRoom(fixture.roomId(), fixture.getServer(relayIndex));
        fixture.awaitEvent(relayIndex, fixture.simulation().awaitResult(join));
        return isRemovalDelivered(fixture, writerCount, () -> setUserLevel(fixture, relayIndex, 0));
    }

    /** Also sets the level of an invite to 50. */
    private static EventId setUserLevel(Fixture fixture, int userIndex, int level) {
        SimulatedUser creator = fixture.getUser(0);
        String content = "{\"invite\":50,\"users\":{\"%s\":%d}}"
                .formatted(fixture.getUser(userIndex).id(), level);
        return fixture.simulation()
                .awaitResult(creator.sendEvents(
                        fixture.roomId(), List.of(creator.createBody(EventTypes.POWER_LEVELS, "", content))));
    }

    private static boolean isKickDelivered(int writerCount, int leaveCount) {
        int relayIndex = writerCount;
        int removedIndex = writerCount + 1;
        Fixture fixture = Fixture.createFixture(writerCount + 2);
        Simulation simulation = fixture.simulation();
        SimulatedServer removedServer = fixture.getServer(removedIndex);
        List<SimulatedUser> leavingUsers = IntStream.range(0, leaveCount)
                .mapToObj(index -> new SimulatedUser(
                        simulation, removedServer, "@leaving" + index + ":" + removedServer.getName()))
                .toList();
        leavingUsers.forEach(user -> simulation.awaitResult(user.joinRoom(fixture.roomId(), fixture.getServer(0))));
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());

        fixture.splitNetwork(IntStream.range(0, writerCount).toArray());
        leavingUsers.forEach(
                user -> fixture.awaitEvent(relayIndex, simulation.awaitResult(user.leaveRoom(fixture.roomId()))));
        return isRemovalDelivered(fixture, writerCount, () -> fixture.setMembership(0, removedIndex, "leave"));
    }

    /** The first {@code writerCount} servers are cut off. The next one is the relay, and the last one is removed. */
    private static boolean isRemovalDelivered(Fixture fixture, int writerCount, Supplier<EventId> writeRemoval) {
        int relayIndex = writerCount;
        int removedIndex = writerCount + 1;
        int[] writerIndexes = IntStream.range(0, writerCount).toArray();
        Simulation simulation = fixture.simulation();
        fixture.splitNetwork(removedIndex);
        simulation.runFor(60_000);
        sendFromAllServers(fixture, writerIndexes);
        EventId removalId = writeRemoval.get();
        fixture.awaitConvergence(writerIndexes);
        sendFromAllServers(fixture, writerIndexes);

        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(removedIndex);
        fixture.awaitConvergence(IntStream.rangeClosed(0, relayIndex).toArray());
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(writerIndexes);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        return fixture.hasEvent(removedIndex, removalId);
    }

    private static void sendFromAllServers(Fixture fixture, int[] serverIndexes) {
        IntStream.of(serverIndexes).forEach(fixture::sendMessage);
        fixture.awaitConvergence(serverIndexes);
    }
}
