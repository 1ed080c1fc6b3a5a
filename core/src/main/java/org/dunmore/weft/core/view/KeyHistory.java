package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;

/** The events of one key, indexed once for all local revocations of one kind. */
final class KeyHistory {
    /** An unban, a promotion or the lift of a seal. */
    record Grant(StateEvent event, String target) {}

    private record RepairKey(String sender, String revocationId) {}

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
    private final BranchIndex revocationEvents;

    /** For each target of a local revocation, the later events in which a user chose its value. */
    private final Map<String, BranchIndex> choicesByTarget = new HashMap<>();

    /** For a branch of {@link #choicesByTarget}, element i is the greatest valid value of its last i + 1 events. */
    private IdentityHashMap<List<StateEvent>, LongList> suffixMaxima = new IdentityHashMap<>(1);

    private final Set<Grant> revokedGrants = new HashSet<>();
    private final List<StateEvent> uncheckedGrantEvents = new ArrayList<>();
    private final List<StateEvent> canceledGrantEvents = new ArrayList<>();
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
        revocationEvents = new BranchIndex(room);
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
            canceledGrantEvents.clear();
            if (!repairsByRevocation.isEmpty()) {
                grantEvents.getBranches().forEach(uncheckedGrantEvents::addAll);
            }
        }
        if (uncheckedGrantEvents.isEmpty()) {
            return false;
        }
        StateEvent event = uncheckedGrantEvents.removeLast();
        if (isCanceled(event)) {
            canceledGrantEvents.add(event);
        }
        return true;
    }

    boolean isRepair(StateEvent event) {
        return repairs.contains(event);
    }

    List<StateEvent> listRepairs(StateEvent revocation) {
        return repairsByRevocation.getOrDefault(
                new RepairKey(revocation.getSender(), revocation.getId().toString()), List.of());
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
        long maxValue = kind.getValue(room, revocation, target);
        BranchIndex choices = choicesByTarget.get(target);
        if (choices != null) {
            for (List<StateEvent> branch : choices.getBranches()) {
                int descendantCount = branch.size() - choices.countNonDescendants(branch, revocation);
                maxValue = Math.max(maxValue, computeSuffixMax(branch, descendantCount, target));
            }
        }
        return maxValue;
    }

    Stream<Grant> streamConcurrentGrants(StateEvent repair) {
        return grantEvents.streamConcurrentEvents(repair).flatMap(this::streamGrants);
    }

    /** Returns the grants that a repair may have copied and that an effective revocation of their sender cancels. */
    Stream<Grant> streamCanceledGrants() {
        return canceledGrantEvents.stream().flatMap(this::streamGrants);
    }

    /** Returns whether a grant outside the past of {@code grant}, and not canceled, gives its target {@code value} or more. */
    boolean hasOtherGrant(Grant grant, long value) {
        return grantEvents
                .streamNonAncestors(grant.event)
                .anyMatch(event -> kind.getValue(room, event, grant.target) >= value
                        && isGrant(event, grant.target)
                        && !isCanceled(event));
    }

    /** Returns whether any user's revocation of the target is outside the past of {@code grant}. */
    boolean isRevoked(Grant grant) {
        if (!revokedGrants.contains(grant)
                && revocationEvents
                        .streamNonAncestors(grant.event)
                        .anyMatch(event -> kind.revokesTarget(room, event, grant.target))) {
            revokedGrants.add(grant);
        }
        return revokedGrants.contains(grant);
    }

    private void indexEvent(StateEvent event) {
        allEvents.addEvent(event);
        boolean isLocal = Identifiers.isUserOfServer(event.getSender(), serverName);
        String revocationId = RepairEvents.findRevocationId(room, event);
        if (revocationId != null) {
            repairs.add(event);
            if (isLocal) {
                repairsByRevocation
                        .computeIfAbsent(new RepairKey(event.getSender(), revocationId), _ -> new ArrayList<>(1))
                        .add(event);
            }
            return;
        }
        boolean hasRevocation = false;
        for (String target : kind.listTargets(room, event)) {
            BranchIndex choices = choicesByTarget.get(target);
            if (choices != null && kind.setsValue(room, event, target)) {
                choices.addEvent(event);
                choices.getBranches().forEach(suffixMaxima::remove);
            }
            if (kind.revokesTarget(room, event, target)) {
                hasRevocation = true;
                if (isLocal && choices == null) {
                    choicesByTarget.put(target, new BranchIndex(room));
                }
            }
        }
        if (hasRevocation) {
            revocationEvents.addEvent(event);
        }
        // Only its user can write a join, and the replay keeps one that is concurrent with a kick.
        if (kind != RevocationKind.KICK && streamGrants(event).findAny().isPresent()) {
            grantEvents.addEvent(event);
        }
    }

    private long computeSuffixMax(List<StateEvent> branch, int count, String target) {
        if (count == 0) {
            return Long.MIN_VALUE;
        }
        LongList maxima = suffixMaxima.computeIfAbsent(branch, _ -> new LongArrayList(1));
        while (maxima.size() < count) {
            long maxValue = maxima.isEmpty() ? Long.MIN_VALUE : maxima.getLong(maxima.size() - 1);
            StateEvent choice = branch.get(branch.size() - 1 - maxima.size());
            long value = kind.getValue(room, choice, target);
            // A repair of a kick is itself a revocation that is concurrent with the target's rejoin.
            maxima.add(
                    value > maxValue && (choice.getSender().equals(target) || !isCanceled(choice)) ? value : maxValue);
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

    private boolean isCanceled(StateEvent event) {
        return view.getRevocations().isCanceled(room.getEvent(event.getPosition()));
    }
}
