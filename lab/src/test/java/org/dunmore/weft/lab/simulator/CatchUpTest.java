package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.hostile.HostileProtocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large gaps and slow links. Times are simulated. Rows are those of the Matrix bug table in docs/reference/promises.md. */
class CatchUpTest {
    /** One pack takes 30 s of the link, so only resumption inside it can complete it. */
    @ParameterizedTest
    @ValueSource(ints = {12, 40})
    void resumesInsidePackOverTenSecondContacts(int messageCount) {
        Fixture fixture = createPair(128_000, 400);
        Simulation simulation = fixture.simulation();
        fixture.splitNetwork(0);
        EventId eventId =
                simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), messageCount, 60_000));
        simulation.runFor(20_000);
        long startBytes = countLinkBytes(fixture);

        // Random letters compress to 4.7 bits each.
        long copyBytes = messageCount * 36_000L;
        int contactCount = 0;
        while (!fixture.hasEvent(1, eventId)) {
            assertThat(++contactCount).isLessThanOrEqualTo(messageCount / 2);
            fixture.getNetwork().healNetwork();
            simulation.runFor(10_000);
            fixture.splitNetwork(0);
            simulation.runFor(20_000);
        }

        assertThat(contactCount).isGreaterThan(2);
        assertThat(countLinkBytes(fixture) - startBytes).isLessThan(2 * copyBytes);
    }

    /** Row 5: one send merges more tips than an event can cite, and waits for no peer. */
    @Test
    void mergesSeventyFourTipsInOneSend() {
        Fixture fixture = Fixture.createFixture(74);
        Simulation simulation = fixture.simulation();
        simulation.getServers().forEach(fixture.getNetwork()::isolateServer);
        IntStream.range(0, 74).forEach(fixture::sendMessage);
        fixture.getNetwork().healNetwork();
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
        assertThat(fixture.getRoom(0).getTipIds()).hasSize(74);

        long startMillis = simulation.getNowMillis();
        EventId eventId = fixture.sendMessage(0);
        assertThat(simulation.getNowMillis() - startMillis).isLessThanOrEqualTo(20);

        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
        assertThat(fixture.getRoom(73).getTipIds()).containsExactly(eventId);
    }

    /** Row 6: while a gap crosses the link, each side's own messages keep their speed. */
    @Test
    void deliversLiveMessagesDuringCatchUp() {
        Simulation simulation = new Simulation(1, 4);
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0, 1), simulation.selectServers(2, 3), 256_000, 400, 0);
        Fixture fixture = Fixture.createFixture(simulation, 4);
        fixture.splitNetwork(0, 1);
        EventId gapEnd = fixture.sendMessages(0, 9000);
        simulation.runFor(20_000);
        fixture.getNetwork().healNetwork();

        int liveCount = 0;
        for (; !fixture.hasEvent(2, gapEnd); liveCount++) {
            assertThat(liveCount).isLessThan(60);
            assertThat(fixture.awaitEvent(3 - liveCount % 2, fixture.sendMessage(2 + liveCount % 2)))
                    .isLessThanOrEqualTo(2000);
            simulation.runFor(1000);
        }

        assertThat(liveCount).isGreaterThan(10);
        fixture.awaitConvergence(0, 1, 2, 3);
    }

    @Test
    void everyServerOfASiteKnowsHowManyEventsAreOnTheirWay() {
        Simulation simulation = new Simulation(1, 7);
        List<SimulatedServer> site = simulation.getServers().subList(1, 7);
        simulation.getNetwork().addLink(simulation.selectServers(0), site, 256_000, 400, 0);
        Fixture fixture = Fixture.createFixture(simulation, 7);
        fixture.splitNetwork(0);
        fixture.sendMessages(0, 9000);
        simulation.runFor(30_000);

        fixture.getNetwork().healNetwork();
        simulation.runFor(8000);

        for (SimulatedServer server : site) {
            assertThat(server.getNode().getRoomStatus(fixture.roomId()).pendingEventCount())
                    .isBetween(4000, 9000);
        }
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
        simulation.runFor(10_000);
        for (SimulatedServer server : site) {
            assertThat(server.getNode().getRoomStatus(fixture.roomId()).pendingEventCount())
                    .isZero();
        }
    }

    /** Row 7: a room with a large gap does not delay another on the same connection. */
    @Test
    void largeGapDoesNotDelayOtherRoom() {
        Fixture large = createPair(256_000, 400);
        Simulation simulation = large.simulation();
        Fixture small = new Fixture(simulation, simulation.createRoom(simulation.getServers()));
        large.splitNetwork(0);
        EventId gapEnd = large.sendMessages(0, 9000);
        EventId smallGapEnd = small.sendMessages(0, 5);
        simulation.runFor(20_000);

        large.getNetwork().healNetwork();

        assertThat(small.awaitEvent(1, smallGapEnd)).isLessThanOrEqualTo(3000 + 8 * 400);
        assertThat(small.awaitEvent(1, small.sendMessage(0))).isLessThanOrEqualTo(3000);
        assertThat(large.hasEvent(1, gapEnd)).isFalse();
        large.awaitConvergence(0, 1);
    }

    /** Row 7: the gap waits at its source, not in the connection's buffers ahead of the other room. */
    @Test
    void slowImportDoesNotDelayOtherRoom() {
        Fixture large = Fixture.createFixture(2);
        Simulation simulation = large.simulation();
        Fixture small = new Fixture(simulation, simulation.createRoom(simulation.getServers()));
        large.splitNetwork(0);
        EventId gapEnd = large.sendMessages(0, 50_000);
        simulation.runFor(20_000);
        large.getServer(1).setSliceMillis(200);

        large.getNetwork().healNetwork();
        simulation.runUntil(() -> large.getRoom(1).getLength() > 1000, 10_000, () -> "no pack arrived");

        for (int count = 0; count < 5; count++) {
            assertThat(small.awaitEvent(1, small.sendMessage(0))).isLessThanOrEqualTo(500);
        }
        assertThat(large.hasEvent(1, gapEnd)).isFalse();
        large.awaitConvergence(0, 1);
    }

    /** Row 7: a peer that is throttled in one room still delivers in another. */
    @Test
    void brokenRoomDoesNotDelayOtherRoom() {
        Simulation simulation = new Simulation(1, 2);
        List<RoomId> attackedRoomIds = new ArrayList<>();
        simulation
                .getServer(1)
                .setProtocolWrapper(process -> new HostileProtocol(
                        Behavior.MISSING_PARENTS,
                        process.getNode(),
                        process.getIdentity(),
                        process,
                        process.getRandom(),
                        () -> attackedRoomIds.stream().findFirst().orElse(null)));
        Fixture broken = Fixture.createFixture(simulation, 2);
        Fixture intact = new Fixture(simulation, simulation.createRoom(simulation.getServers()));
        attackedRoomIds.add(broken.roomId());
        Node node = simulation.getServer(0).getNode();
        simulation.runUntil(() -> !node.getSuspensions().isEmpty(), 30_000, () -> "no suspension");

        assertThat(intact.awaitEvent(0, intact.sendMessage(1))).isLessThanOrEqualTo(500);
        assertThat(intact.awaitEvent(1, intact.sendMessage(0))).isLessThanOrEqualTo(500);
        assertThat(node.getSuspensions()).extracting(Node.Suspension::roomId).doesNotContain(intact.roomId());
    }

    private static Fixture createPair(long bitsPerSecond, int roundTripMillis) {
        Simulation simulation = new Simulation(1, 2);
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0), simulation.selectServers(1), bitsPerSecond, roundTripMillis, 0);
        return Fixture.createFixture(simulation, 2);
    }

    private static long countLinkBytes(Fixture fixture) {
        return fixture.getNetwork().countBytes(List.of(fixture.getServer(0)), List.of(fixture.getServer(1)));
    }
}
