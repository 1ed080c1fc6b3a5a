package org.dunmore.weft.server.client.appservice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.render.JsonOutput;

/** The events of one request to a service. One without events is acknowledged without a request. */
final class Transaction {
    private static final int MAX_EVENT_COUNT = 100;
    private static final int MAX_BYTES = 512 << 10;
    private static final int ID_BYTES = 16;

    /** A counter would repeat after a restore, and the service would then discard new events as duplicates. */
    private final ByteWriter idInput = new ByteWriter();

    private final List<byte[]> events = new ArrayList<>();
    private final Set<String> inviteeIds = new LinkedHashSet<>();
    private int byteCount;
    private Runnable acknowledgement = () -> {};

    /** Makes {@link #computeId} depend on {@code eventId}. */
    void addIdInput(EventId eventId) {
        idInput.writeBytes(eventId.toBytes());
    }

    void addIdInput(int index) {
        idInput.writeInt(index);
    }

    /** {@code json} is an event without its {@code room_id}. */
    void addEvent(RoomId roomId, byte[] json) {
        events.add(new ByteWriter(json.length + 64)
                .writeBytes(("{\"room_id\":\"" + roomId + "\",").getBytes(UTF_8))
                .writeBytes(json, 1, json.length - 1)
                .toByteArray());
        byteCount += json.length;
    }

    void addInvitee(String userId) {
        inviteeIds.add(userId);
    }

    /** Returns the service's users whom the events invite. */
    Set<String> getInviteeIds() {
        return inviteeIds;
    }

    boolean isEmpty() {
        return events.isEmpty();
    }

    boolean isFull() {
        return events.size() >= MAX_EVENT_COUNT || byteCount >= MAX_BYTES;
    }

    String computeId() {
        return HexFormat.of().formatHex(Sha256.hash(idInput.toByteArray()), 0, ID_BYTES);
    }

    byte[] renderBody() {
        JsonOutput output = new JsonOutput(byteCount).beginObject().beginArray("events");
        events.forEach(output::writeRaw);
        return output.endArray().endObject().getBytes().toByteArray();
    }

    Transaction setAcknowledgement(Runnable action) {
        acknowledgement = action;
        return this;
    }

    void acknowledgeEvents() {
        acknowledgement.run();
    }
}
