package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;

/** The events of one key, indexed once for all local revocations of one kind. */
final class KeyHistory {
    /** An unban, a promotion or the lift of a seal. */
    record Grant(StateEvent event, String target) {}

    private record RepairKey(String sender, EventId revocationId) {}

    /** Limits the repairs that are examined for a lift with a revoked source, because a hostile server can forge them. */
    private static final int MAX_REPAIRS_PER_LIFT = 256;

    private final RoomView view;
    private final Room room;
    private final RevocationKind kind;
    private final String serverName;

    /** The key's events in the order of the log. The caller appends to it. */
    private final List<StateEvent> events;

    private final Map<RepairKey, List<StateEvent>> repairsByRevocation = new HashMap<>();
    private final Set<StateEvent> repairs = new HashSet<>();
    private final BranchIndex allEvents;
    private final BranchIndex grantEvents;
    private final BranchIndex loweringEvents;
    private final BranchIndex defaultChanges;

    /** The events with a grant in the order of the log, repairs included, whose marker a hostile server can write. */
    private final List<StateEvent> withdrawableEvents = new ArrayList<>();

    /** For each target of a local revocation, the later events in which a user chose its value. */
    private final Map<String, BranchIndex> choicesByTarget = new HashMap<>();

    /** For a branch of choices and a target, element i is the greatest valid value of the last i + 1 events. */
    private IdentityHashMap<List<StateEvent>, Map<String, LongList>> suffixMaxima = new IdentityHashMap<>(1);

    private final Set<Grant> revokedGrants = new HashSet<>();
    private final Deque<StateEvent> uncheckedGrantEvents = new ArrayDeque<>(0);
    private final List<Grant> canceledGrants = new ArrayList<>();
    private int indexedCount;
    private int maximaMergeCount;
    private int grantsMergeCount;

    KeyHistory(RoomView view, RevocationKind kind, String serverName, List<StateEvent> events) {
        this.view = view;
        this.kind = kind;
        this.serverName = serverName;
        this.events = events;
        room = view.getRoom();
        allEvents = new BranchIndex(room);
        grantEvents = new BranchIndex(room);
        loweringEvents = new BranchIndex(room);
        defaultChanges = new BranchIndex(room);
    }

    /**
     * Examines one event, or returns false if the index is up to date, which all queries require.
     *
     * @param mergeCount changes whenever the room gets concurrent state events, which may cancel earlier ones
     * @param passMergeCount its value at the start of the caller's pass, so that frequent merges cannot starve a pass
     */
    boolean advanceIndex(int mergeCount, int passMergeCount) {
        if (maximaMergeCount != mergeCount) {
            maximaMergeCount = mergeCount;
            suffixMaxima = new IdentityHashMap<>(1);
        }
        if (indexedCount < events.size()) {
            indexEvent(events.get(indexedCount++));
            return true;
        }
        if (grantsMergeCount != passMergeCount) {
            grantsMergeCount = passMergeCount;
            uncheckedGrantEvents.clear();
            canceledGrants.clear();
            if (!repairsByRevocation.isEmpty()) {
                uncheckedGrantEvents.addAll(withdrawableEvents);
            }
        }
        if (uncheckedGrantEvents.isEmpty()) {
            return false;
        }
        streamGrants(uncheckedGrantEvents.removeFirst())
                .filter(this::isCanceled)
                .forEach(canceledGrants::add);
        return true;
    }

    boolean isRepair(StateEvent event) {
        return repairs.contains(event);
    }

    List<StateEvent> listRepairs(StateEvent revocation) {
        return repairsByRevocation.getOrDefault(new RepairKey(revocation.getSender(), revocation.getId()), List.of());
    }

    /** Returns whether an event at or above {@code position} is concurrent with {@code revocation}. */
    boolean hasConcurrentEventSince(StateEvent revocation, int position) {
        return allEvents.getBranches().stream().anyMatch(branch -> {
            int count = allEvents.countNonDescendants(branch, revocation);
            return count > 0 && branch.get(count - 1).getPosition() >= position;
        });
    }

