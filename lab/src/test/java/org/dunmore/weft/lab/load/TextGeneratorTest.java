package org.dunmore.weft.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TextGeneratorTest {
    private static List<String> generateBodies(Traffic.Text text) {
        TextGenerator generator = new TextGenerator(new Traffic(1, 1, 55, 450, text, 0, 0));
        RandomGenerator random = new SplittableRandom(1);
        return Stream.generate(() -> generator.generateBody(random))
                .limit(50_000)
                .toList();
    }

    private static double computeCompressionRatio(List<String> bodies) {
        byte[] bytes = String.join("\n", bodies).getBytes(UTF_8);
        return (double) Zstd.compress(bytes, 3).length / bytes.length;
    }

    @Test
    void compressesLikeProse() {
        assertThat(computeCompressionRatio(generateBodies(Traffic.Text.ENGLISH)))
                .isBetween(0.39, 0.42);
    }

    @Test
    void randomTextCompressesNoFurtherThanItsBase64Encoding() {
        assertThat(computeCompressionRatio(generateBodies(Traffic.Text.RANDOM))).isGreaterThan(0.74);
    }

    @Test
    void sizesFollowTheMedianAndP99() {
        for (Traffic.Text text : Traffic.Text.values()) {
            int[] sizes = generateBodies(text).stream()
                    .mapToInt(body -> body.getBytes(UTF_8).length)
                    .sorted()
                    .toArray();
            assertThat(sizes[sizes.length / 2]).isBetween(52, 58);
            assertThat(sizes[sizes.length * 99 / 100]).isBetween(420, 480);
        }
    }

    @Test
    void multilingualTextMixesFiveScripts() {
        assertThat(generateBodies(Traffic.Text.MULTILINGUAL).stream()
                        .map(body ->
                                Character.UnicodeScript.of(body.codePointAt(0)).name())
                        .distinct())
                .containsExactlyInAnyOrder("LATIN", "ARABIC", "CYRILLIC", "ETHIOPIC", "HAN");
    }
}
