package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Networks in which deliveries, joins or heals are late without an attacker. */
@Tag("slow")
class LateDeliveryTest {
    /** The cut divides both sites. The limit is 2 s plus the side's longest round trip. Connections are 30 or 150 s old. */
    @ParameterizedTest
    @ValueSource(longs = {30_000, 150_000})
    void sideDeliversWithinTwoSecondsOfACut(long idleMillis) {
        assertDeliveryAfterCutIsTimely(RoomVersion.WEFT_1, idleMillis);
    }

    @Test
    @ExpectedToFail(value = "the cut takes this room's first candidates", withExceptions = AssertionError.class)
    void sideDeliversWithinTwoSecondsOfACutInTheDefaultVersion() {
        RoomVersion version = RoomVersion.getNewestSupported(List.of());
        assertDeliveryAfterCutIsTimely(version, 30_000);
        assertDeliveryAfterCutIsTimely(version, 150_000);
    }

    private static void assertDeliveryAfterCutIsTimely(RoomVersion version, long idleMillis) {
        for (long seed = 1; seed <= 8; seed++) {
            assertThat(measureDeliveryAfterCut(seed, version, 0, idleMillis))
                    .as("seed %d: delivery in ms", seed)
                    .isLessThan(2900);
        }
    }

    /** Each room has another ranking. In some, the cut takes all first candidates at the other site. */
    @Test
    @ExpectedToFail(
            value = "a dead candidate costs a round trip, and one without a connection two",
            withExceptions = AssertionError.class)
    void sideDeliversWithinTwoSecondsOfACutInEveryRoom() {
        for (int roomIndex = 1; roomIndex <= 60; roomIndex++) {
            assertThat(measureDeliveryAfterCut(roomIndex, RoomVersion.WEFT_1, roomIndex, 150_000))
                    .as("room %d: delivery in ms", roomIndex)
                    .isLessThan(2900);
        }
    }

    private static long measureDeliveryAfterCut(long seed, RoomVersion version, int roomIndex, long idleMillis) {
        int sideSize = 12;
        Simulation simulation = new Simulation(seed, 2 * sideSize);
        List<SimulatedServer> west = simulation.getServers().subList(0, sideSize);
        List<SimulatedServer> east = simulation.getServers().subList(sideSize, 2 * sideSize);
        simulation.getNetwork().addLink(west, east, 1_000_000, 900, 0);
        west.forEach(server -> server.setSite("west"));
        east.forEach(server -> server.setSite("east"));
        // Its version and the time of its creation determine a room's ID, and so the ranking.
        simulation.setRoomVersion(version);
        simulation.runFor(roomIndex);
        Fixture fixture = Fixture.createFixture(simulation, 2 * sideSize);
        simulation.runFor(idleMillis);
        return fixture.measureDeliveryMillisAfterCut(sideSize);
    }

    /** A new stream of a busy room reports a gap for a moment, and a cut can destroy the end of that report. */
    @Test
    void gapReportOfALostParentDoesNotDelayItsReplacement() {
        TreeFixture fixture = new TreeFixture("abc")
                .addLink("ab", 10_000_000, 40)
                .addLink("ac", 10_000_000, 40)
                .addLink("bc", 10_000_000, 600);
        AtomicReference<RoomId> reportedRoomId = new AtomicReference<>();
        Fixture.rewriteMessages(
                fixture.simulation.getServer(0),
                message -> reportedRoomId.get() != null && message instanceof Message.Announce
                        ? new Message.Backlog(reportedRoomId.get(), 100_000)
                        : message);
        RoomId roomId = fixture.startServers().createRankedRoom(0, 1, 2);
        reportedRoomId.set(roomId);
        fixture.exchangeMessages(roomId, 0);
        fixture.simulation.runFor(25_000);
        assertThat(fixture.getParents(roomId)).containsEntry(2, 0);

        fixture.cutSites("a", "bc");

        assertThat(fixture.exchangeMessages(roomId, 1, 2)).isLessThan(2600);
    }

