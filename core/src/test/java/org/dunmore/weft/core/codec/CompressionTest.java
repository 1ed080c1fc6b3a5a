package org.dunmore.weft.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressionTest {
    private static final int BLOCK_BYTES = 100;

    @Test
    void blockHoldsExactlyOneFrame() {
        byte[] frame = Zstd.compress(new byte[BLOCK_BYTES]);
        byte[] halfFrame = Zstd.compress(new byte[BLOCK_BYTES / 2]);
        byte[] skippableFrame = HexFormat.of().parseHex("502a4d180100000000");

        assertThat(readBlock(List.of(frame))).isEqualTo(new byte[BLOCK_BYTES]);
        for (List<byte[]> frames : List.of(
                List.of(halfFrame, halfFrame),
                List.of(skippableFrame, frame),
                List.of(frame, skippableFrame),
                List.of(Arrays.copyOf(frame, 6)),
                List.<byte[]>of())) {
            assertThatThrownBy(() -> readBlock(frames)).isInstanceOf(MalformedDataException.class);
        }
    }

    private static byte[] readBlock(List<byte[]> frames) {
        ByteWriter block = new ByteWriter()
                .writeVarint(2 * BLOCK_BYTES + 1)
                .writeVarint(frames.stream().mapToInt(frame -> frame.length).sum());
        frames.forEach(block::writeBytes);
        return Compression.readBlock(new ByteReader(block.toByteArray()), BLOCK_BYTES);
    }
}
