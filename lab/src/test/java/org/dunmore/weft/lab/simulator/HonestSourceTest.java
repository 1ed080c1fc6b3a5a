package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P7: a source that delivers everything that its subscriber may read is not suspended. */
class HonestSourceTest {
    /** A full disk delays imports, so the server subscribes to further sources, which then deliver only duplicates. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void sourceOfDuplicatesIsNotSuspendedForWithholding(int serverIndex) {
        Fixture fixture = Fixture.createFixture(6);
        Simulation simulation = fixture.simulation();
        AtomicInteger requestCount = countMessages(fixture, serverIndex, Message.HeadsRequest.class);
        int senderIndex = (serverIndex + 1) % 6;
        fixture.getServer(serverIndex).getProcess().setStorageAvailable(false);
        fixture.sendMessage(senderIndex);
        simulation.runFor(3000);
        fixture.getServer(serverIndex).getProcess().setStorageAvailable(true);
        for (int count = 0; count < 20; count++) {
            fixture.sendMessage(senderIndex);
            simulation.runFor(500);
        }

        assertThat(requestCount).hasValue(0);
    }

    @Test
    void attemptsDuringARemovalDoNotCountAfterARejoin() {
        Simulation simulation = new Simulation(1, 2);
        FrameFilter filter = new FrameFilter(simulation.getServer(1));
        Fixture fixture = Fixture.createFixture(simulation, 2);
        AtomicInteger requestCount = countMessages(fixture, 1, Message.HeadsRequest.class);
        simulation.repeatAction(
                100,
                () -> assertThat(fixture.getServer(1).getNode().getSuspensions())
                        .isEmpty());

        announceUndeliveredEvent(fixture, filter);
        simulation.awaitResult(fixture.getUser(1).leaveRoom(fixture.roomId()));
        awaitCount(simulation, requestCount, 3);
        simulation.awaitResult(fixture.getUser(1).setMembership(fixture.roomId(), fixture.getUser(1), "join"));

        awaitCount(simulation, requestCount, 4);
    }

    /** Lets server 0 announce an event whose packs {@code filter} discards. */
    private static void announceUndeliveredEvent(Fixture fixture, FrameFilter filter) {
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);
        filter.discardMessages(Message.PackChunk.class::isInstance);
        var _ = fixture.getUser(0).sendMessage(fixture.roomId());
        awaitCount(fixture.simulation(), countMessages(fixture, 0, Message.Announce.class), 1);
    }

    private static void awaitCount(Simulation simulation, AtomicInteger count, int expectedCount) {
        simulation.runUntil(
                () -> count.get() >= expectedCount,
                Simulation.CONVERGENCE_MILLIS,
                () -> "count is " + count + ", expected " + expectedCount);
    }

    private static AtomicInteger countMessages(Fixture fixture, int senderIndex, Class<? extends Message> type) {
        AtomicInteger count = new AtomicInteger();
        fixture.simulation().addFrameListener((source, _, frame) -> {
            if (source.getIndex() == senderIndex && type.isInstance(MessageCodec.decode(frame))) {
                count.incrementAndGet();
            }
        });
        return count;
    }
}
