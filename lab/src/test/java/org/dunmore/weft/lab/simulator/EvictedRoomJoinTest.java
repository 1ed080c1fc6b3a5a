package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The federation is so large that the joining server has no connection to the second member. */
@Tag("slow")
class EvictedRoomJoinTest extends EvictionFixture {
    EvictedRoomJoinTest() {
        super(24);
    }

    @Test
    void joinTurnsToAMemberWithAllEvents() {
        SimulatedServer joiningServer = startWithoutArchives();

        CompletableFuture<EventId> join =
                joiningServer.getUser("user").joinRoom(fixture.roomId(), fixture.getServer(0));
        simulation.runFor(60_000);

        assertThat(join.state()).as("state of the join after 60 s").isEqualTo(CompletableFuture.State.SUCCESS);
    }

    @Test
    void joinOutlastsAShortOutageOfTheArchivesIfTheOtherMemberIsDown() {
        SimulatedServer joiningServer = startWithoutArchives();
        fixture.getServer(1).kill();

        CompletableFuture<EventId> join =
                joiningServer.getUser("user").joinRoom(fixture.roomId(), fixture.getServer(0));
        simulation.runFor(30_000);
        fixture.getServer(ARCHIVE_INDEX).start();
        simulation.runFor(120_000);

        assertThat(join.state()).as("state of %s", join).isEqualTo(CompletableFuture.State.SUCCESS);
    }

    /** Returns a server without a connection to server 1. */
    private SimulatedServer startWithoutArchives() {
        // As a seed, server 1 would be connected to every server.
        simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(5, 6, 7)));
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 6000, 300));
        fixture.awaitConvergence(0, 1);
        evictHistory(0);
        killArchives();
        restartServer(0);
        simulation.runFor(600_000);
        return simulation.getServers().reversed().stream()
                .filter(server -> server.getNode().getPeerStatuses().stream()
                        .noneMatch(peer -> peer.connected()
                                && peer.name().equals(fixture.getServer(1).getName())))
                .findFirst()
                .orElseThrow();
    }
}
