package org.dunmore.weft.core.view;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.ContentForm;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code m.relates_to} property of a child event. */
public record Relation(String type, EventId parentId) {
    public static final String THREAD = "m.thread";
    public static final String REPLACE = "m.replace";
    public static final String ANNOTATION = "m.annotation";
    public static final String REFERENCE = "m.reference";

    /** Returns null unless the content of {@code body} has a {@code rel_type} and a valid {@code event_id}. */
    public static @Nullable Relation fromBody(EventBody body) {
        return ContentForm.hasNestedProperty(body.content()) ? fromContent(Contents.parseContent(body)) : null;
    }

    /** Returns the stored message of the same sender that {@code event} edits, or null. */
    public static @Nullable StoredEvent findEditedEvent(Room room, StoredEvent event) {
        if (event.isFlatMessage() || event.isState() || event.isMerge()) {
            return null;
        }
        EventBody body = event.getLocalBody();
        Relation relation =
                body.type().equals(EventTypes.REDACTION) || !mayBeEdit(body.content()) ? null : fromBody(body);
        int position = relation != null && relation.type.equals(REPLACE) ? room.findPosition(relation.parentId) : -1;
        StoredEvent original = position < 0 ? null : room.getEvent(position);
        return original != null
                        && original.isAccepted()
                        && !original.isMerge()
                        && !original.isState()
                        && original.getSender().equals(event.getSender())
                ? original
                : null;
    }

    /** Returns false only if {@code content} has no {@link #REPLACE}, not even with escapes. That saves a parse of most relations. */
    private static boolean mayBeEdit(byte[] content) {
        for (int offset = 0; offset < content.length - 3; offset++) {
            if ((content[offset] == '\\' && content[offset + 1] == 'u')
                    || (content[offset] == 'l'
                            && content[offset + 1] == 'a'
                            && content[offset + 2] == 'c'
                            && content[offset + 3] == 'e')) {
                return true;
            }
        }
        return false;
    }

    public static @Nullable Relation fromContent(JsonNode content) {
        JsonNode property = content.path("m.relates_to");
        String type = property.path("rel_type").stringValue(null);
        try {
            return type == null
                    ? null
                    : new Relation(type, EventId.parse(property.path("event_id").stringValue("")));
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
