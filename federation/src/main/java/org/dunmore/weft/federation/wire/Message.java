package org.dunmore.weft.federation.wire;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.jspecify.annotations.Nullable;

/** One frame between two servers. docs/spec/protocol.md defines each; {@link MessageCodec} holds the encodings. */
public sealed interface Message {
    /** A message about one room. */
    sealed interface RoomMessage extends Message {
        RoomId roomId();
    }

    /**
     * The first message on a connection, repeated when it changes.
     *
     * @param features the optional protocol features that the sender implements
     * @param siteName the name of a server that identifies the sender's site; empty if the sender has a site label
     * @param release null from a release before 0.4.0
     */
    record Hello(
            List<String> features,
            String siteName,
            Run run,
            @Nullable Release release) implements Message {
        /**
         * The sender's process.
         *
         * @param id differs after each start; 0 from a release that names no run
         * @param isRecipientDuplicated whether the sender has recently met two processes with the recipient's key
         */
        public record Run(int id, boolean isRecipientDuplicated) {
            public static final Run UNNAMED = new Run(0, false);
        }

        public Hello(List<String> features, String siteName) {
            this(features, siteName, Run.UNNAMED, null);
        }

        public static final int MAX_FEATURES = 256;
    }

    /** A message of a later version, which is skipped. */
    record Unknown(int type) implements Message {}

    /** The answer to a message about one event. */
    sealed interface Answer extends RoomMessage {
        EventId eventId();
    }

    /** Asks for an immediate {@link Pong}. */
    record Ping() implements Message {}

    /**
     * Shows that the sender is alive. The only message that needs no response.
     *
     * @param immediate whether it answers a {@link Ping} without delay, and so measures the round trip
     */
    record Pong(boolean immediate) implements Message {
        public Pong() {
            this(false);
        }
    }

    /**
     * The XOR of the hashes of the sender's directory records. A difference is answered by a summary.
     *
     * @param bucketDigests empty, or {@link #BUCKET_COUNT} digests of parts of the directory
     */
    record DirectoryDigest(long digest, int recordCount, List<Integer> bucketDigests) implements Message {
        public static final String BUCKETS_FEATURE = "buckets";
        public static final int BUCKET_COUNT = Long.SIZE;

        public DirectoryDigest(long digest, int recordCount) {
            this(digest, recordCount, List.of());
        }
    }

    /**
     * The hashes of the sender's directory records in the buckets of {@code bucketMask}. Answered by the records that it lacks there.
     *
     * @param limited whether a receiver that has many more records answers with its digest instead
     */
    record DirectorySummary(List<Long> hashes, boolean limited, long bucketMask) implements Message {
        public static final int MAX_HASHES = 32_768;
        public static final long ALL_BUCKETS = -1;

        public DirectorySummary(List<Long> hashes) {
            this(hashes, false, ALL_BUCKETS);
        }
    }

    /** For each bucket of room IDs, a digest of the tips of the silent rooms that the sender regards as shared. */
    record RoomDigests(List<Integer> digests) implements Message {
        public static final String FEATURE = "room-digests";
        public static final int BUCKET_COUNT = 16;
    }

    /** Asks for one descriptor, which is sent in {@link DirectoryRecords} if it is known. Needs {@link DirectoryDigest#BUCKETS_FEATURE}. */
    record DescriptorQuery(String serverName) implements Message {}

    /** Encoded descriptors and revocations. */
    record DirectoryRecords(List<byte[]> records) implements Message {
        public static final int MAX_RECORDS = 128;
        public static final int MAX_RECORD_BYTES = 4000;
    }

    /** How closely the sender asks to be linked in a room. The link's mode is the higher of the two sides' requests. */
    record Link(RoomId roomId, LinkMode mode) implements RoomMessage {}

    /** Link modes in ascending order. */
    enum LinkMode {
        /** Both sides announce their tips rarely. */
        NONE,
        /** Both sides announce their tips promptly. */
        LAZY,
        /** Both sides subscribe to each other. */
        EAGER
    }

