package org.dunmore.weft.federation.wire;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Backlog;
import org.dunmore.weft.federation.wire.Message.Credit;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.Hello;
import org.dunmore.weft.federation.wire.Message.HoldersQuery;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.ListedRoom;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.dunmore.weft.federation.wire.Message.Pong;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.Query;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.dunmore.weft.federation.wire.Message.RemovalHint;
import org.dunmore.weft.federation.wire.Message.Response;
import org.dunmore.weft.federation.wire.Message.ResumePoint;
import org.dunmore.weft.federation.wire.Message.RoomList;
import org.dunmore.weft.federation.wire.Message.RoomListRequest;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.Message.RoomProof;
import org.dunmore.weft.federation.wire.Message.RoomProofRequest;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.TagAction;
import org.dunmore.weft.federation.wire.Message.TransactionTags;
import org.dunmore.weft.federation.wire.Message.Unknown;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;

/** The encoding of a {@link Message}: a type byte, the room ID if it has one, then its fields. */
public final class MessageCodec {
    private static final int MAX_ENCODED_EVENT_BYTES = EventBody.MAX_CONTENT_BYTES + 4096;

    private MessageCodec() {}

    public static byte[] encode(Message message) {
        ByteWriter out = new ByteWriter(message instanceof PackChunk chunk ? chunk.bytes().length + 20 : 64);
        switch (message) {
            case Hello m -> {
                out.writeByte(0)
                        .writeList(m.features(), (name, w) -> w.writeString(name))
                        .writeString(m.siteName());
                if (m.release() != null) {
                    out.writeInt(m.run().id()).writeBoolean(m.run().isRecipientDuplicated());
                    m.release().write(out);
                }
            }
            case Unknown m -> out.writeByte(m.type());
            case Ping _ -> out.writeByte(1);
            case Pong m -> out.writeByte(2).writeBoolean(m.immediate());
            case DirectoryDigest m -> {
                out.writeByte(3).writeLong(m.digest());
                if (m.recordCount() > 0 || !m.bucketDigests().isEmpty()) {
                    out.writeVarint(m.recordCount());
                }
                if (!m.bucketDigests().isEmpty()) {
                    out.writeList(m.bucketDigests(), (digest, w) -> w.writeInt(digest));
                }
            }
            case DirectorySummary m -> {
                out.writeByte(4).writeList(m.hashes(), (hash, w) -> w.writeLong(hash));
                if (m.bucketMask() != DirectorySummary.ALL_BUCKETS) {
                    out.writeBoolean(m.limited()).writeLong(~m.bucketMask());
                } else if (m.limited()) {
                    out.writeBoolean(true);
                }
            }
            case Message.DescriptorQuery m -> out.writeByte(119).writeString(m.serverName());
            case DirectoryRecords m -> out.writeByte(5).writeList(m.records(), (bytes, w) -> w.writeSizedBytes(bytes));
            case PackChunk m ->
                out.writeByte(6)
                        .writeVarint(m.streamId())
                        .writeVarint(m.backlogCount())
                        .writeVarint(m.packLength())
                        .writeVarint(m.offset())
                        .writeSizedBytes(m.bytes());
            case StreamStatus m -> {
                writeEnum(m.status(), out.writeByte(7).writeVarint(m.streamId()));
                if (!m.referrals().isEmpty()) {
                    out.writeList(m.referrals(), (name, w) -> w.writeString(name));
                }
            }
            case Message.Busy m -> out.writeByte(71).writeVarint(m.streamId()).writeVarint(m.delayMillis());
            case Query m -> out.writeByte(8).writeVarint(m.requestId()).writeSizedBytes(m.payload());
            case Response m -> out.writeByte(9).writeVarint(m.requestId()).writeSizedBytes(m.payload());
            case Message.RoomDigests m -> m.digests().forEach(out.writeByte(11)::writeInt);
            case TransactionTags m -> writeEnum(m.action(), out.writeByte(12).writeSizedBytes(m.tags()));
            case RoomListRequest m -> out.writeByte(13).writeVarint(m.cursor());
            case RoomList m ->
                out.writeByte(14)
                        .writeList(m.rooms(), MessageCodec::writeListedRoom)
                        .writeVarint(m.nextCursor())
                        .writeLong(m.knownForMillis())
                        .writeList(m.departedIndexes(), (index, w) -> w.writeVarint(index));
            case RoomProofRequest m -> m.roomId().write(out.writeByte(15));
            case Link m -> writeEnum(m.mode(), writeHeader(16, m, out));
            case Announce m ->
                writeHeader(17, m, out)
                        .writeList(m.tips(), EventId::write)
                        .writeList(m.chainLengths(), RangeCodec::writeChainLength);
            case Message.RangeRequest m -> RangeCodec.writeRequest(m, writeHeader(RangeCodec.REQUEST, m, out));
            case Message.RangeEnd m -> RangeCodec.writeEnd(m, out.writeByte(RangeCodec.END));
            case Message.DirectPack m -> writeHeader(150, m, out).writeSizedBytes(m.pack());
            case Presence m -> writeHeader(18, m, out).writeList(m.memberHashes(), (hash, w) -> w.writeInt(hash));
            case Subscribe m -> writeSubscribe(m, writeHeader(19, m, out));
            case Unsubscribe m -> writeHeader(20, m, out);
            case Backlog m -> {
                writeHeader(30, m, out).writeVarint(m.expectedLength());
                if (m.slowLink()) {
                    out.writeBoolean(true);
                }
            }
            case Credit m -> {
                writeHeader(31, m, out).writeVarint(m.streamId()).writeVarint(m.byteCount());
                if (m.acceptsModel()) {
                    out.writeBoolean(true);
                }
            }
            case RemovalHint m -> writeHeader(21, m, out).writeString(m.writerName());
            case HeadsRequest m -> writeHeader(22, m, out);
            case Heads m -> {
                writeHeader(23, m, out).writeList(m.heads(), Head::write);
                if (m.hasRecoveredOwnEvents()) {
                    out.writeBoolean(true);
                }
            }
            case UnknownRoom m -> writeHeader(24, m, out);
            case RoomProof m ->
                writeHeader(25, m, out)
                        .writeSizedBytes(m.certificate())
                        .writeSizedBytes(m.encodedEvent())
                        .writeBytes(m.signature());
            case Offer m -> m.eventId().write(writeHeader(26, m, out));
            case Invite m -> writeInvite(m, writeHeader(27, m, out));
            case Message.InviteReport m -> {
                writeInvite(m.invite(), writeHeader(113, m, out));
                out.writeVarint(m.version())
                        .writeList(Stream.ofNullable(m.currentId()).toList(), EventId::write)
                        .writeVarint(m.redactionCount());
            }
            case Message.InviteDecline m -> m.decline().write(writeHeader(114, m, out));
            case Message.InviteReceipt m ->
                writeEnum(
                        m.status(),
                        writeHeader(41, m, out).writeBytes(m.eventId().toBytes()));
            case Message.ErasureRequest m -> {
                m.eventId().write(writeHeader(60, m, out));
                if (m.effectiveMillis() != null) {
                    out.writeVarint(m.effectiveMillis()).writeSizedBytes(m.encodedEvent());
                }
            }
            case Message.ErasureReceipt m -> {
                ErasureProof proof = m.proof();
                writeHeader(61, m, out)
                        .writeBytes(m.eventId().toBytes())
                        .writeBoolean(m.settled())
                        .writeBoolean(proof != null);
                if (proof != null) {
                    proof.write(out);
                }
            }
            case Message.Pull m -> {
                writeEnum(m.subject(), writeHeader(112, m, out));
                writeEnum(m.step(), out);
                out.writeSizedBytes(m.payload());
            }
            case Message.ServerLog m -> LogCodec.encode(m.body(), out);
            case Message.Archive m -> ArchiveCodec.encode(m, out);
            case Message.Mailbox m -> MailboxCodec.encode(m.body(), out);
            case Message.LinkControl m -> LinkCodec.encode(m.body(), out);
            case Message.ReadReceipts m -> ReceiptCodec.encode(m, out);
            case Message.Reports m -> ReportCodec.encode(m.body(), out);
            case Message.Media m -> MediaCodec.encode(m.body(), out);
            case Message.Relay m -> RelayCodec.encode(m.body(), out);
            case Receipt m ->
                writeHeader(28, m, out)
                        .writeBytes(m.eventId().toBytes())
                        .writeBoolean(m.settled())
                        .writeList(m.tips(), EventId::write);
            case Message.NearMembersQuery m ->
                writeHeader(70, m, out).writeVarint(m.requestId()).writeString(m.userId());
            case HoldersQuery m -> {
                writeHeader(29, m, out)
                        .writeVarint(m.requestId())
                        .writeBytes(m.eventId().toBytes())
                        .writeVarint(m.timeoutMillis());
                if (m.queryId() != 0) {
                    out.writeLong(m.queryId());
                }
            }
        }
        return out.toByteArray();
    }

