package org.dunmore.weft.core.view;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.register.RightCheck;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <em>revocations</em> of an event's sender that are concurrent with the event, whether or not they won in state
 * resolution (docs/spec/history.md). A revocation is an accepted state event that bans the user, ends the user's join or invite,
 * or lowers the user's level. For a redaction, only a change of the levels that removes the redact level, or the level for sending it, counts.
 *
 * <p>A repair does not count against an event whose state before has the repeated revocation in its lineage.
 *
 * <p>The index is derived from the state graph at the first query, and is not stored.
 */
public final class RightRevocations {
    private record Key(String type, String stateKey) {}

    private record DemotionQuery(StateEvent levelsEvent, String userId, boolean isRedaction) {}

    /** {@code firstEvent} identifies a branch of the power levels. */
    private record BranchQuery(StateEvent firstEvent, String userId, boolean isRedaction) {}

    /** Each takes one bit for each power levels event of its branch. */
    private static final int MAX_CACHED_BRANCH_QUERIES = 512;

    /** About 1 MiB. Old power levels are read from the store, and many redactions ask about the same ones. */
    private static final int MAX_CACHED_QUERIES = 16_384;

    private static final int MAX_EXAMINED_CANDIDATES = 16;
    private static final int MAX_CACHED_KEYS = 4096;

    private static final Key POWER_LEVELS_KEY = new Key(EventTypes.POWER_LEVELS, "");

    private final Room room;
    private final Ancestry ancestry;

    /** The removals, seals and power levels events, by branch index, in causal order, for the keys last queried. */
    private final SequencedMap<Key, BranchIndex> candidates = new LinkedHashMap<>(2, 0.75f, true);

    private final Map<DemotionQuery, Boolean> demotionResults = new HashMap<>();

    /** The indexes in a branch of the events that are known not to demote a user, which later searches skip. */
    private final Map<BranchQuery, BitSet> nonDemotions = new HashMap<>();

    /** Omits seals, which revoke no right to grant. */
    private final BranchIndex allCandidates;

    private final NewestGrants newestGrants;
    private final RepairEvents repairEvents;
    private final Promotions promotions;
    private @Nullable RevocationTargets examinedTargets;
    private int indexedCount;

    RightRevocations(Room room, Ancestry ancestry) {
        this.room = room;
        this.ancestry = ancestry;
        allCandidates = new BranchIndex(room);
        newestGrants = new NewestGrants(room.getStateGraph());
        repairEvents = new RepairEvents(room);
        promotions = new Promotions(room, this);
    }

    /** Returns null in a version without registers. Otherwise the result replaces this class's rules, other than those for seals. */
    @Nullable
    RightCheck createRightCheck(StoredEvent event) {
        return room.getStateGraph()
                .createRightCheck(
                        event.getFrontierBefore(),
                        event.getSender(),
                        room.getCurrentFrontier(),
                        other -> ancestry.isInPast(room, event, other.getPosition()));
    }

    Promotions getPromotions() {
        return promotions;
    }

    RepairEvents getRepairEvents() {
        return repairEvents;
    }

    /**
     * Returns whether any stored revocation of the sender is concurrent with the accepted {@code event}. A true result never
     * becomes false, so this is the guard for irreversible actions.
     */
    public boolean hasConcurrentRevocation(StoredEvent event) {
        return hasConcurrentRevocation(event, _ -> true);
    }

    /** Returns whether a revocation of the sender that {@link #isEffective} is concurrent with the accepted {@code event}. */
    public boolean isCanceled(StoredEvent event) {
        return hasConcurrentRevocation(event, revocation -> isEffective(revocation, event.getSender()));
    }

    /** Returns whether a revocation of the sender that {@code filter} accepts is concurrent with the accepted {@code event}. */
    public boolean hasConcurrentRevocation(StoredEvent event, Predicate<StateEvent> filter) {
        return hasConcurrentRevocation(event, _ -> true, _ -> true, filter);
    }

