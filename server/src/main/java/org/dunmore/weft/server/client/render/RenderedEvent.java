package org.dunmore.weft.server.client.render;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventTypes;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A client event without {@code room_id} and without a transaction ID, and what filters need of it.
 *
 * @param json an object whose last property is a non-empty {@code unsigned} object
 * @param position the event's log position, or {@link #SYNTHETIC}
 * @param redactionPosition the log position of the event that {@code redacted_because} describes, or {@link #NO_REDACTION}
 */
public record RenderedEvent(
        int position,
        String sender,
        String type,
        @Nullable String stateKey,
        boolean hasUrl,
        int redactionPosition,
        byte[] json) {
    static final int SYNTHETIC = -1;
    static final int NO_REDACTION = -1;

    /** Merged power levels that are read by their ID are synthetic, but have the position of a stored event. */
    boolean isSynthetic() {
        return position == SYNTHETIC
                || (type.equals(EventTypes.POWER_LEVELS)
                        && Json.MAPPER.readTree(json).path("unsigned").has("org.dunmore.weft.synthetic"));
    }

    RenderedEvent replacePosition(int newPosition) {
        return new RenderedEvent(newPosition, sender, type, stateKey, hasUrl, redactionPosition, json);
    }

    RenderedEvent removePreviousContent() {
        JsonNode event = Json.MAPPER.readTree(json);
        return event.withObjectProperty("unsigned").remove("prev_content") == null
                ? this
                : new RenderedEvent(
                        position,
                        sender,
                        type,
                        stateKey,
                        hasUrl,
                        redactionPosition,
                        Json.MAPPER.writeValueAsBytes(event));
    }

    /** Returns this event with {@code property}, which is JSON of the form {@code "name":value}, in {@code unsigned}. */
    RenderedEvent addUnsignedProperty(byte[] property) {
        ByteWriter bytes = new ByteWriter(json.length + property.length + 1);
        bytes.writeBytes(json, 0, json.length - 2)
                .writeByte(',')
                .writeBytes(property)
                .writeByte('}')
                .writeByte('}');
        return new RenderedEvent(position, sender, type, stateKey, hasUrl, redactionPosition, bytes.toByteArray());
    }

    public static int countBytes(List<RenderedEvent> events) {
        int byteCount = 0;
        for (RenderedEvent event : events) {
            byteCount += event.json.length;
        }
        return byteCount;
    }

    public static Set<String> collectSenders(List<RenderedEvent> events) {
        Set<String> senders = new LinkedHashSet<>();
        events.forEach(event -> senders.add(event.sender));
        return senders;
    }
}
