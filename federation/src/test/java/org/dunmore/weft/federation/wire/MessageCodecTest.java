package org.dunmore.weft.federation.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Backlog;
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
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final int ARCHIVE_RESULT_TYPE = 224;
    private static final int UNAVAILABLE_OUTCOME = 4;

    private final Random random = new Random(1);
    private final EventId id = WireSamples.drawId(random);
    private final RoomId room = new RoomId(WireSamples.drawId(random));
    private final byte[] bytes = id.toBytes();
    private final List<Head> heads = List.of(new Head(new ServerKey(bytes), 70_000, id, true));
    private final MediaMessage.Reference file = new MediaMessage.Reference(room, id, MediaId.fromHash(bytes));
    private final List<Message> messages = List.of(
            new Hello(List.of("feature"), "north"),
            new Hello(List.of("feature"), "", new Hello.Run(7, true), new Release(1, 200, 3)),
            new Ping(),
            new Pong(),
            new Message.Busy(3, 70_000),
            new DirectoryDigest(-5, 400),
            new DirectorySummary(List.of(1L, -1L)),
            new DirectorySummary(List.of(1L), true, DirectorySummary.ALL_BUCKETS),
            new DirectorySummary(List.of(1L), false, 2),
            new DirectoryDigest(-5, 400, Collections.nCopies(DirectoryDigest.BUCKET_COUNT, -7)),
            new DirectoryRecords(List.of(bytes)),
            new Message.DescriptorQuery("a.example"),
            new Message.RoomDigests(
                    random.ints(Message.RoomDigests.BUCKET_COUNT).boxed().toList()),
            new PackChunk(1, 2, 40, 8, bytes),
            new StreamStatus(3, Status.FORBIDDEN),
            new StreamStatus(3, Status.UNKNOWN_ROOM, List.of("north.test", "south.test")),
            new Query(4, bytes),
            new Response(4, bytes),
            new Link(room, LinkMode.EAGER),
            new Announce(room, List.of(id)),
            new Presence(room, List.of(-1, 7)),
            new Message.DirectPack(room, bytes),
            new Message.RangeRequest(
                    room,
                    3,
                    Message.RangeAction.REASSIGN,
                    9,
                    List.of(new Message.ChainLength(-1, 7)),
                    List.of(new Message.ChainLength(2, 300))),
            new Message.RangeEnd(3, true, 9, 500, List.of(new Message.ChainLength(-1, 7))),
            new Backlog(room, 200_000),
            new Backlog(room, 200_000, true),
            new Subscribe(room, 5, true, "", heads, null, 0),
            new Subscribe(room, 5, true, "", heads, null, 0, true),
            new Subscribe(room, 5, false, "@a:b", heads, new ResumePoint(9, 16_000, bytes), 400_000),
            new Message.Credit(room, 5, 180_000),
            new Message.Credit(room, 5, 0, true),
            new Unsubscribe(room),
            new HeadsRequest(room),
            new Heads(room, heads),
            new Heads(room, heads, true),
            new UnknownRoom(room),
            new RoomProof(room, bytes, bytes, new byte[64]),
            new RoomListRequest(3),
            new RoomList(
                    List.of(new ListedRoom(room, id, List.of(id)), new ListedRoom(room, null, List.of())),
                    7,
                    1500,
                    List.of(0)),
            new RoomProofRequest(room),
            new TransactionTags(TagAction.RETURN, bytes),
            new Offer(room, id),
            new Invite(room, id, List.of(new EventBody("@a:b", "t", "", bytes))),
            new Message.Mailbox(new MailboxMessage.RecordDigest(-1)),
            new Message.Mailbox(new MailboxMessage.RangeRequest(1, 2, 3)),
            new Message.Mailbox(
                    new MailboxMessage.RangeSummary(1, List.of(-2L), List.of(new MailboxMessage.RecordVersion(3, 4)))),
            new Message.Mailbox(new MailboxMessage.RecordRequest(1, List.of(new MailboxMessage.RecordVersion(3, 4)))),
            new Message.Mailbox(new MailboxMessage.RecordList(1, 2, List.of(bytes))),
            new Message.Mailbox(new MailboxMessage.QueueOffer(new MailboxMessage.QueueId("a", "b"), 1L << 60)),
            new Message.Mailbox(new MailboxMessage.SignedBatch(bytes)),
            new Message.Mailbox(new MailboxMessage.QueueStatus(
                    new MailboxMessage.QueueId("a", "b"), 1L << 60, MailboxMessage.BatchResult.RETRY, 5)),
            new Message.Mailbox(new MailboxMessage.SignedReceipt(bytes)),
            new Message.Mailbox(new MailboxMessage.HomeRequest(true)),
            new Message.ServerLog(new LogMessage.ListLogs()),
            new Message.ServerLog(new LogMessage.LogList(new TreeMap<>(Map.of(1L, -2L)))),
            new Message.ServerLog(
                    new LogMessage.Compare(1, RecordId.HEADER, List.of(new LogMessage.Range(RecordId.END, -3)), 2048)),
            new Message.ServerLog(
                    new LogMessage.Differences(2, RecordId.END, 1, new TreeMap<>(Map.of(RecordId.HEADER, 3L)))),
            new Message.ServerLog(new LogMessage.Fetch(1, List.of(RecordId.FIRST_CHUNK), 2048)),
            new Message.ServerLog(new LogMessage.Records(2, List.of(bytes))),
            new Message.ServerLog(
                    new LogMessage.Write(1, 2, 3, List.of(new LogMessage.Update(RecordId.HEADER, 4, bytes)))),
            new Message.ServerLog(new LogMessage.Written(3)),
            new Message.ServerLog(new LogMessage.Written(3, new LogMessage.Quota(1L << 40, 0))),
            new Message.ServerLog(new LogMessage.LogList(new TreeMap<>(), new LogMessage.Quota(1, 2))),
            new Message.ServerLog(new LogMessage.Drop(1, 3)),
            new Message.Media(new MediaMessage.ManifestRequest(1, file, 8)),
            new Message.Media(new MediaMessage.RangeRequest(2, file, 300_000, 2048)),
            new Message.Media(new MediaMessage.RemovalQuery(3, room, "east.test", 4)),
            new Message.Media(new MediaMessage.PathQuery(4, file, 32)),
            new Message.Media(new MediaMessage.Reply(2, MediaMessage.Status.PENDING, 9, bytes)),
            new Message.Media(new MediaMessage.GrantRevocation(5, file.mediaId())),
            new Message.Archive(1, new ArchiveMessage.StoreChunk(bytes, bytes)),
            new Message.Archive(2, new ArchiveMessage.FetchChunk(bytes)),
            new Message.Archive(3, new ArchiveMessage.CheckChunks(List.of(bytes))),
            new Message.Archive(4, new ArchiveMessage.FetchContents(room, List.of(id))),
            new Message.Archive(300, new ArchiveMessage.Result(ArchiveMessage.Outcome.OK, bytes)),
            new Message.Relay(new RelayMessage.Register()),
            new Message.Relay(new RelayMessage.Watch("east.test")),
            new Message.Relay(new RelayMessage.Unwatch("east.test")),
            new Message.Relay(new RelayMessage.Route("east.test", 600)),
            new Message.Relay(new RelayMessage.Open(2, true, "east.test")),
            new Message.Relay(new RelayMessage.TrunkOpen(2, true, -1, 1)),
            new Message.Relay(new RelayMessage.Data(2, bytes)),
            new Message.Relay(new RelayMessage.Credit(3, 4096)),
            new Message.Relay(new RelayMessage.Close(3)),
            new Message.InviteReceipt(room, id, Message.InviteStatus.INBOX_FULL),
            new Message.InviteReport(new Invite(room, id, List.of()), 7, id, 2),
            new Message.InviteReport(new Invite(room, id, List.of()), Integer.MAX_VALUE, null, 0),
            new Message.InviteDecline(room, new Decline(id, new byte[64], bytes)),
            new Message.Pull(room, Message.PullSubject.PROOFS, Message.PullStep.ANSWER, bytes),
            new Message.ErasureRequest(room, id, 604_800_000L, bytes),
            new Message.ReadReceipts(room, 3, new ReceiptMessage.Digest(-1)),
            new Message.ReadReceipts(
                    room, 3, new ReceiptMessage.Inventory(5, List.of(new ReceiptMessage.Inventory.Entry(-2, 7)))),
            new Message.ReadReceipts(
                    room,
                    3,
                    new ReceiptMessage.Batch(List.of(new ReadReceipt(
                            "@a:b", 1, 7, List.of(new ReadReceipt.ReadRange(1, true, List.of(id))), new byte[64])))),
            new Message.ErasureReceipt(room, id, false, null),
            new Message.ErasureReceipt(room, id, true, new ErasureProof(new byte[64], bytes)),
            new Receipt(room, id, true, List.of(id)),
            new RemovalHint(room, "west.test"),
            new Message.Reports(new ReportMessage.Selection(true)),
            new Message.Reports(new ReportMessage.Poll(Report.Kind.STATUS, List.of(1, -2))),
            new Message.Reports(new ReportMessage.Offer(
                    Report.Kind.USERS, List.of(new Report.Header(new Report.Id(-5, 900), 1, 2, -3, 4)), true)),
            new Message.Reports(new ReportMessage.Request(Report.Kind.USERS, List.of(new Report.Id(-5, 900)))),
            new Message.Reports(new ReportMessage.Batch(
                    Report.Kind.STATUS, List.of(new Report(new Report.Id(5, 0), 1, 2, bytes, new byte[64])))),
            new Message.NearMembersQuery(room, 7, "@ana:a.example"),
            new HoldersQuery(room, 6, id, 500, 7));

    @Test
    void roundTripsEveryMessage() {
        for (Message message : messages) {
            assertThat(MessageCodec.decode(MessageCodec.encode(message)))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        }
    }

    @Test
    void skipsMessagesAndFieldsOfLaterVersions() {
        assertThat(MessageCodec.decode(new byte[] {(byte) 250, 1, 2, 3})).isEqualTo(new Unknown(250));
        for (Message message : messages) {
            byte[] frame = MessageCodec.encode(message);
            assertThat(MessageCodec.decode(Arrays.copyOf(frame, frame.length + 9)))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        }
    }

    @Test
    void mutatedFramesAreRefusedOrCanonical() {
        for (int i = 0; i < 30_000; i++) {
            decodeIsCanonical(WireSamples.mutateBytes(MessageCodec.encode(messages.get(i % messages.size())), random));
        }
    }

    @FuzzTest(maxDuration = "1m")
    void decodeIsCanonical(byte[] frame) {
        try {
            Message message = MessageCodec.decode(frame);
            assertThat(normalizeFrame(frame, message)).startsWith(MessageCodec.encode(message));
        } catch (MalformedDataException refusal) {
            assertThat(refusal).message().isNotEmpty();
        }
    }

    /**
     * Applies the two exceptions to a unique encoding. An archive result's unknown outcome is read as UNAVAILABLE, and a
     * room list of an earlier release ends before its list of indexes, which is then empty.
     */
    private static byte[] normalizeFrame(byte[] frame, Message message) {
        if (message instanceof RoomList list && list.departedIndexes().isEmpty()) {
            return Arrays.copyOf(frame, frame.length + 1);
        }
        byte[] normalized = frame.clone();
        ByteReader reader = new ByteReader(frame);
        if (reader.readByte() == ARCHIVE_RESULT_TYPE) {
            reader.readVarint();
            int outcomeOffset = reader.getOffset();
            normalized[outcomeOffset] = (byte) Math.min(reader.readByte(), UNAVAILABLE_OUTCOME);
        }
        return normalized;
    }
}