    /** Throws {@link MalformedDataException} unless {@code frame} starts with a message within the limits. Further bytes are fields of a later version. */
    public static Message decode(byte[] frame) {
        ByteReader in = new ByteReader(frame);
        int type = in.readByte();
        return switch (type) {
            case 0 -> readHello(in);
            case 1 -> new Ping();
            case 2 -> new Pong(in.readBoolean());
            case 3 ->
                new DirectoryDigest(
                        in.readLong(),
                        in.getRemaining() > 0 ? in.readVarint() : 0,
                        in.getRemaining() > 0
                                ? in.readList(DirectoryDigest.BUCKET_COUNT, "bucket count", ByteReader::readInt)
                                : List.of());
            case 4 ->
                new DirectorySummary(
                        in.readList(DirectorySummary.MAX_HASHES, "hash count", ByteReader::readLong),
                        in.getRemaining() > 0 && in.readBoolean(),
                        in.getRemaining() > 0 ? ~in.readLong() : DirectorySummary.ALL_BUCKETS);
            case 5 ->
                new DirectoryRecords(in.readList(
                        DirectoryRecords.MAX_RECORDS,
                        "record count",
                        r -> r.readSizedBytes(DirectoryRecords.MAX_RECORD_BYTES, "record length")));
            case 119 -> new Message.DescriptorQuery(in.readString(Identifiers.MAX_BYTES, "server name"));
            case 6 ->
                new PackChunk(
                        in.readVarint(),
                        in.readVarint(),
                        in.readVarint(PackCodec.MAX_BYTES, "pack length"),
                        in.readVarint(PackCodec.MAX_BYTES, "offset"),
                        in.readSizedBytes(PackChunk.MAX_BYTES, "chunk length"));
            case 7 ->
                new StreamStatus(
                        in.readVarint(),
                        readEnum(Status.values(), in),
                        in.getRemaining() == 0
                                ? List.of()
                                : in.readList(
                                        StreamStatus.MAX_REFERRALS,
                                        "referral count",
                                        r -> r.readString(Identifiers.MAX_BYTES, "server name")));
            case 41 ->
                new Message.InviteReceipt(
                        RoomId.read(in), EventId.read(in), readEnum(Message.InviteStatus.values(), in));
            case 60 -> {
                RoomId roomId = RoomId.read(in);
                EventId eventId = EventId.read(in);
                yield in.getRemaining() > 0
                        ? new Message.ErasureRequest(
                                roomId,
                                eventId,
                                in.readVarlong(),
                                in.readSizedBytes(MAX_ENCODED_EVENT_BYTES, "event length"))
                        : new Message.ErasureRequest(roomId, eventId, null, new byte[0]);
            }
            case 61 ->
                new Message.ErasureReceipt(
                        RoomId.read(in),
                        EventId.read(in),
                        in.readBoolean(),
                        in.readBoolean() ? ErasureProof.read(in) : null);
            case 42, 43, 44, 45, 46, 47, 48, 208, 209 -> new Message.Relay(RelayCodec.decode(type, in));
            case LinkCodec.REPORT, LinkCodec.GRANT, LinkCodec.RECEIPT, LinkCodec.INTERVAL ->
                new Message.LinkControl(LinkCodec.decode(type, in));
            case 71 -> new Message.Busy(in.readVarint(), in.readVarint());
            case 8 -> new Query(in.readVarint(), in.readSizedBytes(Query.MAX_BYTES, "query length"));
            case 9 -> new Response(in.readVarint(), in.readSizedBytes(Response.MAX_BYTES, "response length"));
            case 11 ->
                new Message.RoomDigests(Stream.generate(in::readInt)
                        .limit(Message.RoomDigests.BUCKET_COUNT)
                        .toList());
            case 12 -> {
                byte[] tags = in.readSizedBytes(TransactionTags.MAX_BYTES, "length of tags");
                yield new TransactionTags(readEnum(TagAction.values(), in), tags);
            }
            case 13 -> new RoomListRequest(in.readVarint());
            case 14 ->
                new RoomList(
                        in.readList(RoomList.MAX_ROOMS, "room count", MessageCodec::readListedRoom),
                        in.readVarint(),
                        in.readLong(),
                        in.getRemaining() > 0
                                ? in.readList(RoomList.MAX_ROOMS, "index count", ByteReader::readVarint)
                                : List.of());
            case 15 -> new RoomProofRequest(RoomId.read(in));

            case 16 -> new Link(RoomId.read(in), readEnum(LinkMode.values(), in));
            case 17 -> new Announce(RoomId.read(in), readTips(in), RangeCodec.readChainLengths(in));
            case RangeCodec.REQUEST -> RangeCodec.readRequest(in);
            case RangeCodec.END -> RangeCodec.readEnd(in);
            case 150 ->
                new Message.DirectPack(RoomId.read(in), in.readSizedBytes(Message.DirectPack.MAX_BYTES, "pack length"));
            case 18 ->
                new Presence(RoomId.read(in), in.readList(Presence.MAX_MEMBERS, "member count", ByteReader::readInt));
            case 19 -> readSubscribe(RoomId.read(in), in);
            case 20 -> new Unsubscribe(RoomId.read(in));
            case 30 -> new Backlog(RoomId.read(in), in.readVarint(), in.getRemaining() > 0 && in.readBoolean());
            case 31 ->
                new Credit(
                        RoomId.read(in), in.readVarint(), in.readVarint(), in.getRemaining() > 0 && in.readBoolean());
            case 21 -> new RemovalHint(RoomId.read(in), in.readString(Identifiers.MAX_BYTES, "server name"));
            case 22 -> new HeadsRequest(RoomId.read(in));
            case 23 -> new Heads(RoomId.read(in), readHeads(in), in.getRemaining() > 0 && in.readBoolean());
            case 24 -> new UnknownRoom(RoomId.read(in));
            case 25 ->
                new RoomProof(
                        RoomId.read(in),
                        in.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length"),
                        in.readSizedBytes(MAX_ENCODED_EVENT_BYTES, "event length"),
                        in.readBytes(Ed25519.SIGNATURE_BYTES));
            case 26 -> new Offer(RoomId.read(in), EventId.read(in));
            case 27 -> readInvite(in);
            case 28 -> new Receipt(RoomId.read(in), EventId.read(in), in.readBoolean(), readTips(in));
            case 29 ->
                new HoldersQuery(
                        RoomId.read(in),
                        in.readVarint(),
                        EventId.read(in),
                        in.readVarint(10_000, "timeout"),
                        in.getRemaining() > 0 ? in.readLong() : 0);
            case 70 ->
                new Message.NearMembersQuery(
                        RoomId.read(in), in.readVarint(), in.readString(Identifiers.MAX_BYTES, "user ID length"));
            case 64, 65, 66, 67, 68, 69 -> new Message.Media(MediaCodec.decode(type, in));
            case 220, 221, 222, 223, 224 -> ArchiveCodec.decode(type, in);
            case 88, 89, 90, 91, 92, 93, 94, 95, 96 -> new Message.ServerLog(LogCodec.decode(type, in));
            case 176, 177, 178, 179, 180, 181, 182, 183, 184, 185 -> new Message.Mailbox(MailboxCodec.decode(type, in));
            case ReceiptCodec.DIGEST, ReceiptCodec.INVENTORY, ReceiptCodec.BATCH -> ReceiptCodec.decode(type, in);
            case ReportCodec.SELECTION, ReportCodec.POLL, ReportCodec.OFFER, ReportCodec.REQUEST, ReportCodec.BATCH ->
                ReportCodec.decode(type, in);
            case 112 ->
                new Message.Pull(
                        RoomId.read(in),
                        readEnum(Message.PullSubject.values(), in),
                        readEnum(Message.PullStep.values(), in),
                        in.readSizedBytes(Message.Pull.MAX_BYTES, "payload length"));
            case 113 ->
                new Message.InviteReport(
                        readInvite(in), in.readVarint(), in.readBoolean() ? EventId.read(in) : null, in.readVarint());
            case 114 -> new Message.InviteDecline(RoomId.read(in), Decline.read(in));
            default -> new Unknown(type);
        };
    }

