package org.dunmore.weft.server.client.pusher;

import java.util.stream.Stream;
import org.dunmore.weft.server.client.common.JsonFields;
import tools.jackson.databind.node.ObjectNode;

/** A device's registration at a push gateway. {@code settings} is the object of {@code GET /pushers}. */
record Pusher(String userId, String deviceId, long deviceNumber, ObjectNode settings) {
    static final String APP_ID = "app_id";
    static final String PUSH_KEY = "pushkey";

    record Key(String userId, String appId, String pushKey) {
        /** Returns the key of a row in a {@code JsonTable}. */
        String[] toParts(String... suffix) {
            return Stream.concat(Stream.of(userId, appId, pushKey), Stream.of(suffix))
                    .toArray(String[]::new);
        }
    }

    static Pusher parseRow(ObjectNode row) {
        return new Pusher(
                row.get("user_id").stringValue(),
                row.get("device_id").stringValue(),
                row.get("device_number").longValue(),
                row.withObjectProperty("settings"));
    }

    ObjectNode toRow() {
        return JsonFields.createObject()
                .put("user_id", userId)
                .put("device_id", deviceId)
                .put("device_number", deviceNumber)
                .set("settings", settings);
    }

    Pusher.Key getKey() {
        return new Pusher.Key(
                userId,
                settings.get(APP_ID).stringValue(),
                settings.get(PUSH_KEY).stringValue());
    }

    String getUrl() {
        return settings.get("data").get("url").stringValue();
    }
}
