package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** Server 0 sends server 2 a backlog over a slow link, while it imports events from server 1. */
class RemovalDuringCatchUpTest {
    private static final int SYNC_MILLIS = 1000;

    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture;

    RemovalDuringCatchUpTest() {
        simulation.disableEventChecks();
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(2), 2_000_000, 30, 0);
        fixture = Fixture.createFixture(simulation, 3);
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 100)));
        fixture.getNetwork().cutGroups(simulation.selectServers(1), simulation.selectServers(2));
        fixture.sendMessage(0);
        simulation.runFor(60_000);
        fixture.getServer(0).setSyncMillis(SYNC_MILLIS / 2);
        fixture.getServer(1).setSyncMillis(SYNC_MILLIS);
    }

    /** The kick arrives after a costly resolution and before a large pack, so server 0 defers the next resolution. */
    @Test
    void storedKickStopsTheBacklogBeforeStateIsResolved() {
        CompletableFuture<EventId> backlog = fixture.getUser(0).sendMessages(fixture.roomId(), 200, 10_000);
        sendStateEvents(0);
        sendStateEvents(1);
        simulation.runFor(100);
        CompletableFuture<EventId> kick =
                fixture.getUser(1).setMembership(fixture.roomId(), fixture.getUser(2), "leave");
        simulation.runFor(SYNC_MILLIS);
        var _ = fixture.getUser(1).sendMessages(fixture.roomId(), 5000, 10);
        simulation.runFor(SYNC_MILLIS - 200);
        fixture.getServer(0).getProcess().setPaused(true);
        simulation.runFor(SYNC_MILLIS + 300);
        EventId kickId = simulation.awaitResult(kick);
        simulation.addFrameListener((source, target, frame) -> {
            if (target.getIndex() == 2
                    && MessageCodec.decode(frame) instanceof Message.PackChunk chunk
                    && source.hasEvent(fixture.roomId(), kickId)) {
                assertThat(chunk.packLength())
                        .as("length of a pack after the kick")
                        .isLessThan(100_000);
            }
        });
        fixture.getServer(0).getProcess().setPaused(false);

        fixture.awaitEvent(2, kickId);
        assertThat(fixture.hasEvent(2, backlog.join())).isFalse();
        assertThat(fixture.getServer(2).getNode().getSuspensions()).isEmpty();
    }

    private void sendStateEvents(int serverIndex) {
        SimulatedUser user = fixture.getUser(serverIndex);
        var _ = user.sendEvents(
                fixture.roomId(),
                IntStream.range(0, 2000)
                        .mapToObj(index -> user.createBody("test.state", "key" + index, "{}"))
                        .toList());
    }
}