    /**
     * Some or all of the sender's tips, possibly as short IDs.
     *
     * @param chainLengths empty unless the sender's log has grown by a large gap since its last announcement
     */
    record Announce(RoomId roomId, List<EventId> tips, List<ChainLength> chainLengths) implements RoomMessage {
        public static final int MAX_TIPS = 256;
        public static final int MAX_CHAIN_LENGTHS = 2048;

        public Announce(RoomId roomId, List<EventId> tips) {
            this(roomId, tips, List.of());
        }
    }

    /** The sequence of the latest event of the origin whose key starts with the four bytes {@code keyPrefix}. */
    record ChainLength(int keyPrefix, int length) {}

    /** The sender's latest events, as one encoded pack outside any stream. The receiver may drop it. */
    @SuppressWarnings("ArrayRecordComponent")
    record DirectPack(RoomId roomId, byte[] pack) implements RoomMessage {
        public static final String FEATURE = "direct-packs";
        public static final int MAX_EVENTS = 512;
        public static final int MAX_BYTES = 32_000;
    }

    /** The members that the sender reaches other than through the receiver, as 32-bit name hashes. */
    record Presence(RoomId roomId, List<Integer> memberHashes) implements RoomMessage {
        public static final int MAX_MEMBERS = 8192;
    }

    /**
     * The number of events that the sender will hold after a large gap that it receives other than from the receiver; 0
     * without such a gap. It stands until the next.
     *
     * @param slowLink whether each pack of that gap takes seconds to cross a link between sites
     */
    record Backlog(RoomId roomId, int expectedLength, boolean slowLink) implements RoomMessage {
        public Backlog(RoomId roomId, int expectedLength) {
            this(roomId, expectedLength, false);
        }
    }

    /**
     * Opens a stream of the events that {@code heads} do not cover, and replaces any earlier stream of the room.
     *
     * @param follow whether the stream stays open for new events
     * @param joiningUser a user of the sender who is about to join; empty if the sender is a member
     * @param creditBytes the initial credit. The source starts a pack only while it has sent fewer bytes than the credit.
     * @param acceptsLiveGap whether packs before {@link Status#CAUGHT_UP} may have the encoding of {@link LivePackCodec}
     */
    record Subscribe(
            RoomId roomId,
            int streamId,
            boolean follow,
            String joiningUser,
            List<Head> heads,
            @Nullable ResumePoint resumePoint,
            int creditBytes,
            boolean acceptsLiveGap)
            implements RoomMessage {
        public Subscribe(
                RoomId roomId,
                int streamId,
                boolean follow,
                String joiningUser,
                List<Head> heads,
                @Nullable ResumePoint resumePoint,
                int creditBytes) {
            this(roomId, streamId, follow, joiningUser, heads, resumePoint, creditBytes, false);
        }
    }

    /**
     * Says that the sender's own limits delay its responses for up to {@code delayMillis}.
     *
     * @param streamId the delayed stream, or {@link #ALL_STREAMS}
     */
    record Busy(int streamId, int delayMillis) implements Message {
        public static final int ALL_STREAMS = 0;
    }

    /** Adds to the credit of a stream. {@code acceptsModel} permits modeled packs until its backlog ends. */
    record Credit(RoomId roomId, int streamId, int byteCount, boolean acceptsModel) implements RoomMessage {
        public Credit(RoomId roomId, int streamId, int byteCount) {
            this(roomId, streamId, byteCount, false);
        }
    }

    /** The first {@code length} bytes of a pack of {@code eventCount} events that the subscriber already has. */
    record ResumePoint(int eventCount, int length, byte[] digest) {
        public boolean isPrefixOf(byte[] pack) {
            return length < pack.length && Arrays.equals(Sha256.hash(pack, 0, length), digest);
        }
    }

    record Unsubscribe(RoomId roomId) implements RoomMessage {}

