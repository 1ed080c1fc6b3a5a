package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.lab.simulator.FrameFilter;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 2 joins a room that only the hostile server 1 claims to serve at first. No relay reaches server 3. */
class HostileJoinSourceTest {
    private final AttackFixture fixture = new AttackFixture(
            1,
            4,
            List.of(new AttackFixture.Attacker(1, Behavior.FALSE_SUMMARY)),
            created -> new FrameFilter(created.getServer(3)).discardMessages(Message.Relay.class::isInstance));
    private final Simulation simulation = fixture.simulation;
    private final RoomId roomId = simulation.awaitResult(simulation.getUser(3).createRoom("public"));
    private final CompletableFuture<EventId> join;

    HostileJoinSourceTest() {
        simulation.getNetwork().cutGroups(simulation.selectServers(3), simulation.selectServers(2));
        fixture.startAttacks();
        simulation.runFor(10_000);
        join = simulation.getUser(2).joinRoom(roomId, simulation.getServer(0), simulation.getServer(1));
    }

    @Test
    void joinReturnsToANamedServerThatHasReceivedTheRoom() {
        simulation.runFor(30_000);
        assertThat(join).isNotDone();
        simulation.awaitResult(simulation.getUser(0).joinRoom(roomId, simulation.getServer(3)));
        simulation.runFor(40_000);

        assertThat(join).isCompleted();
    }

    @Test
    void joinReturnsToANamedServerThatHasBecomeReachable() {
        assertJoinOutlastsCut(70_000);
    }

    @Test
    @ExpectedToFail(
            value = "a join fails after 100 s without an event, which joinFailsWithinTwoMinutes requires",
            withExceptions = AssertionError.class)
    void joinReturnsToANamedServerAfterACutOf150Seconds() {
        assertJoinOutlastsCut(150_000);
    }

    @Test
    void joinThatFailedInALongCutSucceedsWhenItIsRepeated() {
        CompletableFuture<EventId> secondJoin = simulation.getUser(2).joinRoom(roomId, simulation.getServer(3));
        simulation.runFor(150_000);
        simulation.getNetwork().healNetwork();

        simulation.awaitResult(
                secondJoin.exceptionallyCompose(_ -> simulation.getUser(2).joinRoom(roomId, simulation.getServer(3))));

        assertThat(simulation.getServer(2).isJoined(roomId)).isTrue();
    }

    private void assertJoinOutlastsCut(long cutMillis) {
        CompletableFuture<EventId> secondJoin = simulation.getUser(2).joinRoom(roomId, simulation.getServer(3));
        simulation.runFor(cutMillis);
        assertThat(secondJoin).isNotDone();
        simulation.getNetwork().healNetwork();

        simulation.runUntil(secondJoin::isDone, Simulation.CONVERGENCE_MILLIS, () -> "the join has no response");
        assertThat(secondJoin).isCompleted();
    }

    @Test
    void sendInThatRoomIsRefusedWhileTheJoinWaits() {
        simulation.runFor(1000);
        CompletableFuture<EventId> send = simulation.getUser(2).sendMessage(roomId);
        simulation.runFor(31_000);

        assertThat(join).isNotDone();
        assertThat(send).isCompletedExceptionally();
    }

    @Test
    void joinFailsWithinTwoMinutesIfNoSourceSendsAnEvent() {
        simulation.runUntil(join::isDone, 120_000, () -> "the join has no response");

        assertThat(join).isCompletedExceptionally();
    }
}
