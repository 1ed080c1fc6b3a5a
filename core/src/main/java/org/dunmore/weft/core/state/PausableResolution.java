package org.dunmore.weft.core.state;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A resolution that runs in slices. The work count ends each slice, so they are deterministic. */
final class PausableResolution {
    final int frontier;

    private final WorkCounter work;
    private final Coroutine coroutine;
    private boolean isAbandoned;
    private @Nullable RoomState result;

    /** Unwinds a replay from the end of a {@linkplain WorkCounter#finishStep step}. No replay may change anything while it unwinds. */
    private static final class AbandonedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        AbandonedException() {
            super(null, null, false, false);
        }
    }

    PausableResolution(int frontier, Supplier<RoomState> resolution, WorkCounter work, Coroutine.Factory coroutines) {
        this.frontier = frontier;
        this.work = work;
        coroutine = coroutines.createCoroutine(() -> {
            result = isAbandoned ? null : runUnlessAbandoned(resolution);
            isAbandoned = result == null;
        });
    }

    /** Runs {@code resolution} without a coroutine, and returns null after abandoning it if it exceeds {@code workBudget}. */
    static @Nullable RoomState tryResolution(Supplier<RoomState> resolution, WorkCounter work, long workBudget) {
        work.setLimit(workBudget, () -> {
            throw new AbandonedException();
        });
        try {
            return runUnlessAbandoned(resolution);
        } finally {
            work.clearLimit();
        }
    }

    /** Works for about {@code workBudget} microseconds. Returns null if the resolution is paused or abandoned. */
    @Nullable
    RoomState runSlice(long workBudget) {
        work.setLimit(workBudget, () -> {
            if (!coroutine.pauseBody() || isAbandoned) {
                throw new AbandonedException();
            }
        });
        try {
            coroutine.resumeBody();
        } finally {
            work.clearLimit();
        }
        return result;
    }

    /** Returns whether the resolution has ended without a result. */
    boolean isAbandoned() {
        return isAbandoned;
    }

    void cancelResolution() {
        isAbandoned = true;
        coroutine.resumeBody();
    }

    private static @Nullable RoomState runUnlessAbandoned(Supplier<RoomState> resolution) {
        try {
            return resolution.get();
        } catch (AbandonedException _) {
            return null;
        }
    }
}
