package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

public class BodyWriterTest {
    private static final int[] PART_LENGTHS = {0, 1, 127, 128, 129, 700, 32_768, 131_072, 200_001, 600_000};

    public static byte[] decodeBody(ContentCoding coding, byte[] body) throws IOException {
        InputStream source = new ByteArrayInputStream(body);
        try (InputStream decoded = switch (coding) {
            case IDENTITY -> source;
            case GZIP -> new GZIPInputStream(source);
            case ZSTD -> new ZstdInputStream(source);
        }) {
            return decoded.readAllBytes();
        }
    }

    @ParameterizedTest
    @EnumSource
    void joinedPartsDecodeToTheirInputsWithOnlySpacesBetweenThem(ContentCoding coding) throws IOException {
        Random random = new Random(1);
        BodyWriter writer = coding.createWriter(0);
        List<byte[]> inputs =
                Stream.generate(() -> createInput(random)).limit(120).toList();
        inputs.forEach(input -> writer.drainPart(new ByteWriter().writeBytes(input)));
        writer.writeTrailer();
        byte[] body = writer.takeOutput();

        ByteBuffer decoded = ByteBuffer.wrap(decodeBody(coding, body));
        for (byte[] input : inputs) {
            while (input.length > 0 && decoded.get(decoded.position()) == ' ') {
                decoded.get();
            }
            byte[] actual = new byte[input.length];
            decoded.get(actual);
            assertThat(Arrays.mismatch(actual, input)).isEqualTo(-1);
        }
        assertThat(decoded.remaining()).isZero();
        if (coding == ContentCoding.ZSTD) {
            assertThat(Zstd.findFrameCompressedSize(body)).isEqualTo(body.length);
        }
    }

    @ParameterizedTest
    @EnumSource
    void onePartDecodesExactly(ContentCoding coding) throws IOException {
        byte[] input = "body { margin: 0 } ".repeat(500).getBytes(UTF_8);
        BodyWriter writer = coding.createWriter(0);
        writer.drainPart(new ByteWriter().writeBytes(input));
        writer.writeTrailer();
        assertThat(decodeBody(coding, writer.takeOutput())).isEqualTo(input);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "'' | IDENTITY",
                "br, deflate | IDENTITY",
                "gzipped, x-zstd | IDENTITY",
                "GZIP | GZIP",
                "gzip, deflate, br, zstd | ZSTD",
                "zstd;q=0.5,gzip | ZSTD",
                "zstd ; Q=0.000, gzip;q=1 | GZIP",
                "gzip;q=0 | IDENTITY"
            })
    void selectsTheCheapestAcceptedCoding(String acceptEncoding, ContentCoding expected) {
        assertThat(ContentCoding.selectCoding(acceptEncoding)).isEqualTo(expected);
    }

    /** Returns bytes other than spaces that repeat with a period, which is often one of zstd's initial repeat offsets. */
    private static byte[] createInput(Random random) {
        byte[] input = new byte[PART_LENGTHS[random.nextInt(PART_LENGTHS.length)]];
        int period = new int[] {1, 4, 8, 13, 300, Integer.MAX_VALUE}[random.nextInt(6)];
        int mutationOdds = random.nextBoolean() ? 50 : Integer.MAX_VALUE;
        for (int index = 0; index < input.length; index++) {
            boolean isRandom = index < period || random.nextInt(mutationOdds) == 0;
            input[index] = isRandom ? (byte) random.nextInt(' ' + 1, 256) : input[index - period];
        }
        return input;
    }
}
