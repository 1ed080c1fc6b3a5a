package org.dunmore.weft.core.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.lang.ref.Cleaner;

/** Length-prefixed blocks that are zstd-compressed where that makes them shorter. Thread-safe. */
public final class Compression {
    private static final int MAX_HEADER_BYTES = 10;

    /**
     * A frame may have one zstd block for this many bytes of content, and two more. A block of 16 bytes can make the
     * decoder build its entropy tables, which takes 4 µs. The encoder's blocks hold 8 to 128 KiB.
     */
    private static final int MIN_BYTES_PER_ZSTD_BLOCK = 1024;

    private static final Cleaner CLEANER = Cleaner.create();
    private static final ThreadLocal<Contexts> CONTEXTS = ThreadLocal.withInitial(Compression::createContexts);

    private final int level;
    private final int minBytes;

    private record Contexts(ZstdCompressCtx compressor, ZstdDecompressCtx decompressor) {}

    /** Blocks shorter than {@code minBytes} are left uncompressed. */
    public Compression(int level, int minBytes) {
        this.level = level;
        this.minBytes = minBytes;
    }

    /**
     * Loads zstd's native library, which needs file descriptors and a temporary file. Call it at a start: a failure at the
     * first use is permanent for the process.
     */
    public static void loadLibrary() {
        var _ = Zstd.compressBound(0);
        var _ = CONTEXTS.get();
    }

    /** Writes the varint {@code 2 * length + compressed}, then the bytes or a length-prefixed zstd frame. */
    public void writeBlock(byte[] source, int offset, int length, ByteWriter output) {
        if (length >= minBytes) {
            // The frame is written behind the space for its header, and then moved up to the header.
            int capacity = (int) Zstd.compressBound(length);
            int frameOffset = output.size() + MAX_HEADER_BYTES;
            output.ensureCapacity(MAX_HEADER_BYTES + capacity);
            byte[] buffer = output.getBuffer();
            int frameLength = CONTEXTS.get()
                    .compressor
                    .setLevel(level)
                    .compressByteArray(buffer, frameOffset, capacity, source, offset, length);
            if (frameLength + 3 < length) {
                output.writeVarint(2L * length + 1)
                        .writeVarint(frameLength)
                        .writeBytes(buffer, frameOffset, frameLength);
                return;
            }
        }
        output.writeVarint(2L * length).writeBytes(source, offset, length);
    }

    /** Reads a block, and refuses one longer than {@code maxBytes} before it allocates or decompresses. */
    public static byte[] readBlock(ByteReader input, int maxBytes) {
        long header = readHeader(input, maxBytes);
        int length = (int) (header / 2);
        return header % 2 == 0 ? input.readBytes(length) : decompressFrame(input.readSection(), length);
    }

    private static long readHeader(ByteReader input, int maxBytes) {
        long header = input.readVarlong();
        if (header / 2 > maxBytes) {
            throw new MalformedDataException("block of " + header / 2 + " bytes exceeds the limit of " + maxBytes);
        }
        return header;
    }

    private static byte[] decompressFrame(ByteReader frame, int length) {
        byte[] block = new byte[length];
        try {
            requireSingleFrame(frame);
            checkZstdBlockCount(frame, 2 + length / MIN_BYTES_PER_ZSTD_BLOCK);
            int actualLength = CONTEXTS.get()
                    .decompressor
                    .decompressByteArray(block, 0, length, frame.getBuffer(), frame.getOffset(), frame.getRemaining());
            if (actualLength != length) {
                throw new MalformedDataException("zstd frame holds " + actualLength + " bytes, declared " + length);
            }
        } catch (ZstdException e) {
            throw new MalformedDataException("invalid zstd frame: " + e.getMessage(), e);
        }
        return block;
    }

    /** Like {@link #readBlock}, but the result shares the buffer of {@code input} if the block is not compressed. */
    public static ByteReader openBlock(ByteReader input, int maxBytes) {
        long header = readHeader(input, maxBytes);
        int length = (int) (header / 2);
        if (header % 2 == 1) {
            return new ByteReader(decompressFrame(input.readSection(), length));
        }
        int offset = input.skip(length);
        return new ByteReader(input.getBuffer(), offset, offset + length);
    }

    public static void skipBlock(ByteReader input) {
        int header = input.readVarint();
        input.skip(header % 2 == 0 ? header / 2 : input.readVarint());
    }

    /**
     * Frees {@code context} once {@code owner} is unreachable. A context holds megabytes of native memory and has no
     * finalizer, and each reload of a server ends a thread that has some.
     */
    public static void closeWithOwner(Object owner, ZstdCompressCtx context) {
        CLEANER.register(owner, context::close);
    }

    private static Contexts createContexts() {
        Contexts contexts = new Contexts(new ZstdCompressCtx(), new ZstdDecompressCtx());
        closeWithOwner(contexts, contexts.compressor);
        CLEANER.register(contexts, contexts.decompressor::close);
        return contexts;
    }

    /** The library also accepts several frames, and skippable ones with any content. */
    private static void requireSingleFrame(ByteReader frame) {
        int length = frame.getRemaining();
        if (length == 0 || Zstd.findFrameCompressedSize(frame.getBuffer(), frame.getOffset(), length) != length) {
            throw new MalformedDataException("invalid zstd frame: a block must be exactly one frame");
        }
    }

    /** Reads the frame header and the block headers (RFC 8878, 3.1.1). The library has no call that counts blocks. */
    private static void checkZstdBlockCount(ByteReader frame, int maxCount) {
        ByteReader reader =
                new ByteReader(frame.getBuffer(), frame.getOffset(), frame.getOffset() + frame.getRemaining());
        reader.skip(Integer.BYTES);
        int descriptor = reader.readByte();
        boolean singleSegment = (descriptor & 0x20) != 0;
        int windowBytes = singleSegment ? 0 : 1;
        int dictionaryIdBytes = (1 << (descriptor & 3)) / 2;
        int contentSizeBytes = ((descriptor >> 6) == 0 && !singleSegment) ? 0 : 1 << (descriptor >> 6);
        reader.skip(windowBytes + dictionaryIdBytes + contentSizeBytes);
        for (int count = 0; count < maxCount; count++) {
            int header = reader.readByte() | (reader.readByte() << 8) | (reader.readByte() << 16);
            boolean last = (header & 1) != 0;
            if (last) {
                return;
            }
            boolean runLengthEncoded = ((header >> 1) & 3) == 1;
            reader.skip(runLengthEncoded ? 1 : header >> 3);
        }
        throw new MalformedDataException("invalid zstd frame: it has more than " + maxCount + " blocks");
    }
}
