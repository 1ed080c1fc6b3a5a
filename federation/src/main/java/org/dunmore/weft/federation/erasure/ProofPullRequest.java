package org.dunmore.weft.federation.erasure;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;

/**
 * The payload of a request for proofs (docs/spec/erasure.md).
 *
 * @param headWords the first 8 bytes of the ID of each branch's head in the requester's copy
 * @param userHashes the {@link #hashUser} of each user on whose rights the requester's waiting redactions may depend, or empty for all users
 */
record ProofPullRequest(List<Long> headWords, Cursor cursor, List<Long> userHashes) {
    static final int MAX_HEAD_COUNT = 2048;
    static final int MAX_USER_COUNT = 256;

    /**
     * How far a requester has read one source's erasure events.
     *
     * @param checksum covers the source's event before {@code position}, the requester's heads, and which of them the source held
     */
    record Cursor(int position, long checksum) {
        static final Cursor START = new Cursor(0, 0);

        static Cursor read(ByteReader in) {
            return new Cursor(in.readVarint(), in.readLong());
        }

        ByteWriter write(ByteWriter out) {
            return out.writeVarint(position).writeLong(checksum);
        }
    }

    /** Each origin's latest branch comes first, so that one origin's forks displace no other's head. */
    static List<Long> listHeadWords(Room room) {
        List<Origin> origins = room.getChains().getOrigins();
        return Stream.concat(
                        origins.stream().map(Origin::getLatestBranch),
                        origins.stream().flatMap(origin -> origin.getBranches().stream()))
                .distinct()
                .limit(MAX_HEAD_COUNT)
                .map(branch -> branch.getHeadId().getLeadingWord())
                .toList();
    }

    /** Returns the position of the event whose ID starts with {@code leadingWord}, or -1. */
    static int findPosition(Room room, long leadingWord) {
        int position = room.findPositionByPrefix(leadingWord >>> (Long.SIZE - EventId.PREFIX_BITS));
        return position >= 0 && room.getEvent(position).getId().getLeadingWord() == leadingWord ? position : -1;
    }

    static ProofPullRequest read(ByteReader in) {
        return new ProofPullRequest(
                in.readList(MAX_HEAD_COUNT, "head count", ByteReader::readLong),
                Cursor.read(in),
                in.getRemaining() == 0 ? List.of() : in.readList(MAX_USER_COUNT, "user count", ByteReader::readLong));
    }

    static long hashUser(String userId) {
        return ByteReader.getLong(Sha256.hash(userId.getBytes(StandardCharsets.UTF_8)), 0);
    }

    boolean mayDependOnUser(String userId) {
        return userHashes.isEmpty() || userHashes.contains(hashUser(userId));
    }

    byte[] encodePayload() {
        ByteWriter payload = writeHeadsAndCursor();
        return (userHashes.isEmpty() ? payload : payload.writeList(userHashes, (hash, out) -> out.writeLong(hash)))
                .toByteArray();
    }

    private ByteWriter writeHeadsAndCursor() {
        return cursor.write(new ByteWriter().writeList(headWords, (word, out) -> out.writeLong(word)));
    }

    /** Omits {@link #userHashes}, which release 0.4.0 does not read. */
    long computeHash() {
        return ByteReader.getLong(Sha256.hash(writeHeadsAndCursor().toByteArray()), 0);
    }
}
