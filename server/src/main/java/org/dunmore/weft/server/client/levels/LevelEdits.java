package org.dunmore.weft.server.client.levels;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns a client's power levels document into a delta: its difference from the <em>base</em>, the document that the client edited.
 * A change that the client never saw is in neither, and so stays (docs/reference/client-api.md).
 */
public final class LevelEdits {
    private static final int MAX_GUESSED_BASES = 16;

    private final MergedLevels mergedLevels;
    private final DeliveredLevels deliveredLevels;

    /** By room, user and device, the last document that was written, and its event. */
    private final JsonTable lastWrites;

    public LevelEdits(KeyValueStore store, MergedLevels mergedLevels, DeliveredLevels deliveredLevels) {
        this.mergedLevels = mergedLevels;
        this.deliveredLevels = deliveredLevels;
        lastWrites = new JsonTable(store, Table.LEVEL_WRITES);
    }

    /** Passes the event content for {@code content}, a document without the creators, to {@code eventAuthor}. */
    public StoredEvent writeDocument(
            Room room, Session session, ObjectNode content, Function<ObjectNode, StoredEvent> eventAuthor) {
        if (!LevelDocument.storesDeltas(room)) {
            return eventAuthor.apply(content);
        }
        LevelDocument.findMalformedProperty(content).ifPresent(name -> {
            throw MatrixException.createForbiddenError("each power level in " + name + " must be an integer");
        });
        LevelDocument document = LevelDocument.parseContent(content);
        Set<LevelDocument.Entry> changes = new HashSet<>(
                LevelDocument.readLevels(room, room.getCurrentFrontier()).listDifferences(document));
        // A client that applies a redaction to the event drops this section.
        changes.removeIf(entry ->
                entry.section().equals(LevelDocument.NOTIFICATIONS) && !content.has(LevelDocument.NOTIFICATIONS));
        ObjectNode lastWrite = findLastWrite(room, session);
        if (lastWrite != null
                && content.has(LevelDocument.REVISION)
                && lastWrite.path("content").path(LevelDocument.REVISION).equals(content.get(LevelDocument.REVISION))) {
            // The device has already written the other entries, and has not read the levels since.
            changes.retainAll(Set.copyOf(
                    LevelDocument.parseContent(lastWrite.path("content")).listDifferences(document)));
        }
        List<LevelDocument.Entry> edits = listBases(room, session, content, lastWrite).stream()
                .map(base -> base.listEdits(document))
                .filter(candidate -> candidate.stream().anyMatch(changes::contains))
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
        StoredEvent event = eventAuthor.apply(LevelDocument.createDelta(
                content, edits.stream().filter(changes::contains).toList()));
        lastWrites.put(
                JsonFields.createObject()
                        .put("event_id", event.getId().toString())
                        .set("content", content),
                room.getId().toString(),
                session.userId(),
                session.deviceId());
        return event;
    }

    /** Returns the device's last write, or null if resolution has canceled it: the levels then have their earlier revision again. */
    private @Nullable ObjectNode findLastWrite(Room room, Session session) {
        ObjectNode write = lastWrites.find(room.getId().toString(), session.userId(), session.deviceId());
        StateEvent event = write == null
                ? null
                : findLevelsEvent(room, EventId.parse(write.get("event_id").stringValue()));
        return event != null && room.getCurrentState().isCanceled(event) ? null : write;
    }

    /** Returns the documents that the client may have edited, newest first. */
    private List<LevelDocument> listBases(
            Room room, Session session, ObjectNode content, @Nullable ObjectNode lastWrite) {
        JsonNode revision = content.path(LevelDocument.REVISION);
        List<LevelDocument> bases = new ArrayList<>();
        LevelDocument namedBase = findRevision(room, revision.stringValue(""));
        if (namedBase != null) {
            bases.add(namedBase);
            if (lastWrite != null
                    && lastWrite.path("content").path(LevelDocument.REVISION).equals(revision)) {
                bases.addFirst(LevelDocument.parseContent(lastWrite.path("content")));
            }
            return bases;
        }
        // An unknown revision is older than any recorded delivery.
        List<Integer> frontiers =
                revision.isString() ? List.of() : deliveredLevels.listFrontiers(session.tokenHash(), room);
        if (lastWrite != null && (frontiers.isEmpty() || !includesWrite(room, frontiers.getLast(), lastWrite))) {
            bases.add(LevelDocument.parseContent(lastWrite.path("content")));
        }
        (frontiers.isEmpty() ? listRecentFrontiers(room) : frontiers)
                .stream()
                        .filter(frontier -> lastWrite == null || includesWrite(room, frontier, lastWrite))
                        .forEach(frontier -> bases.add(LevelDocument.readLevels(room, frontier)));
        return bases;
    }

    private @Nullable LevelDocument findRevision(Room room, String revision) {
        EventId eventId;
        try {
            eventId = EventId.parse(revision);
        } catch (MalformedDataException e) {
            return null;
        }
        StateEvent event = findLevelsEvent(room, eventId);
        if (event != null) {
            return LevelDocument.readLevels(room, event.getFrontierAfter());
        }
        MergedLevels.MergedEvent merged = mergedLevels.findEvent(room, eventId);
        return merged == null ? null : LevelDocument.parseContent(merged.content());
    }

    private static boolean includesWrite(Room room, int frontier, ObjectNode write) {
        StateEvent event =
                findLevelsEvent(room, EventId.parse(write.get("event_id").stringValue()));
        return event == null || room.getStateGraph().includesEvent(frontier, event);
    }

    private static @Nullable StateEvent findLevelsEvent(Room room, EventId eventId) {
        int position = room.findPosition(eventId);
        StateEvent event = position < 0
                ? null
                : room.getState(room.getEvent(position).getFrontierAfter()).get(EventTypes.POWER_LEVELS, "");
        return event != null && event.getPosition() == position ? event : null;
    }

    private static List<Integer> listRecentFrontiers(Room room) {
        List<StateEvent> events = room.getStateGraph().listEventsOfKey(EventTypes.POWER_LEVELS, "");
        return Stream.concat(
                        Stream.of(room.getCurrentFrontier()),
                        events.reversed().stream()
                                .limit(MAX_GUESSED_BASES)
                                .flatMap(event -> event.getReplacedEvent() == null
                                        ? Stream.of(event.getFrontierAfter())
                                        : Stream.of(event.getFrontierAfter(), event.getFrontierBefore())))
                .distinct()
                .toList();
    }
}
