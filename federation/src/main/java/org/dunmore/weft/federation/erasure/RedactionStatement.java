package org.dunmore.weft.federation.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerIdentity;

/**
 * What a member tells a server without a joined user of redactions. A word is the first 8 bytes of an event's ID.
 *
 * @param redactedWords the events that a redaction hides
 * @param restoredWords the events of the member's earlier statements whose redactions are canceled
 */
public record RedactionStatement(List<Long> redactedWords, List<Long> restoredWords) {
    static final int MAX_WORD_COUNT = 2048;

    private static final byte[] SIGNATURE_CONTEXT = "weft redaction report v1\0".getBytes(UTF_8);

    /** Skips the signature, because the connection or the bundle has authenticated the member. */
    public static RedactionStatement read(ByteReader in) {
        RedactionStatement statement = new RedactionStatement(
                in.readList(MAX_WORD_COUNT, "redacted count", ByteReader::readLong),
                in.readList(MAX_WORD_COUNT, "restored count", ByteReader::readLong));
        var _ = in.readBytes(Ed25519.SIGNATURE_BYTES);
        return statement;
    }

    /** Release 0.5.0 verifies the signature, and writes the statement into the event that {@code citationHash} names. */
    ByteWriter writeSigned(ServerIdentity signer, byte[] citationHash, ByteWriter out) {
        ByteWriter signedBytes = new ByteWriter().writeBytes(SIGNATURE_CONTEXT).writeBytes(citationHash);
        return writeLists(out)
                .writeBytes(signer.signingKey().sign(writeLists(signedBytes).toByteArray()));
    }

    static ByteWriter writeWords(List<Long> words, ByteWriter out) {
        return out.writeList(words, (word, writer) -> writer.writeLong(word));
    }

    private ByteWriter writeLists(ByteWriter out) {
        return writeWords(restoredWords, writeWords(redactedWords, out));
    }
}