    /**
     * Divides the backlog of a stream into ranges, so that several sources can share a gap.
     *
     * @param eventCount the size of a {@link RangeAction#NEXT} range, which ends at the source's next cut point
     * @param start the events that the sender holds or has assigned to a source
     * @param end the events that a {@link RangeAction#REASSIGN} range must reach; otherwise empty
     */
    record RangeRequest(
            RoomId roomId,
            int streamId,
            RangeAction action,
            int eventCount,
            List<ChainLength> start,
            List<ChainLength> end)
            implements RoomMessage {
        public static final String FEATURE = "ranges";
        public static final int MAX_EVENTS = 65_536;
    }

    /** What a {@link RangeRequest} asks for. A {@link RangeEnd} answers the first two. */
    enum RangeAction {
        /** The next events of the source's log after {@code start}. */
        NEXT,
        /** The events from {@code start} to {@code end}, ahead of the other ranges, because another source is late. */
        REASSIGN,
        /** Drops the unsent ranges. Only live events follow. */
        PAUSE,
        /** All events after {@code start}, without further requests. */
        FOLLOW
    }

    /**
     * Precedes the packs of a range.
     *
     * @param isResponse false if no request has caused it, and it only reports a new backlog
     * @param unsentCount the events of all ranges whose packs have not begun
     * @param backlogCount the events that the sender holds beyond those ranges
     * @param end the length after the range of each chain that is then longer than in the request's {@code start}
     */
    record RangeEnd(int streamId, boolean isResponse, int unsentCount, int backlogCount, List<ChainLength> end)
            implements Message {}

    /**
     * A part of a pack.
     *
     * @param backlogCount the events that wait in the stream after this pack
     */
    record PackChunk(int streamId, int backlogCount, int packLength, int offset, byte[] bytes) implements Message {
        /** Fits one TLS record. */
        public static final int MAX_BYTES = 16_000;
        /** A peer without {@link LinkMessage#FEATURE} accepts a shorter chunk only as the last of its pack. */
        public static final int MIN_BYTES = 4000;

        /** The same limit for a peer with that feature. */
        public static final int MIN_GRANTED_BYTES = 1000;
    }

    /**
     * The state of a stream.
     *
     * @param referrals the servers to ask for a join that the sender cannot decide, because it has left the room
     */
    record StreamStatus(int streamId, Status status, List<String> referrals) implements Message {
        public static final int MAX_REFERRALS = 8;

        public StreamStatus(int streamId, Status status) {
            this(streamId, status, List.of());
        }
    }

    /** Every status but {@link #CAUGHT_UP} on a following stream ends the stream. */
    enum Status {
        CAUGHT_UP,
        /** A head contradicts the sender's chain, so the subscriber must locate the fork. */
        DIVERGED,
        FORBIDDEN,
        UNKNOWN_ROOM
    }

    record HeadsRequest(RoomId roomId) implements RoomMessage {}

    /** {@code hasRecoveredOwnEvents} says whether the sender has imported events of its own in this room since its start */
    record Heads(RoomId roomId, List<Head> heads, boolean hasRecoveredOwnEvents) implements RoomMessage {
        public Heads(RoomId roomId, List<Head> heads) {
            this(roomId, heads, false);
        }
    }

    /** Answers a message about a room of which the sender holds nothing. */
    record UnknownRoom(RoomId roomId) implements RoomMessage {}

    /** A message of the comparison that follows a start. */
    sealed interface RecoveryMessage extends Message {}

    /**
     * Asks for a page of the rooms in which the sender is or was joined.
     *
     * @param cursor 0, or the {@code nextCursor} of the previous page
     */
    record RoomListRequest(int cursor) implements RecoveryMessage {}

    /**
     * Answers a {@link RoomListRequest}.
     *
     * @param nextCursor 0 on the last page. Every other page is full.
     * @param knownForMillis how long the sender has known of the receiver; very large if since before its own start, or {@link #DIRECTORY_LOST}
     * @param departedIndexes the entries of {@code rooms} that the sender has left, so that its copies may be outdated
     */
    record RoomList(List<ListedRoom> rooms, int nextCursor, long knownForMillis, List<Integer> departedIndexes)
            implements RecoveryMessage {
        /** The sender has lost its directory, so it may lack servers that know the receiver. */
        public static final long DIRECTORY_LOST = -1;

        public static final int MAX_ROOMS = 256;
    }

