package org.dunmore.weft.core.state;

import java.util.function.IntPredicate;
import org.dunmore.weft.core.event.EventBody;
import org.jspecify.annotations.Nullable;

/** The resolved states of one room's frontiers. The room version selects the implementation. */
interface FrontierStates {
    RoomState getState(int frontier);

    /**
     * Resolves {@code frontier} for about {@code workBudget} microseconds, and returns whether {@link #getState} may follow.
     * An implementation that cannot divide its work returns true at once.
     */
    default boolean prepareState(int frontier, long workBudget) {
        return true;
    }

    /** Like {@link #prepareState}, before {@link #getEvent}. */
    default boolean prepareEvent(int frontier, int keyIndex, long workBudget) {
        return prepareState(frontier, workBudget);
    }

    /** Releases an unfinished resolution of {@link #prepareState}. */
    default void cancelPreparation() {}

    /** Returns the event for {@code keyIndex} in the state of {@code frontier}. */
    @Nullable
    StateEvent getEvent(int frontier, int keyIndex);

    /** Returns true only if {@code event} is in the state of {@code frontier}. Its work is bounded. */
    boolean isUnconflicted(int frontier, StateEvent event);

    /** Records the state after the new {@code event}. */
    void addEvent(StateEvent event, EventBody body, RoomState stateBefore);

    void addLoadedEvent(StateEvent event);

    void commit();

    void rollback(IntPredicate isRemovedFrontier);
}
