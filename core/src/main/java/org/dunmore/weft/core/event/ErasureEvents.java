package org.dunmore.weft.core.event;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import tools.jackson.databind.node.ObjectNode;

/** The content of an erasure event, which carries {@link ErasureProof}s to the servers that hold their targets. */
public final class ErasureEvents {
    /** This many proofs with certificates fit in one event. */
    public static final int MAX_PROOFS = 32;

    /** The content property that holds the encoded proofs, in base64. */
    private static final String PROOFS = "proofs";

    public record ProofEntry(EventId targetId, ErasureProof proof) {}

    private ErasureEvents() {}

    public static EventBody createBody(Map<EventId, ErasureProof> proofsByTarget) {
        ByteWriter content = writeProofList(
                proofsByTarget.entrySet().stream()
                        .map(entry -> new ProofEntry(entry.getKey(), entry.getValue()))
                        .toList(),
                new ByteWriter());
        return new EventBody(
                "", EventTypes.ERASURE, null, Json.MAPPER.writeValueAsBytes(Map.of(PROOFS, content.toByteArray())));
    }

    public static ByteWriter writeProofList(List<ProofEntry> proofs, ByteWriter out) {
        return out.writeList(proofs, (entry, writer) -> {
            entry.targetId.write(writer);
            entry.proof.write(writer);
        });
    }

    public static List<ProofEntry> readProofList(ByteReader in) {
        return in.readList(
                MAX_PROOFS, "proof count", reader -> new ProofEntry(EventId.read(reader), ErasureProof.read(reader)));
    }

    /** Returns the unverified proofs with their targets. Malformed content has none. */
    public static List<ProofEntry> readProofs(EventBody body) {
        ObjectNode object = Json.parseObject(body.content());
        String text = object == null ? "" : object.path(PROOFS).stringValue("");
        try {
            byte[] bytes = Base64.getDecoder().decode(text);
            if (!Base64.getEncoder().encodeToString(bytes).equals(text)) {
                return List.of();
            }
            ByteReader content = new ByteReader(bytes);
            List<ProofEntry> proofs = readProofList(content);
            content.requireEnd();
            return proofs;
        } catch (MalformedDataException | IllegalArgumentException e) {
            return List.of();
        }
    }
}
