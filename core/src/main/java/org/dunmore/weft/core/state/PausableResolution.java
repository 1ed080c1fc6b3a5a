package org.dunmore.weft.core.state;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A resolution that runs in slices, as a coroutine. Its thread only holds the replay's stack between slices: it runs while
 * the caller waits, so nothing is concurrent, and the slices are deterministic.
 */
final class PausableResolution {
    final int frontier;

    private final WorkCounter work;
    private final Semaphore sliceStart = new Semaphore(0);
    private final Semaphore sliceEnd = new Semaphore(0);
    private boolean isCanceled;
    private @Nullable RoomState result;
    private @Nullable Throwable failure;

    /** Unwinds a replay from the end of a {@linkplain WorkCounter#finishStep step}. */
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

    /** Works for about {@code workBudget} microseconds. Returns null if another slice, or {@link #cancelResolution}, must follow. */
    @Nullable
    RoomState runSlice(long workBudget) {
        work.setLimit(workBudget, this::pauseResolution);
        sliceStart.release();
        sliceEnd.acquireUninterruptibly();
        work.clearLimit();
        if (failure instanceof Error error) {
            throw error;
        }
        if (failure instanceof RuntimeException exception && !isCanceled) {
            throw exception;
        }
        return result;
    }

    void cancelResolution() {
        isCanceled = true;
        runSlice(0);
    }

    private void runResolution(Supplier<RoomState> resolution) {
        try {
            sliceStart.acquireUninterruptibly();
            result = isCanceled ? null : resolution.get();
        } catch (RuntimeException | Error e) {
            failure = e;
        } finally {
            sliceEnd.release();
        }
    }

    private void pauseResolution() {
        sliceEnd.release();
        sliceStart.acquireUninterruptibly();
        if (isCanceled) {
            throw new AbandonedException();
        }
    }
}
