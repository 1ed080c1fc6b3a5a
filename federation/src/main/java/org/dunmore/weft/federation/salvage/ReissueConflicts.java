package org.dunmore.weft.federation.salvage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.LevelEntry;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Redactions;
import org.dunmore.weft.core.view.RoomView;
import org.jspecify.annotations.Nullable;

/**
 * What a merge has undone only because it holds state events twice: as returned originals, and as copies on a concurrent
 * branch. Without the damage, the ancestors of the originals would precede the branch of the copies. So a register should have
 * its value from that branch, and otherwise the one after the originals.
 */
final class ReissueConflicts {
    private static final List<String> AUTHORIZING_TYPES =
            List.of(EventTypes.POWER_LEVELS, EventTypes.JOIN_RULES, EventTypes.MEMBER);

    /** The types that decide who may read or write. Only these justify an event in another user's name. */
    private static final Set<String> ACCESS_TYPES = Set.of(
            EventTypes.POWER_LEVELS,
            EventTypes.JOIN_RULES,
            EventTypes.MEMBER,
            EventTypes.SEAL,
            EventTypes.HISTORY_VISIBILITY,
            EventTypes.ENCRYPTION,
            "m.room.guest_access",
            "m.room.retention",
            "m.room.server_acl");

    /**
     * @param entry the only part of {@code event} that is undone, or null
     * @param allowsSubstitute whether another user than its sender may write it
     */
    record Change(StateEvent event, @Nullable LevelEntry entry, boolean allowsSubstitute) {}

    /** The state events in the past of {@code frontier}. */
    private final class Past {
        final int frontier;
        final RoomState state;
        private final Map<List<String>, LevelEntry> entriesByName = new HashMap<>();

        Past(int frontier) {
            this.frontier = frontier;
            state = room.getState(frontier);
            state.listLevelEntries().forEach(entry -> entriesByName.put(List.of(entry.section(), entry.name()), entry));
        }

        boolean includesEvent(StateEvent event) {
            return graph.includesEvent(frontier, event);
        }
    }

    private final RoomView view;
    private final Room room;
    private final StateGraph graph;
    private final Set<StateEvent> originals;

    /** Maps each original to its copy, and each copy to its original. */
    private final Map<StateEvent, StateEvent> duplicates = new HashMap<>();

    private final List<StateEvent> copies = new ArrayList<>();
    private final Past current;
    private final Past originalBranch;
    private final Past copyBranch;
    private final Past withoutOriginals;
    private final Past withoutCopies;

    /** The power events that follow an original and are none: a late member's, or those from a second gap. */
    private final List<StateEvent> laterPowerEvents;

    /** {@code originals} are in the order of the log. */
    ReissueConflicts(KeyValueStore store, RoomView view, List<StateEvent> originals) {
        this.view = view;
        room = view.getRoom();
        graph = room.getStateGraph();
        this.originals = new HashSet<>(originals);
        for (StateEvent original : originals) {
            EventId copyId = EventReissuer.findCopyId(store, room, original.getId());
            StoredEvent stored = room.getEvent(room.findPosition(Objects.requireNonNull(copyId)));
            if (stored.isAccepted() && !copyId.equals(original.getId())) {
                copies.add(graph.getEventOfFrontier(stored.getFrontierAfter()));
                duplicates.put(original, copies.getLast());
                duplicates.put(copies.getLast(), original);
            }
        }
        Predicate<StateEvent> followsOriginal = createDescendantTest(originals);
        current = new Past(room.getCurrentFrontier());
        originalBranch = mergeEvents(this.originals::contains);
        withoutOriginals = mergeEvents(followsOriginal.negate());
        withoutCopies = mergeEvents(createDescendantTest(copies).negate());
        copyBranch = mergeEvents(event -> !followsOriginal.test(event) && !originalBranch.includesEvent(event));
        laterPowerEvents = streamEvents()
                .filter(event -> event.isPowerEvent() && isOnNeitherBranch(event))
                .toList();
    }