    /** Returns the greatest value of {@code revocation} and its valid lifts. */
    long computeMaxValue(StateEvent revocation, String target) {
        long maxValue = kind.getIntendedValue(room, revocation, target);
        for (BranchIndex choices : List.of(choicesByTarget.getOrDefault(target, defaultChanges), defaultChanges)) {
            for (List<StateEvent> branch : choices.getBranches()) {
                int descendantCount = branch.size() - choices.countNonDescendants(branch, revocation);
                maxValue = Math.max(maxValue, computeSuffixMax(branch, descendantCount, target));
            }
        }
        return maxValue;
    }

    /** Returns the valid lifts of {@code revocation} that set {@code value} for {@code target}. */
    Stream<StateEvent> streamLifts(StateEvent revocation, String target, long value) {
        BranchIndex choices = choicesByTarget.getOrDefault(target, defaultChanges);
        return choices.getBranches().stream()
                .flatMap(branch -> branch.stream().skip(choices.countNonDescendants(branch, revocation)))
                .filter(event -> kind.getValue(room, event, target) == value && isValidLift(event, target));
    }

    Stream<Grant> streamConcurrentGrants(StateEvent repair) {
        return grantEvents.streamConcurrentEvents(repair).flatMap(this::streamGrants);
    }

    /** Returns the canceled grants, which a repair may have copied. */
    Stream<Grant> streamCanceledGrants() {
        return canceledGrants.stream();
    }

    /**
     * Returns whether a user's grant that is not canceled gives the target of {@code grant} {@code value} or more. It must be
     * outside the past of {@code grant}, or be one that the repair {@code grant} restores.
     */
    boolean hasOtherGrant(Grant grant, long value) {
        Stream<StateEvent> restoredEvents = isRepair(grant.event)
                ? grantEvents.getBranches().stream()
                        .flatMap(List::stream)
                        .filter(event -> isGrant(event, grant.target) && !isRevoked(new Grant(event, grant.target)))
                : Stream.empty();
        return Stream.of(
                        grantEvents.streamNonAncestors(grant.event),
                        defaultChanges.streamNonAncestors(grant.event),
                        restoredEvents)
                .flatMap(events -> events)
                .anyMatch(event -> kind.getIntendedValue(room, event, grant.target) >= value
                        && isGrant(event, grant.target)
                        && !isCanceled(new Grant(event, grant.target)));
    }

    /**
     * Returns whether {@code filter} accepts {@code grant} or a promotion in its chain, and a concurrent revocation of that
     * event's sender.
     */
    boolean hasRevokedSource(Grant grant, BiPredicate<StateEvent, StateEvent> filter) {
        RightRevocations revocations = view.getRevocations();
        StoredEvent event = room.getEvent(grant.event.getPosition());
        return revocations.hasConcurrentRevocation(event, revocation -> filter.test(grant.event, revocation))
                || revocations
                        .getPromotions()
                        .hasRevokedPromotion(event, kind.getRequiredLevel(room, grant.event, grant.target), filter);
    }

    /** Returns whether an event outside the past of {@code grant} lowers the target's value, and is no repair. */
    boolean isRevoked(Grant grant) {
        if (!revokedGrants.contains(grant)
                && loweringEvents
                        .streamNonAncestors(grant.event)
                        .anyMatch(event -> kind.lowersValue(room, event, grant.target))) {
            revokedGrants.add(grant);
        }
        return revokedGrants.contains(grant);
    }

