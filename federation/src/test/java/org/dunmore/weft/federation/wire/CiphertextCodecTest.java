package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.junit.jupiter.api.Test;

class CiphertextCodecTest {
    private static final int CIPHERTEXT_BYTES = 286;

    /** Two orders of the fields. The arguments are the ciphertext and two keys. */
    private static final List<String> FORMATS = List.of(
            "{\"algorithm\":\"m.megolm.v1.aes-sha2\",\"ciphertext\":\"%s\",\"device_id\":\"RJYKSTBOIE\",\"sender_key\":\"%s\",\"session_id\":\"%s\"}",
            "{\"algorithm\":\"m.megolm.v1.aes-sha2\",\"sender_key\":\"%2$s\",\"ciphertext\":\"%1$s\",\"session_id\":\"%3$s\",\"device_id\":\"RJYKSTBOIE\"}");

    private static final List<String> FRAGMENTS = List.of(
            "\"",
            "{",
            "=",
            "==",
            "\\/",
            "\\\"",
            "-_",
            "\u00FF",
            "\u0000",
            "\",\"session_id\":\"",
            "{\"algorithm\":\"m.");

    private final Random random = new Random(1);

    @Test
    void firstMessageOfASessionCostsItsCiphertextAndKeysAnd50Bytes() {
        for (String format : FORMATS) {
            assertThat(checkRoundTrip(createContent(format, 1), new byte[0]))
                    .isLessThanOrEqualTo(CIPHERTEXT_BYTES + 2 * 32 + 50);
        }
    }

    @Test
    void laterMessageOfASessionCostsItsCiphertextAnd16Bytes() {
        for (String format : FORMATS) {
            assertThat(checkRoundTrip(createContent(format, 1), createContent(format, 1)))
                    .isLessThanOrEqualTo(CIPHERTEXT_BYTES + 16);
        }
    }

    @Test
    void textsFromRandomFragmentsSurviveWithAnyBase() {
        for (int index = 0; index < 5000; index++) {
            byte[] base = drawText();
            checkRoundTrip(random.nextBoolean() ? drawText() : WireSamples.mutateBytes(base, random), base);
        }
    }

    @Test
    void longestTextsSurviveAndGrowByAtMostFourBytes() {
        for (String unit : List.of("\"", "A", "\u00FF", "{\"ciphertext\":\"")) {
            byte[] text = Arrays.copyOf(
                    unit.repeat(EventBody.MAX_CONTENT_BYTES).getBytes(ISO_8859_1), EventBody.MAX_CONTENT_BYTES);
            assertThat(checkRoundTrip(text, new byte[0])).isLessThanOrEqualTo(text.length + 4);
            assertThat(checkRoundTrip(text, text)).isLessThanOrEqualTo(text.length + 4);
        }
    }

    @Test
    void refusesCopiesBeyondTheDictionaryOrTheContentLimit() {
        byte[] base = new byte[40_000];
        ByteWriter twoCopies = new ByteWriter();
        for (int index = 0; index < 2; index++) {
            twoCopies.writeVarint(4 * base.length + 2).writeVarint(0);
        }
        assertThatThrownBy(() -> decodeText(twoCopies.toByteArray(), base)).hasMessageContaining("exceed 65536 bytes");
        assertThatThrownBy(() -> decodeText(twoCopies.toByteArray(), new byte[0]))
                .hasMessageContaining("exceeds the dictionary");
    }

    @Test
    void mutatedCodesAreRefusedOrDecodeWithinTheContentLimit() {
        byte[] base = createContent(FORMATS.getFirst(), 1);
        for (int index = 0; index < 5000; index++) {
            checkCode(WireSamples.mutateBytes(encodeText(drawText(), base), random), base);
        }
    }

    @FuzzTest(maxDuration = "1m")
    void anyBytesSurviveAsATextAndAreSafeAsACode(byte[] bytes) {
        int length = Math.min(bytes.length, EventBody.MAX_CONTENT_BYTES);
        byte[] base = Arrays.copyOf(bytes, length / 2);
        checkRoundTrip(Arrays.copyOfRange(bytes, length / 4, length), base);
        checkCode(bytes, base);
    }

    private static void checkCode(byte[] code, byte[] base) {
        try {
            assertThat(decodeText(code, base)).hasSizeLessThanOrEqualTo(EventBody.MAX_CONTENT_BYTES);
        } catch (MalformedDataException refusal) {
            assertThat(refusal).message().isNotEmpty();
        }
    }

    /** Returns the length of the code. */
    private static int checkRoundTrip(byte[] text, byte[] base) {
        byte[] code = encodeText(text, base);
        assertThat(decodeText(code, base)).isEqualTo(text);
        return code.length;
    }

    /** The text is surrounded by base64, which the encoder must not read. */
    private static byte[] encodeText(byte[] text, byte[] base) {
        byte[] buffer = new ByteWriter()
                .writeAscii("AAA")
                .writeBytes(text)
                .writeAscii("AAAA")
                .toByteArray();
        ByteWriter output = new ByteWriter();
        new CiphertextCodec(base, 0, base.length).encodeText(buffer, 3, text.length, output);
        return output.toByteArray();
    }

    private static byte[] decodeText(byte[] code, byte[] base) {
        ByteReader input = new ByteReader(code);
        ByteWriter output = new ByteWriter();
        new CiphertextCodec(base, 0, base.length).decodeText(input, output);
        input.requireEnd();
        return output.toByteArray();
    }

    private byte[] drawText() {
        StringBuilder text = new StringBuilder("{");
        for (int count = random.nextInt(60); count > 0; count--) {
            text.append(
                    random.nextBoolean()
                            ? FRAGMENTS.get(random.nextInt(FRAGMENTS.size()))
                            : drawBase64(random, random.nextInt(40)));
        }
        return text.toString().getBytes(ISO_8859_1);
    }

    private byte[] createContent(String format, int session) {
        Random keyRandom = new Random(session);
        return format.formatted(
                        drawBase64(random, CIPHERTEXT_BYTES), drawBase64(keyRandom, 32), drawBase64(keyRandom, 32))
                .getBytes(ISO_8859_1);
    }

    static String drawBase64(Random random, int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return Base64.getEncoder().withoutPadding().encodeToString(bytes);
    }
}
