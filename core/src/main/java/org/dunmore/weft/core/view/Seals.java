package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** The seals that are in force in a room's current state. Only {@link ConcurrentSeals} take heap. */
public final class Seals {
    /** The content property that must be {@code true} for a seal to be in force. */
    public static final String SEALED = "sealed";

    /** The content property that names a state event. The seal spares the events that have that one in their past. */
    static final String IGNORED_EVENT = "ignored_event";

    private static final int MAX_CACHE_BYTES = 32 << 10;
    private static final int CONTENT_BYTES = 24;

    /** @param ignoredIndex the index of the ignored event in the state graph, or -1 */
    private record Content(boolean isInForce, int ignoredIndex, boolean isProvisional) {}

    private final Room room;
    private final Ancestry ancestry;
    private final RightRevocations revocations;
    private final SizedCache<Content> contents = new SizedCache<>(MAX_CACHE_BYTES, _ -> CONTENT_BYTES);

    /** The indexes of the {@link ConcurrentSeals} in the state graph, by state key. */
    private final Map<String, int[]> concurrentIndexesByKey = new HashMap<>();

    /** The current state. It is empty until the room's first seal event. */
    private RoomState state = RoomState.EMPTY;

    /** Without registers no resolution reports a canceled seal, so each merge examines the keys that have concurrent events. */
    private final Set<String> contestedKeys = new HashSet<>();

    /** The number of state events at the last {@link #updateState}. */
    private int stateEventCount;

    /** The frontier at the last {@link #updateState}. */
    private int frontier = StateGraph.EMPTY_FRONTIER;

    Seals(Room room, Ancestry ancestry, RightRevocations revocations) {
        this.room = room;
        this.ancestry = ancestry;
        this.revocations = revocations;
    }

    static boolean isInForce(Room room, StateEvent seal) {
        return Contents.parseContent(room.getEvent(seal.getPosition()).getBody())
                .path(SEALED)
                .booleanValue(false);
    }

    /**
     * Reads the current state, which replaces {@code oldState}.
     *
     * @param listener receives each seal event that has ceased to count, and each that has begun to. Either may be null
     */
    void updateState(RoomState oldState, BiConsumer<@Nullable StateEvent, @Nullable StateEvent> listener) {
        RoomState newState = room.getCurrentState();
        Set<String> changedKeys = new TreeSet<>();
        // These need no lookup by their keys, which would fill the caches with an entry for each sealed user.
        Map<String, StateEvent> soleSealsByKey = new HashMap<>();
        StateGraph graph = room.getStateGraph();
        newState.forEachSealDifference(oldState, (oldSeal, newSeal) -> {
            changedKeys.add(requireNonNull(newSeal == null ? oldSeal : newSeal).getStateKey());
            if (newSeal != null && graph.isOnlyEventOfKey(newSeal)) {
                soleSealsByKey.put(newSeal.getStateKey(), newSeal);
            }
        });
        if (state.size() > 0) {
            Stream.of(
                            IntStream.range(stateEventCount, graph.getCommittedEventCount())
                                    .mapToObj(graph::getEvent),
                            newState.listNewlyCanceled(oldState).stream(),
                            oldState.listNewlyCanceled(newState).stream())
                    .flatMap(events -> events)
                    .filter(event -> event.getType().equals(EventTypes.SEAL))
                    .forEach(event -> changedKeys.add(event.getStateKey()));
        }
        if (!contestedKeys.isEmpty() && hasMerge()) {
            changedKeys.addAll(contestedKeys);
        }
        frontier = room.getCurrentFrontier();
        stateEventCount = graph.getCommittedEventCount();
        if (state.size() > 0 || !changedKeys.isEmpty()) {
            state = newState;
        }
        for (String stateKey : changedKeys) {
            StateEvent soleSeal = soleSealsByKey.get(stateKey);
            if (soleSeal != null) {
                listener.accept(null, soleSeal);
                continue;
            }
            contestedKeys.remove(stateKey);
            if (!ConcurrentSeals.hasRegisters(room) && ConcurrentSeals.isContested(room, stateKey)) {
                contestedKeys.add(stateKey);
            }
            Set<StateEvent> oldSeals = new LinkedHashSet<>(listSeals(oldState, stateKey));
            int[] indexes = ConcurrentSeals.listSeals(room, revocations, stateKey).stream()
                    .mapToInt(StateEvent::getIndex)
                    .toArray();
            concurrentIndexesByKey.compute(stateKey, (_, _) -> indexes.length == 0 ? null : indexes);
            for (StateEvent seal : listSeals(state, stateKey)) {
                if (!oldSeals.remove(seal)) {
                    listener.accept(null, seal);
                }
            }
            oldSeals.forEach(seal -> listener.accept(seal, null));
        }
    }

    /** Returns whether a state event since the last {@link #updateState} is concurrent with another. */
    private boolean hasMerge() {
        StateGraph graph = room.getStateGraph();
        int expected = frontier;
        for (int index = stateEventCount; index < graph.getCommittedEventCount(); index++) {
            if (graph.getEvent(index).getFrontierBefore() != expected) {
                return true;
            }
            expected = graph.getEvent(index).getFrontierAfter();
        }
        return expected != room.getCurrentFrontier();
    }

