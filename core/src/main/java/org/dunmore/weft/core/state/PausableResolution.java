package org.dunmore.weft.core.state;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A resolution that runs in slices, as a coroutine. Its thread only holds the replay's stack between slices: it runs while
 * the caller waits, so nothing is concurrent, and the slices are deterministic.
 */
final class PausableResolution {
    /** A thread that gets no slice for this long ends, so that it cannot retain a server that was closed or reloaded. */
    private static final long MAX_PAUSE_SECONDS = 300;

    final int frontier;

    private final WorkCounter work;
    private final Semaphore sliceStart = new Semaphore(0);
    private final Semaphore sliceEnd = new Semaphore(0);
    private boolean isCanceled;
    private @Nullable RoomState result;
    private @Nullable Throwable failure;

    /** Unwinds a replay from the end of a {@linkplain WorkCounter#finishStep step}. No replay may change anything while it unwinds. */
    static final class AbandonedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        AbandonedException() {
            super(null, null, false, false);
        }
    }

    PausableResolution(int frontier, Supplier<RoomState> resolution, WorkCounter work) {
        this.frontier = frontier;
        this.work = work;
        Thread.ofPlatform().daemon().name("state-resolution").start(() -> runResolution(resolution));
    }

    /** Runs {@code resolution} without a thread, and returns null after abandoning it if it exceeds {@code workBudget}. */
    static @Nullable RoomState tryResolution(Supplier<RoomState> resolution, WorkCounter work, long workBudget) {
        work.setLimit(workBudget, () -> {
            throw new AbandonedException();
        });
        try {
            return resolution.get();
        } catch (AbandonedException _) {
            return null;
        } finally {
            work.clearLimit();
        }
    }

    /** Works for about {@code workBudget} microseconds. Returns null if the resolution is paused or abandoned. */
    @Nullable
    RoomState runSlice(long workBudget) {
        work.setLimit(workBudget, this::pauseResolution);
        sliceStart.release();
        sliceEnd.acquireUninterruptibly();
        work.clearLimit();
        if (failure instanceof Error error) {
            throw error;
        }
        if (failure instanceof RuntimeException exception && !isAbandoned()) {
            throw exception;
        }
        return result;
    }

    /** Returns whether the resolution has ended without a result. It then takes no more calls. */
    boolean isAbandoned() {
        return failure instanceof AbandonedException;
    }

    void cancelResolution() {
        isCanceled = true;
        runSlice(0);
    }

    private void runResolution(Supplier<RoomState> resolution) {
        try {
            awaitSlice();
            result = resolution.get();
        } catch (RuntimeException | Error e) {
            failure = e;
        } finally {
            sliceEnd.release();
        }
    }

    private void pauseResolution() {
        sliceEnd.release();
        awaitSlice();
    }

    private void awaitSlice() {
        try {
            if (sliceStart.tryAcquire(MAX_PAUSE_SECONDS, TimeUnit.SECONDS) && !isCanceled) {
                return;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new AbandonedException();
    }
}
