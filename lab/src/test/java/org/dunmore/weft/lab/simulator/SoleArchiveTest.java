package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.archive.EvictionReport;
import org.junit.jupiter.api.Test;

/** A server that names one archive evicts nothing, and takes back what it has evicted. */
class SoleArchiveTest extends EvictionFixture {
    @Test
    void serverEvictsOnlyOnceItHasASecondArchive() {
        startFederation(ARCHIVE_INDEX);
        sendHistory(0);

        EvictionReport report = evictHistory(0);

        assertThat(countStubs(0)).isZero();
        assertThat(report.obstacle()).contains("storage.archives");
        assertThat(report.isExhausted()).as("permission to drop the mirror").isFalse();
        fixture.restartServer(0, server -> configureArchives(server, ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX));
        simulation.runFor(5000);
        evictHistory(0);
        assertThat(countStubs(0)).isGreaterThan(1000);
    }

    @Test
    void restoredHistorySurvivesTheLossOfTheArchiveAndOfTheOtherMember() {
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        createEvictedHistory();
        fixture.getServer(1).kill();
        killArchives();
        fixture.restartServer(0, server -> configureArchives(server, ARCHIVE_INDEX));
        fixture.getServer(0).getProcess().runTask(() -> getArchives(0).setRestoringHistory(true));
        simulation.runFor(60_000);

        fixture.getServer(ARCHIVE_INDEX).start();
        simulation.runUntil(() -> countStubs(0) == 0, 300_000, () -> countStubs(0) + " stubs remain");
        fixture.getServer(ARCHIVE_INDEX).kill();

        Room room = fixture.getRoom(0);
        assertThat(room.getEvictedHistory().findEndPosition()).isZero();
        simulation.awaitResult(fixture.getUser(OUTSIDER_INDEX).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, OUTSIDER_INDEX);
    }
}
