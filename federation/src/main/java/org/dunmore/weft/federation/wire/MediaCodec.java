package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;

/** The encoding of a {@link MediaMessage}: a type byte, the request ID, then its fields. */
final class MediaCodec {
    private MediaCodec() {}

    static void encode(MediaMessage message, ByteWriter out) {
        switch (message) {
            case MediaMessage.ManifestRequest m -> writeRequest(64, m, out).writeVarint(m.hopLimit());
            case MediaMessage.RangeRequest m ->
                writeRequest(65, m, out).writeVarint(m.offset()).writeVarint(m.length());
            case MediaMessage.PathQuery m -> writeRequest(68, m, out).writeVarint(m.hopLimit());
            case MediaMessage.RemovalQuery m -> {
                m.roomId().write(out.writeByte(67).writeVarint(m.requestId()));
                out.writeString(m.serverName()).writeVarint(m.hopLimit());
            }
            case MediaMessage.GrantRevocation m ->
                out.writeByte(69)
                        .writeVarint(m.requestId())
                        .writeBytes(m.mediaId().toBytes());
            case MediaMessage.Reply m -> {
                MessageCodec.writeEnum(m.status(), out.writeByte(66).writeVarint(m.requestId()));
                out.writeVarint(m.progress()).writeSizedBytes(m.bytes());
            }
        }
    }

    static MediaMessage decode(int type, ByteReader in) {
        int requestId = in.readVarint();
        return switch (type) {
            case 64 ->
                new MediaMessage.ManifestRequest(
                        requestId,
                        readReference(in),
                        in.readVarint(MediaMessage.ManifestRequest.MAX_HOP_LIMIT, "hop limit"));
            case 65 ->
                new MediaMessage.RangeRequest(
                        requestId,
                        readReference(in),
                        in.readVarint(),
                        in.readVarint(MediaMessage.RangeRequest.MAX_LENGTH, "range length"));
            case 66 ->
                new MediaMessage.Reply(
                        requestId,
                        MessageCodec.readEnum(MediaMessage.Status.values(), in),
                        in.readVarlong(),
                        in.readSizedBytes(MediaMessage.Reply.MAX_BYTES, "media reply length"));
            case 67 ->
                new MediaMessage.RemovalQuery(
                        requestId,
                        RoomId.read(in),
                        in.readString(Identifiers.MAX_BYTES, "server name"),
                        in.readVarint(MediaMessage.RemovalQuery.MAX_HOP_LIMIT, "hop limit"));
            case 68 ->
                new MediaMessage.PathQuery(
                        requestId, readReference(in), in.readVarint(MediaMessage.PathQuery.MAX_HOP_LIMIT, "hop limit"));
            case 69 -> new MediaMessage.GrantRevocation(requestId, MediaId.read(in));
            default -> throw new IllegalArgumentException("type " + type + " is not a media message");
        };
    }

    private static ByteWriter writeRequest(int type, MediaMessage.Request request, ByteWriter out) {
        request.reference().roomId().write(out.writeByte(type).writeVarint(request.requestId()));
        request.reference().eventId().write(out);
        return out.writeBytes(request.reference().mediaId().toBytes());
    }

    private static MediaMessage.Reference readReference(ByteReader in) {
        return new MediaMessage.Reference(RoomId.read(in), EventId.read(in), MediaId.read(in));
    }
}
