package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A kick and concurrent leaves remove a server, which then reaches only a member that received the kick in a gap. */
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

    private static boolean isKickDelivered(int writerCount, int leaveCount) {
        int relayIndex = writerCount;
        int removedIndex = writerCount + 1;
        int[] writerIndexes = IntStream.range(0, writerCount).toArray();
        Fixture fixture = Fixture.createFixture(writerCount + 2);
        Simulation simulation = fixture.simulation();
        SimulatedServer removedServer = fixture.getServer(removedIndex);
        List<SimulatedUser> leavingUsers = IntStream.range(0, leaveCount)
                .mapToObj(index -> new SimulatedUser(
                        simulation, removedServer, "@leaving" + index + ":" + removedServer.getName()))
                .toList();
        leavingUsers.forEach(user -> simulation.awaitResult(user.joinRoom(fixture.roomId(), fixture.getServer(0))));
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());

        fixture.splitNetwork(writerIndexes);
        leavingUsers.forEach(
                user -> fixture.awaitEvent(relayIndex, simulation.awaitResult(user.leaveRoom(fixture.roomId()))));
        fixture.splitNetwork(removedIndex);
        simulation.runFor(60_000);
        sendFromAllServers(fixture, writerIndexes);
        EventId kickId = fixture.setMembership(0, removedIndex, "leave");
        fixture.awaitConvergence(writerIndexes);
        sendFromAllServers(fixture, writerIndexes);

        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(removedIndex);
        fixture.awaitConvergence(IntStream.rangeClosed(0, relayIndex).toArray());
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(writerIndexes);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        return fixture.hasEvent(removedIndex, kickId);
    }

    private static void sendFromAllServers(Fixture fixture, int[] serverIndexes) {
        IntStream.of(serverIndexes).forEach(fixture::sendMessage);
        fixture.awaitConvergence(serverIndexes);
    }
}
