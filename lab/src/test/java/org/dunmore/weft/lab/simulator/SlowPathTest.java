package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P4 when a link returns with a longer round trip than the dials expect. Times are simulated. */
class SlowPathTest {
    private static final int BITS_PER_SECOND = 2_000_000;

    @ParameterizedTest
    @CsvSource({"false, 1, 600, 3600", "false, 5, 2, 4000", "true, 5, 40, 1200", "true, 2, 600, 3600"})
    void serverReconnectsOverALongerRoundTrip(boolean metered, int peerCount, int oldMillis, int newMillis) {
        for (int seed = 1; seed <= 5; seed++) {
            Simulation simulation = new Simulation(seed, peerCount + 1);
            SimulatedServer camp = simulation.getServer(peerCount);
            List<SimulatedServer> peers = simulation.getServers().subList(0, peerCount);
            camp.setMetered(metered);
            simulation.getNetwork().addLink(peers, List.of(camp), BITS_PER_SECOND, oldMillis, 0);
            List<Fixture> rooms = createRooms(simulation, peerCount);
            simulation.getNetwork().isolateServer(camp);
            IntStream.range(0, peerCount).forEach(index -> {
                rooms.get(index).sendMessage(index);
                rooms.get(index).sendMessage(peerCount);
            });
            simulation.runFor(20_000 + 7000 * seed);

            simulation.getNetwork().addLink(peers, List.of(camp), BITS_PER_SECOND, newMillis, 0);
            simulation.getNetwork().healNetwork();
            simulation.runFor(Simulation.CONVERGENCE_MILLIS);

            for (int index = 0; index < peerCount; index++) {
                assertThat(simulation.hasConverged(
                                rooms.get(index).roomId(), simulation.selectServers(index, peerCount)))
                        .as("room %d with seed %d", index, seed)
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4000, 10_000})
    void newServerReachesADistantSeed(int roundTripMillis) {
        Simulation simulation = new Simulation(1, 2);
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0), simulation.selectServers(1), BITS_PER_SECOND, roundTripMillis, 0);
        simulation.startServers();

        simulation.runUntil(
                () -> simulation.getServer(1).getNode().getPeerStatuses().stream()
                        .anyMatch(PeerStatus::connected),
                Simulation.CONVERGENCE_MILLIS,
                () -> "no connection to the seed");
    }

    /** Its peers close their connections in the cut, and cannot dial it. */
    @Test
    void meteredServerBehindNatNoticesAllLostConnections() {
        int peerCount = 6;
        Simulation simulation = new Simulation(1, peerCount + 1);
        SimulatedServer camp = simulation.getServer(peerCount);
        camp.setMetered(true);
        camp.setBehindNat(true);
        createRooms(simulation, peerCount);
        simulation.runFor(60_000);

        simulation.getNetwork().isolateServer(camp);

        simulation.runUntil(
                () -> camp.getNode().getPeerStatuses().stream().noneMatch(PeerStatus::connected),
                Simulation.CONVERGENCE_MILLIS,
                () -> "a lost connection is still open");
    }

    /** Creates one room for each of the first {@code peerCount} servers, which it shares with the last server. */
    private static List<Fixture> createRooms(Simulation simulation, int peerCount) {
        simulation.startServers();
        simulation.runFor(10_000);
        return IntStream.range(0, peerCount)
                .mapToObj(index ->
                        new Fixture(simulation, simulation.createRoom(simulation.selectServers(index, peerCount))))
                .toList();
    }
}
