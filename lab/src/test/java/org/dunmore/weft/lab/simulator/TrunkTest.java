package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.RelayMessage.TrunkOpen;
import org.dunmore.weft.lab.simulator.TrunkFixture.Pair;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrunkTest {
    enum Fault {
        KILL,
        POWER_LOSS,
        PAUSE
    }

    @Test
    void healNeedsFewHandshakesAcrossTheLink() {
        TrunkFixture fixture = new TrunkFixture(1).startServers(4);
        List<Object> penalties = new ArrayList<>();
        fixture.simulation.addPenaltyListener((_, penalty) -> penalties.add(penalty));
        fixture.cutLink();
        long formerCount = countHandshakes(fixture);

        fixture.network.healNetwork();

        assertThat(fixture.measureDelivery(fixture.pairs)).isLessThan(12_000);
        assertThat(countHandshakes(fixture) - formerCount).isLessThan(15);
        assertThat(fixture.pairs).filteredOn(Pair::usesTrunk).hasSizeGreaterThan(120);
        assertThat(penalties).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"31, 600", "32, 30"})
    void smallOrNearSitesConnectDirectly(int siteSize, int roundTripMillis) {
        TrunkFixture fixture = new TrunkFixture(2, siteSize, roundTripMillis).startServers(1);

        assertThat(fixture.pairs).noneMatch(Pair::usesTrunk);
    }

    @Test
    void liveEventsPassTheGapsOfOtherCircuits() {
        TrunkFixture fixture = new TrunkFixture(3).startServers(1);
        List<Pair> gapPairs = fixture.pairs.subList(0, 16);
        gapPairs.forEach(pair -> sendGap(fixture, pair, 300_000));
        fixture.simulation.runFor(8000);

        assertThat(fixture.measureDelivery(fixture.pairs.subList(16, 32))).isLessThan(3500);
        assertThat(gapPairs).anyMatch(pair -> !hasConverged(fixture, pair));
        assertThat(awaitConvergence(fixture, gapPairs)).isLessThan(20_000);
    }

    @Test
    void circuitsDoNotStarveTheGapBetweenTheirGateways() {
        TrunkFixture fixture = new TrunkFixture(9).startServers(1);
        SimulatedServer west = fixture.findWestGateway();
        List<Pair> gapPairs = fixture.pairs.stream()
                .filter(pair -> west.getName().equals(pair.findWestGatewayName()))
                .toList();
        SimulatedServer east = fixture.eastServers.stream()
                .filter(server ->
                        gapPairs.stream().anyMatch(pair -> server.getName().equals(pair.findEastGatewayName())))
                .findFirst()
                .orElseThrow();
        Pair gateways = new Pair(west, east, fixture.simulation.createRoom(List.of(west, east)));
        gapPairs.forEach(pair -> sendGap(fixture, pair, 500_000));
        fixture.simulation.runFor(4000);

        sendGap(fixture, gateways, 30_000);
        fixture.simulation.runFor(100);

        assertThat(awaitConvergence(fixture, List.of(gateways))).isLessThan(10_000);
        assertThat(gapPairs).noneMatch(pair -> hasConverged(fixture, pair));
    }

    @Test
    void gatewayForwardsNoCircuitInAnotherServersName() {
        TrunkFixture fixture = new TrunkFixture(10);
        SimulatedServer forger = fixture.westServers.get(12);
        long victimHash = computeNameHash(fixture.westServers.get(20));
        Fixture.rewriteMessages(
                forger,
                message -> message instanceof Message.Relay(TrunkOpen request)
                        ? new Message.Relay(new TrunkOpen(request.circuitId(), true, victimHash, request.targetHash()))
                        : message);
        fixture.startServers(1);
        SimulatedServer target = fixture.eastServers.get(10);
        List<SimulatedServer> senders = new ArrayList<>();
        fixture.simulation.addFrameListener((source, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Relay(TrunkOpen request)
                    && request.callerHash() == victimHash
                    && request.targetHash() == computeNameHash(target)) {
                senders.add(source);
            }
        });

        RoomId roomId = fixture.simulation.createRoom(List.of(target, forger));

        assertThat(senders).containsOnly(forger);
        assertThat(new Pair(forger, target, roomId).usesTrunk()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"DROP, 30000", "STALL, 45000", "DELAY, 60000", "THROTTLE, 80000", "CLOSE, 45000"})
    void hostileGatewayDelaysAHealByABoundedTime(HostileGateway.Behavior behavior, long maxMillis) {
        TrunkFixture fixture = new TrunkFixture(4).startServers(1);
        SimulatedServer gateway = fixture.findWestGateway();
        List<Pair> pairs = fixture.listPairsWithout(gateway);
        Pair gapPair = pairs.stream()
                .filter(pair -> gateway.getName().equals(pair.findWestGatewayName()))
                .findFirst()
                .orElseThrow();
        fixture.cutLink();
        gateway.kill();
        gateway.setProtocolWrapper(process -> new HostileGateway(process, behavior));
        gateway.start();
        sendGap(fixture, gapPair, 1_500_000);
        fixture.simulation.runFor(30_000);

        fixture.network.healNetwork();

        assertThat(awaitConvergence(fixture, pairs)).isBetween(12_000L, maxMillis);
    }

    @Test
    void pairsLeaveAGatewayThatDelaysLiveEvents() {
        TrunkFixture fixture = new TrunkFixture(5).startServers(1);
        SimulatedServer gateway = fixture.findWestGateway();
        List<Pair> pairs = fixture.listPairsWithout(gateway);
        fixture.cutLink();
        gateway.kill();
        gateway.setProtocolWrapper(process -> new HostileGateway(process, HostileGateway.Behavior.DELAY));
        gateway.start();
        fixture.simulation.runFor(30_000);
        fixture.network.healNetwork();
        List<Long> deliveryMillis = new ArrayList<>();

        for (long endMillis = fixture.simulation.getNowMillis() + 90_000;
                fixture.simulation.getNowMillis() < endMillis; ) {
            deliveryMillis.add(fixture.measureDelivery(pairs));
            fixture.simulation.runFor(3000);
        }

        assertThat(deliveryMillis).anyMatch(millis -> millis > 4000);
        assertThat(deliveryMillis.getLast()).isLessThan(2000);
        assertThat(pairs).noneMatch(pair -> gateway.getName().equals(pair.findWestGatewayName()));
    }

    @ParameterizedTest
    @EnumSource
    void pairsReplaceAGatewayThatStops(Fault fault) {
        TrunkFixture fixture = new TrunkFixture(6).startServers(1);
        SimulatedServer gateway = fixture.findWestGateway();
        List<Pair> pairs = fixture.listPairsWithout(gateway);

        switch (fault) {
            case KILL -> gateway.kill();
            case POWER_LOSS -> gateway.cutPower();
            case PAUSE -> gateway.getProcess().setPaused(true);
        }

        assertThat(fixture.measureDelivery(pairs)).isBetween(1500L, 25_000L);
        fixture.cutLink();
        fixture.network.healNetwork();
        assertThat(fixture.measureDelivery(pairs)).isLessThan(15_000);
        assertThat(pairs).filteredOn(Pair::usesTrunk).hasSizeGreaterThan(pairs.size() * 2 / 3);
    }

    /** Every server whose index has the remainder 0 lacks the feature, as a gateway, caller and target. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void serversWithoutTheFeatureConnectDirectly(int divisor) {
        TrunkFixture fixture = new TrunkFixture(7);
        Predicate<SimulatedServer> isEarlier = server -> server.getIndex() % divisor == 0;
        fixture.simulation.getServers().stream().filter(isEarlier).forEach(TrunkTest::removeFeature);
        fixture.simulation.scheduleAction(
                1000,
                () -> fixture.simulation.getServers().stream()
                        .filter(isEarlier)
                        .forEach(server -> server.getNode().getRelays().setTrunksEnabled(false)));
        fixture.startServers(3).cutLink();

        fixture.network.healNetwork();

        assertThat(fixture.measureDelivery(fixture.pairs)).isLessThan(15_000);
        assertThat(fixture.pairs)
                .filteredOn(pair -> isEarlier.test(pair.west()) || isEarlier.test(pair.east()))
                .noneMatch(Pair::usesTrunk);
        assertThat(fixture.pairs).anyMatch(Pair::usesTrunk);
    }

    @Test
    void serverWithoutBbrIsNoGateway() {
        TrunkFixture fixture = new TrunkFixture(8).startServers(1);
        SimulatedServer gateway = fixture.findWestGateway();
        fixture.cutLink();
        gateway.getNode().getRelays().setTrunksEnabled(false);

        fixture.network.healNetwork();

        assertThat(fixture.measureDelivery(fixture.pairs)).isLessThan(12_000);
        assertThat(fixture.pairs).noneMatch(pair -> gateway.getName().equals(pair.findWestGatewayName()));
    }

    private static void removeFeature(SimulatedServer server) {
        Fixture.rewriteMessages(
                server,
                message -> message instanceof Message.Hello hello
                        ? new Message.Hello(
                                hello.features().stream()
                                        .filter(name -> !name.equals(TrunkOpen.FEATURE))
                                        .toList(),
                                hello.siteName(),
                                hello.run(),
                                hello.release())
                        : message);
    }

    private static long computeNameHash(SimulatedServer server) {
        return ByteBuffer.wrap(Sha256.hash(server.getName().getBytes(UTF_8))).getLong();
    }

    private static void sendGap(TrunkFixture fixture, Pair pair, int byteCount) {
        var _ = fixture.simulation.getUser(pair.west().getIndex()).sendMessages(pair.roomId(), byteCount / 300, 400);
    }

    private static boolean hasConverged(TrunkFixture fixture, Pair pair) {
        return fixture.simulation.hasConverged(pair.roomId(), List.of(pair.west(), pair.east()));
    }

    private static long awaitConvergence(TrunkFixture fixture, List<Pair> pairs) {
        return fixture.simulation.runUntil(
                () -> pairs.stream().allMatch(pair -> hasConverged(fixture, pair)),
                3 * Simulation.CONVERGENCE_MILLIS,
                () -> "a room has not converged");
    }

    private static long countHandshakes(TrunkFixture fixture) {
        return fixture.network.countHandshakes(fixture.westServers, fixture.eastServers)
                + fixture.network.countHandshakes(fixture.eastServers, fixture.westServers);
    }
}
