package org.dunmore.weft.core.event;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import tools.jackson.databind.node.ObjectNode;

/**
 * An origin's statement that it has sent its event {@code originalId} again (docs/spec/erasure.md).
 *
 * @param copyId equals {@code originalId} if the event was not sent again because it was erased
 */
public record Replacement(EventId originalId, EventId copyId) {
    public static final int MAX_PER_EVENT = 64;

    private static final String PROPERTY = "replacements";

    /** Returns an erasure event, because earlier releases accept no other event with content and without a sender. */
    public static EventBody createBody(List<Replacement> replacements) {
        ByteWriter content = new ByteWriter().writeList(replacements, (replacement, writer) -> {
            replacement.originalId.write(writer);
            replacement.copyId.write(writer);
        });
        return new EventBody(
                "", EventTypes.ERASURE, null, Json.MAPPER.writeValueAsBytes(Map.of(PROPERTY, content.toByteArray())));
    }

    /** Returns an empty list unless {@code body} is an erasure event with well-formed replacements. */
    public static List<Replacement> parseBody(EventBody body) {
        ObjectNode content = body.isMerge() ? Json.parseObject(body.content()) : null;
        if (content == null || !content.has(PROPERTY)) {
            return List.of();
        }
        try {
            return new ByteReader(
                            Base64.getDecoder().decode(content.get(PROPERTY).stringValue("")))
                    .readList(
                            MAX_PER_EVENT,
                            "replacement count",
                            reader -> new Replacement(EventId.read(reader), EventId.read(reader)));
        } catch (MalformedDataException | IllegalArgumentException _) {
            return List.of();
        }
    }
}
