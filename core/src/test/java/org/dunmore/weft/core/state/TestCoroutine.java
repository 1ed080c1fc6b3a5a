package org.dunmore.weft.core.state;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;

/** The body runs between two advances of a phaser, for which the caller waits. */
final class TestCoroutine implements Coroutine {
    private final Phaser phaser = new Phaser(2);
    private final CompletableFuture<Void> completion;

    TestCoroutine(Runnable body) {
        completion = CompletableFuture.runAsync(
                () -> {
                    phaser.arriveAndAwaitAdvance();
                    body.run();
                },
                Thread::startVirtualThread);
        var _ = completion.whenComplete((_, _) -> phaser.forceTermination());
    }

    @Override
    public void resumeBody() {
        switchSides();
        completion.getNow(null);
    }

    @Override
    public boolean pauseBody() {
        switchSides();
        return true;
    }

    private void switchSides() {
        phaser.arriveAndAwaitAdvance();
        phaser.arriveAndAwaitAdvance();
    }
}