    /** Returns them in an order in which most are authorized. */
    List<Change> listUndoneChanges() {
        Set<List<String>> keys = new LinkedHashSet<>();
        Set<List<String>> entryNames = new LinkedHashSet<>();
        for (Past branch : List.of(originalBranch, copyBranch)) {
            branch.state.forEachDifference(current.state, (_, event) -> {
                if (event != null) {
                    keys.add(List.of(event.getType(), event.getStateKey()));
                }
            });
            branch.state.listLevelEntries().forEach(entry -> entryNames.add(List.of(entry.section(), entry.name())));
        }
        // The links between an upgraded room and its replacement have rules of their own.
        keys.remove(List.of("m.room.tombstone", ""));
        if (graph.getRoomVersion().hasRegisters()) {
            keys.remove(List.of(EventTypes.POWER_LEVELS, ""));
        }
        return Stream.concat(
                        entryNames.stream().map(this::findUndoneEntry),
                        keys.stream().map(this::findUndoneEvent))
                .flatMap(Stream::ofNullable)
                .sorted(Comparator.comparingInt(change ->
                        Math.floorMod(AUTHORIZING_TYPES.indexOf(change.event.getType()), AUTHORIZING_TYPES.size() + 1)))
                .toList();
    }

    /** Returns the suppressed redactions whose sender has only concurrent revocations with a duplicate that is not concurrent. */
    List<StoredEvent> listCanceledRedactions() {
        Redactions redactions = view.getRedactions();
        return redactions
                .listPositions()
                .intStream()
                .mapToObj(room::getEvent)
                .filter(redaction -> redactions.computeEffect(redaction, redactions.findTarget(redaction))
                                == Redactions.Effect.SUPPRESSED
                        && !view.wasVoid(redaction))
                .filter(redaction -> {
                    List<StateEvent> revocations = listConcurrentRevocations(redaction);
                    return !revocations.isEmpty()
                            && revocations.stream().allMatch(revocation -> isOrderedByDuplicate(redaction, revocation));
                })
                .toList();
    }

    /** A redaction that is no copy and follows none was written during a split, so an original does cancel it. */
    private boolean isOrderedByDuplicate(StoredEvent redaction, StateEvent revocation) {
        StateEvent duplicate = duplicates.get(revocation);
        return duplicate != null
                && !isConcurrent(redaction, duplicate)
                && (!originals.contains(revocation)
                        || includesCopy(redaction.getFrontierBefore())
                        || !view.getRedactions()
                                .getReplacements()
                                .listOriginalIds(redaction)
                                .isEmpty());
    }

    private @Nullable Change findUndoneEntry(List<String> name) {
        Function<Past, @Nullable StateEvent> winnerFinder = past -> {
            LevelEntry entry = past.entriesByName.get(name);
            return entry == null ? null : entry.winner();
        };
        Past branch = selectBranch(winnerFinder);
        LevelEntry expected = branch == null ? null : branch.entriesByName.get(name);
        LevelEntry actual = current.entriesByName.get(name);
        return expected == null || Objects.equals(expected.level(), actual == null ? null : actual.level())
                ? null
                : createChange(expected.winner(), expected, winnerFinder);
    }

    private @Nullable Change findUndoneEvent(List<String> key) {
        Function<Past, @Nullable StateEvent> winnerFinder = past -> past.state.get(key.getFirst(), key.getLast());
        Past branch = selectBranch(winnerFinder);
        StateEvent expected = branch == null ? null : winnerFinder.apply(branch);
        StateEvent actual = winnerFinder.apply(current);
        return expected == null || (actual != null && hasSameValue(actual, expected))
                ? null
                : createChange(expected, null, winnerFinder);
    }

    /** Returns the branch that decides a register, or null if an event without a duplicate has won it as after a split. */
    private @Nullable Past selectBranch(Function<Past, @Nullable StateEvent> winnerFinder) {
        StateEvent actual = winnerFinder.apply(current);
        if (actual != null && isOnNeitherBranch(actual)) {
            return null;
        }
        StateEvent later = winnerFinder.apply(copyBranch);
        if (later != null && !originalBranch.includesEvent(later)) {
            return actual == null || copyBranch.includesEvent(actual) || originals.contains(actual) ? copyBranch : null;
        }
        StateEvent earlier = winnerFinder.apply(originalBranch);
        return earlier == null || copyBranch.includesEvent(earlier) ? null : originalBranch;
    }

