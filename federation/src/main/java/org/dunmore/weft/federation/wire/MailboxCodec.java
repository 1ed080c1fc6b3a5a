package org.dunmore.weft.federation.wire;

import java.util.List;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.federation.wire.MailboxMessage.BatchResult;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.dunmore.weft.federation.wire.MailboxMessage.RecordVersion;

/** The encoding of a {@link MailboxMessage}: a type byte, then its fields. */
@SuppressWarnings("EnumOrdinal") // The order of BatchResult is part of the protocol.
final class MailboxCodec {
    private MailboxCodec() {}

    static void encode(MailboxMessage message, ByteWriter out) {
        switch (message) {
            case MailboxMessage.RecordDigest m -> out.writeByte(176).writeLong(m.digest());
            case MailboxMessage.RangeRequest m ->
                out.writeByte(177)
                        .writeVarint(m.requestId())
                        .writeVarint(m.depth())
                        .writeVarint(m.prefix());
            case MailboxMessage.RangeSummary m ->
                writeVersions(
                        m.versions(),
                        out.writeByte(178)
                                .writeVarint(m.requestId())
                                .writeList(m.digests(), (digest, w) -> w.writeLong(digest)));
            case MailboxMessage.RecordRequest m ->
                writeVersions(m.heldVersions(), out.writeByte(179).writeVarint(m.requestId()));
            case MailboxMessage.RecordList m ->
                out.writeByte(180)
                        .writeVarint(m.requestId())
                        .writeVarint(m.answeredCount())
                        .writeList(m.records(), (bytes, w) -> w.writeSizedBytes(bytes));
            case MailboxMessage.QueueOffer m ->
                m.queueId().write(out.writeByte(181)).writeVarint(m.position());
            case MailboxMessage.SignedBatch m -> out.writeByte(182).writeSizedBytes(m.bytes());
            case MailboxMessage.QueueStatus m ->
                m.queueId()
                        .write(out.writeByte(183))
                        .writeVarint(m.position())
                        .writeVarint(m.result().ordinal())
                        .writeVarint(m.heldPosition());
            case MailboxMessage.SignedReceipt m -> out.writeByte(184).writeSizedBytes(m.bytes());
            case MailboxMessage.HomeRequest m -> out.writeByte(185).writeBoolean(m.isFirstHome());
        }
    }

    static MailboxMessage decode(int type, ByteReader in) {
        return switch (type) {
            case 176 -> new MailboxMessage.RecordDigest(in.readLong());
            case 177 -> new MailboxMessage.RangeRequest(in.readVarint(), in.readVarint(), in.readVarlong());
            case 178 ->
                new MailboxMessage.RangeSummary(in.readVarint(), readList(in, ByteReader::readLong), readVersions(in));
            case 179 -> new MailboxMessage.RecordRequest(in.readVarint(), readVersions(in));
            case 180 ->
                new MailboxMessage.RecordList(
                        in.readVarint(), in.readVarint(), readList(in, MailboxCodec::readSignedBytes));
            case 181 -> new MailboxMessage.QueueOffer(QueueId.read(in), in.readVarlong());
            case 182 -> new MailboxMessage.SignedBatch(readSignedBytes(in));
            case 183 ->
                new MailboxMessage.QueueStatus(
                        QueueId.read(in),
                        in.readVarlong(),
                        BatchResult.values()[in.readVarint(BatchResult.values().length - 1, "batch result")],
                        in.readVarlong());
            case 184 -> new MailboxMessage.SignedReceipt(readSignedBytes(in));
            case 185 -> new MailboxMessage.HomeRequest(in.readBoolean());
            default -> throw new IllegalArgumentException("type " + type + " is not a mailbox message");
        };
    }

    private static void writeVersions(List<RecordVersion> versions, ByteWriter out) {
        out.writeList(versions, (entry, w) -> w.writeLong(entry.recordId()).writeVarint(entry.version()));
    }

    private static List<RecordVersion> readVersions(ByteReader in) {
        return readList(in, r -> new RecordVersion(r.readLong(), r.readVarlong()));
    }

    private static byte[] readSignedBytes(ByteReader in) {
        return in.readSizedBytes(MailboxMessage.MAX_SIGNED_BYTES, "signed data length");
    }

    private static <T> List<T> readList(ByteReader in, Function<ByteReader, T> elementReader) {
        return in.readList(MailboxMessage.MAX_ELEMENT_COUNT, "element count", elementReader);
    }
}
