package org.dunmore.weft.core.view;

import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.ContentForm;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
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
