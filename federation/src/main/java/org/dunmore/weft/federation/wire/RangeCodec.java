package org.dunmore.weft.federation.wire;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.ChainLength;
import org.dunmore.weft.federation.wire.Message.RangeAction;
import org.dunmore.weft.federation.wire.Message.RangeEnd;
import org.dunmore.weft.federation.wire.Message.RangeRequest;

/** The fields of {@link RangeRequest} and {@link RangeEnd}, and lists of chain lengths. */
final class RangeCodec {
    static final int REQUEST = 132;
    static final int END = 133;

    private RangeCodec() {}

    static void writeRequest(RangeRequest request, ByteWriter out) {
        MessageCodec.writeEnum(request.action(), out.writeVarint(request.streamId()));
        out.writeVarint(request.eventCount())
                .writeList(request.start(), RangeCodec::writeChainLength)
                .writeList(request.end(), RangeCodec::writeChainLength);
    }

    static RangeRequest readRequest(ByteReader in) {
        return new RangeRequest(
                RoomId.read(in),
                in.readVarint(),
                MessageCodec.readEnum(RangeAction.values(), in),
                in.readVarint(RangeRequest.MAX_EVENTS, "event count"),
                readChainLengths(in),
                readChainLengths(in));
    }

    static void writeEnd(RangeEnd end, ByteWriter out) {
        out.writeVarint(end.streamId())
                .writeBoolean(end.isResponse())
                .writeVarint(end.unsentCount())
                .writeVarint(end.backlogCount())
                .writeList(end.end(), RangeCodec::writeChainLength);
    }

    static RangeEnd readEnd(ByteReader in) {
        return new RangeEnd(in.readVarint(), in.readBoolean(), in.readVarint(), in.readVarint(), readChainLengths(in));
    }

    static void writeChainLength(ChainLength chain, ByteWriter out) {
        out.writeInt(chain.keyPrefix()).writeVarint(chain.length());
    }

    static List<ChainLength> readChainLengths(ByteReader in) {
        return in.readList(
                Announce.MAX_CHAIN_LENGTHS, "chain count", r -> new ChainLength(r.readInt(), r.readVarint()));
    }
}
