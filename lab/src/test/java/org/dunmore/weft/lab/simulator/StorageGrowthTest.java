package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Eviction and retention bound the stored bytes of a server and of its archives. */
class StorageGrowthTest extends EvictionFixture {
    @BeforeEach
    void startServers() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
    }

    @Test
    void evictionUsesNoReserveOfAFullDisk() {
        sendHistory(0);
        fixture.getServer(0).getProcess().setStorageAvailable(false);

        evictHistory(0);

        assertThat(countStubs(0)).as("stubs written on the full disk").isEqualTo(0);
    }

    /** A stub holds its summary inside the segment, and with {@code 1e6} serialized as {@code 1000000.0}. */
    @Test
    void messageWithALongSummaryIsNotEvicted() {
        SimulatedUser user = fixture.getUser(0);
        String content = "{\"m.mentions\":[" + "1e6,".repeat(16_000) + "1]}";
        EventId eventId = simulation.awaitResult(
                user.sendEvents(fixture.roomId(), List.of(user.createBody("m.room.message", null, content))));

        createEvictedHistory();

        Room room = fixture.getRoom(0);
        assertThat(room.getEvent(room.findPosition(eventId)).getLocalBody().content())
                .hasSize(content.length());
        assertThat(EvictionRule.checkRoom(simulation, fixture.getServer(0), room, true))
                .isGreaterThan(1000);
    }

    @Test
    void erasureRestoresNoChunkOnAFullDisk() {
        createEvictedHistory();
        long stubCount = countStubs(0);
        fixture.splitNetwork(0);
        restartServer(0);
        fixture.redactEvent(0, fixture.getRoom(0).getEvent(300).getId());
        simulation.runUntil(getArchives(0)::hasUnfinishedErasures, 60_000, () -> "the stub is not erased");

        fixture.getServer(0).getProcess().setStorageAvailable(false);
        fixture.getNetwork().healNetwork();
        simulation.runFor(120_000);
        assertThat(countStubs(0)).isEqualTo(stubCount);

        fixture.getServer(0).getProcess().setStorageAvailable(true);
        simulation.runFor(120_000);
        assertThat(getArchives(0).hasUnfinishedErasures()).isFalse();
        assertThat(countStubs(0)).isLessThan(stubCount);
    }

    @Test
    @ExpectedToFail(value = "each evicted event leaves a stub", withExceptions = AssertionFailedError.class)
    void databaseDoesNotGrowWithItsEvictedHistory() {
        createEvictedHistory();
        long initialBytes = countStoredBytes();

        for (int round = 0; round < 3; round++) {
            createEvictedHistory();
        }

        long finalBytes = countStoredBytes();
        assertThat(finalBytes < initialBytes * 3 / 2)
                .as("%d bytes are less than 1.5 times %d", finalBytes, initialBytes)
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "an archive deletes no chunk", withExceptions = AssertionFailedError.class)
    void archiveHoldsOneCopyAfterAWipeOfItsClient() {
        EventId lastId = createEvictedHistory();
        long initialBytes = getHostedBytes(ARCHIVE_INDEX);
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        fixture.awaitEvent(0, lastId);
        simulation.runFor(120_000);

        evictHistory(0);
        simulation.runFor(3_600_000);

        long finalBytes = getHostedBytes(ARCHIVE_INDEX);
        assertThat(finalBytes < initialBytes * 3 / 2)
                .as("%d bytes are less than 1.5 times %d", finalBytes, initialBytes)
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "a rebuild fetches all evicted contents", withExceptions = AssertionFailedError.class)
    void rebuildKeepsHistoryEvicted() {
        EventId lastId = createEvictedHistory();
        long stubCount = countStubs(0);

        fixture.restartServer(0, SalvageTest::rebuildStore);
        fixture.awaitEvent(0, lastId);

        assertThat(countStubs(0)).as("stubs after the rebuild").isEqualTo(stubCount);
    }

    @Test
    @ExpectedToFail(
            value = "a remnant and its proof are longer than a short text",
            withExceptions = AssertionFailedError.class)
    void retentionDoesNotEnlargeTheDatabase() {
        EventId lastId = simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 600, 40));
        fixture.listEventIds(0).forEach(simulation.checker.erasures::exemptEvent);
        simulation.runFor(60_000);
        long initialBytes = countStoredBytes();

        SimulatedUser creator = fixture.getUser(0);
        simulation.awaitResult(creator.sendEvents(
                fixture.roomId(), List.of(creator.createBody("m.room.retention", "", "{\"max_lifetime\":60000}"))));
        simulation.runUntil(() -> fixture.isErased(0, lastId), 3_600_000, () -> "the last message is not erased");
        simulation.runFor(120_000);

        long finalBytes = countStoredBytes();
        assertThat(finalBytes <= initialBytes)
                .as("%d bytes are at most %d", finalBytes, initialBytes)
                .isTrue();
    }

    private long countStoredBytes() {
        AtomicLong byteCount = new AtomicLong();
        fixture.getServer(0).getProcess().disk.scan(new byte[0], new byte[] {-1}, (key, value) -> {
            byteCount.addAndGet(key.length + value.length);
            return true;
        });
        return byteCount.get();
    }
}
