package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.relay.Relays;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.dunmore.weft.federation.wire.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The camps b and c reach the hub a, but not each other. Times are simulated. */
class BlockedPairTest {
    /** A pair with a relayed connection is not dialed, so only a run without relays has a minimum. */
    @ParameterizedTest
    @CsvSource({"false, 8", "true, 0"})
    void blockedPairsAreDialedRarelyAndFoundOnceTheyWork(boolean seeksRelays, long minDialCount) {
        TreeFixture fixture = new TreeFixture("abbcc");
        if (!seeksRelays) {
            fixture.selectSites("bc")
                    .forEach(server -> Fixture.rewriteMessages(server, BlockedPairTest::disableRelaySearch));
        }
        List.of("ab", "ac", "bc").forEach(sitePair -> fixture.addLink(sitePair, 1_000_000, 600));
        Simulation simulation = fixture.startServers().simulation;
        List<SimulatedServer> camps = fixture.selectSites("bc");
        RoomId sharedRoomId = simulation.createRoom(simulation.getServers());
        RoomId campRoomId = simulation.createRoom(camps);
        fixture.cutSites("b", "c");
        sendMessages(fixture, sharedRoomId, 90);
        long formerDialCount = fixture.network.countDials(camps, camps);

        sendMessages(fixture, sharedRoomId, 60);

        // Each of the 8 ordered pairs may be dialed once in 10 s.
        assertThat(fixture.network.countDials(camps, camps) - formerDialCount).isBetween(minDialCount, 48L);
        fixture.network.healNetwork();
        assertThat(fixture.exchangeMessages(campRoomId, 1, 2, 3, 4)).isLessThan(25_000);
    }

    /** Each relayed connection is closed after 5 minutes, so that the direct path is tried again. */
    @ParameterizedTest
    @CsvSource({"abc, false", "abc, true", "aaaaaabbbccc, false", "abbbbbbcccccc, false"})
    void roomWithoutAHubMemberConvergesThroughARelay(String siteLabels, boolean isMetered) {
        TreeFixture fixture = new TreeFixture(siteLabels);
        List.of("ab", "ac", "bc").forEach(sitePair -> fixture.addLink(sitePair, 1_000_000, 600));
        fixture.selectSites("bc").forEach(server -> server.setMetered(isMetered));
        Simulation simulation = fixture.startServers().simulation;
        int firstIndex = siteLabels.lastIndexOf('b');
        int secondIndex = siteLabels.lastIndexOf('c');
        RoomId roomId = fixture.createRankedRoom(firstIndex, secondIndex);
        Relays relays = simulation.getServer(secondIndex).getNode().getRelays();
        String firstName = simulation.getServer(firstIndex).getName();
        simulation.runFor(300_000);

        fixture.cutSites("b", "c");
        fixture.exchangeMessages(roomId, firstIndex, secondIndex);
        assertThat(relays.findRelayName(firstName)).isNotNull();
        for (int round = 0; round < 200; round++) {
            assertThat(fixture.exchangeMessages(roomId, firstIndex, secondIndex))
                    .isLessThan(25_000);
            simulation.runFor(5000);
        }

        fixture.network.healNetwork();
        simulation.runFor(320_000);
        assertThat(relays.findRelayName(firstName)).isNull();
        assertThat(fixture.exchangeMessages(roomId, firstIndex, secondIndex)).isLessThan(1000);
    }

