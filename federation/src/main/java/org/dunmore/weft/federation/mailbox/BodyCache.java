package org.dunmore.weft.federation.mailbox;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.federation.wire.MailboxMessage;

/** The latest bodies that origins have uploaded, so that the batch for a further member of the room needs only the hash. */
final class BodyCache {
    /** A body of this length stands for the one with that SHA-256. */
    static final int HASH_BYTES = 32;

    private static final int MAX_BYTES = 8 << 20;
    private static final int ENTRY_BYTES = 160;

    private final SequencedMap<ByteBuffer, byte[]> bodiesByHash = new LinkedHashMap<>();
    private int byteCount;

    /**
     * Returns the batch with the bodies for its hashes, and records its other bodies. An unknown hash stays, so that the signature
     * fails and the origin sends the body.
     */
    byte[] expandBatch(byte[] bytes) {
        int[] expandedBytes = {bytes.length};
        return Batch.mapBodies(bytes, body -> {
            if (body.length != HASH_BYTES) {
                addBody(body);
                return body;
            }
            byte[] cachedBody = bodiesByHash.getOrDefault(ByteBuffer.wrap(body), body);
            expandedBytes[0] += cachedBody.length;
            if (expandedBytes[0] > MailboxMessage.MAX_SIGNED_BYTES) {
                throw new MalformedDataException(
                        "a batch with its bodies exceeds " + MailboxMessage.MAX_SIGNED_BYTES + " bytes");
            }
            return cachedBody;
        });
    }

    private void addBody(byte[] body) {
        if (bodiesByHash.putLast(ByteBuffer.wrap(Sha256.hash(body)), body) == null) {
            byteCount += ENTRY_BYTES + body.length;
        }
        while (byteCount > MAX_BYTES) {
            byteCount -= ENTRY_BYTES + bodiesByHash.pollFirstEntry().getValue().length;
        }
    }
}