    /**
     * What the receiver of a {@link RoomList} should hold of one room.
     *
     * @param ownEventId the receiver's latest event; null if it is no longer joined
     * @param tips the sender's newest other tips, or the receiver's removal
     */
    record ListedRoom(RoomId roomId, @Nullable EventId ownEventId, List<EventId> tips) {
        public static final int MAX_TIPS = 4;
    }

    /** Opaque tags from which a server rebuilds its transaction IDs after a loss of its disk. */
    record TransactionTags(TagAction action, byte[] tags) implements RecoveryMessage {
        public static final int TAG_BYTES = 16;
        public static final int MAX_BYTES = 128 << 10;
    }

    /** The owner of tags sends the first two, and their holder answers {@link #REQUEST} with the third. */
    enum TagAction {
        STORE,
        REQUEST,
        RETURN
    }

    record RoomProofRequest(RoomId roomId) implements RecoveryMessage {}

    /** An event that the receiver once signed, which shows a server with an empty disk that the room is its own. */
    record RoomProof(RoomId roomId, byte[] certificate, byte[] encodedEvent, byte[] signature)
            implements RoomMessage, RecoveryMessage {}

    /** Asks the receiver to fetch an event from the sender, which need not be a member. */
    record Offer(RoomId roomId, EventId eventId) implements RoomMessage {}

    /** A message that an {@link InviteReceipt} answers. */
    sealed interface InviteMessage extends RoomMessage {
        EventId getInviteId();
    }

    /** A message that adds to an {@link Invite}. */
    sealed interface InviteEnvelope extends InviteMessage {
        Invite invite();

        @Override
        default RoomId roomId() {
            return invite().roomId();
        }

        @Override
        default EventId getInviteId() {
            return invite().eventId();
        }
    }

    /**
     * What the sender's copy of a room says about an invite. It stands until the sender's next report.
     *
     * @param version the number of state events in that copy, or the greatest integer if the invite was declined
     * @param currentId the invite that the state has for the user, or null if {@code invite} has ended
     * @param redactionCount how often text that the invite carries has been redacted
     */
    record InviteReport(
            Invite invite, int version, @Nullable EventId currentId, int redactionCount) implements InviteEnvelope {
        public static final String FEATURE = "invite-reports";
    }

    /** Asks a server that holds the room to publish {@code decline}. */
    record InviteDecline(RoomId roomId, Decline decline) implements InviteMessage {
        public static final String FEATURE = "declines";

        @Override
        public EventId getInviteId() {
            return decline.inviteId();
        }
    }

    /** The description of an invite in a report, or in a row of data format 6. The last element of {@code strippedState} is the member event. */
    record Invite(RoomId roomId, EventId eventId, List<EventBody> strippedState) implements InviteMessage {
        public static final int MAX_STATE_EVENTS = 12;
        public static final int MAX_CONTENT_BYTES = 4096;

        @Override
        public EventId getInviteId() {
            return eventId;
        }
    }

    /**
     * Answers an {@link Offer}.
     *
     * @param settled whether the message need not be repeated
     * @param tips empty; earlier releases list their tips, which no release reads
     */
    record Receipt(RoomId roomId, EventId eventId, boolean settled, List<EventId> tips) implements Answer {}

    /** Answers an {@link InviteMessage}, once its effect is durable. */
    record InviteReceipt(RoomId roomId, EventId eventId, InviteStatus status) implements Answer {}

    /**
     * Asks a server that has left the room to consent to the erasure of its event {@code eventId}.
     *
     * @param effectiveMillis the sender's running time since the redaction took effect. Null from an earlier release
     * @param encodedEvent the event's canonical encoding, which proves its room. Empty from an earlier release
     */
    record ErasureRequest(
            RoomId roomId, EventId eventId, @Nullable Long effectiveMillis, byte[] encodedEvent)
            implements RoomMessage {}

