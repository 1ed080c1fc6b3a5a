package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** A local user's revocation that has left the lineage of its key, and the repair that it needs (docs/resolution.md). */
final class LocalRevocation {
    /** Limits the memory and the searches for the changes that are concurrent with the repairs. */
    private static final int MAX_GRANTS = 256;

    /** An unban, a promotion or the lift of a seal. */
    private record Grant(StateEvent event, String target) {}

    private final RoomView view;
    private final Room room;
    private final StateGraph graph;
    private final StateEvent revocation;
    private final RevocationKind kind;
    private final List<String> targets;

    /** The events that have the revocation's key and follow it in the log. */
    private final List<StateEvent> laterEvents = new ArrayList<>();

    private final List<StateEvent> repairs = new ArrayList<>();

    /** By target, the descendants of the revocation in which a user chose a value above the revocation's. */
    private final Map<String, List<StateEvent>> liftsByTarget = new HashMap<>();

    /** The grants that are concurrent with a repair, which may therefore have overwritten them. */
    private final Set<Grant> concurrentGrants = new LinkedHashSet<>();

    private int liftScanCount;

    LocalRevocation(RoomView view, StateEvent revocation, RevocationKind kind) {
        this.view = view;
        this.revocation = revocation;
        this.kind = kind;
        room = view.getRoom();
        graph = room.getStateGraph();
        targets = RepairEvents.isRepair(room, revocation)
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
        return repairs.size();
    }

    /** Records the elements of {@code events}, which all have the revocation's key and follow it, that are new. */
    void addLaterEvents(List<StateEvent> events) {
        for (StateEvent event : events.subList(laterEvents.size(), events.size())) {
            if (RepairEvents.isRepairOf(room, event, revocation)) {
                // After a restore, a repair can return later than the events that are concurrent with it.
                laterEvents.stream()
                        .filter(earlier -> !descendsFrom(event, earlier))
                        .forEach(this::addGrants);
                repairs.add(event);
            } else if (repairs.stream().anyMatch(repair -> !descendsFrom(event, repair))) {
                addGrants(event);
            }
            laterEvents.add(event);
        }
    }

    /** Returns whether an event at or above {@code position} is the revocation, or has its key and is concurrent with it. */
    boolean hasConflictSince(int position) {
        return revocation.getPosition() >= position
                || !repairs.isEmpty()
                || laterEvents.stream()
                        .anyMatch(event -> event.getPosition() >= position && !descendsFrom(event, revocation));
    }

    /** Returns the values that a repair should set, by target, if {@code current} is the current event of the key. */
    Map<String, Long> computeValues(@Nullable StateEvent current) {
        if (current != null && repairs.stream().anyMatch(current::hasInLineage)) {
            return computeOverwrittenValues(current);
        }
        Map<String, Long> values = new TreeMap<>();
        for (String target : targets) {
            long currentValue = kind.getValue(room, current, target);
            if (currentValue > kind.getValue(room, revocation, target)) {
                long maxValue = computeMaxValue(target, currentValue);
                if (currentValue > maxValue) {
                    values.put(target, maxValue);
                }
            }
        }
        return values.isEmpty() || hasConcurrentRevocation(revocation) ? Map.of() : values;
    }

    /** Returns the event that sets those of {@code values} that the revocation's sender may set now, or null for none. */
    @Nullable
    EventBody createRepair(Map<String, Long> values) {
        RoomState state = room.getCurrentState();
        Map<String, Long> permittedValues = new TreeMap<>(values);
        permittedValues
                .entrySet()
                .removeIf(entry -> !kind.hasLevel(state, revocation, entry.getKey(), entry.getValue())
                        || !kind.canWriteValue(room, revocation, entry.getValue()));
        if (permittedValues.isEmpty() || state.getMembership(revocation.getSender()) != Membership.JOIN) {
            return null;
        }
        return RepairEvents.createBody(
                revocation,
                state.get(revocation.getType(), revocation.getStateKey()),
                kind.createContent(view, revocation, permittedValues));
    }

    /** Returns the greatest value of the revocation and its valid lifts, or the first that reaches {@code limit}. */
    private long computeMaxValue(String target, long limit) {
        scanLifts();
        long maxValue = kind.getValue(room, revocation, target);
        for (StateEvent lift : liftsByTarget.getOrDefault(target, List.of())) {
            long value = kind.getValue(room, lift, target);
            // A repair of a kick is itself a revocation that is concurrent with the target's rejoin.
            if (value > maxValue
                    && (lift.getSender().equals(target)
                            || !view.getRevocations().isCanceled(room.getEvent(lift.getPosition())))) {
                maxValue = value;
            }
            if (maxValue >= limit) {
                break;
            }
        }
        return maxValue;
    }

    private void scanLifts() {
        for (; liftScanCount < laterEvents.size(); liftScanCount++) {
            StateEvent event = laterEvents.get(liftScanCount);
            if (!descendsFrom(event, revocation)) {
                continue;
            }
            List<String> liftedTargets = targets.stream()
                    .filter(target -> kind.getValue(room, event, target) > kind.getValue(room, revocation, target)
                            && kind.setsValue(room, event, target))
                    .toList();
            if (!liftedTargets.isEmpty() && !RepairEvents.isRepair(room, event)) {
                liftedTargets.forEach(target -> liftsByTarget
                        .computeIfAbsent(target, _ -> new ArrayList<>(1))
                        .add(event));
            }
        }
    }

    /** Only its user can write a join, and the replay keeps one that is concurrent with a kick. */
    private void addGrants(StateEvent event) {
        if (kind != RevocationKind.KICK
                && concurrentGrants.size() < MAX_GRANTS
                && !RepairEvents.isRepair(room, event)) {
            kind.listTargets(room, event).stream()
                    .filter(target -> kind.setsValue(room, event, target) && !kind.revokesTarget(room, event, target))
                    .limit(MAX_GRANTS - concurrentGrants.size())
                    .forEach(target -> concurrentGrants.add(new Grant(event, target)));
        }
    }

    /** The sender of a grant must still have the level, because a repair may have canceled that sender's promotion. */
    private Map<String, Long> computeOverwrittenValues(StateEvent current) {
        Map<String, Long> values = new TreeMap<>();
        for (Grant grant : List.copyOf(concurrentGrants)) {
            long value = kind.getValue(room, grant.event, grant.target);
            if (value <= kind.getValue(room, current, grant.target)
                    || !kind.hasLevel(room.getCurrentState(), grant.event, grant.target, value)) {
                continue;
            }
            if (hasConcurrentRevocation(grant.event) || isRevoked(grant)) {
                concurrentGrants.remove(grant);
            } else {
                values.merge(grant.target, value, Math::max);
            }
        }
        return values;
    }

    /** Returns whether any user's revocation of the target is outside the past of {@code grant}. */
    private boolean isRevoked(Grant grant) {
        return IntStream.range(0, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .anyMatch(event -> event.getType().equals(revocation.getType())
                        && event.getStateKey().equals(revocation.getStateKey())
                        && !descendsFrom(grant.event, event)
                        && kind.revokesTarget(room, event, grant.target)
                        && !RepairEvents.isRepair(room, event));
    }

    private boolean hasConcurrentRevocation(StateEvent event) {
        return view.getRevocations().hasConcurrentRevocation(room.getEvent(event.getPosition()));
    }

    private boolean descendsFrom(StateEvent event, StateEvent ancestor) {
        return graph.includesEvent(event.getFrontierBefore(), ancestor);
    }
}
