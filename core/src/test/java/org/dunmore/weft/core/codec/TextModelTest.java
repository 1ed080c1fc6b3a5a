package org.dunmore.weft.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.dunmore.weft.core.crypto.Sha256;
import org.junit.jupiter.api.Test;

class TextModelTest {
    private final Random random = new Random(1);
    private final TextModel encoder = new TextModel();

    /** The random bytes fill the tree's cells, and the zeros its text. The hash fixes the wire format. */
    @Test
    void seriesSurvivesFullTreesAndKeepsItsEncoding() {
        byte[] noise = new byte[600_000];
        random.nextBytes(noise);
        TextModel decoder = new TextModel();
        ByteWriter series = new ByteWriter();
        for (byte[] text :
                List.of(createWords(), new byte[0], noise, createWords(), new byte[3 << 20], createWords())) {
            byte[] encoded = encoder.encodeText(text);
            series.writeBytes(encoded);
            assertThat(Arrays.mismatch(decodeText(decoder, encoded, text.length), text))
                    .isEqualTo(-1);
        }
        assertThat(HexFormat.of().formatHex(Sha256.hash(series.toByteArray())))
                .isEqualTo("81eb4cba506d569acea04cc3d34bb18ad8ff828fd9701a666348227c628a7d01");
    }

    @Test
    void laterTextGainsFromEarlierOnes() {
        int firstLength = encoder.encodeText(createWords()).length;
        assertThat(encoder.encodeText(createWords()).length).isLessThan(firstLength * 4 / 5);
    }

    @Test
    void arbitraryInputEndsAsMalformed() {
        byte[] encoded = encoder.encodeText(createWords());
        for (int count = 0; count < 300; count++) {
            byte[] mutated = Arrays.copyOf(encoded, 1 + random.nextInt(2000));
            mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
            assertThatThrownBy(() -> decodeText(new TextModel(), mutated, 1 << 22))
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    private byte[] createWords() {
        return random.ints(10_000, 0, 2000)
                .mapToObj(index -> Long.toString(index * 2654435761L % 999_999_937, 36))
                .collect(Collectors.joining(" "))
                .getBytes(UTF_8);
    }

    private static byte[] decodeText(TextModel model, byte[] encoded, int length) {
        ByteReader input = new ByteReader(encoded);
        IntSupplier decoder = model.decodeText(input);
        byte[] text = new byte[length];
        for (int index = 0; index < length; index++) {
            text[index] = (byte) decoder.getAsInt();
        }
        input.requireEnd();
        return text;
    }
}
