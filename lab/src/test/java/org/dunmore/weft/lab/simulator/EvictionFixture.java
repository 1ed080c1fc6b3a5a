package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.dunmore.weft.federation.archive.Archives;
import org.dunmore.weft.federation.archive.EvictionReport;

/** Servers 0 and 1 share a room, and may evict to servers 2 and 3. The other servers are neither members nor archives. */
abstract class EvictionFixture {
    static final int ARCHIVE_INDEX = 2;
    static final int SECOND_ARCHIVE_INDEX = 3;
    static final int OUTSIDER_INDEX = 4;

    final Simulation simulation;
    Fixture fixture;

    EvictionFixture() {
        this(OUTSIDER_INDEX + 1);
    }

    EvictionFixture(int serverCount) {
        simulation = new Simulation(1, serverCount);
    }

    void startFederation(int... archiveIndexes) {
        List<SimulatedServer> members = simulation.selectServers(0, 1);
        members.forEach(server -> configureArchives(server, archiveIndexes));
        simulation
                .selectServers(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX)
                .forEach(server ->
                        server.setArchiveSettings(new ArchiveSettings(List.of(), listNames(members), Long.MAX_VALUE)));
        fixture = Fixture.createFixture(simulation, members.size());
    }

    void configureArchives(SimulatedServer server, int... archiveIndexes) {
        server.setArchiveSettings(
                new ArchiveSettings(listNames(simulation.selectServers(archiveIndexes)), List.of(), 0));
    }

    /** Sends about six segments of messages with several chunks each, and returns the last ID. */
    EventId sendHistory(int senderIndex) {
        EventId lastId = simulation.awaitResult(fixture.getUser(senderIndex).sendMessages(fixture.roomId(), 1500, 300));
        fixture.awaitConvergence(0, 1);
        return lastId;
    }

    /** Evicts everything permitted but the last segment, and makes the eviction durable. */
    EvictionReport evictHistory(int index) {
        ServerProcess process = fixture.getServer(index).getProcess();
        CompletableFuture<CompletableFuture<EvictionReport>> round = new CompletableFuture<>();
        process.runTask(() ->
                round.complete(process.getArchives().evictHistory(Long.MAX_VALUE, EvictedHistory.SEGMENT_LENGTH)));
        EvictionReport result = simulation.awaitResult(round.thenCompose(report -> report));
        process.runAfterSync(() -> {});
        simulation.runFor(1000);
        return result;
    }

    /** Server 0 sends and evicts a history. Returns the ID of its last message, which is not evicted. */
    EventId createEvictedHistory() {
        EventId lastId = sendHistory(0);
        evictHistory(0);
        if (countStubs(0) == 0) {
            throw new IllegalStateException("server 0 has evicted no event");
        }
        return lastId;
    }

    long countStubs(int index) {
        Room room = fixture.getRoom(index);
        return IntStream.range(0, room.getLength())
                .filter(position -> room.getEvent(position).isEvicted())
                .count();
    }

    long getHostedBytes(int archiveIndex) {
        return getArchives(archiveIndex)
                .getHostedBytesByOwner()
                .getOrDefault(fixture.getServer(0).getName(), 0L);
    }

    /** Empties the cache of fetched chunks. */
    void restartServer(int index) {
        fixture.restartServer(index, _ -> {});
        simulation.runFor(5000);
    }

    void killArchives() {
        simulation.selectServers(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX).forEach(SimulatedServer::kill);
    }

    Archives getArchives(int index) {
        return fixture.getServer(index).getProcess().getArchives();
    }

    private static List<String> listNames(List<SimulatedServer> servers) {
        return servers.stream().map(SimulatedServer::getName).toList();
    }
}
