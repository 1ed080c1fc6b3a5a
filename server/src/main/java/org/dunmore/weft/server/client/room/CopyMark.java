package org.dunmore.weft.server.client.room;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The property by which an event of a replacement room declares itself a copy (docs/reference/upgrades.md). Any sender can forge it.
 *
 * @param json has {@code event_id}, the copied event; {@code origin_id}, the first event in a chain of copies; {@code basis}, the newest
 *     events that the author held, by room; {@code untouched}, true if no user had set the entry, or else {@code earlier_copies};
 *     {@code replaces}, the previous event of the key; {@code redacted}; {@code omissions}; {@code pending}; and {@code backward}, for a copy in an old room
 */
record CopyMark(ObjectNode json) {
    static final String PROPERTY = UpgradeRecords.MARK_PROPERTY;

    /** The most earlier copies that one mark lists. */
    static final int MAX_ATTESTED_COUNT = 8;

    /** A key of {@code basis} that names no room. Release 0.4.0 therefore treats the copy as a user's write, and does not undo it. */
    private static final String PROTECTION_KEY = "protected";

    static @Nullable CopyMark findMark(Room room, StateEvent event) {
        if (StateWrite.isOwnMembership(event)) {
            return null;
        }
        JsonNode json = Contents.parseContent(room.getEvent(event.getPosition()).getBody())
                .path(PROPERTY);
        // On the previous release, a client that edits the content of a copy stores its mark again.
        return json instanceof ObjectNode object
                        && json.path("replaces").stringValue("").equals(formatId(event.getReplacedEvent()))
                ? new CopyMark(object)
                : null;
    }

    static CopyMark createMark(StateWrite original, @Nullable StateEvent replaced) {
        ObjectNode json = JsonFields.createObject()
                .put("event_id", original.event().getId().toString());
        if (original.findMark() != null) {
            json.put("origin_id", original.getOriginId().toString());
        }
        return new CopyMark(json.put("replaces", formatId(replaced)));
    }

    void addToBasis(Room room, EventId eventId) {
        json.withObjectProperty("basis")
                .withArrayProperty(room.getId().toString())
                .add(eventId.toString());
    }

    /** Release 0.4.0 merges by other rules, so its servers and this one would otherwise undo each other's copies without end. */
    CopyMark protectFromEarlierRelease() {
        json.withObjectProperty("basis").putArray(PROTECTION_KEY);
        return this;
    }

    CopyMark setRedaction(Room room, @Nullable StoredEvent redaction) {
        if (redaction != null) {
            json.put("redacted", true);
            addToBasis(room, redaction.getId());
        }
        return this;
    }

    CopyMark setOmissionCount(int omissionCount) {
        if (omissionCount > 0) {
            json.put("omissions", omissionCount);
        }
        return this;
    }

    /** Marks the copy of an invite that its user has not accepted. */
    void setPendingInvite() {
        json.put("pending", true);
    }

    boolean isPendingInvite() {
        return json.has("pending");
    }

    CopyMark setBackward() {
        json.put("backward", true);
        return this;
    }

    /** Records which earlier events of the key are copies: all if {@code isUntouched}, and otherwise the first of {@code copies}. */
    CopyMark attestCopies(boolean isUntouched, Stream<StateWrite> copies) {
        if (isUntouched) {
            json.put("untouched", true);
        } else {
            copies.limit(MAX_ATTESTED_COUNT)
                    .forEach(copy -> json.withArrayProperty("earlier_copies").add(formatId(copy.event())));
        }
        return this;
    }

    private static String formatId(@Nullable StateEvent event) {
        return event == null ? "" : event.getId().toString();
    }

    @Nullable
    EventId findEventId() {
        return parseEventId(json.path("event_id"));
    }

    @Nullable
    EventId findOriginId() {
        return json.has("origin_id") ? parseEventId(json.path("origin_id")) : findEventId();
    }

    /** Returns whether this mark names {@code write}, or has the same origin. */
    boolean namesWrite(StateWrite write) {
        return write.event().getId().equals(findEventId())
                || write.getOriginId().equals(findOriginId());
    }

    /** Returns whether the author claims to have held {@code write}. */
    boolean coversWrite(StateWrite write) {
        Room room = write.room();
        return json.path("basis").path(room.getId().toString()).valueStream().anyMatch(id -> {
                    int position = findPosition(room, parseEventId(id));
                    return position >= 0
                            && write.isIncludedIn(room.getEvent(position).getFrontierAfter());
                })
                || namesWrite(write);
    }

    /** {@code event} precedes the marked one, and has its key. */
    boolean attestsCopy(StateEvent event) {
        return json.has("untouched")
                || json.path("earlier_copies")
                        .valueStream()
                        .anyMatch(id -> event.getId().equals(parseEventId(id)));
    }

    boolean hasInBasis(Room room) {
        return json.path("basis").has(room.getId().toString());
    }

    boolean isRedacted() {
        return json.has("redacted");
    }

    boolean isBackward() {
        return json.has("backward");
    }

    /** Returns whether this marks a backward copy whose {@code basis} names a room that {@code roomFilter} accepts. */
    boolean isBackwardFrom(Predicate<RoomId> roomFilter) {
        return isBackward()
                && json.path("basis").propertyStream().anyMatch(entry -> {
                    RoomId roomId = UpgradeLinks.parseRoomId(entry.getKey());
                    return roomId != null && roomFilter.test(roomId);
                });
    }

    int getOmissionCount() {
        return json.path("omissions").intValue(0);
    }

    /** Returns whether the rooms of {@code roomFinder} hold all that the author held. If a server revised other copies, two would alternate. */
    boolean isRevisable(Function<RoomId, @Nullable Room> roomFinder) {
        return json.path("basis").propertyStream().allMatch(entry -> {
            RoomId roomId = UpgradeLinks.parseRoomId(entry.getKey());
            Room room = roomId == null ? null : roomFinder.apply(roomId);
            return entry.getKey().equals(PROTECTION_KEY)
                    || (room != null
                            && entry.getValue()
                                    .valueStream()
                                    .allMatch(id -> findPosition(room, parseEventId(id)) >= 0));
        });
    }

    /**
     * Returns whether this is a first copy of an event of {@code predecessor}, which holds all that the author held of it. A server that lacks
     * earlier rooms may revise that. If it errs, the copy is repeated with {@link #PROTECTION_KEY}.
     */
    boolean isRevisableFrom(Room predecessor) {
        JsonNode eventIds = json.path("basis").path(predecessor.getId().toString());
        return !json.path("basis").has(PROTECTION_KEY)
                && findPosition(predecessor, findEventId()) >= 0
                && eventIds.valueStream().allMatch(id -> findPosition(predecessor, parseEventId(id)) >= 0);
    }

    private static int findPosition(Room room, @Nullable EventId eventId) {
        return eventId == null ? -1 : room.findPosition(eventId);
    }

    private static @Nullable EventId parseEventId(JsonNode value) {
        try {
            return EventId.parse(value.stringValue(""));
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
