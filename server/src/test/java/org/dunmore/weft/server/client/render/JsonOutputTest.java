package org.dunmore.weft.server.client.render;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
    @Test
    void numbersOfEveryLengthAreWrittenAsDecimals() {
        Random random = new Random(1);
        LongStream boundaries = LongStream.iterate(1, power -> power * 10)
                .limit(19)
                .flatMap(power -> LongStream.of(power - 1, power, power + 1, -power));
        LongStream others = LongStream.range(0, 6400).map(index -> random.nextLong() >>> index);
        LongStream.concat(boundaries, others)
                .forEach(value -> assertThat(new String(
                                new JsonOutput(1).writeNumber(value).getBytes().toByteArray(), UTF_8))
                        .isEqualTo(Long.toString(value)));
    }
}
