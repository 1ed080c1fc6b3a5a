package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 2 has server 0 as its parent across a thin link, and a wide link to server 1. */
@Tag("slow")
class LiveSubscriptionTest {
    @Test
    void gapFromAnotherSourceKeepsTheSubscriptionToTheParent() {
        assertThat(countUnsubscribes(true)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "a peer without the feature ranges cannot pause its backlog, so its stream is closed",
            withExceptions = AssertionError.class)
    void gapFromAnotherSourceKeepsTheSubscriptionToAParentOfAnEarlierRelease() {
        assertThat(countUnsubscribes(false)).isZero();
    }

    /** The links to server 2 exchange their rates once the fetch has overtaken the parent. The gap takes 10 s at 5 Mbit/s. */
    @Test
    void pausedParentResumesIfTheOtherSourceBecomesSlow() {
        TreeFixture fixture = new TreeFixture("abc")
                .addLink("ab", 100_000_000, 10)
                .addLink("ac", 100_000, 100)
                .addLink("bc", 5_000_000, 300);
        Simulation simulation = fixture.simulation;
        RoomId roomId = fixture.startServers().createRankedRoom(0, 1, 2);
        fixture.cutSites("ab", "c");
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 2000, 5000));
        simulation.runFor(30_000);
        AtomicBoolean isPaused = new AtomicBoolean();
        simulation.addFrameListener((source, target, frame) -> isPaused.compareAndSet(
                false,
                source.getIndex() == 2
                        && target.getIndex() == 0
                        && MessageCodec.decode(frame) instanceof Message.RangeRequest request
                        && request.action() == Message.RangeAction.PAUSE));
        fixture.network.healNetwork();
        simulation.runUntil(isPaused::get, 60_000, () -> "the parent is not paused");

        fixture.addLink("ac", 5_000_000, 100).addLink("bc", 100_000, 300);

        assertThat(simulation.awaitConvergence(roomId, simulation.getServers()))
                .isLessThan(Simulation.CONVERGENCE_MILLIS);
    }

    /** Returns how often server 2 unsubscribes from server 0 during a heal. */
    private static int countUnsubscribes(boolean parentSupportsRanges) {
        TreeFixture fixture = new TreeFixture("abc")
                .addLink("ab", 100_000_000, 10)
                .addLink("ac", 1_000_000, 100)
                .addLink("bc", 5_000_000, 300);
        Simulation simulation = fixture.simulation;
        Fixture.rewriteMessages(
                simulation.getServer(0),
                message -> message instanceof Message.Hello hello
                        ? new Message.Hello(
                                hello.features().stream()
                                        .filter(name ->
                                                parentSupportsRanges || !name.equals(Message.RangeRequest.FEATURE))
                                        .toList(),
                                hello.siteName(),
                                hello.run(),
                                hello.release())
                        : message);
        RoomId roomId = fixture.startServers().createRankedRoom(0, 1, 2);
        fixture.cutSites("ab", "c");
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, 2000, 5000));
        simulation.runFor(30_000);
        AtomicInteger unsubscribeCount = new AtomicInteger();
        simulation.addFrameListener((source, target, frame) -> {
            if (source.getIndex() == 2
                    && target.getIndex() == 0
                    && MessageCodec.decode(frame) instanceof Message.Unsubscribe) {
                unsubscribeCount.incrementAndGet();
            }
        });

        fixture.network.healNetwork();
        simulation.awaitConvergence(roomId, simulation.getServers());
        return unsubscribeCount.get();
    }
}
