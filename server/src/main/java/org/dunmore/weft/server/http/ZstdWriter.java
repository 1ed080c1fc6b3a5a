package org.dunmore.weft.server.http;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Arrays;
import java.util.HexFormat;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;

/**
 * Frames independently compressed parts as one zstd frame (RFC 8878). A frame for each part would be valid too, but a
 * decoder that stops after the first frame would then truncate the body. See journal/gap-delivery.md.
 */
final class ZstdWriter extends BodyWriter {
    private static final int LEVEL = 1;
    private static final int WINDOW_LOG = 19;

    /** The magic number, a descriptor without content size, checksum or dictionary, and the window size. */
    private static final byte[] HEADER = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD, 0, (WINDOW_LOG - 10) << 3};

    private static final byte[] EMPTY_LAST_BLOCK = {1, 0, 0};
    private static final int BLOCK_HEADER_BYTES = 3;
    private static final int LAST_BLOCK_FLAG = 1;
    private static final int RLE_BLOCK_TYPE = 1;

    /**
     * Two blocks that decode to 17 spaces: 8 literals, then matches of 3 bytes at the offsets 8, 4 and 1. They restore the
     * repeat offsets with which a frame starts, the only state that the first block of a part depends on.
     */
    private static final byte[] OFFSET_RESET_BLOCKS = HexFormat.of()
            .parseHex("7c0000" + "402020202020202020" + "01540803000b" + "3c0000" + "00" + "02540002001c");

    private static final ThreadLocal<Compressor> COMPRESSOR = ThreadLocal.withInitial(Compressor::new);

    private boolean hasCompressedPart;

    ZstdWriter(int capacityBytes) {
        super(ContentCoding.ZSTD, capacityBytes);
        output.writeBytes(HEADER);
    }

    static BodyPart encodePart(ByteWriter input) {
        int length = input.size();
        if (length >= BodyPart.MIN_COMPRESSED_BYTES) {
            return new BodyPart(COMPRESSOR.get().encodeBlocks(input.getBuffer(), length), length, 0);
        }
        ByteWriter rawBlock = new ByteWriter(BLOCK_HEADER_BYTES + length);
        rawBlock.writeByte(length << 3).writeByte(length >> 5).writeByte(0).writeBytes(input.getBuffer(), 0, length);
        return new BodyPart(rawBlock.getBuffer(), length, 0);
    }

    @Override
    public void writePart(BodyPart part) {
        if (part.inputLength() >= BodyPart.MIN_COMPRESSED_BYTES) {
            if (hasCompressedPart) {
                output.writeBytes(OFFSET_RESET_BLOCKS);
            }
            hasCompressedPart = true;
        }
        super.writePart(part);
    }

    @Override
    public void writeTrailer() {
        output.writeBytes(EMPTY_LAST_BLOCK);
    }

    private static final class Compressor {
        private final ZstdCompressCtx context = new ZstdCompressCtx()
                .setLevel(LEVEL)
                .setWindowLog(WINDOW_LOG)
                .setContentSize(false)
                .setChecksum(false);

        /** Suffices for nearly every part. */
        private final byte[] reusedFrame = new byte[160 << 10];

        Compressor() {
            Compression.closeWithOwner(this, context);
        }

        /** Returns the blocks of the frame for {@code input}, with none marked as the last. */
        byte[] encodeBlocks(byte[] input, int length) {
            int maxLength = (int) Zstd.compressBound(length);
            byte[] frame = maxLength <= reusedFrame.length ? reusedFrame : new byte[maxLength];
            int frameLength = context.compressByteArray(frame, 0, frame.length, input, 0, length);
            int offset = HEADER.length;
            while ((frame[offset] & LAST_BLOCK_FLAG) == 0) {
                int header =
                        (frame[offset] & 0xFF) | (frame[offset + 1] & 0xFF) << 8 | (frame[offset + 2] & 0xFF) << 16;
                offset += BLOCK_HEADER_BYTES + ((header >> 1 & 3) == RLE_BLOCK_TYPE ? 1 : header >> 3);
            }
            frame[offset] &= ~LAST_BLOCK_FLAG;
            return Arrays.copyOfRange(frame, HEADER.length, frameLength);
        }
    }
}
