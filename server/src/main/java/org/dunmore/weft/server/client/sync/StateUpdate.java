package org.dunmore.weft.server.client.sync;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.MergedLevels;
import org.dunmore.weft.server.client.render.EventRenderer;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.dunmore.weft.server.client.render.RoomReader;
import org.jspecify.annotations.Nullable;

/**
 * The state section of one room in a sync response.
 *
 * <p>It moves the client towards the state that the user may read now, but never ahead of the timeline: an event of
 * that state which lies beyond the page arrives with its own page. So a backlog needs no resolution of earlier states.
 */
final class StateUpdate {
    /** More state than this follows in the next responses. */
    private static final int MAX_BYTES = 1 << 20;

    /** The separate limit for the member events of a page's senders: 1 KiB for each event of the longest page. */
    private static final int MAX_SENDER_BYTES = RoomUpdate.MAX_PAGE_LENGTH << 10;

    /** A rendered event exceeds its content by more than this. */
    private static final int MIN_EVENT_BYTES = 150;

    private static final int MIN_LONG_BACKLOG = 1024;

    /** The types that describe a room. They are sent first, whatever the size of the rest. */
    static final List<String> DESCRIPTION_TYPES = List.of(
            EventTypes.CREATE,
            EventTypes.JOIN_RULES,
            "m.room.name",
            "m.room.avatar",
            "m.room.topic",
            "m.room.canonical_alias",
            "m.room.encryption");

    private final SyncServices services;
    private final RoomReader reader;
    private final SyncOptions options;
    private final Room room;
    private final RoomState target;

    // The frontier and the room's length when target was read. Both can change between the slices of a page.
    private final int targetFrontier;
    private final int targetLength;

    /**
     * Whether the client may hold events and state that its cursor does not describe, after a loss of data or a rejoin.
     * matrix-js-sdk does not apply a timeline event that it holds, so such a client gets each winner in a state section too.
     */
    private final boolean holdsUnknownState;

    private final Int2IntMap eventIndexesByPosition = new Int2IntOpenHashMap(0);
    private final Map<List<String>, Integer> removedPositionsByKey = new LinkedHashMap<>();
    private final List<RenderedEvent> renderedEvents = new ArrayList<>();
    private final Set<String> senderIds = new HashSet<>();
    private int correctionPosition = RoomCursor.NONE;
    private int resumePosition = RoomCursor.NONE;
    private boolean hasAllMembers;
    private @Nullable List<StateEvent> essentialEvents;

    StateUpdate(SyncServices services, RoomReader reader, SyncOptions options, boolean holdsUnknownState) {
        this.holdsUnknownState = holdsUnknownState;
        this.services = services;
        this.reader = reader;
        this.options = options;
        room = reader.getRoom();
        target = reader.getReadableState();
        targetFrontier = reader.access().getStateFrontier();
        targetLength = room.getLength();
    }

    /** Adds the state below {@code endPosition} that a client with {@code cursor} lacks. */
    void addMissingState(RoomCursor.StateCursor cursor, int endPosition) {
        // In a long backlog, every member once is less than the senders of each page, which no other client shares.
        boolean addsAllMembers = options.state().lazyLoadMembers()
                && !cursor.hasAllMembers()
                && cursor.frontier() != StateGraph.EMPTY_FRONTIER
                && reader.access().getEndPosition() - endPosition > Math.max(MIN_LONG_BACKLOG, target.size());
        addMissingState(cursor, endPosition, addsAllMembers);
    }

    /** Adds the state below {@code endPosition} for a client that skips the log from its {@code cursor} to there. */
    void addSkippedState(RoomCursor cursor, int endPosition) {
        if (holdsUnknownState) {
            addDroppedKeys(cursor.position(), endPosition);
        }
        if (cursor.state().frontier() == StateGraph.EMPTY_FRONTIER && cursor.position() == 0) {
            addMissingState(cursor.state(), endPosition, false);
            return;
        }
        addMissingState(cursor.state(), cursor.position(), false);
        addRange(cursor.position(), endPosition, StateCategory.values());
        if (reader.view().getDeclineCount() > 0) {
            for (StateEvent invite : target.selectEvents(StateCategory.INVITE)) {
                int position = reader.getShownPosition(invite);
                if (position >= cursor.position() && position < endPosition) {
                    addEvent(invite);
                }
            }
        }
    }

    /** Adds all state below {@code endPosition} that a sliding sync asks for, whatever the client holds. */
    void addRequiredState(int endPosition) {
        if (!options.state().lazyLoadMembers()) {
            addRange(0, endPosition, StateCategory.values());
            return;
        }
        addRange(0, endPosition, StateCategory.SEAL, StateCategory.OTHER);
        for (String userId : requireNonNull(options.config()).listNamedMembers()) {
            StateEvent member = target.get(EventTypes.MEMBER, userId);
            if (member != null) {
                addEventBelow(member, endPosition);
            }
        }
    }

