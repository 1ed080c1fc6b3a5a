package org.dunmore.weft.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class JsonTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                " {} \n",
                "{'a':[1,-2.5e3,null,true,{'a':'é\uFFFD'}],'':12345678901234567890}",
                "{'\\ud83d\\ude00':'\\u0000'}"
            })
    void parsesValidContent(String text) {
        assertThat(parseText(text)).isEqualTo(Json.MAPPER.readTree(text.replace('\'', '"')));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[]",
                "null",
                "{",
                "{}{}",
                "{} x",
                "\uFEFF{}",
                "{'a':1,}",
                "{'a':[1,]}",
                "{'a':01}",
                "{'a':NaN}",
                "{'a':+1}",
                "{'a':1.}",
                "{'a':1e999}",
                "{'a':'\n'}",
                "{/**/}",
                "{a:1}",
                "{'a':1,'\\u0061':1}",
                "{'a':null,'a':null}",
                "{'a':[{'b':1,'b':2}]}",
                "{'a':'\\ud800'}",
                "{'\\udc00':1}",
                "{'a':'\\x'}",
                "{}\0"
            })
    void rejectsInvalidContent(String text) {
        assertThat(parseText(text)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"c080", "eda080", "f4908080", "80", "e282", "ff"})
    void rejectsInvalidUtf8(String stringBytes) {
        assertThat(Json.parseObject(HexFormat.of().parseHex("7b22" + stringBytes + "223a317d")))
                .isNull();
    }

    @Test
    void enforcesLimitsExactly() {
        assertThat(parseText("{'a':" + "[".repeat(63) + "]".repeat(63) + "}")).isNotNull();
        assertThat(parseText("{'a':" + "[".repeat(64) + "]".repeat(64) + "}")).isNull();
        assertThat(parseText("{'a':".repeat(65) + "1" + "}".repeat(65))).isNull();
        assertThat(parseText("{'a':-" + "1".repeat(99) + "}")).isNotNull();
        assertThat(parseText("{'a':-" + "1".repeat(100) + "}")).isNull();
        assertThat(parseText("{'" + "n".repeat(65_000) + "':1}")).isNotNull();
    }

    @Test
    void acceptsCollidingNames() {
        String text = IntStream.range(2048, 4096)
                .mapToObj(number ->
                        "'" + Integer.toBinaryString(number).replace("0", "Aa").replace("1", "B@") + "':0")
                .collect(Collectors.joining(",", "{", "}"));
        assertThat(parseText(text)).hasSize(2048);
    }

    @Test
    void agreesWithMapperOnMutatedContent() {
        Random random = new Random(1);
        byte[] original = "{\"a\":[1,-2.5e3,null,true,{\"b\":\"é\\ud83d\\ude00\"}],\"c\":{}}".getBytes(UTF_8);
        int validCount = 0;
        for (int i = 0; i < 30_000; i++) {
            byte[] content =
                    Arrays.copyOf(original, original.length - (i % 8 == 0 ? random.nextInt(original.length) : 0));
            for (int mutationCount = random.nextInt(3); mutationCount >= 0; mutationCount--) {
                content[random.nextInt(content.length)] =
                        random.nextBoolean() ? (byte) random.nextInt() : original[random.nextInt(original.length)];
            }
            ObjectNode parsed = Json.parseObject(content);
            if (parsed != null) {
                validCount++;
                assertThat(parsed).isEqualTo(Json.MAPPER.readTree(content));
            }
        }
        assertThat(validCount).isBetween(100, 15_000);
    }

    private static JsonNode parseText(String text) {
        return Json.parseObject(text.replace('\'', '"').getBytes(UTF_8));
    }
}
