package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.lab.simulator.ParallelSeeds;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Networks and timings with which random runs once missed P4's bound. */
@Tag("slow")
@Tag("longest")
class ForksOverSlowLinkTest {
    private final Map<Integer, RoomId> attackedRoomIds = new HashMap<>();

    /** One copy of the forks takes about 20 s of the slowest link, so several copies at once miss the bound. */
    @Test
    void forksOfColludingServersCrossASlowLinkInTime() {
        Simulation simulation = new Simulation(1, 14);
        List<List<SimulatedServer>> sites = List.of(
                simulation.selectServers(4, 11, 12),
                simulation.selectServers(0, 1, 5, 6, 7, 9, 13),
                simulation.selectServers(2, 3, 8, 10));
        labelSites(sites);
        simulation.getNetwork().addLink(sites.get(0), sites.get(1), 10_000_000, 600, 0.005);
        simulation.getNetwork().addLink(sites.get(0), sites.get(2), 2_000_000, 150, 0.01);
        simulation.getNetwork().addLink(sites.get(1), sites.get(2), 256_000, 400, 0);
        simulation
                .selectServers(5, 10)
                .forEach(server -> setBehavior(server, Behavior.FORK_FLOOD, simulation.getServer(5)));
        simulation.startServers();
        RoomId roomId = simulation.createRoom(simulation.getServers());
        List<SimulatedServer> side = simulation.selectServers(0, 7, 8, 9, 11);
        attackedRoomIds.put(10, roomId);
        simulation.runFor(1300);
        simulation.getNetwork().cutGroups(side, simulation.selectServers(1, 2, 3, 4, 5, 6, 10, 12, 13));
        attackedRoomIds.clear();
        simulation.runFor(2200);
        attackedRoomIds.put(5, roomId);
        simulation.runFor(550);
        attackedRoomIds.clear();

        simulation.awaitConvergence(roomId, side);
        assertThat(side.getFirst().getRoom(roomId).getLength()).isGreaterThan(ForkFlood.FORK_COUNT / 4);
    }

    /** Server 2 suspends its only neighbor, so each fetches a copy of 21 s. A discarded pack of 4,096 forks adds 8 s. */
    @ParameterizedTest
    @ValueSource(ints = {1, 13, 45})
    void forksReachAServerWhoseOnlyNeighborIsHostile(int seed) {
        assertForksPassHostileNeighbor(seed);
    }

    /** Any change of timing moves a single seed by many seconds. */
    @Test
    void forksReachAServerWhoseOnlyNeighborIsHostileOnEverySeed() {
        ParallelSeeds.assertSeedsPass(1, 96, seed -> new ForksOverSlowLinkTest().assertForksPassHostileNeighbor(seed));
    }

    private void assertForksPassHostileNeighbor(long seed) {
        Simulation simulation = new Simulation(seed, 6);

        List<List<SimulatedServer>> sites =
                List.of(simulation.selectServers(0, 1, 3, 5), simulation.selectServers(2, 4));
        labelSites(sites);
        simulation.getNetwork().addLink(sites.get(0), sites.get(1), 256_000, 400, 0);
        setBehavior(simulation.getServer(0), Behavior.STATE_FORK_FLOOD, simulation.getServer(4));
        setBehavior(simulation.getServer(4), Behavior.TRICKLE, simulation.getServer(4));
        simulation.disableEventChecks();
        simulation.startServers();
        // The creation time determines the room ID, and so the tree.
        simulation.runFor(1);
        RoomId roomId = simulation.createRoom(simulation.getServers());
        attackedRoomIds.putAll(Map.of(0, roomId, 4, roomId));
        simulation.runFor(4000);
        attackedRoomIds.remove(0);
        simulation.runFor(1000);

        simulation.awaitConvergence(roomId, simulation.selectServers(1, 2, 3, 5));
        assertThat(simulation.getServer(2).getRoom(roomId).getLength()).isGreaterThan(ForkFlood.FORK_COUNT / 4);
    }

    private static void labelSites(List<List<SimulatedServer>> sites) {
        sites.forEach(site -> site.forEach(server -> server.setSite("site" + sites.indexOf(site))));
    }

    private void setBehavior(SimulatedServer server, Behavior behavior, SimulatedServer signer) {
        server.setProtocolWrapper(process -> new HostileProtocol(
                behavior,
                process.getNode(),
                signer.getIdentity(),
                process,
                process.getRandom(),
                () -> attackedRoomIds.get(server.getIndex())));
    }
}
