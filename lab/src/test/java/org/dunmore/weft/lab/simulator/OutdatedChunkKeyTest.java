package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup is restored over older data, whose chunks the repaired archives lack. */
@Tag("slow")
class OutdatedChunkKeyTest extends EvictionFixture {
    /** With {@code followsEmptyStart}, the older data was itself restored over a disk that had started empty and later. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreOverOlderDataKeepsTheKeysOfTheBackup(boolean followsEmptyStart) {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
        SimulatedServer.Snapshot olderData = fixture.getServer(0).takeSnapshot();
        fixture.restartServer(0, SimulatedServer::wipeDisk);
        simulation.runFor(180_000);
        fixture.awaitConvergence(0, 1);
        evictHistory(0);
        for (int index : new int[] {ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX}) {
            fixture.restartServer(index, SimulatedServer::wipeDisk);
            fixture.restartServer(0, _ -> {});
            simulation.runFor(300_000);
        }
        fixture.getServer(1).kill();
        if (countUnreadableEvents() > 0) {
            throw new IllegalStateException("server 0 has unreadable events before the restore");
        }
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();

        if (followsEmptyStart) {
            fixture.splitNetwork(0);
            fixture.restartServer(0, SimulatedServer::wipeDisk);
            simulation.runFor(3000);
        }
        fixture.restartServer(0, server -> {
            fixture.getNetwork().healNetwork();
            SimulatedServer.Snapshot emptyData = server.takeSnapshot();
            server.restoreBackup(olderData);
            if (followsEmptyStart) {
                server.salvageEvents(emptyData);
            }
            SimulatedServer.Snapshot replaced = server.takeSnapshot();
            server.restoreBackup(backup);
            server.salvageEvents(replaced);
        });
        simulation.runFor(120_000);

        assertThat(countUnreadableEvents()).as("unreadable events").isZero();
    }

    private long countUnreadableEvents() {
        Room room = fixture.getRoom(0);
        long count = 0;
        // The first reads start the fetches.
        for (int attempt = 0; attempt < 3; attempt++) {
            count = IntStream.range(0, room.getLength())
                    .filter(position -> !isReadable(room, position))
                    .count();
            simulation.runFor(30_000);
        }
        return count;
    }

    private static boolean isReadable(Room room, int position) {
        try {
            var _ = room.getEvent(position).getBody();
            return true;
        } catch (EvictedContentException _) {
            return false;
        }
    }
}