    /**
     * {@code branchFilter} gets the first candidate of each branch, before any ancestry search. {@code candidateFilter} is
     * applied before any power levels are read, so it also gets events that revoke nothing.
     */
    boolean hasConcurrentRevocation(
            StoredEvent event,
            Predicate<StateEvent> branchFilter,
            Predicate<StateEvent> candidateFilter,
            Predicate<StateEvent> filter) {
        Predicate<StateEvent> isMatch = revocation -> filter.test(revocation) && !isSupersededRepair(revocation, event);
        for (List<StateEvent> branch : getBranches(new Key(EventTypes.MEMBER, event.getSender()))) {
            if (branchFilter.test(branch.getFirst())
                    && listConcurrentEvents(branch, countAncestors(branch, event), event).stream()
                            .anyMatch(candidateFilter.and(isMatch))) {
                return true;
            }
        }
        for (List<StateEvent> branch : getBranches(POWER_LEVELS_KEY)) {
            if (branchFilter.test(branch.getFirst())
                    && hasConcurrentDemotion(branch, event, candidateFilter, isMatch)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether the current lineage of a key has a superseded repair that is concurrent with {@code event}, and no
     * event that lifted the revocation for {@code event} is canceled.
     */
    boolean hasSupersededRepair(StoredEvent event, String type, String stateKey) {
        return hasConcurrentCandidate(
                new Key(type, stateKey),
                event,
                repair -> repairEvents.findRevocationId(repair) != null
                        && isInCurrentLineage(repair)
                        && revokesSender(repair, event)
                        && isSupersededRepair(repair, event)
                        && !hasCanceledLift(repair, event));
    }

    /**
     * Returns whether a revocation of {@code userId} is in the lineage of the current state, or {@link #keepsRight} holds and no
     * concurrent revocation of its sender passes either test. That one cancels it even if it loses its own key.
     */
    public boolean isEffective(StateEvent revocation, String userId) {
        return isInCurrentLineage(revocation)
                || (keepsRight(revocation, userId)
                        && !hasConcurrentRevocation(
                                room.getEvent(revocation.getPosition()),
                                other -> isInCurrentLineage(other) || keepsRight(other, revocation.getSender())));
    }

    private boolean keepsRight(StateEvent revocation, String userId) {
        if (revocation.getSender().equals(userId)) {
            return true;
        }
        StoredEvent event = room.getEvent(revocation.getPosition());
        PowerLevels levels = getMergedLevels(event);
        long senderLevel = levels.getUserLevel(revocation.getSender());
        long requiredLevel = switch (revocation.getMembership()) {
            case BAN -> levels.getBanLevel();
            case LEAVE -> levels.getKickLevel();
            default -> levels.getRequiredLevel(EventTypes.POWER_LEVELS, true);
        };
        return keepsJoin(event) && senderLevel >= requiredLevel && senderLevel > levels.getUserLevel(userId);
    }

    /** Returns whether the sender's newest member event in the current lineage that lacks {@code event} in its past is a join. */
    boolean keepsJoin(StoredEvent event) {
        StateEvent member = findNewestNonDescendant(event, EventTypes.MEMBER, event.getSender());
        return member != null && member.getMembership() == Membership.JOIN;
    }

    /** Returns the newest power levels in the current lineage that lack {@code event} in their past. */
    PowerLevels getMergedLevels(StoredEvent event) {
        return room.getStateGraph().getPowerLevels(findNewestNonDescendant(event, EventTypes.POWER_LEVELS, ""));
    }

    /**
     * Returns whether the sender's rights may come from a user who lost the right to grant them: whether a revocation
     * outside the past of {@code event} is concurrent with its target's power levels event, or invite of the sender, inside it.
     */
    boolean hasRevokedGrantor(StoredEvent event) {
        StateGraph graph = room.getStateGraph();
        int frontier = event.getFrontierBefore();
        return Stream.of(POWER_LEVELS_KEY, new Key(EventTypes.MEMBER, event.getSender()))
                .map(key -> graph.getStateEvent(frontier, key.type, key.stateKey))
                .filter(Objects::nonNull)
                .flatMap(newest -> {
                    Set<String> targets = findTargetsOutside(frontier, newest);
                    if (targets == null) {
                        return selectTargetedGrants(newestGrants.listGrants(newest, null), frontier, newest);
                    }
                    return targets.isEmpty() ? Stream.empty() : newestGrants.listGrants(newest, targets).stream();
                })
                .anyMatch(grant -> hasConcurrentRevocation(
                        room.getEvent(grant.getPosition()), revocation -> !graph.includesEvent(frontier, revocation)));
    }

    /** Omits, from many {@code grants}, those whose senders none of the candidates of {@link #findTargetsOutside} revokes. */
    private Stream<StateEvent> selectTargetedGrants(List<StateEvent> grants, int frontier, StateEvent ancestor) {
        if (grants.size() <= MAX_EXAMINED_CANDIDATES) {
            return grants.stream();
        }
        StateGraph graph = room.getStateGraph();
        RevocationTargets targets = examinedTargets != null ? examinedTargets : new RevocationTargets(graph);
        examinedTargets = targets;
        for (List<StateEvent> branch : allCandidates.getBranches()) {
            targets.addEvents(
                    branch,
                    BranchIndex.countPrefix(branch, candidate -> graph.includesEvent(frontier, candidate)),
                    BranchIndex.countPrefix(
                            branch, candidate -> !graph.includesEvent(candidate.getFrontierBefore(), ancestor)));
        }
        return grants.stream().filter(grant -> targets.mayContainUser(grant.getSender()));
    }

    /**
     * Returns the users whom the candidates may revoke that {@code frontier} does not include and that lack {@code ancestor}
     * in their past. Returns null, which stands for all users, if those candidates are many or change more than a few users.
     */
    private @Nullable Set<String> findTargetsOutside(int frontier, StateEvent ancestor) {
        updateIndex();
        StateGraph graph = room.getStateGraph();
        Set<String> targets = new HashSet<>();
        int examinedCount = 0;
        for (List<StateEvent> branch : allCandidates.getBranches()) {
            int startIndex = BranchIndex.countPrefix(branch, candidate -> graph.includesEvent(frontier, candidate));
            for (StateEvent candidate : branch.subList(startIndex, branch.size())) {
                if (graph.includesEvent(candidate.getFrontierBefore(), ancestor)) {
                    break;
                }
                if (++examinedCount > MAX_EXAMINED_CANDIDATES) {
                    return null;
                }
                if (candidate.getType().equals(EventTypes.MEMBER)) {
                    targets.add(candidate.getStateKey());
                } else if (candidate.getType().equals(EventTypes.POWER_LEVELS)) {
                    PowerLevels levels = graph.getPowerLevels(candidate);
                    if (levels.getUserChanges() == null) {
                        return null;
                    }
                    targets.addAll(levels.listChangedUsers());
                }
            }
        }
        return targets;
    }

    /** Returns whether a seal with {@code stateKey} that {@code filter} accepts is concurrent with {@code event}. */
    boolean hasConcurrentSeal(String stateKey, StoredEvent event, Predicate<StateEvent> filter) {
        return hasConcurrentCandidate(new Key(EventTypes.SEAL, stateKey), event, filter);
    }

    /** Returns the newest event that lacks {@code event} in its past, in the lineage of a key of the current state. */
    @Nullable
    StateEvent findNewestNonDescendant(StoredEvent event, String type, String stateKey) {
        StateEvent current = room.getCurrentState().get(type, stateKey);
        return current == null
                ? null
                : current.skipInLineage(other -> ancestry.isInPast(room, event, other.getPosition()));
    }

    /** {@code candidate} is a power levels event, or a member event of the sender of {@code event}. */
    private boolean revokesSender(StateEvent candidate, StoredEvent event) {
        return candidate.getType().equals(EventTypes.MEMBER)
                ? isRemoval(candidate)
                : isDemotion(new DemotionQuery(candidate, event.getSender(), isRedaction(event)));
    }

    private static boolean isRedaction(StoredEvent event) {
        return !event.isState() && event.getType().equals(EventTypes.REDACTION);
    }

    /** Returns whether {@code candidate} repeats a revocation that {@code event} was already authorized under. */
    private boolean isSupersededRepair(StateEvent candidate, StoredEvent event) {
        StateEvent revocation = repairEvents.findRevocationInLineage(candidate, getEventBefore(event, candidate));
        return revocation != null && revokesSender(revocation, event);
    }

    private boolean hasCanceledLift(StateEvent repair, StoredEvent event) {
        return Stream.iterate(
                        getEventBefore(event, repair),
                        lift -> lift != null && !room.getStateGraph().includesEvent(repair.getFrontierBefore(), lift),
                        StateEvent::getReplacedEvent)
                .anyMatch(lift ->
                        !lift.getSender().equals(event.getSender()) && isCanceled(room.getEvent(lift.getPosition())));
    }

    /** Returns the event that has the key of {@code keyEvent} in the state before {@code event}. */
    private @Nullable StateEvent getEventBefore(StoredEvent event, StateEvent keyEvent) {
        return room.getStateGraph()
                .getStateEvent(event.getFrontierBefore(), keyEvent.getType(), keyEvent.getStateKey());
    }

    boolean isInCurrentLineage(StateEvent event) {
        StateEvent current = room.getCurrentState().get(event.getType(), event.getStateKey());
        return current != null && current.hasInLineage(event);
    }

    private boolean isDemotion(DemotionQuery query) {
        if (demotionResults.size() == MAX_CACHED_QUERIES) {
            demotionResults.clear();
        }
        return demotionResults.computeIfAbsent(
                query, _ -> compareLevels(query.levelsEvent, query.userId, query.isRedaction));
    }

    private boolean compareLevels(StateEvent levelsEvent, String userId, boolean isRedaction) {
        PowerLevels before = room.getStateGraph().getPowerLevels(levelsEvent.getReplacedEvent());
        PowerLevels after = room.getStateGraph().getPowerLevels(levelsEvent);
        return isRedaction
                ? (before.permitsRedaction(userId) && !after.permitsRedaction(userId))
                        || (before.permitsRedactionEvent(userId) && !after.permitsRedactionEvent(userId))
                : after.getUserLevel(userId) < before.getUserLevel(userId);
    }

    private boolean hasConcurrentCandidate(Key key, StoredEvent event, Predicate<StateEvent> filter) {
        return getBranches(key).stream()
                .anyMatch(branch -> listConcurrentEvents(branch, countAncestors(branch, event), event).stream()
                        .anyMatch(filter));
    }

    private boolean hasConcurrentDemotion(
            List<StateEvent> branch,
            StoredEvent event,
            Predicate<StateEvent> candidateFilter,
            Predicate<StateEvent> filter) {
        int startIndex = countAncestors(branch, event);
        int endIndex =
                startIndex + listConcurrentEvents(branch, startIndex, event).size();
        if (startIndex == endIndex) {
            return false;
        }
        if (nonDemotions.size() == MAX_CACHED_BRANCH_QUERIES) {
            nonDemotions.clear();
        }
        BitSet skipped = nonDemotions.computeIfAbsent(
                new BranchQuery(branch.getFirst(), event.getSender(), isRedaction(event)), _ -> new BitSet());
        for (int index = skipped.nextClearBit(startIndex); index < endIndex; index = skipped.nextClearBit(index + 1)) {
            StateEvent candidate = branch.get(index);
            if (!candidateFilter.test(candidate)) {
                continue;
            }
            if (!revokesSender(candidate, event)) {
                skipped.set(index);
            } else if (filter.test(candidate)) {
                return true;
            }
        }
        return false;
    }

    private Collection<List<StateEvent>> getBranches(Key key) {
        updateIndex();
        BranchIndex index = candidates.computeIfAbsent(key, this::indexCandidates);
        if (candidates.size() > MAX_CACHED_KEYS) {
            candidates.pollFirstEntry();
        }
        return index.getBranches();
    }

    private BranchIndex indexCandidates(Key key) {
        BranchIndex index = new BranchIndex(room);
        room.getStateGraph().listEventsOfKey(key.type, key.stateKey).stream()
                .filter(RightRevocations::isCandidate)
                .forEach(index::addEvent);
        return index;
    }

    /** Counts {@code event} itself too. */
    private int countAncestors(List<StateEvent> branch, StoredEvent event) {
        return BranchIndex.countPrefix(
                branch, other -> room.getStateGraph().includesEvent(event.getFrontierAfter(), other));
    }

    /** On one branch the ancestors of {@code event} come first and its descendants last, so the rest is one range. */
    private List<StateEvent> listConcurrentEvents(List<StateEvent> branch, int ancestorCount, StoredEvent event) {
        List<StateEvent> nonAncestors = branch.subList(ancestorCount, branch.size());
        Predicate<StateEvent> isConcurrent = other -> !ancestry.isInPast(room, event, other.getPosition());
        return nonAncestors.isEmpty() || !isConcurrent.test(nonAncestors.getFirst())
                ? List.of()
                : nonAncestors.subList(0, BranchIndex.countPrefix(nonAncestors, isConcurrent));
    }

    private void updateIndex() {
        StateGraph graph = room.getStateGraph();
        for (; indexedCount < graph.getCommittedEventCount(); indexedCount++) {
            StateEvent event = graph.getEvent(indexedCount);
            if (isCandidate(event)) {
                if (!event.getType().equals(EventTypes.SEAL)) {
                    allCandidates.addEvent(event);
                }
                BranchIndex index = candidates.get(new Key(event.getType(), event.getStateKey()));
                if (index != null) {
                    index.addEvent(event);
                }
            }
        }
    }

    private static boolean isCandidate(StateEvent event) {
        return (event.getType().equals(EventTypes.POWER_LEVELS)
                        && event.getStateKey().isEmpty())
                || event.getType().equals(EventTypes.SEAL)
                || isRemoval(event);
    }

    private static boolean isRemoval(StateEvent event) {
        return event.getMembership() == Membership.BAN
                || (event.getMembership() == Membership.LEAVE && isJoinOrInvite(event.getReplacedEvent()));
    }

    static boolean isJoinOrInvite(@Nullable StateEvent event) {
        return event != null
                && (event.getMembership() == Membership.JOIN || event.getMembership() == Membership.INVITE);
    }
}