    /** Answers an {@link ErasureRequest}. A null {@code proof} is a refusal, which is final only if {@code settled}. */
    record ErasureReceipt(
            RoomId roomId,
            EventId eventId,
            boolean settled,
            @Nullable ErasureProof proof) implements Answer {}

    /** One step of the exchange in which a server asks for state of rooms that it does not follow. */
    record Pull(RoomId roomId, PullSubject subject, PullStep step, byte[] payload) implements Answer {
        public static final String FEATURE = "pulls";
        public static final String EXPIRY_FEATURE = "expiry";
        public static final String REDACTIONS_FEATURE = "redaction-reports";
        public static final int MAX_BYTES = 448 << 10;

        @Override
        public EventId eventId() {
            return roomId.createEventId();
        }
    }

    /** Selects the format of the payloads of a {@link Pull}. */
    enum PullSubject {
        INVITES,
        PROOFS,
        BANS,
        EXPIRY,
        REDACTIONS;

        /** Returns the feature without which a peer cannot decode the subject. */
        public String getFeature() {
            return switch (this) {
                case INVITES, PROOFS, BANS -> Pull.FEATURE;
                case EXPIRY -> Pull.EXPIRY_FEATURE;
                case REDACTIONS -> Pull.REDACTIONS_FEATURE;
            };
        }
    }

    enum PullStep {
        /** The sender's answer may have changed. */
        NOTICE,
        NOTICE_RECEIPT,
        REQUEST,
        ANSWER,
        /** The sender cannot answer yet, so the request must be repeated. */
        RETRY
    }

    /** What became of an invite at its user's server. */
    enum InviteStatus {
        /** The user has the invite, or has answered it. */
        STORED,
        /** The invite is stored, and the user has no account yet. */
        UNKNOWN_USER,
        /** The invite is not stored, and should be sent again. */
        INBOX_FULL,
        /** The invite is not stored, and should not be sent again. */
        DROPPED,
        /** Confirms a withdrawal. */
        WITHDRAWN
    }

    /** Says that the receiver is not in the room, by an event of {@code writerName} that the sender cannot prove. */
    record RemovalHint(RoomId roomId, String writerName) implements RoomMessage {}

    /**
     * Asks which servers behind a link hold an event. Answered by a {@link Response} with their name hashes.
     *
     * @param queryId the same on every hop, or 0 if the sender states none
     */
    record HoldersQuery(RoomId roomId, int requestId, EventId eventId, int timeoutMillis, long queryId)
            implements RoomMessage {}

    /** Asks, for a user who is about to join, which members are in the sender's site. Answered by a {@link Response}. */
    record NearMembersQuery(RoomId roomId, int requestId, String userId) implements RoomMessage {}

    /** A request for a part of a file, or its reply. */
    record Media(MediaMessage body) implements Message {}

    record ServerLog(LogMessage body) implements Message {}

    /** A message about device records or to-device batches. */
    record Mailbox(MailboxMessage body) implements Message {}

    /** A message about the status reports and user lists of all servers. */
    record Reports(ReportMessage body) implements Message {}

    /** A request about evicted history, or the result of the one with {@code requestId}. */
    record Archive(int requestId, ArchiveMessage body) implements Message {}

    record LinkControl(LinkMessage body) implements Message {}

    /** {@code shareCount} is the number of peers that share the budget for receipts on the sender's uplink. */
    record ReadReceipts(RoomId roomId, int shareCount, ReceiptMessage body) implements Message {}

    /** A message that sets up or carries a relayed connection. */
    record Relay(RelayMessage body) implements Message {}

    /** An opaque request of the client API. */
    record Query(int requestId, byte[] payload) implements Message {
        public static final int MAX_BYTES = 4096;
    }

    record Response(int requestId, byte[] payload) implements Message {
        public static final int MAX_BYTES = 256 * 1024;
    }
}
