package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.KeyHistory.Grant;
import org.jspecify.annotations.Nullable;

/** A local user's revocation that has left the lineage of its key, and the repair that it needs (docs/spec/resolution.md). */
final class LocalRevocation {
    /** Limits the searches for the changes that the repairs overwrote, and for those that they copied. */
    private static final int MAX_GRANTS = 256;

    private final RoomView view;
    private final Room room;
    private final KeyHistory history;
    private final StateEvent revocation;
    private final RevocationKind kind;
    private final List<String> targets;

    /** {@code history} must be up to date, here and at each call. */
    LocalRevocation(RoomView view, KeyHistory history, StateEvent revocation, RevocationKind kind) {
        this.view = view;
        this.history = history;
        this.revocation = revocation;
        this.kind = kind;
        room = view.getRoom();
        targets = history.isRepair(revocation)
                ? List.of()
                : kind.listTargets(room, revocation).stream()
                        .filter(target -> kind.revokesTarget(room, revocation, target))
                        .toList();
    }

    /** Returns false for a repair, and for an event that revokes nothing. */
    boolean hasTargets() {
        return !targets.isEmpty();
    }

    int getRepairCount() {
        return history.listRepairs(revocation).size();
    }

    /** Returns whether an event at or above {@code position} is the revocation, or has its key and is concurrent with it. */
    boolean hasConflictSince(int position) {
        return revocation.getPosition() >= position
                || getRepairCount() > 0
                || history.hasConcurrentEventSince(revocation, position);
    }

    /** Returns the values that a repair should set, by target, if {@code current} is the current event of the key. */
    Map<String, Long> computeValues(@Nullable StateEvent current) {
        Map<String, Long> values = new TreeMap<>();
        if (current != null && hasRepairInLineage(current)) {
            streamOverwrittenGrants(current).forEach(grant -> values.merge(grant.target(), getValue(grant), Math::max));
            values.putAll(streamWithdrawnGrants(current)
                    .collect(Collectors.toMap(Grant::target, this::getValueBefore, Math::min)));
            return values;
        }
        for (String target : targets) {
            long currentValue = kind.getValue(room, current, target);
            if (currentValue > kind.getValue(room, revocation, target)) {
                long maxValue = history.computeMaxValue(revocation, target);
                if (currentValue > maxValue) {
                    values.put(target, maxValue);
                }
            }
        }
        return values.isEmpty() || view.getRevocations().isCanceled(room.getEvent(revocation.getPosition()))
                ? Map.of()
                : values;
    }

    /** Returns those of {@code values} that the revocation's sender may set now. */
    Map<String, Long> filterPermittedValues(Map<String, Long> values) {
        RoomState state = room.getCurrentState();
        Map<String, Long> permittedValues = new TreeMap<>(values);
        permittedValues
                .entrySet()
                .removeIf(entry -> state.getMembership(revocation.getSender()) != Membership.JOIN
                        || !kind.hasLevel(state, revocation, entry.getKey(), entry.getValue())
                        || !kind.canWriteValue(room, revocation, entry.getValue())
                        || hasLapsed(state, entry.getKey(), entry.getValue()));
        return permittedValues;
    }

    /** Returns whether the sender may set {@code value} only because of a change by a user who saw the revocation lost. */
    private boolean hasLapsed(RoomState state, String target, long value) {
        String sender = revocation.getSender();
        return Stream.of(
                        findLaterGrant(
                                state.get(EventTypes.POWER_LEVELS, ""),
                                before -> kind.hasLevel(before, revocation, target, value),
                                before -> lacksUnrevokedPromotion(before, target, value)),
                        findLaterGrant(
                                state.get(EventTypes.MEMBER, sender),
                                before -> before.getMembership(sender) == Membership.JOIN,
                                _ -> false))
                .filter(grant -> grant != null && isLostIn(getStateBefore(grant), target, value))
                .map(this::findUserChange)
                .anyMatch(
                        change -> change != null && isLostIn(room.getState(change.getFrontierBefore()), target, value));
    }

    private boolean isLostIn(RoomState state, String target, long value) {
        return kind.getValue(room, state.get(revocation.getType(), revocation.getStateKey()), target) > value;
    }

    /** Returns {@code grant}. For a repair, returns the ancestor that it names if that descends from the revocation, or null. */
    private @Nullable StoredEvent findUserChange(StateEvent grant) {
        RepairEvents repairEvents = view.getRevocations().getRepairEvents();
        EventId namedId = repairEvents.findRevocationId(grant);
        if (namedId == null) {
            return room.getEvent(grant.getPosition());
        }
        if (!repairEvents.hasRevocationAfter(grant, revocation)) {
            return null;
        }
        StoredEvent named = room.getEvent(room.findPosition(namedId));
        return named.isState() && view.isInPast(named, grant.getPosition()) ? named : null;
    }

    /**
     * Of the revocation's descendants in the lineage of {@code current}, returns one that gave the sender a right that the
     * state before the oldest of them lacks. Returns null if that state has the right or passes {@code isExempt}, or without
     * such descendants.
     */
    private @Nullable StateEvent findLaterGrant(
            @Nullable StateEvent current, Predicate<RoomState> hasRight, Predicate<RoomState> isExempt) {
        Predicate<@Nullable StateEvent> isLater = event -> event != null && descendsFrom(event, revocation);
        if (current == null || !isLater.test(current)) {
            return null;
        }
        StateEvent oldest = requireNonNull(current.skipInLineage(event -> isLater.test(event.getReplacedEvent())));
        return hasRight.or(isExempt).test(getStateBefore(oldest))
                ? null
                : current.skipInLineage(event -> isLater.test(event) && hasRight.test(getStateBefore(event)));
    }

