package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.federation.wire.LinkMessage.Grant;
import org.dunmore.weft.federation.wire.LinkMessage.Kind;
import org.dunmore.weft.federation.wire.LinkMessage.Receipt;
import org.dunmore.weft.federation.wire.LinkMessage.Report;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;

/** The encoding of a {@link LinkMessage}. */
final class LinkCodec {
    static final int REPORT = 142;
    static final int GRANT = 143;
    static final int RECEIPT = 144;
    static final int INTERVAL = 145;

    private LinkCodec() {}

    static void encode(LinkMessage message, ByteWriter out) {
        switch (message) {
            case Report m -> {
                MessageCodec.writeEnum(m.kind(), out.writeByte(REPORT));
                out.writeVarint(m.priority())
                        .writeVarint(m.backlogBytes())
                        .writeVarint(m.sentBytes())
                        .writeInt(m.clockMillis())
                        .writeVarint(m.packetRoundTripMillis());
                if (m.urgency() != Urgency.QUIET) {
                    MessageCodec.writeEnum(m.urgency(), out);
                }
            }
            case Grant m -> out.writeByte(GRANT).writeVarint(m.byteCount());
            case LinkMessage.Interval m -> out.writeByte(INTERVAL).writeVarint(m.millis());
            case Receipt m -> out.writeByte(RECEIPT).writeInt(m.clockMillis());
        }
    }

    static LinkMessage decode(int type, ByteReader in) {
        return switch (type) {
            case REPORT ->
                new Report(
                        MessageCodec.readEnum(Kind.values(), in),
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(),
                        in.readInt(),
                        in.readVarint(),
                        in.getRemaining() > 0 ? MessageCodec.readEnum(Urgency.values(), in) : Urgency.QUIET);
            case GRANT -> new Grant(in.readVarint());
            case INTERVAL -> new LinkMessage.Interval(in.readVarint());
            default -> new Receipt(in.readInt());
        };
    }
}
