package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** The encodings of {@link Message.Reports}. */
final class ReportCodec {
    static final int SELECTION = 240;
    static final int POLL = 241;
    static final int OFFER = 242;
    static final int REQUEST = 243;
    static final int BATCH = 244;

    private ReportCodec() {}

    static void encode(ReportMessage message, ByteWriter out) {
        switch (message) {
            case ReportMessage.Selection m -> out.writeByte(SELECTION).writeBoolean(m.selected());
            case ReportMessage.Poll m ->
                m.kind().write(out.writeByte(POLL)).writeList(m.digests(), (digest, _) -> out.writeInt(digest));
            case ReportMessage.Offer m ->
                m.kind()
                        .write(out.writeByte(OFFER))
                        .writeList(m.headers(), Report.Header::write)
                        .writeBoolean(m.hasMore());
            case ReportMessage.Request m ->
                m.kind().write(out.writeByte(REQUEST)).writeList(m.ids(), Report.Id::write);
            case ReportMessage.Batch m -> m.kind().write(out.writeByte(BATCH)).writeList(m.reports(), Report::write);
        }
    }

    /** A message about a kind of a later release is unknown. */
    @SuppressWarnings("EnumOrdinal")
    static Message decode(int type, ByteReader in) {
        if (type == SELECTION) {
            return new Message.Reports(new ReportMessage.Selection(in.readBoolean()));
        }
        int kindIndex = in.readByte();
        return kindIndex < Report.Kind.values().length
                ? new Message.Reports(readTransfer(type, Report.Kind.values()[kindIndex], in))
                : new Message.Unknown(type);
    }

    private static ReportMessage readTransfer(int type, Report.Kind kind, ByteReader in) {
        int maxCount = ReportMessage.MAX_REPORTS;
        return switch (type) {
            case POLL ->
                new ReportMessage.Poll(
                        kind, in.readList(ReportMessage.BUCKET_COUNT, "digest count", ByteReader::readInt));
            case OFFER ->
                new ReportMessage.Offer(
                        kind,
                        in.readList(maxCount, "header count", _ -> Report.Header.read(kind, in)),
                        in.readBoolean());
            case REQUEST ->
                new ReportMessage.Request(kind, in.readList(maxCount, "ID count", _ -> Report.Id.read(kind, in)));
            default -> new ReportMessage.Batch(kind, in.readList(maxCount, "report count", _ -> Report.read(kind, in)));
        };
    }
}
