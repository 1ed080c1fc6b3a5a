package org.dunmore.weft.core.codec;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.jspecify.annotations.Nullable;

/** bzip2 streams whose decoding time and memory are proportional to their declared length. Thread-safe. */
public final class Bzip2 {
    public static final int MIN_BYTES = 8192;

    /** The format's largest block. */
    public static final int MAX_BYTES = 900_000;

    private static final int BLOCK_SIZE_UNIT = 100_000;
    private static final int BLOCK_SIZE_OFFSET = 3;
    private static final long BLOCK_MAGIC = 0x3141_5926_5359L;
    private static final long BLOCK_MAGIC_MASK = 0xFFFF_FFFF_FFFFL;

    /** The first run-length stage can lengthen the input by a quarter, which then takes a second block. */
    private static final int MAX_BLOCK_COUNT = 2;

    private Bzip2() {}

    /** Returns null if {@link #decompress} would refuse the result. */
    public static byte @Nullable [] compress(byte[] content) {
        if (!isValidLength(content.length)) {
            return null;
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream(content.length / 2);
        try (OutputStream compressor = new BZip2CompressorOutputStream(output, getBlockSize(content.length))) {
            compressor.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] stream = output.toByteArray();
        return isWithinLimits(stream, content.length) ? stream : null;
    }

    /** Throws {@link MalformedDataException} unless {@code stream} holds exactly {@code length} bytes. */
    public static byte[] decompress(byte[] stream, int length) {
        if (!isValidLength(length) || !isWithinLimits(stream, length)) {
            throw new MalformedDataException("bzip2 stream of " + stream.length + " bytes exceeds the limits for "
                    + length + " bytes of content");
        }
        byte[] content = new byte[length];
        ByteArrayInputStream input = new ByteArrayInputStream(stream);
        boolean exact;
        try (InputStream decompressor = new BZip2CompressorInputStream(input)) {
            exact = decompressor.readNBytes(content, 0, length) == length && decompressor.read() < 0;
        } catch (IOException | RuntimeException e) {
            // The library does not promise a checked exception for every corrupt table.
            throw new MalformedDataException("invalid bzip2 stream: " + e.getMessage(), e);
        }
        if (!exact || input.available() > 0) {
            throw new MalformedDataException("bzip2 stream does not end after the declared " + length + " bytes");
        }
        return content;
    }

    private static boolean isValidLength(int length) {
        return length >= MIN_BYTES && length <= MAX_BYTES;
    }

    private static int getBlockSize(int length) {
        return Math.ceilDiv(length, BLOCK_SIZE_UNIT);
    }

    /** The decoder allocates five times the block size, and builds its tables again for each block. */
    private static boolean isWithinLimits(byte[] stream, int length) {
        return stream.length > BLOCK_SIZE_OFFSET
                && stream.length < length
                && stream[BLOCK_SIZE_OFFSET] == '0' + getBlockSize(length)
                && countBlocks(stream) <= MAX_BLOCK_COUNT;
    }

    /** Counts the blocks' magic numbers, which can start at any bit. The library has no limit on blocks. */
    private static int countBlocks(byte[] stream) {
        int count = 0;
        long window = 0;
        for (byte value : stream) {
            window = (window << Byte.SIZE) | (value & 0xFF);
            for (int shift = 0; shift < Byte.SIZE; shift++) {
                if (((window >>> shift) & BLOCK_MAGIC_MASK) == BLOCK_MAGIC) {
                    count++;
                }
            }
        }
        return count;
    }
}
