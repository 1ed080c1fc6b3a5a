package org.dunmore.weft.server.client.abuse;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A report of a message, of a room if {@code eventId} is null, or of a user if {@code roomId} is null too.
 *
 * @param targetId the reported user or the message's sender, as the reporter's server claims
 * @param timestamp when this server received the report
 */
public record AbuseReport(
        String reporterId,
        @Nullable String roomId,
        @Nullable String eventId,
        @Nullable String targetId,
        String reason,
        long timestamp) {
    static final int MAX_REASON_BYTES = 4096;
    /** An ID stays below 2^53, so that JavaScript can read it. */
    private static final int ID_SHIFT = 16;

    static AbuseReport fromJson(JsonFields fields) {
        return new AbuseReport(
                fields.getString("user_id"),
                fields.findString("room_id", Identifiers.MAX_BYTES),
                fields.findString("event_id", Identifiers.MAX_BYTES),
                fields.findString("sender", Identifiers.MAX_BYTES),
                JsonFields.requireMaxBytes("reason", fields.getString("reason"), MAX_REASON_BYTES),
                fields.object().path("received_ts").longValue(0));
    }

    /** The property names are those of Synapse's {@code event_reports}. */
    public ObjectNode toJson() {
        return describeContent().put("id", computeId()).put("received_ts", timestamp);
    }

    /** A repeated request has the same ID, on every server. */
    public long computeId() {
        return new ByteReader(Sha256.hash(JsonFields.serializeValue(describeContent()))).readLong() >>> ID_SHIFT;
    }

    private ObjectNode describeContent() {
        return JsonFields.createObject()
                .put("user_id", reporterId)
                .put("room_id", roomId)
                .put("event_id", eventId)
                .put("sender", targetId)
                .put("reason", reason)
                .removeNulls();
    }
}
