package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;

/** The network and timing with which a random run once missed P4's bound. */
class ForksOverSlowLinkTest {
    /** One copy of the forks takes about 20 s of the slowest link, so several copies at once miss the bound. */
    @Test
    void forksOfColludingServersCrossASlowLinkInTime() {
        Simulation simulation = new Simulation(1, 14);
        List<List<SimulatedServer>> sites = List.of(
                simulation.selectServers(4, 11, 12),
                simulation.selectServers(0, 1, 5, 6, 7, 9, 13),
                simulation.selectServers(2, 3, 8, 10));
        sites.forEach(site -> site.forEach(server -> server.setSite("site" + sites.indexOf(site))));
        simulation.getNetwork().addLink(sites.get(0), sites.get(1), 10_000_000, 600, 0.005);
        simulation.getNetwork().addLink(sites.get(0), sites.get(2), 2_000_000, 150, 0.01);
        simulation.getNetwork().addLink(sites.get(1), sites.get(2), 256_000, 400, 0);
        Map<Integer, RoomId> attackedRoomIds = new HashMap<>();
        for (SimulatedServer server : simulation.selectServers(5, 10)) {
            server.setProtocolWrapper(process -> new HostileProtocol(
                    Behavior.FORK_FLOOD,
                    process.getNode(),
                    simulation.getServer(5).getIdentity(),
                    process,
                    process.getRandom(),
                    () -> attackedRoomIds.get(server.getIndex())));
        }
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
}
