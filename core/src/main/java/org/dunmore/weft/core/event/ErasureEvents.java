package org.dunmore.weft.core.event;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;

/** The content of an erasure event, which carries {@link ErasureProof}s to the servers that hold their targets. */
public final class ErasureEvents {
    /** This many proofs with certificates fit in one event. */
    public static final int MAX_PROOFS = 32;

    private ErasureEvents() {}

    public static EventBody createBody(Map<EventId, ErasureProof> proofsByTarget) {
        ByteWriter content = new ByteWriter().writeList(proofsByTarget.entrySet(), (entry, writer) -> {
            entry.getKey().write(writer);
            entry.getValue().write(writer);
        });
        return new EventBody("", EventTypes.ERASURE, null, content.toByteArray());
    }

    /** Returns the unverified proofs with their targets. Malformed content has none. */
    public static List<Map.Entry<EventId, ErasureProof>> readProofs(EventBody body) {
        try {
            ByteReader content = new ByteReader(body.content());
            List<Map.Entry<EventId, ErasureProof>> proofs = content.readList(
                    MAX_PROOFS, "proof count", reader -> Map.entry(EventId.read(reader), ErasureProof.read(reader)));
            content.requireEnd();
            return proofs;
        } catch (MalformedDataException e) {
            return List.of();
        }
    }
}
