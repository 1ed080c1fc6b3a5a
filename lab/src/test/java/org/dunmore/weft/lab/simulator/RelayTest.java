package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers 0 and 1 have no address, and no other server is in their room. */
@Tag("slow")
class RelayTest {
    @Test
    void serversWithDifferentSeedsExchangeInvitesQueriesAndMessages() {
        for (long seed = 1; seed <= 3; seed++) {
            Simulation simulation = createSimulation(seed, 10 + (int) seed);
            simulation.getServer(1).setSeeds(simulation.selectServers(3));
            simulation.startServers();
            simulation.runFor(200_000);
            Fixture fixture = new Fixture(
                    simulation, simulation.awaitResult(simulation.getUser(0).createRoom("invite")));
            Node invited = fixture.getServer(1).getNode();
            invited.setQueryHandler((_, request) -> request);

            fixture.setMembership(0, 1, "invite");
            simulation.runUntil(
                    () -> !invited.getInvites(fixture.getUser(1).id()).isEmpty(), 2000, () -> "no invite");
            simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId()));
            fixture.awaitConvergence(0, 1);
            simulation.runFor(300_000);

            assertThat(fixture.awaitEvent(0, fixture.sendMessage(1))).isLessThan(50);
            assertThat(simulation.awaitResult(fixture.getServer(0)
                            .getNode()
                            .sendQuery(fixture.getServer(1).getName(), new byte[] {7})))
                    .containsExactly(7);
            assertThat(simulation.getServers().subList(2, 10))
                    .allMatch(server -> server.findRoom(fixture.roomId()) == null);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callerWithAnAddressIsDialedDirectlyIfPossible(boolean isDirectPathCut) {
        Simulation simulation = createSimulation(1, 3);
        simulation.getServer(0).setBehindNat(false);
        simulation.selectServers(1, 2).forEach(SimulatedServer::start);
        simulation.runFor(60_000);
        if (isDirectPathCut) {
            simulation.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(1));
        }
        simulation.startServers();

        Node caller = simulation.getServer(0).getNode();
        simulation.awaitResult(caller.sendQuery(simulation.getServer(1).getName(), new byte[0]));

