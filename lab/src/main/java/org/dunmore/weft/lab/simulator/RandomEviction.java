package org.dunmore.weft.lab.simulator;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.dunmore.weft.federation.archive.EvictionReport;

/**
 * The evictions of a random run. The other honest servers evict to two archives. The reliable one is honest and keeps its
 * disk. The other may be hostile, suffers every fault, and corrupts or drops chunks. A server that would have only one of
 * them gets an honest server as its second.
 */
final class RandomEviction {
    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedServer reliableArchive;
    private final SimulatedServer unreliableArchive;
    private final List<SimulatedServer> clients;
    private final Map<ServerProcess, CompletableFuture<EvictionReport>> rounds = new HashMap<>();

    /** Call it once the hostile servers are chosen, and before any server starts. */
    RandomEviction(Simulation simulation) {
        this.simulation = simulation;
        random = simulation.getRandom().split();
        List<SimulatedServer> honest = simulation.getServers().stream()
                .filter(SimulatedServer::isHonest)
                .sorted(Comparator.comparing(SimulatedServer::isBehindNat))
                .toList();
        reliableArchive = honest.getFirst();
        // Two servers behind NAT may have only a hostile relay.
        clients = reliableArchive.isBehindNat() ? List.of() : honest.subList(1, honest.size());
        unreliableArchive =
                simulation.getServer(random.nextInt(simulation.getServers().size()));
        for (SimulatedServer server : simulation.getServers()) {
            server.setArchiveSettings(new ArchiveSettings(
                    Stream.concat(Stream.of(unreliableArchive, reliableArchive), honest.stream())
                            .filter(archive -> !archive.equals(server))
                            .map(SimulatedServer::getName)
                            .distinct()
                            .limit(2)
                            .toList(),
                    clients.stream().map(SimulatedServer::getName).toList(),
                    Long.MAX_VALUE));
        }
        simulation.writeTrace(() -> "archives: reliable " + reliableArchive + ", unreliable " + unreliableArchive);
    }

    SimulatedServer getReliableArchive() {
        return reliableArchive;
    }

    void evictOnRandomServer() {
        SimulatedServer server =
                simulation.getServer(random.nextInt(simulation.getServers().size()));
        if (!clients.contains(server) || !server.isRunning()) {
            return;
        }
        ServerProcess process = server.getProcess();
        process.runTask(() -> rounds.compute(
                process,
                (_, last) -> last != null && !last.isDone()
                        ? last
                        : process.getArchives()
                                .evictHistory(Long.MAX_VALUE, EvictedHistory.SEGMENT_LENGTH)
                                .whenComplete((report, _) -> simulation.writeTrace(() -> server + " " + report))));
    }

    void damageRandomChunk() {
        if (unreliableArchive.equals(reliableArchive) || !unreliableArchive.isRunning()) {
            return;
        }
        KeyValueStore disk = unreliableArchive.getProcess().disk;
        unreliableArchive.getProcess().runTask(() -> {
            for (byte[] key : disk.listKeys(Table.HOSTED_CHUNKS.createKey())) {
                switch (random.nextInt(4)) {
                    case 0 -> disk.delete(key);
                    case 1 -> disk.put(key, new byte[random.nextInt(100)]);
                    default -> {}
                }
            }
        });
    }

    /** P1: each server can read all that it has evicted, as it was written. Returns the number of such events. */
    int checkEvictedEvents() {
        return clients.stream()
                .mapToInt(server -> server.getNode().getRooms().getRooms().stream()
                        .mapToInt(room -> EvictionRule.checkRoom(simulation, server, room, true))
                        .sum())
                .sum();
    }
}
