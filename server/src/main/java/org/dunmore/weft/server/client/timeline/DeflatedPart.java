package org.dunmore.weft.server.client.timeline;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * Deflate blocks that end on a byte boundary and refer to no other part, so that many responses can share them.
 *
 * @param checksum the CRC-32 of the input
 */
record DeflatedPart(byte[] bytes, int inputLength, int checksum) {
    /** Below this size a stored block is no larger than a compressed one, and needs no compressor. */
    private static final int MIN_DEFLATED_BYTES = 128;

    /** A new compressor allocates and clears 256 KiB. */
    private static final ThreadLocal<Deflater> DEFLATER =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, true));

    static DeflatedPart deflateInput(ByteWriter input) {
        int length = input.size();
        CRC32 checksum = new CRC32();
        checksum.update(input.getBuffer(), 0, length);
        return new DeflatedPart(encodeBlocks(input.getBuffer(), length), length, (int) checksum.getValue());
    }

    byte[] inflateInput() {
        try (Inflater inflater = new Inflater(true)) {
            byte[] input = new byte[inputLength];
            new InflaterInputStream(new ByteArrayInputStream(bytes), inflater, bytes.length)
                    .readNBytes(input, 0, inputLength);
            return input;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] encodeBlocks(byte[] input, int length) {
        ByteWriter part = new ByteWriter(0);
        if (length < MIN_DEFLATED_BYTES) {
            part.writeByte(0).writeByte(length).writeByte(0).writeByte(~length).writeByte(0xFF);
            return part.writeBytes(input, 0, length).toByteArray();
        }
        Deflater deflater = DEFLATER.get();
        deflater.reset();
        deflater.setInput(input, 0, length);
        byte[] buffer = new byte[Math.min(length + 64, 32 << 10)];
        int count;
        do {
            count = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
            part.writeBytes(buffer, 0, count);
        } while (count == buffer.length);
        return part.toByteArray();
    }
}
