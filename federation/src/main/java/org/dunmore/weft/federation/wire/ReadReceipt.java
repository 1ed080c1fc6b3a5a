package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;

/**
 * A server's statement of what one of its users has read in a room, or how many of them have read what.
 *
 * @param subject a user ID, the server's own name for counts, or the result of {@link #getSeenSubject}
 * @param generation that of the signing key
 * @param version a higher one replaces a lower; at least the signer's wall-clock time in milliseconds
 */
public record ReadReceipt(String subject, int generation, long version, List<ReadRange> ranges, byte[] signature) {
    public static final int MAX_RANGES = 4;

    private static final String SEEN_PREFIX = "+";
    private static final byte[] SIGNATURE_CONTEXT = "weft read receipt v1\0".getBytes(UTF_8);

    /**
     * The events {@code heads} and their ancestors, which {@code readerCount} users have read. No user is in two ranges.
     *
     * @param coversThreads false if the range omits the replies in threads
     */
    public record ReadRange(int readerCount, boolean coversThreads, List<EventId> heads) {
        public static final int MAX_HEADS = 4;
    }

    public static ReadReceipt signReceipt(
            ServerIdentity identity, RoomId roomId, String subject, long version, List<ReadRange> ranges) {
        int generation = identity.certificate().generation();
        byte[] signedBytes = new ReadReceipt(subject, generation, version, ranges, new byte[0]).getSignedBytes(roomId);
        return new ReadReceipt(
                subject, generation, version, ranges, identity.signingKey().sign(signedBytes));
    }

    public static ReadReceipt read(ByteReader in) {
        return new ReadReceipt(
                in.readString(Identifiers.MAX_BYTES, "subject length"),
                in.readVarint(),
                in.readVarlong(),
                in.readList(
                        MAX_RANGES,
                        "range count",
                        _ -> new ReadRange(
                                in.readVarint(),
                                in.readBoolean(),
                                in.readList(ReadRange.MAX_HEADS, "head count", EventId::read))),
                in.readBytes(Ed25519.SIGNATURE_BYTES));
    }

    public void write(ByteWriter out) {
        writeFields(out).writeBytes(signature);
    }

    public boolean namesUser() {
        return subject.startsWith("@");
    }

    /** Returns the subject of the record of what {@code userId} has seen outside their receipt (docs/spec/receipts.md). */
    public static String getSeenSubject(String userId) {
        return SEEN_PREFIX + userId;
    }

    public static boolean isSeenSubject(String subject) {
        return subject.startsWith(SEEN_PREFIX + "@");
    }

    /** Returns the user ID or the server name in the subject. */
    public String getReaderName() {
        return isSeenSubject(subject) ? subject.substring(SEEN_PREFIX.length()) : subject;
    }

    /** {@link #getReaderName} must be a valid user ID or server name. */
    public String getServerName() {
        return namesUser() || isSeenSubject(subject) ? Identifiers.getServerName(getReaderName()) : subject;
    }

    public boolean isSignedBy(ServerKey key, RoomId roomId) {
        return Ed25519.verifySignature(key, getSignedBytes(roomId), signature);
    }

    private byte[] getSignedBytes(RoomId roomId) {
        ByteWriter out = new ByteWriter().writeBytes(SIGNATURE_CONTEXT);
        roomId.write(out);
        return writeFields(out).toByteArray();
    }

    private ByteWriter writeFields(ByteWriter out) {
        return out.writeString(subject)
                .writeVarint(generation)
                .writeVarint(version)
                .writeList(
                        ranges,
                        (range, _) -> out.writeVarint(range.readerCount)
                                .writeBoolean(range.coversThreads)
                                .writeList(range.heads, EventId::write));
    }
}
