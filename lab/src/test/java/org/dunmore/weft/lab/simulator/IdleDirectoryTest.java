package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Revocation;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Directory records reach every server after the connections that no room uses have closed. */
@Tag("slow")
class IdleDirectoryTest {
    private static final long IDLE_MILLIS = 400_000;
    private static final int CAMP_SIZE = 3;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.directory.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyKindOfRecordReachesEveryCamp(long seed) {
        Simulation simulation = createCamps(seed);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> servers = simulation.getServers().subList(0, newServer.getIndex());
        RandomGenerator random = simulation.getRandom();

        newServer.start();
        awaitDescriptor(simulation, servers, newServer, _ -> true);

        simulation.runFor(IDLE_MILLIS);
        newServer.kill();
        newServer.setDeadAddresses(List.of("former.test:8448"));
        newServer.start();
        awaitDescriptor(
                simulation, servers, newServer, known -> known.addresses().size() == 2);

        simulation.runFor(IDLE_MILLIS);
        newServer.kill();
        newServer.replaceKey();
        newServer.start();
        awaitDescriptor(
                simulation, servers, newServer, known -> known.certificate().generation() == 2);

        newServer.cutPower();
        simulation.runFor(IDLE_MILLIS);
        revokeKey(servers.get(random.nextInt(servers.size())), newServer);
        awaitRevocation(simulation, servers, newServer, Simulation.CONVERGENCE_MILLIS);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void revocationCrossesAHealedSplitBetweenCamps(long seed) {
        Simulation simulation = createCamps(seed);
        SimulatedServer revoked = simulation.getServers().getLast();
        List<SimulatedServer> servers = simulation.getServers().subList(0, revoked.getIndex());
        List<SimulatedServer> firstSide = servers.subList(0, 1 + CAMP_SIZE);
        simulation.getNetwork().cutGroups(firstSide, servers.subList(firstSide.size(), servers.size()));
        simulation.runFor(IDLE_MILLIS);
        revokeKey(servers.getFirst(), revoked);
        simulation.runFor(IDLE_MILLIS);

        simulation.getNetwork().healNetwork();

        boolean anyMetered = servers.stream().anyMatch(SimulatedServer::isMetered);
        awaitRevocation(simulation, servers, revoked, anyMetered ? 300_000 : Simulation.CONVERGENCE_MILLIS);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void idleTrafficStaysWithinItsLimits(long seed) {
        Simulation simulation = createCamps(seed);
        List<SimulatedServer> servers = simulation.getServers();
        long[] startBytes = servers.stream()
                .mapToLong(server -> countBytes(simulation, server))
                .toArray();

        simulation.runFor(3_600_000);

        for (SimulatedServer server : servers) {
            assertThat((countBytes(simulation, server) - startBytes[server.getIndex()]) * 8 / 3600)
                    .as("bits a second of %s", server)
                    .isLessThan(server.isMetered() ? 300 : 8000);
        }
    }

    /** The set-up joins each camp's room 20 s after all servers have started. */
    @Test
    void joinThroughANewServerSucceeds() {
        for (long seed = 1; seed <= 1000; seed++) {
            long currentSeed = seed;
            assertThatCode(() -> startCamps(currentSeed)).as("seed %d", seed).doesNotThrowAnyException();
        }
    }

    /** The camp discards the revocation when it is passed on, so only a later comparison can bring it. */
    @Test
    void serverThatMissedARecordTakesItFromItsSeed() {
        Simulation simulation = new Simulation(1, 5);
        simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(0)));
        List<SimulatedServer> camp = simulation.selectServers(1, 2, 3);
        List<FrameFilter> filters = camp.stream().map(FrameFilter::new).toList();
        simulation.getServers().subList(0, 4).forEach(SimulatedServer::start);
        simulation.runFor(2000);
        simulation.createRoom(camp);
        simulation.runFor(IDLE_MILLIS);
        filters.forEach(filter -> filter.discardMessages(Message.DirectoryRecords.class::isInstance));
        revokeKey(simulation.getServer(0), simulation.getServer(4));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        filters.forEach(filter -> filter.discardMessages(_ -> false));

        awaitRevocation(simulation, camp, simulation.getServer(4), 1_800_000);
    }