    private void indexEvent(StateEvent event) {
        allEvents.addEvent(event);
        boolean isLocal = Identifiers.isUserOfServer(event.getSender(), serverName);
        // Only its user can write a join, and the replay keeps one that is concurrent with a kick.
        boolean hasGrant =
                kind != RevocationKind.KICK && streamGrants(event).findAny().isPresent();
        if (hasGrant) {
            withdrawableEvents.add(event);
        }
        EventId revocationId = view.getRevocations().getRepairEvents().findRevocationId(event);
        if (revocationId != null) {
            repairs.add(event);
            suffixMaxima = new IdentityHashMap<>(1);
            if (isLocal) {
                repairsByRevocation
                        .computeIfAbsent(new RepairKey(event.getSender(), revocationId), _ -> new ArrayList<>(1))
                        .add(event);
            }
            return;
        }
        for (String target : kind.listTargets(room, event)) {
            BranchIndex choices = choicesByTarget.get(target);
            if (choices != null && kind.setsValue(room, event, target)) {
                choices.addEvent(event);
                choices.getBranches().forEach(suffixMaxima::remove);
            }
            if (isLocal && choices == null && kind.revokesTarget(room, event, target)) {
                choicesByTarget.put(target, new BranchIndex(room));
            }
        }
        if (kind.lowersAnyValue(room, event)) {
            loweringEvents.addEvent(event);
        }
        if (kind.changesDefault(room, event)) {
            defaultChanges.addEvent(event);
            defaultChanges.getBranches().forEach(suffixMaxima::remove);
        }
        if (hasGrant) {
            grantEvents.addEvent(event);
        }
    }

    private long computeSuffixMax(List<StateEvent> branch, int count, String target) {
        if (count == 0) {
            return Long.MIN_VALUE;
        }
        LongList maxima = suffixMaxima
                .computeIfAbsent(branch, _ -> new HashMap<>(2))
                .computeIfAbsent(target, _ -> new LongArrayList(1));
        while (maxima.size() < count) {
            long maxValue = maxima.isEmpty() ? Long.MIN_VALUE : maxima.getLong(maxima.size() - 1);
            StateEvent choice = branch.get(branch.size() - 1 - maxima.size());
            long value = kind.getValue(room, choice, target);
            maxima.add(value > maxValue && isValidLift(choice, target) ? value : maxValue);
        }
        return maxima.getLong(count - 1);
    }

    private Stream<Grant> streamGrants(StateEvent event) {
        return kind.listTargets(room, event).stream()
                .filter(target -> isGrant(event, target))
                .map(target -> new Grant(event, target));
    }

    private boolean isGrant(StateEvent event, String target) {
        return kind.setsValue(room, event, target) && !kind.revokesTarget(room, event, target);
    }

    private boolean isValidLift(StateEvent event, String target) {
        RightRevocations revocations = view.getRevocations();
        Grant lift = new Grant(event, target);
        // A repair of a kick is itself a revocation that is concurrent with the target's rejoin.
        return kind.setsValue(room, event, target)
                && (event.getSender().equals(target)
                        || !hasRevokedSource(
                                lift,
                                (source, revocation) -> revocations.isEffective(revocation, source.getSender())
                                        && (!revocations.isInCurrentLineage(event)
                                                || isKeptByRepair(source, revocation)
                                                || isWithdrawn(lift))));
    }

    /** Returns whether a repair, and no user's event, may have kept the replay from canceling {@code source}. */
    private boolean isKeptByRepair(StateEvent source, StateEvent revocation) {
        RightRevocations revocations = view.getRevocations();
        return revocations
                .getPromotions()
                .streamRepairsBetween(source, revocation)
                .limit(MAX_REPAIRS_PER_LIFT)
                .anyMatch(repair -> !revocations.getRepairEvents().hasRevocationAfter(repair, source));
    }

    /** Returns whether a repair in the current lineage lowered the value that {@code lift} had set. */
    private boolean isWithdrawn(Grant lift) {
        StateEvent current = room.getCurrentState().get(lift.event.getType(), lift.event.getStateKey());
        RepairEvents repairEvents = view.getRevocations().getRepairEvents();
        long value = kind.getValue(room, lift.event, lift.target);
        return repairEvents
                .streamRepairsAfter(current, lift.event)
                .limit(MAX_REPAIRS_PER_LIFT)
                .anyMatch(repair -> kind.getValue(room, repair.getReplacedEvent(), lift.target) == value
                        && kind.getValue(room, repair, lift.target) < value);
    }

    private boolean isCanceled(Grant grant) {
        return hasRevokedSource(
                grant, (source, revocation) -> view.getRevocations().isEffective(revocation, source.getSender()));
    }
}
