package org.dunmore.weft.server.client.render;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class PlainContentTest {
    @Test
    void acceptsOnlyWhatTheParserAccepts() {
        byte[] original = TestServer.toJson("{'a':'\\n\u00e9\\\\','b':'\ud83d\ude00','ab':'','n':10,'urb':'\\'x'}");
        byte[] alphabet = "{}\":,\\abul0 \n\u00e9\ud83d\ude00".getBytes(UTF_8);
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int attempt = 0; attempt < 300_000; attempt++) {
            byte[] content = Arrays.copyOf(
                    original, attempt % 8 == 0 ? 1 + random.nextInt(original.length + 2) : original.length);
            for (int count = random.nextInt(4); count > 0; count--) {
                content[random.nextInt(content.length)] =
                        attempt % 4 == 1 ? (byte) random.nextInt(256) : alphabet[random.nextInt(alphabet.length)];
            }
            if (PlainContent.isPlain(content)) {
                acceptedCount++;
                ObjectNode parsed = Json.parseObject(content);
                assertThat(parsed != null && !parsed.has("url"))
                        .as(() -> HexFormat.of().formatHex(content))
                        .isTrue();
            }
        }
        assertThat(acceptedCount).isBetween(50_000, 200_000);
    }
}