        assertThat(caller.getRelays().findRelayName(simulation.getServer(1).getName()))
                .isEqualTo(isDirectPathCut ? simulation.getServer(2).getName() : null);
    }

    @Test
    void eachFailedRelayIsReplacedUntilOneIsLeft() {
        Fixture fixture = Fixture.createFixture(createSimulation(1, 7), 2);
        for (int failureCount = 0; failureCount < 4; failureCount++) {
            findRelay(fixture).getProcess().setPaused(true);

            assertThat(fixture.awaitEvent(1, fixture.sendMessage(0))).isLessThan(10_000);
            fixture.simulation().runFor(30_000);
        }
    }

    /** The relay answers pings and reports its route, and passes on one message of a circuit in {@code intervalMillis}. */
    @ParameterizedTest
    @ValueSource(longs = {700, 1_000_000})
    void relayThatDelaysCircuitsIsReplaced(long intervalMillis) {
        Simulation simulation = createSimulation(1, 5);
        Set<SimulatedServer> delayingServers = new HashSet<>();
        for (SimulatedServer server : simulation.selectServers(2, 3, 4)) {
            server.setProtocolWrapper(
                    process -> new DelayingRelay(process, () -> delayingServers.contains(server) ? intervalMillis : 0));
        }
        Fixture fixture = Fixture.createFixture(simulation, 2);
        delayingServers.add(findRelay(fixture));

        for (int count = 0; count < 300; count++) {
            fixture.sendMessage(0);
            simulation.runFor(100);
        }

        assertThat(findRelay(fixture)).isNotIn(delayingServers);
        assertThat(fixture.awaitEvent(1, fixture.sendMessage(0))).isLessThan(50);
    }

    /** The sender's hop is fast, so the relay must slow it down to the receiver's rate. */
    @ParameterizedTest
    @CsvSource({"32000, 3000", "256000, 10000", "8000000, 60000"})
    void gapCrossesARelayWithinTheBoundOfP4(long bitsPerSecond, int eventCount) {
        Simulation simulation = createSimulation(1, 3);
        simulation.disableEventChecks();
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(1), simulation.selectServers(0, 2), bitsPerSecond, 600, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(1);
        simulation.runFor(60_000);
        EventId last = fixture.sendMessages(0, eventCount);
        simulation.runFor(60_000);

        fixture.getNetwork().healNetwork();

        // 100 random letters compress to 60 bytes, and an event adds up to 18.
        long copyMillis = eventCount * 78L * 8000 / bitsPerSecond;
        simulation.runUntil(
                () -> fixture.hasEvent(1, last), 10_000 + copyMillis * 3 / 2, () -> "the gap has not arrived");
    }

    /** In the split, one side reaches none of its seeds and few of its homes. */
    @Test
    void roomWithoutAnAddressedMemberWorksOnBothSidesOfASplit() {
        Simulation simulation = new Simulation(1, 30);
        List<SimulatedServer> west = simulation.getServers().subList(0, 18);
        List<SimulatedServer> east = simulation.getServers().subList(18, 30);
        List<SimulatedServer> members = simulation.getServers().subList(8, 28);
        members.forEach(server -> server.setBehindNat(true));
        simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(0)));
        simulation.getNetwork().addLink(west, east, 2_000_000, 600, 0);
        simulation.startServers();
        simulation.runFor(10_000);
        Fixture fixture = new Fixture(simulation, simulation.createRoom(members));
        simulation.runFor(60_000);

        fixture.getNetwork().cutGroups(west, east);
        fixture.sendMessages(8, 100);
        fixture.sendMessages(27, 100);
        simulation.awaitConvergence(fixture.roomId(), members.subList(0, 10));
        simulation.awaitConvergence(fixture.roomId(), members.subList(10, 20));
        simulation.runFor(120_000);
        fixture.getNetwork().healNetwork();

        assertThat(simulation.awaitConvergence(fixture.roomId(), members)).isLessThan(10_000);
    }

    @Test
    void idleMeteredServersStayWithinTheirTrafficLimit() {
        Simulation simulation = createSimulation(1, 8);
        simulation.selectServers(0, 1).forEach(server -> server.setMetered(true));
        Fixture.createFixture(simulation, 2);
        simulation.runFor(600_000);
        LongSupplier byteCount =
                () -> simulation.getNetwork().countBytes(simulation.selectServers(0), simulation.getServers())
                        + simulation.getNetwork().countBytes(simulation.getServers(), simulation.selectServers(0));
        long startBytes = byteCount.getAsLong();

        simulation.runFor(3_600_000);

        assertThat((byteCount.getAsLong() - startBytes) * 8 / 3600)
                .as("bits a second")
                .isLessThan(300);
    }

    private static Simulation createSimulation(long seed, int serverCount) {
        Simulation simulation = new Simulation(seed, serverCount);
        simulation.selectServers(0, 1).forEach(server -> server.setBehindNat(true));
        simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(2)));
        return simulation;
    }

    private static SimulatedServer findRelay(Fixture fixture) {
        String relayName = fixture.getServer(0)
                .getNode()
                .getRelays()
                .findRelayName(fixture.getServer(1).getName());
        return fixture.simulation().getServers().stream()
                .filter(server -> server.getName().equals(relayName))
                .findAny()
                .orElseThrow();
    }

    private static final class DelayingRelay extends ForwardingProtocol {
        private final ServerProcess process;
        private final LongSupplier intervalMillis;
        private final Map<Long, ArrayDeque<Effect>> delayedByConnection = new LinkedHashMap<>();
        private long lastReleaseMillis;

        DelayingRelay(ServerProcess process, LongSupplier intervalMillis) {
            super(process.getNode());
            this.process = process;
            this.intervalMillis = intervalMillis;
        }

        @Override
        public long poll() {
            return Math.min(50, delegate.poll());
        }

        @Override
        public List<Effect> drainEffects() {
            List<Effect> effects = new ArrayList<>();
            for (Effect effect : delegate.drainEffects()) {
                if (intervalMillis.getAsLong() > 0
                        && effect instanceof Effect.Send(long id, byte[] frame)
                        && MessageCodec.decode(frame) instanceof Message.Relay(RelayMessage.Data _)) {
                    delayedByConnection
                            .computeIfAbsent(id, _ -> new ArrayDeque<>())
                            .add(effect);
                } else {
                    effects.add(effect);
                }
            }
            if (process.getMonotonicMillis() - lastReleaseMillis >= intervalMillis.getAsLong()) {
                lastReleaseMillis = process.getMonotonicMillis();
                delayedByConnection.values().stream()
                        .filter(queue -> !queue.isEmpty())
                        .forEach(queue -> effects.add(queue.remove()));
            }
            return effects;
        }
    }
}