    /** Lazy links and audits connect every pair of so small a room. */
    @Test
    void optionalDialsReachASecondAddress() {
        Simulation simulation = new Simulation(1, 6);
        for (SimulatedServer server : simulation.getServers()) {
            server.setDeadAddresses(List.of("dead" + server.getIndex() + ".test:8448"));
            server.setSeeds(simulation.selectServers(0));
        }
        Fixture.createFixture(simulation, 6);

        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        for (SimulatedServer server : simulation.getServers()) {
            assertThat(server.getNode().getPeerStatuses())
                    .as("peers of %s", server)
                    .allMatch(peer -> peer.connected());
        }
    }

    /**
     * Returns idle camps that each share a room. Server 0 is everybody's seed and in no room, and the last server has
     * never started.
     */
    private static Simulation createCamps(long seed) {
        Simulation simulation = startCamps(seed);
        simulation.runFor(IDLE_MILLIS);
        return simulation;
    }

    private static Simulation startCamps(long seed) {
        int campCount = 2 + (int) (seed % 5);
        Simulation simulation = new Simulation(seed, CAMP_SIZE * campCount + 2);
        simulation.enableReports();
        RandomGenerator random = simulation.getRandom();
        simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(0)));
        List<SimulatedServer> started = new ArrayList<>(simulation.selectServers(0));
        List<List<SimulatedServer>> camps = simulation.getServers().subList(1, 1 + CAMP_SIZE * campCount).stream()
                .gather(Gatherers.windowFixed(CAMP_SIZE))
                .toList();
        for (List<SimulatedServer> camp : camps) {
            if (random.nextBoolean()) {
                simulation.getNetwork().addLink(List.copyOf(started), camp, 1_000_000, 600, 0);
            }
            boolean metered = seed % 2 == 0 && random.nextBoolean();
            camp.forEach(server -> server.setMetered(metered));
            camp.getLast().setBehindNat(random.nextInt(4) == 0);
            started.addAll(camp);
        }
        started.forEach(SimulatedServer::start);
        simulation.runFor(20_000);
        camps.forEach(simulation::createRoom);
        return simulation;
    }

    private static long countBytes(Simulation simulation, SimulatedServer server) {
        return simulation.getNetwork().countBytes(List.of(server), simulation.getServers())
                + simulation.getNetwork().countBytes(simulation.getServers(), List.of(server));
    }

    private static void revokeKey(SimulatedServer announcer, SimulatedServer revoked) {
        Revocation revocation = Identities.AUTHORITY.revokeKey(
                revoked.getIdentity().certificate().key());
        announcer.getProcess().runTask(() -> announcer.getNode().addRevocation(revocation));
    }

    private static void awaitDescriptor(
            Simulation simulation,
            List<SimulatedServer> servers,
            SimulatedServer subject,
            Predicate<Descriptor> isExpected) {
        awaitServers(
                simulation,
                servers,
                Simulation.CONVERGENCE_MILLIS,
                server -> server.getNode().getPeerStatuses().stream()
                        .anyMatch(peer -> peer.name().equals(subject.getName())
                                && peer.descriptor() != null
                                && isExpected.test(peer.descriptor())));
    }

    private static void awaitRevocation(
            Simulation simulation, List<SimulatedServer> servers, SimulatedServer revoked, long timeoutMillis) {
        ServerCertificate certificate = revoked.getIdentity().certificate();
        awaitServers(simulation, servers, timeoutMillis, server -> refusesKey(server, certificate));
    }

    private static boolean refusesKey(SimulatedServer server, ServerCertificate certificate) {
        try {
            server.getNode().getBundles().startExport(certificate.name(), certificate.encoded(), false);
            return false;
        } catch (MalformedDataException e) {
            assertThat(e).hasMessageContaining("is revoked or replaced");
            return true;
        }
    }

    private static void awaitServers(
            Simulation simulation,
            List<SimulatedServer> servers,
            long timeoutMillis,
            Predicate<SimulatedServer> hasRecord) {
        List<SimulatedServer> waiting = new ArrayList<>(servers);
        for (long elapsedMillis = 0; elapsedMillis < timeoutMillis && !waiting.isEmpty(); elapsedMillis += 2000) {
            simulation.runFor(2000);
            waiting.removeIf(hasRecord);
        }
        assertThat(waiting)
                .as("servers without the record after %d ms", timeoutMillis)
                .isEmpty();
    }
}
