package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.UploadBudget;
import org.junit.jupiter.api.Test;

/** What the server log sends over a thin link while a gap crosses it. The last server is the log's owner. */
class LogDuringHealTest {
    private static final int CHUNK_BYTES = 16 << 10;

    private final Simulation simulation = new Simulation(1, 7);
    private final SimulatedServer server = simulation.getServer(6);
    private final LogOwner owner = new LogOwner(simulation, server);
    private List<SimulatedServer> otherSite = List.of();
    private int chunkCount;

    @Test
    void tailOfARoomDoesNotCrossTheLinkBesideItsGap() {
        RoomId roomId = startSplit(2);
        EventId lastId = simulation.awaitResult(simulation.getUser(6).sendMessages(roomId, 20_000, 200));
        simulation.runFor(30_000);
        assertThat(owner.listHolders()).anyMatch(holder -> owner.getHostedBytes(holder) > 1_000_000);

        simulation.getNetwork().healNetwork();
        simulation.runFor(20_000);
        owner.putRows(1, 2, "x".repeat(5000));
        simulation.runUntil(() -> simulation.getServer(0).hasEvent(roomId, lastId), 280_000, () -> "no heal");

        assertThat(countOffSiteBytes()).as("the row, and no chunk").isBetween(5000L, 10_000L);
        owner.awaitReplication(120_000);
    }

    @Test
    void uploadsYieldToTheGapOfAnotherServerOfTheSite() {
        startSplit(4);
        simulation.getNetwork().healNetwork();
        RoomId roomId = simulation.createRoom(simulation.selectServers(5, 0));
        simulation.getNetwork().cutGroups(otherSite, simulation.selectServers(4, 5, 6));
        EventId lastId = simulation.awaitResult(simulation.getUser(5).sendMessages(roomId, 30_000, 200));
        appendUploads(60);

        simulation.getNetwork().healNetwork();
        simulation.runUntil(() -> simulation.getServer(0).hasEvent(roomId, lastId), 280_000, () -> "no heal");

        assertThat(countOffSiteBytes() / CHUNK_BYTES).isLessThan(10);
        owner.awaitReplication(600_000);
    }

    @Test
    void uploadsReachTheOwnSiteAtOnceAndTheOtherSiteAfterTheGap() {
        RoomId roomId = startSplit(2);
        EventId lastId = startInboundGap(roomId);

        appendUploads(30);

        assertThat(server.hasEvent(roomId, lastId)).isFalse();
        assertThat(chunkCount).isEqualTo(128);
        assertThat(owner.getLog().getStatus().getUncopiedCount()).isZero();
        assertThat(countOffSiteBytes()).isLessThan(CHUNK_BYTES);
        owner.awaitReplication(600_000);
        assertThat(countOffSiteBytes()).isGreaterThan(128L * CHUNK_BYTES);
    }

    @Test
    void uploadsOfALoneServerGetAShareOfTheLink() {
        RoomId roomId = startSplit(6);
        EventId lastId = startInboundGap(roomId);

        appendUploads(60);

        assertThat(server.hasEvent(roomId, lastId)).isFalse();
        // The link carries 117 chunks in that time.
        assertThat(countOffSiteBytes() / CHUNK_BYTES).isBetween(6L, 50L);
    }

    /** Puts the first {@code otherSiteSize} servers beyond a cut link of 256 kbit/s, and returns a room that straddles it. */
    private RoomId startSplit(int otherSiteSize) {
        otherSite = simulation.getServers().subList(0, otherSiteSize);
        List<SimulatedServer> ownSite = simulation.getServers().subList(otherSiteSize, 7);
        otherSite.forEach(other -> other.setSite("other"));
        ownSite.forEach(other -> other.setSite("own"));
        simulation.getNetwork().addLink(otherSite, ownSite, 256_000, 600, 0);
        simulation.enableServerLogs();
        simulation.disableEventChecks();
        simulation.startServers();
        simulation.runFor(20_000);
        owner.putRows(0, 1, "first");
        owner.awaitReplication(60_000);
        RoomId roomId = simulation.createRoom(List.of(server, simulation.getServer(0)));
        simulation.getNetwork().cutGroups(otherSite, ownSite);
        return roomId;
    }

    private EventId startInboundGap(RoomId roomId) {
        EventId lastId = simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 30_000, 200));
        simulation.getNetwork().healNetwork();
        int length = server.getRoom(roomId).getLength();
        simulation.runUntil(() -> server.getRoom(roomId).getLength() > length + 1000, 60_000, () -> "no gap arrives");
        return lastId;
    }

    /** Adds up to 128 chunks as fast as the budget admits them. */
    private void appendUploads(int seconds) {
        UploadBudget budget = owner.getLog().getUploadBudget();
        for (int second = 0; second < seconds; second++) {
            server.getProcess().runTask(() -> {
                while (chunkCount < 128 && budget.mayAppend()) {
                    server.getNode()
                            .getReplicatedStore()
                            .put(Table.UPLOAD_CHUNKS.createKey(chunkCount++), new byte[CHUNK_BYTES]);
                    budget.recordAppend(CHUNK_BYTES);
                }
            });
            simulation.runFor(1000);
        }
    }

    private long countOffSiteBytes() {
        return otherSite.stream().mapToLong(owner::getHostedBytes).sum();
    }
}
