package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The federation is so large that the joining server has no connection to the second member. */
@Tag("slow")
class EvictedRoomJoinTest extends EvictionFixture {
    EvictedRoomJoinTest() {
        super(24);
    }

    @Test
    @ExpectedToFail(
            value = "a member that waits for its archives names no other member",
            withExceptions = AssertionFailedError.class)
    void joinTurnsToAMemberWithAllEvents() {
        // As a seed, server 1 would be connected to every server.
        simulation.getServers().forEach(server -> server.setSeeds(simulation.selectServers(5, 6, 7)));
        startFederation(ARCHIVE_INDEX, SECOND_ARCHIVE_INDEX);
        simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 6000, 300));
        fixture.awaitConvergence(0, 1);
        evictHistory(0);
        killArchives();
        restartServer(0);
        simulation.runFor(600_000);
        SimulatedServer joiningServer = simulation.getServers().reversed().stream()
                .filter(server -> server.getNode().getPeerStatuses().stream()
                        .noneMatch(peer -> peer.connected()
                                && peer.name().equals(fixture.getServer(1).getName())))
                .findFirst()
                .orElseThrow();

        CompletableFuture<EventId> join =
                joiningServer.getUser("user").joinRoom(fixture.roomId(), fixture.getServer(0));
        simulation.runFor(60_000);

        assertThat(join.state()).as("state of the join after 60 s").isEqualTo(CompletableFuture.State.SUCCESS);
    }
}
