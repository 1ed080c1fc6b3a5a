package org.dunmore.weft.core.event;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * What stands in for erased content, besides its {@linkplain Remnants remnant}.
 *
 * @param contentHash the SHA-256 of the erased content, which the event's ID covers
 * @param proof null if an operator erased the content without the origin
 */
public record Erasure(byte[] contentHash, @Nullable ErasureProof proof) {
    public static Erasure read(ByteReader reader) {
        return new Erasure(reader.readBytes(Sha256.BYTES), reader.readBoolean() ? ErasureProof.read(reader) : null);
    }

    public void write(ByteWriter writer) {
        writer.writeBytes(contentHash).writeBoolean(proof != null);
        if (proof != null) {
            proof.write(writer);
        }
    }
}
