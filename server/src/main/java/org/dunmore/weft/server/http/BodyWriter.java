package org.dunmore.weft.server.http;

import org.dunmore.weft.core.codec.ByteWriter;

/**
 * Joins parts of one {@link ContentCoding} into a response body. Decoding may yield spaces between two parts, so a body
 * of several parts must be JSON that is divided between tokens.
 */
public sealed class BodyWriter permits GzipWriter, ZstdWriter {
    /** Exceeds the header and the trailer together, and what separates two parts. */
    public static final int MAX_FRAMING_BYTES = 32;

    final ByteWriter output;
    private final ContentCoding coding;

    BodyWriter(ContentCoding coding, int capacityBytes) {
        this.coding = coding;
        output = new ByteWriter(capacityBytes);
    }

    /** Writes the content of {@code input} as one part, and clears {@code input}. */
    public final void drainPart(ByteWriter input) {
        writePart(coding.encodePart(input));
        input.clear();
    }

    /** Writes {@code part}, which must have this writer's coding. */
    public void writePart(BodyPart part) {
        output.writeBytes(part.bytes());
    }

    public void writeTrailer() {}

    /** Returns the bytes written since the last call. */
    public final byte[] takeOutput() {
        byte[] bytes = output.toByteArray();
        output.clear();
        return bytes;
    }
}
