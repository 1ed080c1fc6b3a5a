package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;

/** Server 1 joins a room of server 0. */
class JoinTest {
    private final Simulation simulation = new Simulation(1, 2);

    /** A server without CPU time accepts TCP connections and does not finish TLS. */
    @Test
    void waitsForASourceWhoseHandshakesTimeOut() {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.getServer(0).getProcess().setPaused(true);
        fixture.restartServer(1, _ -> {});
        simulation.scheduleAction(
                35_000, () -> fixture.getServer(0).getProcess().setPaused(false));

        fixture.awaitEvent(0, simulation.awaitResult(startJoin(fixture)));
    }

    @Test
    void outlastsAShortOutage() {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.splitNetwork(1);
        simulation.scheduleAction(10_000, fixture.getNetwork()::healNetwork);

        fixture.awaitEvent(0, simulation.awaitResult(startJoin(fixture)));
    }

    @Test
    void continuesOverAFlappingLinkForAsLongAsEventsArrive() {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, 400, 0);
        Fixture fixture = Fixture.createFixture(simulation, 1);
        for (int batch = 0; batch < 100; batch++) {
            simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 50, 1000));
        }
        CompletableFuture<EventId> join = startJoin(fixture);
        int contactCount = 0;
        for (; !join.isDone() && contactCount < 50; contactCount++) {
            simulation.runFor(15_000);
            fixture.splitNetwork(1);
            simulation.runFor(10_000);
            fixture.getNetwork().healNetwork();
        }

        assertThat(join).isCompleted();
        assertThat(contactCount).isGreaterThan(5);
    }

    @Test
    void failsWithinTwentySecondsInASplitAndSoDoTheJoinsBehindIt() {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.splitNetwork(1);
        simulation.runFor(10_000);
        List<CompletableFuture<EventId>> joins = List.of(startJoin(fixture), startJoin(fixture));
        simulation.runFor(20_000);

        assertThat(joins)
                .allSatisfy(join ->
                        assertThatThrownBy(() -> join.getNow(null)).cause().hasMessageContaining("is reachable"));
    }

    /** Each join names the same unreachable server, for which only the first one waits. */
    @Test
    void hundredJoinsInASplitFailWithinTwentySeconds() {
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.splitNetwork(1);
        simulation.runFor(10_000);
        List<CompletableFuture<EventId>> joins =
                Stream.generate(() -> startJoin(fixture)).limit(100).toList();
        simulation.runFor(20_000);

        assertThat(joins).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** The server receives its own removal from server 0 while its join waits for server 2, which is down. */
    @Test
    void eventsFromAnotherStreamDoNotExtendTheTimeout() {
        Simulation threeServers = new Simulation(1, 3);
        Fixture fixture = Fixture.createFixture(threeServers, 2);
        fixture.splitNetwork(1);
        fixture.setJoinRule("invite");
        EventId kickId = fixture.setMembership(0, 1, "leave");
        fixture.setMembership(1, 1, "leave");
        fixture.getServer(2).kill();
        threeServers.runFor(10_000);
        CompletableFuture<EventId> join = fixture.getUser(1).joinRoom(fixture.roomId(), fixture.getServer(2));
        threeServers.runFor(8000);
        fixture.getNetwork().healNetwork();
        threeServers.runFor(12_000);

        assertThat(fixture.hasEvent(1, kickId)).isTrue();
        assertThat(join).isCompletedExceptionally();
    }

    @Test
    void banDuringTheFetchEndsIt() {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, 400, 0);
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.sendMessages(0, 2000);
        CompletableFuture<EventId> join = startJoin(fixture);
        simulation.runFor(2000);
        assertThat(join).isNotDone();
        fixture.setMembership(0, 1, "ban");
        EventId later = fixture.sendMessage(0);

        assertThatThrownBy(() -> simulation.awaitResult(join)).cause().hasMessageContaining("may not join");
        assertThat(fixture.hasEvent(1, later)).isFalse();
    }

    private static CompletableFuture<EventId> startJoin(Fixture fixture) {
        return fixture.getUser(1).joinRoom(fixture.roomId(), fixture.getServer(0));
    }
}