    /**
     * Returns null unless {@code event} wins without the duplicates. If it follows a copy, those are the originals. Otherwise they
     * are the copies, because it is concurrent with the originals without any damage too.
     */
    private @Nullable Change createChange(
            StateEvent event, @Nullable LevelEntry entry, Function<Past, @Nullable StateEvent> winnerFinder) {
        Past reference = includesCopy(event.getFrontierAfter()) ? withoutOriginals : withoutCopies;
        List<StateEvent> omittedEvents = laterPowerEvents.stream()
                .filter(later ->
                        !reference.includesEvent(later) && !graph.includesEvent(later.getFrontierBefore(), event))
                .toList();
        if (!event.equals(winnerFinder.apply(reference))
                || omittedEvents.stream().anyMatch(later -> revokesRight(later, event))) {
            return null;
        }
        return new Change(event, entry, omittedEvents.isEmpty() && ACCESS_TYPES.contains(event.getType()));
    }

    /** Returns whether {@code powerEvent} removes or demotes the sender of {@code event}, or closes the room to that join. */
    private boolean revokesRight(StateEvent powerEvent, StateEvent event) {
        String sender = event.getSender();
        RoomState before = room.getState(powerEvent.getFrontierBefore());
        RoomState after = room.getState(powerEvent.getFrontierAfter());
        return switch (powerEvent.getType()) {
            case EventTypes.MEMBER -> powerEvent.getStateKey().equals(sender);
            case EventTypes.JOIN_RULES ->
                event.getMembership() == Membership.JOIN && !after.getJoinRule().equals("public");
            default ->
                after.getPowerLevels().getUserLevel(sender)
                        < before.getPowerLevels().getUserLevel(sender);
        };
    }

    private boolean includesCopy(int frontier) {
        return copies.stream().anyMatch(copy -> graph.includesEvent(frontier, copy));
    }

    /** An original that is erased before it wins lacks the content of its copy. */
    private boolean hasSameValue(StateEvent actual, StateEvent expected) {
        return actual.equals(expected)
                || (expected.equals(duplicates.get(actual))
                        && (view.isShownInFull(actual.getPosition()) || !view.isShownInFull(expected.getPosition())));
    }

    private boolean isOnNeitherBranch(StateEvent event) {
        return !originalBranch.includesEvent(event) && !copyBranch.includesEvent(event);
    }

    private List<StateEvent> listConcurrentRevocations(StoredEvent redaction) {
        String sender = redaction.getSender();
        Predicate<Integer> permitsRedaction = frontier -> {
            RoomState state = room.getState(frontier);
            return state.getMembership(sender) == Membership.JOIN
                    && state.getPowerLevels().permitsRedaction(sender);
        };
        return Stream.concat(
                        graph.listEventsOfKey(EventTypes.MEMBER, sender).stream(),
                        graph.listEventsOfKey(EventTypes.POWER_LEVELS, "").stream())
                .filter(event -> isConcurrent(redaction, event))
                .filter(event -> event.getMembership() == Membership.BAN
                        || event.getMembership() == Membership.LEAVE
                        || (permitsRedaction.test(event.getFrontierBefore())
                                && !permitsRedaction.test(event.getFrontierAfter())))
                .toList();
    }

    private boolean isConcurrent(StoredEvent redaction, StateEvent event) {
        return !graph.includesEvent(redaction.getFrontierBefore(), event)
                && !view.isInPast(redaction, event.getPosition());
    }

    /** The result holds for {@code ancestors} too. */
    private Predicate<StateEvent> createDescendantTest(List<StateEvent> ancestors) {
        List<StateEvent> roots = new ArrayList<>();
        Predicate<StateEvent> isDescendant =
                event -> roots.stream().anyMatch(root -> graph.includesEvent(event.getFrontierAfter(), root));
        for (StateEvent ancestor : ancestors) {
            if (!isDescendant.test(ancestor)) {
                roots.add(ancestor);
            }
        }
        return isDescendant;
    }

    private Past mergeEvents(Predicate<StateEvent> filter) {
        List<Integer> heads = new ArrayList<>();
        for (int index = graph.getCommittedEventCount() - 1; index >= 0; index--) {
            StateEvent event = graph.getEvent(index);
            if (filter.test(event) && heads.stream().noneMatch(head -> graph.includesEvent(head, event))) {
                heads.add(event.getFrontierAfter());
            }
        }
        int[] frontiers = heads.stream().mapToInt(Integer::intValue).toArray();
        return new Past(
                heads.isEmpty()
                        ? StateGraph.EMPTY_FRONTIER
                        : graph.getFrontierBefore(
                                graph.mergeFrontiers(frontiers, frontiers.length), Event.CURRENT_FORMAT));
    }

    private Stream<StateEvent> streamEvents() {
        return IntStream.range(0, graph.getCommittedEventCount()).mapToObj(graph::getEvent);
    }
}