    /** Server 1 stands for 0.3.0, which seeks no relay. */
    @ParameterizedTest
    @CsvSource({"1, 2, false", "2, 1, false", "2, 1, true"})
    void roomWithAServerOfAnEarlierReleaseConvergesThroughARelay(int topIndex, int lowerIndex, boolean restarts) {
        TreeFixture fixture = new TreeFixture("abcaaaaa");
        List.of("ab", "ac", "bc").forEach(sitePair -> fixture.addLink(sitePair, 1_000_000, 600));
        Simulation simulation = fixture.simulation;
        Fixture.rewriteMessages(simulation.getServer(1), BlockedPairTest::imitateEarlierRelease);
        fixture.startServers();
        RoomId roomId = fixture.createRankedRoom(topIndex, lowerIndex);
        simulation.runFor(300_000);

        fixture.cutSites("b", "c");
        if (restarts) {
            simulation.getServer(2).kill();
            simulation.getServer(2).start();
        }

        for (int round = 0; round < 40; round++) {
            assertThat(fixture.exchangeMessages(roomId, 1, 2)).isLessThan(Simulation.CONVERGENCE_MILLIS);
            simulation.runFor(20_000);
        }
    }

    @Test
    void roomConvergesThroughARelayThatReturnsAfterAnHour() {
        Simulation simulation = new Simulation(1, 8);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(0);
        fixture.splitNetwork(1);
        fixture.sendMessages(0, 100);
        fixture.sendMessages(1, 100);
        simulation.runFor(3_600_000);

        fixture.getNetwork()
                .healNetwork(
                        simulation.selectServers(0, 1), simulation.getServers().subList(2, 8));

        fixture.awaitConvergence(0, 1);
    }

    /** The relay reports a route, and passes no circuit on. */
    @Test
    void relayThatDropsHandshakesDoesNotDelayAHeal() {
        Simulation simulation = new Simulation(1, 3);
        AtomicInteger droppedCount = new AtomicInteger();
        Fixture.rewriteMessages(simulation.getServer(2), message -> {
            if (message instanceof Message.Relay(RelayMessage.Open _)) {
                droppedCount.incrementAndGet();
                return new Message.Ping();
            }
            return message;
        });
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(1));
        fixture.sendMessage(1);
        EventId eventId = fixture.sendMessage(0);
        simulation.runUntil(() -> droppedCount.get() > 0, 60_000, () -> "no circuit was opened");

        fixture.getNetwork().healNetwork();

        assertThat(fixture.awaitEvent(1, eventId)).isLessThan(1000);
    }

    /** Server 2 stands for 0.3.0, and ranks below server 1 in a room of 17 servers. */
    @Test
    @ExpectedToFail(
            value = "a server seeks a relay to an earlier release only in rooms of up to 16 servers",
            withExceptions = AssertionError.class)
    void largeRoomWithAServerOfAnEarlierReleaseConvergesThroughARelay() {
        TreeFixture fixture = new TreeFixture("abc" + "b".repeat(15));
        List.of("ab", "ac", "bc").forEach(sitePair -> fixture.addLink(sitePair, 1_000_000, 600));
        Fixture.rewriteMessages(fixture.simulation.getServer(2), BlockedPairTest::imitateEarlierRelease);
        Simulation simulation = fixture.startServers().simulation;
        RoomId roomId = fixture.createRankedRoom(1, 2);
        for (int index = 3; index < simulation.getServers().size(); index++) {
            simulation.awaitResult(simulation.getUser(index).joinRoom(roomId, simulation.getServer(1)));
        }
        simulation.runFor(300_000);

        fixture.cutSites("b", "c");

        assertThat(fixture.exchangeMessages(roomId, 1, 2)).isLessThan(Simulation.CONVERGENCE_MILLIS);
    }

    private static Message imitateEarlierRelease(Message message) {
        return message instanceof Message.Hello hello
                ? new Message.Hello(hello.features(), hello.siteName(), hello.run(), new Release(0, 3, 0))
                : disableRelaySearch(message);
    }

    private static Message disableRelaySearch(Message message) {
        return message instanceof Message.Relay(RelayMessage.Watch(String name))
                ? new Message.Relay(new RelayMessage.Unwatch(name))
                : message;
    }

    private static void sendMessages(TreeFixture fixture, RoomId roomId, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second += 2) {
            fixture.sendMessages(roomId, 0, 1, 2, 3, 4);
            fixture.simulation.runFor(2000);
        }
    }
}
