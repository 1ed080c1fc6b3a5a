package org.dunmore.weft.server.client.upgrade;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The property by which an event of a replacement names its original (docs/reference/upgrades.md). Any sender can forge it.
 *
 * @param json has {@code event_id}, the copied event; {@code origin_id}, the first event in a chain of copies; {@code basis}, events that
 *     the author held, by room; {@code replaces}, the previous event of the key; {@code repeated}, the subject of a repetition;
 *     {@code omissions}; {@code pending}; and {@code backward}, for a copy that an earlier release wrote in an old room
 */
public record CopyMark(ObjectNode json) {
    public static final String PROPERTY = UpgradeRecords.MARK_PROPERTY;

    /** A key of {@code basis} that names no room. Releases before 0.6.0 therefore treat the event as a user's change, and do not undo it. */
    private static final String FINAL_KEY = "final";

    public static @Nullable CopyMark findMark(Room room, StateEvent event) {
        if (StateWrite.isOwnMembership(event)) {
            return null;
        }
        JsonNode json = Contents.parseContent(room.getEvent(event.getPosition()).getBody())
                .path(PROPERTY);
        // On release 0.4.0, a client that edits the content of a copy stores its mark again.
        return json instanceof ObjectNode object
                        && json.path("replaces").stringValue("").equals(formatId(event.getReplacedEvent()))
                ? new CopyMark(object)
                : null;
    }

    /** Returns the mark for the next event of the key of {@code original} in {@code target}. */
    static CopyMark createMark(StateWrite original, Room target) {
        StateEvent event = original.event();
        return createMark(original, target.getCurrentState().get(event.getType(), event.getStateKey()));
    }

    static CopyMark createMark(StateWrite original, @Nullable StateEvent replaced) {
        String eventId = original.event().getId().toString();
        ObjectNode json = JsonFields.createObject().put("event_id", eventId);
        if (original.findMark() != null) {
            json.put("origin_id", original.getOriginId().toString());
        }
        json.putObject("basis").putArray(original.room().getId().toString()).add(eventId);
        return new CopyMark(json.put("replaces", formatId(replaced)));
    }

    /** {@code subject} distinguishes the repetitions of one power levels event. */
    CopyMark setRepeatedSubject(String subject) {
        json.put("repeated", subject).withObjectProperty("basis").putArray(FINAL_KEY);
        return this;
    }

    public boolean isRepetition() {
        return json.has("repeated");
    }

    CopyMark setOmissionCount(int omissionCount) {
        if (omissionCount > 0) {
            json.put("omissions", omissionCount);
        }
        return this;
    }

    int getOmissionCount() {
        return json.path("omissions").intValue(0);
    }

    /** Marks the copy of an invite that its user has not accepted. */
    void setPendingInvite() {
        json.put("pending", true);
    }

    boolean isPendingInvite() {
        return json.has("pending");
    }

    boolean isBackward() {
        return json.has("backward");
    }

    boolean hasInBasis(Room room) {
        return json.path("basis").has(room.getId().toString());
    }

    private @Nullable EventId findEventId() {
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

    /** Returns whether the marked event repeats {@code write}, or its author, on an earlier release, had already judged {@code write}. */
    boolean coversWrite(StateWrite write) {
        if (isRepetition()) {
            return namesWrite(write) && json.path("repeated").stringValue("").equals(write.getSubject());
        }
        Room room = write.room();
        return namesWrite(write)
                || json.path("basis")
                        .path(room.getId().toString())
                        .valueStream()
                        .anyMatch(id -> {
                            EventId eventId = parseEventId(id);
                            int position = eventId == null ? -1 : room.findPosition(eventId);
                            return position >= 0
                                    && write.isIncludedIn(
                                            room.getEvent(position).getFrontierAfter());
                        });
    }

    private static String formatId(@Nullable StateEvent event) {
        return event == null ? "" : event.getId().toString();
    }

    private static @Nullable EventId parseEventId(JsonNode value) {
        try {
            return EventId.parse(value.stringValue(""));
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
