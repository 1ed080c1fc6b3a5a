package org.dunmore.weft.federation.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.graph.Pack;
import org.junit.jupiter.api.Test;

class PackCodecTest {
    private final Random random = new Random(1);

    @Test
    void roundTripsRandomPacks() {
        for (int i = 0; i < 100; i++) {
            Pack pack = WireSamples.drawPack(random, 1 + random.nextInt(60));
            assertThat(PackCodec.decode(PackCodec.encode(pack)))
                    .usingRecursiveComparison()
                    .ignoringFields("textBlock")
                    .withEqualsForType(PackCodecTest::haveEqualBodies, PackedBody.class)
                    .isEqualTo(pack);
        }
    }

    @Test
    void recompressionKeepsThePackAndIsIdempotent() {
        for (int i = 0; i < 20; i++) {
            byte[] encoded = PackCodec.encode(WireSamples.drawPack(random, 1 + random.nextInt(300)));
            byte[] recompressed = PackCodec.recompress(encoded);
            assertThat(PackCodec.encode(PackCodec.decode(recompressed))).isEqualTo(encoded);
            assertThat(recompressed.length).isLessThanOrEqualTo(encoded.length);
            assertThat(PackCodec.recompress(recompressed)).isEqualTo(recompressed);
        }
    }

    @Test
    void refusesEventWithFiveThousandParentsWhileDecoding() {
        List<EventId> parents =
                Stream.generate(() -> WireSamples.drawId(random)).limit(5000).toList();
        Pack.Entry entry = new Pack.Entry(
                new ServerKey(new byte[32]), 1, IntStream.range(0, 5000).toArray(), 0, EventBody.MERGE, new byte[64]);
        assertThatThrownBy(() -> PackCodec.decode(PackCodec.encode(new Pack(parents, List.of(entry), List.of()))))
                .hasMessageContaining("external ID count is 5000");
        assertThatThrownBy(() -> PackCodec.decode(
                        PackCodec.encode(new Pack(parents, Collections.nCopies(100, entry), List.of()))))
                .hasMessageContaining("parent count is 5000");
    }

    @Test
    void refusesCompressionBombWhateverLengthItDeclares() {
        byte[] bomb = Zstd.compress(new byte[64 << 20]);
        byte[] declared = new ByteWriter()
                .writeVarint(1)
                .writeVarint(2L * (64 << 20) + 1)
                .writeSizedBytes(bomb)
                .toByteArray();
        assertThatThrownBy(() -> PackCodec.decode(declared)).hasMessageContaining("exceeds the limit");
        byte[] understated = new ByteWriter()
                .writeVarint(1)
                .writeVarint(2001)
                .writeSizedBytes(bomb)
                .toByteArray();
        assertThatThrownBy(() -> PackCodec.decode(understated)).hasMessageContaining("invalid zstd frame");
    }

    @Test
    void mutatedPacksAreRefusedOrWellLinked() {
        for (int i = 0; i < 300; i++) {
            byte[] encoded = PackCodec.encode(WireSamples.drawPack(random, 1 + random.nextInt(i % 10 == 0 ? 100 : 5)));
            for (int j = 0; j < 50; j++) {
                decodedReferencesPointBackward(WireSamples.mutateBytes(encoded, random));
            }
        }
    }

    private static boolean haveEqualBodies(PackedBody first, PackedBody second) {
        return first.sender().userId().equals(second.sender().userId())
                && first.type().equals(second.type())
                && Objects.equals(first.stateKey(), second.stateKey())
                && Arrays.equals(first.toBody().content(), second.toBody().content())
                && Arrays.equals(encodeErasure(first), encodeErasure(second));
    }

    private static byte[] encodeErasure(PackedBody body) {
        ByteWriter writer = new ByteWriter();
        Optional.ofNullable(body.erasure()).ifPresent(erasure -> erasure.write(writer));
        return writer.toByteArray();
    }

    @FuzzTest(maxDuration = "1m")
    void decodedReferencesPointBackward(byte[] bytes) {
        try {
            Pack pack = PackCodec.decode(bytes);
            int ownReference = pack.externalIds().size();
            for (Pack.Entry entry : pack.entries()) {
                assertThat(entry.references().length).isBetween(entry.sequence() > 1 ? 1 : 0, Event.MAX_PARENTS + 1);
                for (int reference : entry.references()) {
                    assertThat(reference).isBetween(0, ownReference - 1);
                }
                ownReference++;
            }
        } catch (MalformedDataException refusal) {
            assertThat(refusal).message().isNotEmpty();
        }
    }
}