    @Test
    void gapInAnotherRoomDoesNotDelayTheReplacementOfAParent() {
        TreeFixture fixture = new TreeFixture("abc")
                .addLink("ab", 10_000_000, 40)
                .addLink("ac", 10_000_000, 40)
                .addLink("bc", 10_000_000, 600)
                .startServers();
        RoomId busyRoomId = fixture.createRankedRoom(0, 1, 2);
        RoomId roomId = fixture.createRankedRoom(0, 1, 2);
        fixture.simulation.awaitResult(fixture.simulation.getUser(0).sendMessages(busyRoomId, 3000, 100));
        fixture.simulation.runFor(5000);

        fixture.cutSites("a", "bc");

        assertThat(fixture.exchangeMessages(roomId, 1, 2)).isLessThan(2600);
    }

    /** Half of 80 servers join across 256 kbit/s at once. The random seeds have such joins too, but depend on timing. */
    @Test
    void joinsOverACongestedLinkGetAResponseWithinAMinute() {
        Simulation simulation = new Simulation(1, 80);
        simulation.disableEventChecks();
        List<SimulatedServer> servers = simulation.getServers();
        simulation.getNetwork().addLink(servers.subList(0, 40), servers.subList(40, 80), 256_000, 400, 0);
        simulation.startServers();
        simulation.runFor(3000);
        RoomId roomId = simulation.awaitResult(simulation.getUser(0).createRoom("public"));

        List<CompletableFuture<EventId>> joins = IntStream.range(1, servers.size())
                .mapToObj(index -> simulation.getUser(index).joinRoom(roomId, servers.getFirst()))
                .toList();

        simulation.runUntil(
                () -> joins.stream().allMatch(CompletableFuture::isDone),
                Simulation.CONVERGENCE_MILLIS,
                () -> joins.stream().filter(join -> !join.isDone()).count() + " joins have no response");
        assertThat(joins).allSatisfy(join -> assertThat(join).isCompleted());
        new RandomRun(1911).runSeed();
        new RandomRun(70_984).runSeed();
    }

    /** Server 0 has one core, which imports more slowly than the link delivers. Random letters compress to 4.7 bits each. */
    @Test
    void largeGapsFromManyPeersCrossTheLinkOnce() {
        int peerCount = 40;
        int eventCount = 60;
        int textLength = 50_000;
        Simulation simulation = new Simulation(1, 1 + peerCount);
        simulation.disableEventChecks();
        SimulatedNetwork network = simulation.getNetwork();
        List<SimulatedServer> receiver = simulation.selectServers(0);
        List<SimulatedServer> peers = simulation.getServers().subList(1, 1 + peerCount);
        network.addLink(receiver, peers, 100_000_000, 50, 0);
        receiver.getFirst().setCpuCostFactor(1);
        simulation.startServers();
        List<RoomId> roomIds = peers.stream()
                .map(peer -> simulation.createRoom(List.of(peer, receiver.getFirst())))
                .toList();
        network.cutGroups(receiver, peers);
        List<EventId> lastIds = IntStream.range(0, peerCount)
                .mapToObj(index -> simulation.awaitResult(
                        simulation.getUser(1 + index).sendMessages(roomIds.get(index), eventCount, textLength)))
                .toList();
        simulation.runFor(30_000);
        long startBytes = network.countBytes(peers, receiver);
        double copyBytes = (double) peerCount * eventCount * textLength * 4.7 / 8;

        network.healNetwork();

        simulation.runUntil(
                () -> {
                    assertThat((network.countBytes(peers, receiver) - startBytes) / copyBytes)
                            .as("copies")
                            .isLessThan(1.5);
                    return IntStream.range(0, peerCount)
                            .allMatch(index -> receiver.getFirst().hasEvent(roomIds.get(index), lastIds.get(index)));
                },
                Simulation.CONVERGENCE_MILLIS,
                () -> "server 0 lacks a gap");
    }
}
