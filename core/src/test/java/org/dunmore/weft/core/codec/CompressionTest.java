package org.dunmore.weft.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
    private static final int BLOCK_BYTES = 100;

    @Test
    void blockHoldsExactlyOneFrameOfItsLength() {
        byte[] frame = Zstd.compress(new byte[BLOCK_BYTES]);
        byte[] halfFrame = Zstd.compress(new byte[BLOCK_BYTES / 2]);
        byte[] skippableFrame = HexFormat.of().parseHex("502a4d180100000000");

        assertThat(readBlock(List.of(frame))).isEqualTo(new byte[BLOCK_BYTES]);
        for (List<byte[]> frames : List.of(
                List.of(halfFrame, halfFrame),
                List.of(Zstd.compress(new byte[1000 * BLOCK_BYTES])),
                List.of(skippableFrame, frame),
                List.of(frame, skippableFrame),
                List.of(Arrays.copyOf(frame, 6)),
                List.<byte[]>of())) {
            assertThatThrownBy(() -> readBlock(frames)).isInstanceOf(MalformedDataException.class);
        }
    }

    /** The frame headers have each size of the dictionary ID, and the content size is absent or has 2, 4 or 8 bytes. */
    @ParameterizedTest
    @ValueSource(strings = {"0050", "415000000f", "a2000000100000", "e3000000000010000000000000"})
    void frameHasAtMostOneZstdBlockForEachKibibyte(String frameHeader) {
        int length = 4096;
        assertThat(readBlock(List.of(createFrame(frameHeader, length, 6)), length))
                .isEqualTo(new byte[length]);
        assertThatThrownBy(() -> readBlock(List.of(createFrame(frameHeader, length, 7)), length))
                .isInstanceOf(MalformedDataException.class)
                .hasMessage("invalid zstd frame: it has more than 6 blocks");
    }

    /** The encoder ends a zstd block where the distribution of bytes changes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7})
    void encoderStaysWithinTheZstdBlockLimit(int level) {
        Random random = new Random(1);
        for (int runLength = 256; runLength <= 65_536; runLength *= 2) {
            byte[] bytes = new byte[1 << 20];
            for (int index = 0; index < bytes.length; index++) {
                bytes[index] = (byte) (index / runLength % 4 * 8 + random.nextInt(8));
            }
            ByteWriter block = new ByteWriter();
            new Compression(level, 0).writeBlock(bytes, 0, bytes.length, block);
            assertThat(block.size()).isLessThan(bytes.length);
            assertThat(Compression.readBlock(new ByteReader(block.toByteArray()), bytes.length))
                    .isEqualTo(bytes);
        }
    }

    /** Returns a frame of {@code length} zeros. Raw and run-length-encoded zstd blocks alternate. */
    private static byte[] createFrame(String frameHeader, int length, int zstdBlockCount) {
        ByteWriter frame = new ByteWriter().writeBytes(HexFormat.of().parseHex("28b52ffd" + frameHeader));
        for (int index = 0; index < zstdBlockCount; index++) {
            boolean last = index == zstdBlockCount - 1;
            int size = last ? length - 10 * index : 10;
            int type = index % 2;
            int header = (size << 3) | (type << 1) | (last ? 1 : 0);
            frame.writeByte(header & 0xFF).writeByte(header >> 8).writeByte(0);
            frame.writeBytes(new byte[type == 0 ? size : 1]);
        }
        return frame.toByteArray();
    }

    private static byte[] readBlock(List<byte[]> frames) {
        return readBlock(frames, BLOCK_BYTES);
    }

    private static byte[] readBlock(List<byte[]> frames, int length) {
        ByteWriter block = new ByteWriter()
                .writeVarint(2L * length + 1)
                .writeVarint(frames.stream().mapToInt(frame -> frame.length).sum());
        frames.forEach(block::writeBytes);
        return Compression.readBlock(new ByteReader(block.toByteArray()), length);
    }
}
