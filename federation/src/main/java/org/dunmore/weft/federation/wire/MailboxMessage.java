package org.dunmore.weft.federation.wire;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Identifiers;

/** A message about device records or to-device batches. docs/spec/mailbox.md defines them. */
public sealed interface MailboxMessage {
    String FEATURE = "mailbox";

    /** The limit on the elements of any list. */
    int MAX_ELEMENT_COUNT = 64;

    /** The limit on a signed record, batch or receipt. */
    int MAX_SIGNED_BYTES = 384 << 10;

    /** The two ends of a queue of batches. A pair has one queue for room events, and one for all else. */
    record QueueId(String origin, String destination, boolean isForRooms) {
        /** No server name starts with it. */
        private static final String ROOMS_PREFIX = "#";

        public QueueId(String origin, String destination) {
            this(origin, destination, false);
        }

        public static QueueId read(ByteReader reader) {
            String origin = reader.readString(Identifiers.MAX_BYTES + ROOMS_PREFIX.length(), "origin length");
            boolean isForRooms = origin.startsWith(ROOMS_PREFIX);
            return new QueueId(
                    isForRooms ? origin.substring(ROOMS_PREFIX.length()) : origin,
                    reader.readString(Identifiers.MAX_BYTES, "destination length"),
                    isForRooms);
        }

        public ByteWriter write(ByteWriter writer) {
            return writer.writeString(isForRooms ? ROOMS_PREFIX + origin : origin)
                    .writeString(destination);
        }
    }

    record RecordVersion(long recordId, long version) {}

    /** A request about records, which has one {@link Reply} with the same ID. */
    sealed interface Request extends MailboxMessage {}

    /** The answer to a {@link Request}. */
    sealed interface Reply extends MailboxMessage {
        int requestId();
    }

    /** The digest of all the sender's records. */
    record RecordDigest(long digest) implements MailboxMessage {}

    /** Asks about the records whose ID starts with the {@code depth} hexadecimal digits of {@code prefix}. */
    record RangeRequest(int requestId, int depth, long prefix) implements Request {}

    /** Has either the digests of the range's 16 parts, or all of its records' versions. */
    record RangeSummary(int requestId, List<Long> digests, List<RecordVersion> versions) implements Reply {}

    /** Asks for the records that are newer than {@code heldVersions}. */
    record RecordRequest(int requestId, List<RecordVersion> heldVersions) implements Request {}

    /** The newer records among the first {@code answeredCount} of a request. */
    record RecordList(int requestId, int answeredCount, List<byte[]> records) implements Reply {}

    /** Asks for the {@link QueueStatus} of the series of {@code position}. */
    record QueueOffer(QueueId queueId, long position) implements MailboxMessage {}

    record SignedBatch(byte[] bytes) implements MailboxMessage {}

    /** Answers each offer and batch. The sender needs no batch of the series of {@code position} up to {@code heldPosition}. */
    record QueueStatus(QueueId queueId, long position, BatchResult result, long heldPosition)
            implements MailboxMessage {}

    record SignedReceipt(byte[] bytes) implements MailboxMessage {}

    /** A camp asks a home for its batches, for the rest of the connection. The second home sends only what the first does not. */
    record HomeRequest(boolean isFirstHome) implements MailboxMessage {
        /** It also covers the queues of room batches. */
        public static final String FEATURE = "homes";
    }

    /** The ordinals are sent. */
    enum BatchResult {
        STORED,
        /** The receiver lacks the batch's predecessor, or cannot verify or decrypt it. */
        UNUSABLE,
        /** The receiver has no space, limits the origin's rate, or is recovering its accounts. */
        RETRY,
        /** The destination has lost acknowledged batches, which the origin must send first. */
        REPEAT
    }
}