    private static Hello readHello(ByteReader in) {
        List<String> features = in.readList(
                Hello.MAX_FEATURES, "feature count", r -> r.readString(Identifiers.MAX_BYTES, "feature name"));
        String siteName = in.readString(Identifiers.MAX_BYTES, "site name");
        int runId = in.getRemaining() > Integer.BYTES ? in.readInt() : 0;
        return runId != 0
                ? new Hello(features, siteName, new Hello.Run(runId, in.readBoolean()), Release.read(in))
                : new Hello(features, siteName);
    }

    private static ByteWriter writeHeader(int type, RoomMessage message, ByteWriter out) {
        message.roomId().write(out.writeByte(type));
        return out;
    }

    private static void writeInvite(Invite invite, ByteWriter out) {
        out.writeBytes(invite.eventId().toBytes()).writeList(invite.strippedState(), MessageCodec::writeStrippedEvent);
    }

    private static Invite readInvite(ByteReader in) {
        return new Invite(
                RoomId.read(in),
                EventId.read(in),
                in.readList(Invite.MAX_STATE_EVENTS, "stripped event count", MessageCodec::readStrippedEvent));
    }

    private static void writeSubscribe(Subscribe message, ByteWriter out) {
        out.writeVarint(message.streamId()).writeBoolean(message.follow()).writeString(message.joiningUser());
        out.writeList(message.heads(), Head::write);
        ResumePoint point = message.resumePoint();
        out.writeBoolean(point != null);
        if (point != null) {
            out.writeVarint(point.eventCount()).writeVarint(point.length()).writeBytes(point.digest());
        }
        out.writeVarint(message.creditBytes());
        if (message.acceptsLiveGap()) {
            out.writeBoolean(true);
        }
    }

