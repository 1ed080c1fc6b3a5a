package org.dunmore.weft.core.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;

/** Length-prefixed blocks that are zstd-compressed where that makes them shorter. Not thread-safe. */
public final class Compression {
    // Native contexts hold megabytes and have no finalizer, so each thread keeps one pair for its lifetime.
    private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR = ThreadLocal.withInitial(ZstdCompressCtx::new);
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private final int level;
    private final int minBytes;

    /** Blocks shorter than {@code minBytes} are left uncompressed. */
    public Compression(int level, int minBytes) {
        this.level = level;
        this.minBytes = minBytes;
    }

    /** Writes the varint {@code 2 * length + compressed}, then the bytes or a length-prefixed zstd frame. */
    public void writeBlock(byte[] source, int offset, int length, ByteWriter output) {
        if (length >= minBytes) {
            byte[] frame = new byte[(int) Zstd.compressBound(length)];
            int frameLength =
                    COMPRESSOR.get().setLevel(level).compressByteArray(frame, 0, frame.length, source, offset, length);
            if (frameLength + 3 < length) {
                output.writeVarint(2L * length + 1).writeVarint(frameLength).writeBytes(frame, 0, frameLength);
                return;
            }
        }
        output.writeVarint(2L * length).writeBytes(source, offset, length);
    }

    /** Reads a block, and refuses one longer than {@code maxBytes} before it allocates or decompresses. */
    public static byte[] readBlock(ByteReader input, int maxBytes) {
        long header = input.readVarlong();
        if (header / 2 > maxBytes) {
            throw new MalformedDataException("block of " + header / 2 + " bytes exceeds the limit of " + maxBytes);
        }
        int length = (int) (header / 2);
        if (header % 2 == 0) {
            return input.readBytes(length);
        }
        ByteReader frame = input.readSection();
        byte[] block = new byte[length];
        try {
            int actualLength = DECOMPRESSOR
                    .get()
                    .decompressByteArray(block, 0, length, frame.getBuffer(), frame.getOffset(), frame.getRemaining());
            if (actualLength != length) {
                throw new MalformedDataException("zstd frame holds " + actualLength + " bytes, declared " + length);
            }
        } catch (ZstdException e) {
            throw new MalformedDataException("invalid zstd frame: " + e.getMessage(), e);
        }
        return block;
    }
}