    /** Returns whether {@code state} denies the sender {@code value} only because a promotion lost its key. */
    private boolean lacksUnrevokedPromotion(RoomState state, String target, long value) {
        long level = getStateBefore(revocation).getPowerLevels().getUserLevel(revocation.getSender());
        return state.getPowerLevels().getUserLevel(revocation.getSender()) < level
                && kind.permitsAtLevel(state, revocation, level, target, value)
                && !view.getRevocations()
                        .getPromotions()
                        .hasCanceledPromotion(room.getEvent(revocation.getPosition()), level);
    }

    private RoomState getStateBefore(StateEvent event) {
        return room.getStateGraph().getState(event.getFrontierBefore());
    }

    /**
     * Returns {@code values} without the promotions that the sender could never withdraw and that {@code isConfirmed}
     * rejects. Returns no value if a repair would copy such a promotion from {@code current}.
     */
    Map<String, Long> filterConfirmedValues(
            Map<String, Long> values, @Nullable StateEvent current, Predicate<StateEvent> isConfirmed) {
        if (kind != RevocationKind.DEMOTION || current == null) {
            return values;
        }
        PowerLevels levels = room.getStateGraph().getPowerLevels(current);
        long senderLevel = levels.getUserLevel(revocation.getSender());
        for (String userId : levels.listUsersAbove(senderLevel - 1)) {
            if (!userId.equals(revocation.getSender()) && kind.getValue(room, revocation, userId) < senderLevel) {
                StateEvent promotion = current.skipInLineage(
                        event -> kind.getValue(room, event.getReplacedEvent(), userId) >= senderLevel);
                if (promotion != null && !isConfirmed.test(promotion)) {
                    return Map.of();
                }
            }
        }
        Map<String, Long> confirmedValues = new TreeMap<>(values);
        confirmedValues
                .entrySet()
                .removeIf(entry -> entry.getValue() >= senderLevel
                        && streamOverwrittenGrants(current)
                                .noneMatch(grant -> grant.target().equals(entry.getKey())
                                        && getValue(grant) == entry.getValue()
                                        && isConfirmed.test(grant.event())));
        return confirmedValues;
    }

    EventBody createRepair(Map<String, Long> values, @Nullable StateEvent current) {
        return RepairEvents.createBody(
                revocation,
                current,
                kind.createContent(view, revocation, values, (target, value) -> isExplicit(target, value, current)));
    }

    /** Returns whether an event whose value the repair repeats has an entry for {@code target} with {@code value}. */
    private boolean isExplicit(String target, long value, @Nullable StateEvent current) {
        Predicate<@Nullable StateEvent> hasEntry =
                event -> !kind.followsDefault(room, event, target) && kind.getValue(room, event, target) == value;
        if (hasEntry.test(revocation)) {
            return true;
        }
        if (current == null || !hasRepairInLineage(current)) {
            return history.streamLifts(revocation, target, value).anyMatch(hasEntry);
        }
        return streamOverwrittenGrants(current)
                        .anyMatch(grant -> grant.target().equals(target) && hasEntry.test(grant.event()))
                || streamWithdrawnGrants(current)
                        .anyMatch(grant -> grant.target().equals(target)
                                && hasEntry.test(grant.event().getReplacedEvent()));
    }

    private boolean hasRepairInLineage(StateEvent current) {
        return history.listRepairs(revocation).stream().anyMatch(current::hasInLineage);
    }

    /** The sender of a grant must still have the level, because a repair may have canceled that sender's promotion. */
    private Stream<Grant> streamOverwrittenGrants(StateEvent current) {
        return history.listRepairs(revocation).stream()
                .flatMap(history::streamConcurrentGrants)
                .distinct()
                .limit(MAX_GRANTS)
                .filter(grant -> getValue(grant) > kind.getValue(room, current, grant.target())
                        && kind.hasLevel(room.getCurrentState(), grant.event(), grant.target(), getValue(grant))
                        && !history.isRevoked(grant)
                        && !history.hasRevokedSource(grant, (_, _) -> true));
    }

    /** A repair has another sender than the grant that it copied or restored, so the replay does not cancel it with that. */
    private Stream<Grant> streamWithdrawnGrants(StateEvent current) {
        return history.streamCanceledGrants()
                .filter(grant -> kind.getValue(room, current, grant.target()) > getValueBefore(grant)
                        && history.listRepairs(revocation).stream().anyMatch(repair -> preservesGrant(repair, grant)))
                .limit(MAX_GRANTS)
                .filter(grant -> !history.hasOtherGrant(grant, kind.getValue(room, current, grant.target())));
    }

    /**
     * Returns whether {@code repair} has the effect of {@code grant}, or of a promotion in its chain, and lacks a revocation
     * that cancels that.
     */
    private boolean preservesGrant(StateEvent repair, Grant grant) {
        return history.hasRevokedSource(
                grant,
                (source, other) -> descendsFrom(repair, source)
                        && !descendsFrom(revocation, source)
                        && !descendsFrom(repair, other)
                        && (!source.equals(grant.event())
                                || kind.getValue(room, repair, grant.target()) > getValueBefore(grant))
                        && view.getRevocations().isEffective(other, source.getSender()));
    }

    private long getValue(Grant grant) {
        return kind.getIntendedValue(room, grant.event(), grant.target());
    }

    private long getValueBefore(Grant grant) {
        return kind.getIntendedValue(
                room, kind == RevocationKind.DEMOTION ? grant.event().getReplacedEvent() : revocation, grant.target());
    }

    private boolean descendsFrom(StateEvent event, StateEvent ancestor) {
        return room.getStateGraph().includesEvent(event.getFrontierBefore(), ancestor);
    }
}
