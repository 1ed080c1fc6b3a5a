package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.junit.jupiter.api.Test;

class EventCodecTest {
    private static final byte[] CONTENT = "{}".getBytes(UTF_8);

    private final EventCodec codec = new EventCodec();
    private final Event event = codec.createEvent(
            Event.LEGACY_FORMAT,
            new EventId(0, 0, 0, 1),
            new ServerKey(new byte[32]),
            300,
            new EventId(0, 0, 0, 2),
            new EventId[] {new EventId(-1, 0, 0, 0), new EventId(0, 0, 0, 3)},
            5,
            new EventBody("@a:b", "t", "k", CONTENT));

    @Test
    void encodesFieldsAsTheProtocolSpecifies() {
        String expected = "01" + "00".repeat(31) + "01" + "00".repeat(32) + "ac02" + "00".repeat(31) + "02"
                + "02" + "00".repeat(31) + "03" + "ff".repeat(8) + "00".repeat(24)
                + "0440613a62" + "0174" + "01016b" + "0000000000000005"
                + "44136fa355b3678a1146ad16f7e8649e94fb4fc21fe77e8310c060f61caaff8a";
        assertThat(HexFormat.of().formatHex(codec.encode(event))).isEqualTo(expected);
        assertThat(event.id().toBytes()).isEqualTo(Sha256.hash(HexFormat.of().parseHex(expected)));
        assertThat(EventId.parse(event.id().toString())).isEqualTo(event.id());
    }

    @Test
    void decodesWithoutContent() {
        assertThat(codec.decode(codec.encode(event)).id()).isEqualTo(event.id());
    }

    @Test
    void mutatedEncodingsAreRefusedOrCanonical() {
        Random random = new Random(1);
        byte[] encoded = codec.encode(event);
        for (int i = 0; i < 20_000; i++) {
            byte[] mutated = Arrays.copyOf(encoded, encoded.length + (i % 10 == 0 ? random.nextInt(-20, 3) : 0));
            mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
            decodeIsCanonical(mutated);
        }
    }

    @FuzzTest(maxDuration = "1m")
    void decodeIsCanonical(byte[] encoded) {
        try {
            assertThat(codec.decode(encoded).id().toBytes()).isEqualTo(Sha256.hash(encoded));
        } catch (MalformedDataException refusal) {
            assertThat(refusal).message().isNotEmpty();
        }
    }
}