    /** Returns the event of {@code stateKey} in {@code sealState}, and the concurrent seals in force. */
    private List<StateEvent> listSeals(RoomState sealState, String stateKey) {
        StateEvent seal = sealState.get(EventTypes.SEAL, stateKey);
        if (seal == null) {
            return List.of();
        }
        int[] indexes = concurrentIndexesByKey.get(stateKey);
        return indexes == null
                ? List.of(seal)
                : Stream.concat(Stream.of(seal), IntStream.of(indexes).mapToObj(room.getStateGraph()::getEvent))
                        .toList();
    }

    /** Returns the position of a provisional seal of its sender that makes {@code event} void, or -1. */
    int findProvisionalSealPosition(StoredEvent event) {
        for (StateEvent seal : listSeals(state, StateChange.USER_SEAL_PREFIX + event.getSender())) {
            if (getContent(seal).isProvisional && voidsEvent(seal, event)) {
                return seal.getPosition();
            }
        }
        return -1;
    }

    /** Returns whether a seal of its sender would void {@code event} if that were outside the seal's past. */
    boolean hasCoveringSeal(StoredEvent event) {
        return listSeals(state, StateChange.USER_SEAL_PREFIX + event.getSender()).stream()
                .anyMatch(seal -> coversEvent(seal, event));
    }

    private Content getContent(StateEvent seal) {
        Content content = contents.get(room.getNumber(), seal.getPosition());
        if (content == null) {
            StateEvent ignoredEvent = findIgnoredEvent(room, seal);
            content = new Content(
                    isInForce(room, seal),
                    ignoredEvent == null ? -1 : ignoredEvent.getIndex(),
                    AutomaticSeals.isProvisional(room, seal));
            contents.put(room.getNumber(), seal.getPosition(), content);
        }
        return content;
    }

    private boolean voidsEvent(StateEvent seal, StoredEvent event) {
        Content content = getContent(seal);
        StateEvent ignoredEvent =
                content.ignoredIndex < 0 ? null : room.getStateGraph().getEvent(content.ignoredIndex);
        return content.isInForce
                && !isSpared(event, ignoredEvent)
                && !ancestry.isInPast(room, event, seal.getPosition());
    }

    boolean isVoid(StoredEvent event, String sender) {
        return state.size() > 0 && isVoid(event, sender, _ -> true);
    }

    /** Returns whether a seal that {@code sealFilter} accepts makes {@code event} void. */
    boolean isVoid(StoredEvent event, String sender, Predicate<StateEvent> sealFilter) {
        for (String stateKey : listSealKeys(sender)) {
            for (StateEvent seal : listSeals(state, stateKey)) {
                if (sealFilter.test(seal) && voidsEvent(seal, event)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether {@code event} is void, or a seal voided it until a later seal with the same key replaced that one. */
    boolean wasVoid(StoredEvent event) {
        for (String stateKey : listSealKeys(event.getSender())) {
            StateEvent seal = revocations.findNewestNonDescendant(event, EventTypes.SEAL, stateKey);
            while (seal != null) {
                if (coversEvent(seal, event)) {
                    return true;
                }
                seal = room.getStateGraph().includesEvent(event.getFrontierBefore(), seal)
                        ? null
                        : seal.getReplacedEvent();
            }
        }
        return !concurrentIndexesByKey.isEmpty() && isVoid(event, event.getSender());
    }

    /** Returns whether a stored seal that is concurrent with {@code event} would void it if it were in the current state. */
    boolean hasConcurrentSeal(StoredEvent event) {
        return listSealKeys(event.getSender()).stream()
                .anyMatch(stateKey -> revocations.hasConcurrentSeal(stateKey, event, seal -> coversEvent(seal, event)));
    }

    private boolean coversEvent(StateEvent seal, StoredEvent event) {
        return isInForce(room, seal) && !isSpared(event, findIgnoredEvent(room, seal));
    }

    private boolean isSpared(StoredEvent event, @Nullable StateEvent ignoredEvent) {
        return ignoredEvent != null && !room.getStateGraph().ignoresEvent(event.getFrontierBefore(), ignoredEvent);
    }

    boolean namesSender(String sender) {
        return state.size() > 0
                && listSealKeys(sender).stream()
                        .map(stateKey -> state.get(EventTypes.SEAL, stateKey))
                        .anyMatch(seal -> seal != null && getContent(seal).isInForce);
    }

    private static List<String> listSealKeys(String sender) {
        return List.of(
                StateChange.USER_SEAL_PREFIX + sender,
                StateChange.SERVER_SEAL_PREFIX + Identifiers.getServerName(sender));
    }

    /** Only an ancestor counts, because every server that holds the seal holds it too. */
    static @Nullable StateEvent findIgnoredEvent(Room room, StateEvent seal) {
        EventId eventId = Contents.findEventId(room.getEvent(seal.getPosition()).getBody(), IGNORED_EVENT);
        int position = eventId == null ? -1 : room.findPosition(eventId);
        StoredEvent stored = position < 0 ? null : room.getEvent(position);
        if (stored == null || !stored.isState() || !stored.isAccepted()) {
            return null;
        }
        EventBody body = stored.getBody();
        StateEvent event = requireNonNull(
                room.getState(stored.getFrontierAfter()).get(body.type(), requireNonNull(body.stateKey())));
        return room.getStateGraph().includesEvent(seal.getFrontierBefore(), event) ? event : null;
    }
}
