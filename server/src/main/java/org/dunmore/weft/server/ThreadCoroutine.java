package org.dunmore.weft.server;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.state.Coroutine;
import org.jspecify.annotations.Nullable;

/** Keeps the body's stack on a thread of its own, which runs only while the caller waits. */
public final class ThreadCoroutine implements Coroutine {
    /** A body that is not resumed for this long ends, so that it cannot retain a server that was closed or reloaded. */
    private static final long MAX_PAUSE_SECONDS = 300;

    private final Semaphore resumption = new Semaphore(0);
    private final Semaphore suspension = new Semaphore(0);
    private final Thread thread;
    private volatile boolean hasEnded;
    private @Nullable Throwable failure;

    public ThreadCoroutine(Runnable body) {
        thread = Thread.ofPlatform().daemon().name("coroutine").unstarted(() -> runBody(body));
    }

    @Override
    public void resumeBody() {
        if (hasEnded) {
            return;
        }
        if (thread.getState() == Thread.State.NEW) {
            thread.start();
        } else {
            resumption.release();
        }
        suspension.acquireUninterruptibly();
        if (failure instanceof Error error) {
            throw error;
        }
        if (failure instanceof RuntimeException exception) {
            throw exception;
        }
    }

    @Override
    public boolean pauseBody() {
        suspension.release();
        try {
            return resumption.tryAcquire(MAX_PAUSE_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private void runBody(Runnable body) {
        try {
            body.run();
        } catch (RuntimeException | Error e) {
            failure = e;
        } finally {
            hasEnded = true;
            suspension.release();
        }
    }
}