    private static void writeListedRoom(ListedRoom room, ByteWriter out) {
        room.roomId().write(out);
        EventId ownEventId = room.ownEventId();
        out.writeBoolean(ownEventId != null);
        if (ownEventId != null) {
            ownEventId.write(out);
        }
        out.writeList(room.tips(), EventId::write);
    }

    private static ListedRoom readListedRoom(ByteReader in) {
        return new ListedRoom(
                RoomId.read(in),
                in.readBoolean() ? EventId.read(in) : null,
                in.readList(ListedRoom.MAX_TIPS, "tip count", EventId::read));
    }

    private static List<EventId> readTips(ByteReader in) {
        return in.readList(Announce.MAX_TIPS, "tip count", EventId::read);
    }

    private static Subscribe readSubscribe(RoomId roomId, ByteReader in) {
        return new Subscribe(
                roomId,
                in.readVarint(),
                in.readBoolean(),
                in.readString(Identifiers.MAX_BYTES, "user ID length"),
                readHeads(in),
                in.readBoolean()
                        ? new ResumePoint(
                                in.readVarint(Pack.MAX_EVENTS, "event count"),
                                in.readVarint(PackCodec.MAX_BYTES, "resume offset"),
                                in.readBytes(Sha256.BYTES))
                        : null,
                in.readVarint(),
                in.getRemaining() > 0 && in.readBoolean());
    }

    private static List<Head> readHeads(ByteReader in) {
        return in.readList(Head.MAX_COUNT, "head count", Head::read);
    }

    private static void writeStrippedEvent(EventBody body, ByteWriter out) {
        out.writeString(body.sender()).writeString(body.type()).writeString(requireNonNull(body.stateKey()));
        out.writeSizedBytes(body.content());
    }

    private static EventBody readStrippedEvent(ByteReader in) {
        return new EventBody(
                in.readString(Identifiers.MAX_BYTES, "sender length"),
                in.readString(Identifiers.MAX_BYTES, "type length"),
                in.readString(Identifiers.MAX_BYTES, "state key length"),
                in.readSizedBytes(Invite.MAX_CONTENT_BYTES, "content length"));
    }

    @SuppressWarnings("EnumOrdinal") // The wire format fixes the order of these constants.
    static void writeEnum(Enum<?> value, ByteWriter out) {
        out.writeVarint(value.ordinal());
    }

    static <E extends Enum<E>> E readEnum(E[] values, ByteReader in) {
        return values[in.readVarint(values.length - 1, "enumeration value")];
    }
}
