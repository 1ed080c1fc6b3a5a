package org.dunmore.weft.server.client.room;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of a replacement's users that bind a change of the old room: all but those that follow its copy, or are revoked.
 *
 * @param copy the change's copy or receipt, or null if it has neither yet. A forged one gains nothing, because it too follows its original
 * @param revocationFilter matches the decisions that count as revoked
 */
record TargetDecisions(CopyTarget target, @Nullable StateWrite copy, Predicate<StateWrite> revocationFilter) {
    boolean isBinding(StateWrite decision) {
        return !followsCopy(decision) && !revocationFilter.test(decision);
    }

    /** Returns whether {@code decision} would bind if it were not revoked. */
    boolean isRevoked(StateWrite decision) {
        return !followsCopy(decision) && revocationFilter.test(decision);
    }

    private boolean followsCopy(StateWrite decision) {
        return copy != null && copy.isIncludedIn(decision.event().getFrontierBefore());
    }

    boolean precedesCopy(StateWrite decision) {
        return (copy == null || decision.isIncludedIn(copy.event().getFrontierBefore()))
                && !revocationFilter.test(decision);
    }

    /** Returns the current state, or that before the first of {@code decisions} which follows the copy. */
    RoomState getLatestState(Stream<StateWrite> decisions) {
        return decisions
                .filter(this::followsCopy)
                .map(StateWrite::event)
                .min(Comparator.comparingInt(StateEvent::getIndex))
                .map(event -> target.room.getState(event.getFrontierBefore()))
                .orElseGet(target.room::getCurrentState);
    }

    /** Like {@link #getLatestState}, but without the effect of the copy and of later ones, unless a decision is concurrent with it. */
    RoomState getStateAtCopy(Stream<StateWrite> decisions) {
        List<StateWrite> listed = decisions.toList();
        return hasConcurrentDecision(listed) ? getLatestState(listed.stream()) : getStateBeforeCopy();
    }

    /** Returns the current state if there is no copy. */
    RoomState getStateBeforeCopy() {
        return target.room.getState(
                copy == null ? target.room.getCurrentFrontier() : copy.event().getFrontierBefore());
    }

    /** Returns whether the state before the copy admits {@code userId} only by a user's invite or join that is canceled or revoked. */
    boolean isAdmissionUndone(String userId) {
        StateEvent member = getStateBeforeCopy().get(EventTypes.MEMBER, userId);
        return member != null
                && Stream.of(StateWrite.findAdmission(member), member)
                        .map(event -> new StateWrite(target.room, event))
                        .allMatch(write -> !target.isCopy(write) && (!target.isValid(write) || isRevoked(write)));
    }

    /** Returns whether one of {@code decisions} binds, and is concurrent with the copy. */
    boolean hasConcurrentDecision(List<StateWrite> decisions) {
        return decisions.stream().anyMatch(decision -> isBinding(decision) && !precedesCopy(decision));
    }

    /** Returns the level of {@code requirement} in {@code state}, without the writes that are revoked, or were canceled since. */
    long readLevel(CopySource.Requirement requirement, RoomState state) {
        long level = requirement.level().applyAsLong(state);
        List<LevelDocument.Entry> entries = requirement.entries();
        if (level == PowerLevels.INFINITE
                || entries.stream().allMatch(entry -> findUndoneWrite(entry, state) == null)) {
            return level;
        }
        return requirement.margin() + SenderRights.selectFirstLevel(entries, entry -> findRemainingLevel(entry, state));
    }

    private @Nullable Long findRemainingLevel(LevelDocument.Entry entry, RoomState state) {
        StateWrite undone = findUndoneWrite(entry, state);
        if (undone == null) {
            return state.getPowerLevels().findEntryLevel(entry.section(), entry.name());
        }
        StateWrite winner = target.listLevelHeads(entry, this::isBinding).stream()
                .min(Comparator.comparingLong(StateWrite::getPermissiveness))
                .orElse(null);
        return winner != null
                ? winner.level()
                : target.room
                        .getState(undone.event().getFrontierBefore())
                        .getPowerLevels()
                        .findEntryLevel(entry.section(), entry.name());
    }

    /** Returns the oldest revoked or canceled write of {@code entry}, if one of those has the level that {@code state} has. */
    private @Nullable StateWrite findUndoneWrite(LevelDocument.Entry entry, RoomState state) {
        List<StateWrite> writes = Stream.concat(
                        target.streamUserLevels(entry).filter(this::isRevoked),
                        target.streamCanceledLevels(entry, state))
                .sorted(Comparator.comparingInt(write -> write.event().getIndex()))
                .toList();
        Long level = state.getPowerLevels().findEntryLevel(entry.section(), entry.name());
        return writes.stream().anyMatch(write -> Objects.equals(write.level(), level)) ? writes.getFirst() : null;
    }
}
