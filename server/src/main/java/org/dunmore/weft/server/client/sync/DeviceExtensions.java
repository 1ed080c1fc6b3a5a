package org.dunmore.weft.server.client.sync;

import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.Viewer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The extensions {@code to_device} and {@code e2ee} of one sliding sync request. Each has its own cursor. */
final class DeviceExtensions {
    /** Keeps {@code next_batch} from being empty. */
    private static final String TOKEN_PREFIX = "d";

    private final SyncExtension source;
    private final Viewer viewer;
    private final SlidingRequest request;
    private final @Nullable String keyCursor;
    private final ObjectNode sections = JsonFields.createObject();
    private @Nullable String nextKeyCursor;

    DeviceExtensions(SyncExtension source, Viewer viewer, SlidingRequest request, @Nullable String keyCursor) {
        this.source = source;
        this.viewer = viewer;
        this.request = request;
        this.keyCursor = keyCursor;
        nextKeyCursor = keyCursor;
    }

    /** Returns whether a long poll must return the sections at once. */
    boolean readSections() {
        boolean isUrgent = false;
        if (request.hasKeys()) {
            SyncExtension.Update update = source.readKeyUpdate(viewer, keyCursor);
            sections.set("e2ee", parseProperties(update));
            nextKeyCursor = update.cursor();
            isUrgent = update.isUrgent();
        }
        String token = request.toDeviceToken();
        if (token != null) {
            SyncExtension.Update update =
                    source.readUpdate(viewer, token.isEmpty() ? null : SyncExtension.getCursor(token));
            ArrayNode events =
                    parseProperties(update).withObjectProperty("to_device").withArrayProperty("events");
            sections.putObject("to_device")
                    .put("next_batch", SyncExtension.appendCursor(TOKEN_PREFIX, update.cursor()))
                    .set("events", events);
            isUrgent |= !events.isEmpty();
        }
        return isUrgent;
    }

    @Nullable
    String getNextKeyCursor() {
        return nextKeyCursor;
    }

    void writeSections(JsonOutput output) {
        sections.properties()
                .forEach(section ->
                        output.writeName(section.getKey()).writeRaw(JsonFields.serializeValue(section.getValue())));
    }

    private static JsonNode parseProperties(SyncExtension.Update update) {
        return Json.MAPPER.readTree(new ByteWriter()
                .writeByte('{')
                .writeBytes(update.properties())
                .writeByte('}')
                .toByteArray());
    }
}
