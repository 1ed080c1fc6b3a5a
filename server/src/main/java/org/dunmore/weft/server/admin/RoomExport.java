package org.dunmore.weft.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import org.dunmore.weft.core.event.Erasure;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** Renders a room as JSON Lines, a bounded chunk at a time. Events that arrive meanwhile are not included. */
final class RoomExport implements Response.ChunkSource {
    /** About 200 events, or a millisecond of the event loop. */
    private static final int CHUNK_BYTES = 96 << 10;

    private final Room room;
    private final byte[] rootCertificate;
    private final int originCount;
    private final int eventCount;
    private final EventCodec codec = new EventCodec();
    private int lineIndex;

    RoomExport(Room room, byte[] rootCertificate) {
        this.room = room;
        this.rootCertificate = rootCertificate;
        originCount = room.getChains().getOrigins().size();
        eventCount = room.getLength();
    }

    @Override
    public byte @Nullable [] readChunk() {
        StringBuilder chunk = new StringBuilder(CHUNK_BYTES + 1024);
        int index = lineIndex;
        while (chunk.length() < CHUNK_BYTES && index < 1 + originCount + eventCount) {
            chunk.append(renderLine(index++)).append('\n');
        }
        lineIndex = index;
        return chunk.isEmpty() ? null : chunk.toString().getBytes(UTF_8);
    }

    /** Every value is base64 or a constant, so nothing needs escaping. */
    private String renderLine(int index) {
        if (index == 0) {
            return "{\"root_certificate\":" + encodeValue(rootCertificate) + "}";
        }
        if (index <= originCount) {
            Origin origin = room.getChains().getOrigins().get(index - 1);
            return "{\"certificate\":" + encodeValue(origin.getCertificate().encoded()) + "}";
        }
        StoredEvent stored = room.getEvent(index - 1 - originCount);
        Event event = room.rebuildEvent(stored);
        return "{\"event_id\":\"" + stored.getId()
                + "\",\"encoded\":" + encodeValue(codec.encode(event))
                + ",\"content\":" + encodeValue(event.body().content())
                + renderErasure(event.body().erasure())
                + ",\"signature\":" + encodeValue(stored.getSignature())
                + ",\"verdict\":\"" + (stored.isAccepted() ? "accepted" : "rejected") + "\"}";
    }

    private static String renderErasure(@Nullable Erasure erasure) {
        if (erasure == null) {
            return "";
        }
        ErasureProof proof = erasure.proof();
        return ",\"erasure\":{\"signature\":" + encodeValue(proof == null ? null : proof.signature())
                + ",\"certificate\":"
                + encodeValue(proof == null || proof.certificate().length == 0 ? null : proof.certificate()) + "}";
    }

    private static String encodeValue(byte @Nullable [] bytes) {
        return bytes == null ? "null" : "\"" + Base64.getEncoder().encodeToString(bytes) + "\"";
    }
}
