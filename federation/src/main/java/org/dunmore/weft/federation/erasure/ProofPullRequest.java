package org.dunmore.weft.federation.erasure;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;

/**
 * The payload of a request for proofs (docs/spec/erasure.md).
 *
 * @param headWords the first 8 bytes of the ID of each branch's head in the requester's copy
 */
record ProofPullRequest(List<Long> headWords, Cursor cursor) {
    static final int MAX_HEAD_COUNT = 2048;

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

    static ProofPullRequest read(ByteReader in) {
        return new ProofPullRequest(in.readList(MAX_HEAD_COUNT, "head count", ByteReader::readLong), Cursor.read(in));
    }

    byte[] encodePayload() {
        return cursor.write(new ByteWriter().writeList(headWords, (word, out) -> out.writeLong(word)))
                .toByteArray();
    }

    long computeHash() {
        return ByteReader.getLong(Sha256.hash(encodePayload()), 0);
    }
}
