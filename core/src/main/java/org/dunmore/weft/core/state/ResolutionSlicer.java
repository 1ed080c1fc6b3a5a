package org.dunmore.weft.core.state;

import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves one frontier of a room at a time, in slices. */
final class ResolutionSlicer {
    /** The microseconds of a short replay. It needs no coroutine, even at the end of a slice. */
    static final long MAX_SHORT_WORK = 2000;

    private final StateResolver resolver;
    private final IntFunction<RoomState> statesAfter;
    private final WorkCounter work;
    private final Coroutine.Factory coroutines;
    private @Nullable PausableResolution paused;

    /** The microseconds of the paused resolution so far, or else of the last one. */
    private long resolutionWork;

    /** @param resolver must serve no other caller, because a paused replay occupies its arrays */
    ResolutionSlicer(
            StateResolver resolver,
            IntFunction<RoomState> statesAfter,
            WorkCounter work,
            Coroutine.Factory coroutines) {
        this.coroutines = coroutines;
        this.resolver = resolver;
        this.statesAfter = statesAfter;
        this.work = work;
    }

    boolean isResolving(int frontier) {
        return paused != null && paused.frontier == frontier;
    }

    /** Returns the state of {@code frontier}, or null after about {@code workBudget} microseconds. */
    @Nullable
    RoomState runSlice(int frontier, long workBudget) {
        long startWork = work.getMicroseconds();
        RoomState state = isResolving(frontier) ? null : startResolution(frontier, workBudget);
        PausableResolution resolution = paused;
        long remainingWork = Math.max(1, workBudget) - (work.getMicroseconds() - startWork);
        if (resolution != null && remainingWork > 0) {
            // A resolution that throws has ended.
            paused = null;
            state = resolution.runSlice(remainingWork);
            paused = state == null && !resolution.isAbandoned() ? resolution : null;
        }
        long sliceWork = work.getMicroseconds() - startWork;
        resolutionWork += sliceWork;
        work.longReplayMicroseconds += resolutionWork > MAX_SHORT_WORK ? sliceWork : 0;
        return state;
    }

    /** Returns the state, or else sets {@link #paused}. */
    private @Nullable RoomState startResolution(int frontier, long workBudget) {
        cancelResolution();
        Supplier<RoomState> replay = () -> resolver.resolveFrontier(frontier, statesAfter);
        // After a costly resolution, an attempt with the whole budget would probably be wasted.
        long directWork = resolutionWork > Math.max(workBudget, MAX_SHORT_WORK)
                ? MAX_SHORT_WORK / 10
                : Math.max(workBudget, MAX_SHORT_WORK);
        resolutionWork = 0;
        RoomState state = PausableResolution.tryResolution(replay, work, directWork);
        paused = state == null ? new PausableResolution(frontier, replay, work, coroutines) : null;
        return state;
    }

    void cancelResolution() {
        PausableResolution resolution = paused;
        paused = null;
        if (resolution != null) {
            resolution.cancelResolution();
        }
    }
}
