package org.dunmore.weft.core.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteSearchTest {
    @Test
    void skipsExactlyThePlainJsonCharacters() {
        for (int value = 0; value < 256; value++) {
            boolean isPlain = value >= ' ' && value < 128 && value != '"' && value != '\\';
            for (int offset = 1; offset < 20; offset++) {
                byte[] bytes = "\" !#[]~ plain text ]".getBytes(ISO_8859_1);
                bytes[offset] = (byte) value;
                assertThat(ByteSearch.skipPlainJsonCharacters(bytes, 1)).isEqualTo(isPlain ? bytes.length : offset);
            }
        }
    }

    @Test
    void matchesIndexOfInEveryRange() {
        Random random = new Random(1);
        for (char value = 0; value < 128; value++) {
            byte[] bytes = new byte[40];
            random.nextBytes(bytes);
            bytes[random.nextInt(bytes.length)] = (byte) value;
            String text = new String(bytes, ISO_8859_1);
            for (int startOffset = 0; startOffset <= bytes.length; startOffset++) {
                for (int endOffset = startOffset; endOffset <= bytes.length; endOffset++) {
                    int expectedOffset = text.indexOf(value, startOffset, endOffset);
                    assertThat(ByteSearch.findByte(bytes, value, startOffset, endOffset))
                            .isEqualTo(expectedOffset < 0 ? endOffset : expectedOffset);
                }
            }
        }
    }
}
