package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Identifiers;

/** The encoding of a {@link RelayMessage}: a type byte, then its fields. */
final class RelayCodec {
    private RelayCodec() {}

    static void encode(RelayMessage message, ByteWriter out) {
        switch (message) {
            case RelayMessage.Register _ -> out.writeByte(42);
            case RelayMessage.Watch m -> out.writeByte(43).writeString(m.serverName());
            case RelayMessage.Unwatch m -> out.writeByte(208).writeString(m.serverName());
            case RelayMessage.Route m ->
                out.writeByte(44).writeString(m.serverName()).writeVarint(m.roundTripMillis());
            case RelayMessage.Open m ->
                out.writeByte(45)
                        .writeVarint(m.circuitId())
                        .writeBoolean(m.forward())
                        .writeString(m.serverName());
            case RelayMessage.TrunkOpen m ->
                out.writeByte(209)
                        .writeVarint(m.circuitId())
                        .writeBoolean(m.withinSite())
                        .writeLong(m.callerHash())
                        .writeLong(m.targetHash());
            case RelayMessage.Data m ->
                out.writeByte(46).writeVarint(m.circuitId()).writeSizedBytes(m.bytes());
            case RelayMessage.Credit m ->
                out.writeByte(47).writeVarint(m.circuitId()).writeVarint(m.byteCount());
            case RelayMessage.Close m -> out.writeByte(48).writeVarint(m.circuitId());
        }
    }

    static RelayMessage decode(int type, ByteReader in) {
        return switch (type) {
            case 42 -> new RelayMessage.Register();
            case 43 -> new RelayMessage.Watch(readServerName(in));
            case 208 -> new RelayMessage.Unwatch(readServerName(in));
            case 44 -> new RelayMessage.Route(readServerName(in), in.readVarint());
            case 45 -> new RelayMessage.Open(in.readVarint(), in.readBoolean(), readServerName(in));
            case 209 -> new RelayMessage.TrunkOpen(in.readVarint(), in.readBoolean(), in.readLong(), in.readLong());
            case 46 ->
                new RelayMessage.Data(
                        in.readVarint(), in.readSizedBytes(RelayMessage.Data.MAX_BYTES, "circuit data length"));
            case 47 -> new RelayMessage.Credit(in.readVarint(), in.readVarint());
            case 48 -> new RelayMessage.Close(in.readVarint());
            default -> throw new IllegalArgumentException("type " + type + " is not a relay message");
        };
    }

    private static String readServerName(ByteReader in) {
        return in.readString(Identifiers.MAX_BYTES, "server name");
    }
}