    /** Adds the events of {@code categories} in a range of the log. Beyond one response's size, it adds only essential ones. */
    private void addRange(int startPosition, int endPosition, StateCategory... categories) {
        List<StateEvent> events = target.selectEvents(categories);
        int byteCount = 0;
        for (int index = findFirstIndex(events, startPosition);
                index < events.size() && events.get(index).getPosition() < endPosition;
                index++) {
            StateEvent event = events.get(index);
            if (byteCount >= MAX_BYTES) {
                lowerResumePosition(event.getPosition());
                listEssentialEvents().stream()
                        .filter(essential -> essential.getPosition() >= startPosition)
                        .forEach(essential -> addEventBelow(essential, endPosition));
                return;
            }
            addEventBelow(event, endPosition);
            byteCount += MIN_EVENT_BYTES
                    + room.getEvent(event.getPosition()).getPackedBody().textLength();
        }
    }

    /** Returns the index of the first of {@code events} at or after {@code position}. */
    private static int findFirstIndex(List<StateEvent> events, int position) {
        int lowIndex = 0;
        int highIndex = events.size();
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (events.get(middleIndex).getPosition() < position) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    private void addEventBelow(StateEvent event, int endPosition) {
        if (reader.getShownPosition(event) < endPosition) {
            addEvent(event);
        }
    }

    private void addMissingState(RoomCursor.StateCursor cursor, int endPosition, boolean addsAllMembers) {
        hasAllMembers = cursor.hasAllMembers() || addsAllMembers;
        int startPosition = addsAllMembers ? 0 : cursor.resumePosition();
        boolean hasNoCursor = cursor.frontier() == StateGraph.EMPTY_FRONTIER;
        if (hasNoCursor && holdsUnknownState) {
            addDroppedKeys(0, endPosition);
        }
        if (hasNoCursor && options.state().lazyLoadMembers() && !holdsUnknownState) {
            addRange(0, endPosition, StateCategory.SEAL, StateCategory.OTHER);
            listEssentialEvents().forEach(event -> addEventBelow(event, endPosition));
        } else if (hasNoCursor) {
            addRange(0, endPosition, StateCategory.values());
        } else if (cursor.frontier() != targetFrontier) {
            target.forEachDifference(room.getState(cursor.frontier()), (oldEvent, newEvent) -> {
                StateEvent changed = requireNonNull(newEvent == null ? oldEvent : newEvent);
                if (newEvent == null) {
                    removedPositionsByKey.put(List.of(changed.getType(), changed.getStateKey()), changed.getPosition());
                } else {
                    addEventBelow(changed, endPosition);
                }
            });
        }
        addMergedLevels(cursor, endPosition);
        if (startPosition != RoomCursor.NONE) {
            addRange(startPosition, endPosition, StateCategory.values());
        }
        if (cursor.correctionPosition() != RoomCursor.NONE) {
            ChunkCache chunkCache = services.chunkCache();
            for (StateRow row : chunkCache.findStateRows(
                    reader.view(), options.coding(), cursor.correctionPosition(), endPosition)) {
                StateEvent winner = target.get(row.type(), row.stateKey());
                if (winner == null) {
                    addRemoval(row.type(), row.stateKey(), row.position());
                } else if (reader.getShownPosition(winner) != row.position()
                        && reader.getShownPosition(winner) < endPosition) {
                    addEvent(winner);
                }
            }
        }
    }

    /** A merge can change the levels and keep their event, and any power levels event in a timeline overwrites merged levels. */
    private void addMergedLevels(RoomCursor.StateCursor cursor, int endPosition) {
        boolean hasCorrection = cursor.correctionPosition() != RoomCursor.NONE;
        if ((cursor.frontier() == targetFrontier && !hasCorrection) || !LevelDocument.storesDeltas(room)) {
            return;
        }
        StateEvent event = target.get(EventTypes.POWER_LEVELS, "");
        if (event != null
                && (!target.hasSameLevels(room.getState(cursor.frontier())) || (hasCorrection && isMerged(event)))) {
            reader.recordLevelsDelivery(cursor.frontier());
            if (event.getPosition() < endPosition) {
                addEvent(event);
            }
        }
    }

    private boolean isMerged(StateEvent winner) {
        return MergedLevels.needsMergedEvent(room, target, winner);
    }

    /** Adds a removal for each key that an event in a range of the log set, and that the state lacks. */
    private void addDroppedKeys(int startPosition, int endPosition) {
        StateGraph graph = room.getStateGraph();
        for (int index = graph.getCommittedEventCount() - 1;
                index >= 0 && graph.getEvent(index).getPosition() >= startPosition;
                index--) {
            StateEvent event = graph.getEvent(index);
            if (event.getPosition() < endPosition && target.get(event.getType(), event.getStateKey()) == null) {
                addRemoval(event.getType(), event.getStateKey(), event.getPosition());
            }
        }
    }

    private void addRemoval(String type, String stateKey, int position) {
        // The removal would reveal the key of an event that followed the user's departure.
        if (reader.access().isJoined() || reader.access().canSee(position)) {
            removedPositionsByKey.put(List.of(type, stateKey), position);
        }
    }

    /** Returns whether the event at {@code position} is in the state that the user may read. */
    boolean containsEvent(int position) {
        StoredEvent event = room.getEvent(position);
        StateEvent winner = event.isState()
                ? target.get(
                        event.getType(), requireNonNull(event.getPackedBody().stateKey()))
                : null;
        return winner != null && reader.getShownPosition(winner) == position;
    }

    /** Repeats the event at {@code position}, if the state contains it. */
    void repeatEvent(int position) {
        if (containsEvent(position)) {
            StoredEvent event = room.getEvent(position);
            addEvent(requireNonNull(target.get(
                    event.getType(), requireNonNull(event.getPackedBody().stateKey()))));
        }
    }

    /** Puts {@code event} last among the rendered events. */
    void appendEvent(RenderedEvent event) {
        renderedEvents.removeIf(
                other -> other.type().equals(event.type()) && Objects.equals(other.stateKey(), event.stateKey()));
        addRenderedEvent(event);
    }

    /** Accounts for the state events of a page that ends at {@code endPosition}, of which its timeline has {@code shownPositions}. */
    void addPage(List<StateRow> rows, int endPosition, IntSet shownPositions) {
        for (StateRow row : rows) {
            StateEvent winner = target.get(row.type(), row.stateKey());
            int position = row.position();
            if (winner != null && reader.getShownPosition(winner) == position) {
                if (options.useStateAfter() || !shownPositions.contains(position)) {
                    addEvent(winner);
                } else if (isMerged(winner)) {
                    correctionPosition = correctionPosition == RoomCursor.NONE ? position : correctionPosition;
                } else {
                    repeatIfHeld(winner.getPosition());
                }
            } else if (correctionPosition == RoomCursor.NONE && holdsUnknownState) {
                correctionPosition = position;
            } else if (correctionPosition == RoomCursor.NONE
                    && shownPositions.contains(position)
                    && !options.useStateAfter()) {
                boolean winnerFollows = winner != null
                        && reader.getShownPosition(winner) > position
                        && (reader.getShownPosition(winner) >= endPosition
                                || shownPositions.contains(reader.getShownPosition(winner)));
                correctionPosition = winnerFollows ? RoomCursor.NONE : position;
            }
        }
    }

    /**
     * Returns how many leading events of {@code window} must be dropped, so that applying the rest in order leaves no
     * event in the client's state that lost in state resolution.
     */
    int countMisleadingEvents(List<RenderedEvent> window, int endPosition) {
        Set<List<String>> laterKeys = new HashSet<>();
        for (int index = window.size() - 1; index >= 0 && !options.useStateAfter(); index--) {
            RenderedEvent event = window.get(index);
            String stateKey = event.stateKey();
            if (stateKey != null && laterKeys.add(List.of(event.type(), stateKey))) {
                StateEvent winner = target.get(event.type(), stateKey);
                if (winner == null
                        || isMerged(winner)
                        || (reader.getShownPosition(winner) != event.position()
                                && reader.getShownPosition(winner) < endPosition)) {
                    return index + 1;
                }
            }
        }
        return 0;
    }

    /** Replaces the events that {@code window} delivers with those that they replaced. */
    void rewindWindow(List<RenderedEvent> window) {
        IntSet shownPositions = collectStatePositions(options.useStateAfter() ? List.of() : window);
        for (int position : shownPositions) {
            StateEvent event = eventIndexesByPosition.containsKey(position)
                    ? room.getStateGraph().getEvent(eventIndexesByPosition.remove(position))
                    : null;
            repeatIfHeld(event == null ? position : event.getPosition());
            while (event != null && shownPositions.contains(event.getPosition())) {
                event = event.getReplacedEvent();
            }
            if (event != null) {
                addEvent(
                        event,
                        shownPositions.contains(reader.getShownPosition(event))
                                ? event.getPosition()
                                : reader.getShownPosition(event));
            }
        }
    }

    /** Adds the member events below {@code endPosition} that a lazily loading client needs to show {@code userIds}. */
    void addMembers(Supplier<Collection<String>> userIds, int endPosition) {
        // A client with all members lacks only the events that a later part of the log replaces.
        StateGraph graph = room.getStateGraph();
        boolean holdsAllMembers =
                hasAllMembers && resumePosition == RoomCursor.NONE && eventIndexesByPosition.isEmpty();
        if (holdsAllMembers
                && graph.getEvent(graph.getCommittedEventCount() - 1).getPosition() < endPosition) {
            return;
        }
        for (String userId : userIds.get()) {
            senderIds.add(userId);
            StateEvent member = target.get(EventTypes.MEMBER, userId);
            // If the current event is yet to follow, the one that it replaced has the sender's name until then.
            StateEvent earlier = member == null || eventIndexesByPosition.containsKey(reader.getShownPosition(member))
                    ? null
                    : member.skipInLineage(event -> event.getPosition() >= endPosition);
            if (earlier != null
                    && (earlier.equals(member) ? mayLackMember(earlier) : earlier.getMembership() == Membership.JOIN)) {
                addEventBelow(earlier, endPosition);
            }
        }
    }

    private boolean mayLackMember(StateEvent member) {
        return !hasAllMembers || (resumePosition != RoomCursor.NONE && member.getPosition() >= resumePosition);
    }

    /** Renders the added events, and returns the cursor of a client that has received them. */
    RoomCursor.StateCursor renderEvents() {
        int byteCount = 0;
        int senderByteCount = 0;
        int[] positions = eventIndexesByPosition.keySet().toIntArray();
        // A decline is in the order of its invite, so that the next response can resume at that position.
        IntArrays.unstableSort(
                positions,
                (left, right) -> Integer.compare(eventIndexesByPosition.get(left), eventIndexesByPosition.get(right)));
        for (int position : positions) {
            StateEvent event = room.getStateGraph().getEvent(eventIndexesByPosition.get(position));
            boolean isSender = event.getType().equals(EventTypes.MEMBER) && senderIds.contains(event.getStateKey());
            if ((isSender ? senderByteCount < MAX_SENDER_BYTES : byteCount < MAX_BYTES) || isEssential(event)) {
                RenderedEvent rendered = event.equals(target.get(EventTypes.POWER_LEVELS, ""))
                        ? reader.readStateEvent(target, event)
                        : reader.readStateEvent(position);
                if (isSender) {
                    senderByteCount += rendered.json().length;
                } else {
                    byteCount += rendered.json().length;
                }
                addRenderedEvent(rendered);
            } else {
                lowerResumePosition(event.getPosition());
            }
        }
        removedPositionsByKey.forEach((key, position) -> {
            if (!key.getFirst().equals(EventTypes.REDACTION) && options.requiresState(key.getFirst(), key.getLast())) {
                addRenderedEvent(EventRenderer.renderRemoval(room.getEvent(position)));
            }
        });
        return new RoomCursor.StateCursor(
                targetFrontier, targetLength, correctionPosition, resumePosition, hasAllMembers);
    }

    List<RenderedEvent> getRenderedEvents() {
        return renderedEvents;
    }

    /** Has the next response's state repeat the timeline event at {@code position} if the client may ignore it. */
    private void repeatIfHeld(int position) {
        if (holdsUnknownState) {
            lowerResumePosition(position);
        }
    }

    private void lowerResumePosition(int position) {
        resumePosition = resumePosition == RoomCursor.NONE ? position : Math.min(resumePosition, position);
    }

    private void addEvent(StateEvent event) {
        addEvent(event, reader.getShownPosition(event));
    }

    private void addEvent(StateEvent event, int position) {
        if (RoomReader.isServedState(event) && options.requiresState(event.getType(), event.getStateKey())) {
            eventIndexesByPosition.put(position, event.getIndex());
        }
    }

    private void addRenderedEvent(RenderedEvent event) {
        if (options.state().acceptsEvent(event) && options.state().acceptsRoom(room.getId())) {
            renderedEvents.add(event);
        }
    }

    private List<StateEvent> listEssentialEvents() {
        Stream<@Nullable StateEvent> description = DESCRIPTION_TYPES.stream().map(type -> target.get(type, ""));
        return Stream.concat(
                        description,
                        Stream.of(
                                target.get(EventTypes.POWER_LEVELS, ""),
                                target.get(EventTypes.MEMBER, reader.viewer().userId())))
                .filter(Objects::nonNull)
                .toList();
    }

    private boolean isEssential(StateEvent event) {
        if (essentialEvents == null) {
            essentialEvents = listEssentialEvents();
        }
        return essentialEvents.contains(event);
    }

    static IntSet collectStatePositions(List<RenderedEvent> events) {
        IntSet positions = new IntOpenHashSet(0);
        for (RenderedEvent event : events) {
            if (event.stateKey() != null) {
                positions.add(event.position());
            }
        }
        return positions;
    }
}
