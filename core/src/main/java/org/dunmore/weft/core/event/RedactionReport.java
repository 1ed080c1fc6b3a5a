package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of an erasure event with which a server without a joined user records what a moderator's server has told it of
 * redactions that it may not read (docs/spec/erasure.md).
 *
 * @param moderatorId a user of the signer who may redact
 * @param keyEventId an event whose origin key has signed {@code statement}
 */
public record RedactionReport(String moderatorId, EventId keyEventId, Statement statement) {
    /** Two full lists fit in one event. */
    public static final int MAX_WORD_COUNT = 2048;

    private static final byte[] SIGNATURE_CONTEXT = "weft redaction report v1\0".getBytes(UTF_8);

    /** The content property that holds an encoded report, in base64. */
    private static final String PROPERTY = "redactions";

    /**
     * A signer's statement for the one event that cites certain events. A word is the first 8 bytes of an event's ID.
     *
     * @param redactedWords the events that a redaction hides
     * @param restoredWords the events of the signer's earlier statements whose redactions are canceled
     */
    public record Statement(List<Long> redactedWords, List<Long> restoredWords, byte[] signature) {
        public static Statement signStatement(
                ServerIdentity signer, byte[] citationHash, List<Long> redactedWords, List<Long> restoredWords) {
            return new Statement(
                    redactedWords,
                    restoredWords,
                    signer.signingKey().sign(getSignedBytes(citationHash, redactedWords, restoredWords)));
        }

        public static Statement read(ByteReader in) {
            return new Statement(
                    in.readList(MAX_WORD_COUNT, "redacted count", ByteReader::readLong),
                    in.readList(MAX_WORD_COUNT, "restored count", ByteReader::readLong),
                    in.readBytes(Ed25519.SIGNATURE_BYTES));
        }

        public ByteWriter write(ByteWriter out) {
            return writeWords(restoredWords, writeWords(redactedWords, out)).writeBytes(signature);
        }

        public boolean isSignedBy(ServerKey key, byte[] citationHash) {
            return Ed25519.verifySignature(key, getSignedBytes(citationHash, redactedWords, restoredWords), signature);
        }

        private static byte[] getSignedBytes(byte[] citationHash, List<Long> redactedWords, List<Long> restoredWords) {
            ByteWriter out = new ByteWriter().writeBytes(SIGNATURE_CONTEXT).writeBytes(citationHash);
            return writeWords(restoredWords, writeWords(redactedWords, out)).toByteArray();
        }
    }

    public static ByteWriter writeWords(List<Long> words, ByteWriter out) {
        return out.writeList(words, (word, writer) -> writer.writeLong(word));
    }

    /** Returns the hash that binds a statement to the event of {@code roomId} that cites {@code citedIds}. */
    public static byte[] hashCitations(RoomId roomId, Stream<EventId> citedIds) {
        ByteWriter out = new ByteWriter();
        roomId.write(out);
        citedIds.distinct().sorted().forEach(id -> id.write(out));
        return Sha256.hash(out.toByteArray());
    }

    /** Returns the unverified report in the erasure event {@code body}. Malformed content has none. */
    public static @Nullable RedactionReport parseBody(EventBody body) {
        ObjectNode content = Json.parseObject(body.content());
        if (content == null || !content.has(PROPERTY)) {
            return null;
        }
        try {
            ByteReader in = new ByteReader(
                    Base64.getDecoder().decode(content.get(PROPERTY).stringValue("")));
            return new RedactionReport(
                    in.readString(Identifiers.MAX_BYTES, "user ID length"), EventId.read(in), Statement.read(in));
        } catch (MalformedDataException | IllegalArgumentException _) {
            return null;
        }
    }

    public EventBody createBody() {
        ByteWriter out = new ByteWriter().writeString(moderatorId);
        keyEventId.write(out);
        return new EventBody(
                "",
                EventTypes.ERASURE,
                null,
                Json.MAPPER.writeValueAsBytes(
                        Map.of(PROPERTY, statement.write(out).toByteArray())));
    }
}
