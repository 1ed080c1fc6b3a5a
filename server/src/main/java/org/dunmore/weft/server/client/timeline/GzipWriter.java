package org.dunmore.weft.server.client.timeline;

import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * Frames independently deflated parts as one gzip member (RFC 1952). A part ends on a byte boundary and refers to no
 * other part, so that many responses can share it.
 */
final class GzipWriter {
    private static final byte[] HEADER = {0x1F, (byte) 0x8B, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xFF};
    private static final byte[] EMPTY_FINAL_BLOCK = {1, 0, 0, (byte) 0xFF, (byte) 0xFF};

    /** Below this size a stored block is no larger than a compressed one, and needs no compressor. */
    private static final int MIN_DEFLATED_BYTES = 128;

    private final ByteWriter output = new ByteWriter().writeBytes(HEADER);
    private final CRC32 checksum = new CRC32();
    private int inputLength;

    static byte[] deflatePart(byte[] input, int length) {
        ByteWriter part = new ByteWriter(length / 3 + 16);
        if (length < MIN_DEFLATED_BYTES) {
            part.writeByte(0).writeByte(length).writeByte(0).writeByte(~length).writeByte(0xFF);
            return part.writeBytes(input, 0, length).toByteArray();
        }
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
            deflater.setInput(input, 0, length);
            byte[] buffer = new byte[Math.min(length + 64, 32 << 10)];
            int count;
            do {
                count = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
                part.writeBytes(buffer, 0, count);
            } while (count == buffer.length);
        }
        return part.toByteArray();
    }

    /** Writes the content of {@code input}, and clears it. */
    void drainPart(ByteWriter input) {
        writePart(input.getBuffer(), input.size(), deflatePart(input.getBuffer(), input.size()));
        input.clear();
    }

    /** Writes {@code deflated}, which is the result of {@link #deflatePart} for the same bytes. */
    void writePart(byte[] input, int length, byte[] deflated) {
        checksum.update(input, 0, length);
        inputLength += length;
        output.writeBytes(deflated);
    }

    void writeTrailer() {
        output.writeBytes(EMPTY_FINAL_BLOCK)
                .writeInt(Integer.reverseBytes((int) checksum.getValue()))
                .writeInt(Integer.reverseBytes(inputLength));
    }

    /** Returns the bytes written since the last call. */
    byte[] takeOutput() {
        byte[] bytes = output.toByteArray();
        output.clear();
        return bytes;
    }
}
