package org.dunmore.weft.server.client.room;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of a replacement's users that bind a change of the old room: all but those that follow its copy.
 *
 * @param copy the change's copy or receipt, or null if it has neither yet. A forged one gains nothing, because it too follows its original
 */
record TargetDecisions(CopyTarget target, @Nullable StateWrite copy) {
    boolean isBinding(StateWrite decision) {
        return copy == null || !copy.isIncludedIn(decision.event().getFrontierBefore());
    }

    boolean precedesCopy(StateWrite decision) {
        return copy == null || decision.isIncludedIn(copy.event().getFrontierBefore());
    }

    /** Returns the current state, or that before the first of {@code decisions} which does not bind. */
    RoomState getLatestState(Stream<StateWrite> decisions) {
        return decisions
                .filter(decision -> !isBinding(decision))
                .map(StateWrite::event)
                .min(Comparator.comparingInt(StateEvent::getIndex))
                .map(event -> target.room.getState(event.getFrontierBefore()))
                .orElseGet(target.room::getCurrentState);
    }

    /** Like {@link #getLatestState}, but without the effect of the copy and of later ones, unless a decision is concurrent with it. */
    RoomState getStateAtCopy(Stream<StateWrite> decisions) {
        List<StateWrite> listed = decisions.toList();
        int frontier =
                copy == null ? target.room.getCurrentFrontier() : copy.event().getFrontierBefore();
        return listed.stream().anyMatch(decision -> isBinding(decision) && !precedesCopy(decision))
                ? getLatestState(listed.stream())
                : target.room.getState(frontier);
    }
}
