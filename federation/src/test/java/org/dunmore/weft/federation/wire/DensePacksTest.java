package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.federation.wire.CiphertextCodecTest.drawBase64;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.dunmore.weft.core.codec.Bzip2;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Pack;
import org.junit.jupiter.api.Test;

class DensePacksTest {
    private static final List<String> WORDS = List.of("water", "fuel", "truck", "north", "camp", "arrives", "today");
    private static final byte[] DENSE_PACK = DensePacks.compactPack(encodePack(400, ""));

    private static final byte[] BINARY_PACK = requireNonNull(DensePacks.encodeBinaryPack(encodeEncryptedPack()));

    @Test
    void binaryPackIsShorterAndIsStoredAsTheOrdinaryOne() {
        byte[] ordinary = encodeEncryptedPack();
        assertThat(BINARY_PACK.length).isLessThan(PackCodec.recompress(ordinary).length);
        assertThat(PackCodec.readEventCount(BINARY_PACK)).isEqualTo(40);
        assertThat(DensePacks.isModeled(BINARY_PACK)).isFalse();
        assertThat(PackCodec.decode(BINARY_PACK).textBlock().packBytes()).isEqualTo(ordinary);
    }

    @Test
    void proseHasNoBinaryForm() {
        assertThat(DensePacks.encodeBinaryPack(encodePack(400, ""))).isNull();
    }

    @Test
    void densePackIsShorterAndIsStoredAsTheOrdinaryOne() {
        byte[] ordinary = encodePack(400, "");
        assertThat(DENSE_PACK.length).isLessThan(ordinary.length);
        assertThat(PackCodec.readEventCount(DENSE_PACK)).isEqualTo(400);
        Pack.TextBlock block = PackCodec.decode(DENSE_PACK).textBlock();
        assertThat(block.packBytes()).isEqualTo(ordinary);
        assertThat(block.decodingCost()).isPositive();
    }

    @Test
    void packStaysOrdinaryIfItsTextsAreTooShortOrTooLongOrHoldTheTerminator() {
        for (byte[] pack : List.of(encodePack(5, ""), encodePack(400, "x".repeat(2300)), encodePack(400, "\u00FF"))) {
            assertThat(DensePacks.compactPack(pack)).isSameAs(pack);
        }
    }

    @Test
    void refusesStreamsThatCostMoreThanTheirDeclaredLength() throws IOException {
        byte[] largeBlock = compressText(9, 10_000);
        byte[] threeBlocks = compressText(1, 200_000);
        byte[] oneBlock = compressText(1, 20_000);
        assertThatThrownBy(() -> Bzip2.decompress(largeBlock, 10_000)).hasMessageContaining("exceeds the limits");
        assertThatThrownBy(() -> Bzip2.decompress(threeBlocks, 10_000)).hasMessageContaining("exceeds the limits");
        assertThatThrownBy(() -> Bzip2.decompress(oneBlock, 10_000)).hasMessageContaining("does not end");
        assertThatThrownBy(() -> Bzip2.decompress(oneBlock, 30_000)).hasMessageContaining("does not end");
        assertThatThrownBy(() -> Bzip2.decompress(Arrays.copyOf(oneBlock, oneBlock.length + 1), 20_000))
                .hasMessageContaining("does not end");
    }

    @Test
    void mutatedPacksAreRefusedOrExpandToValidPacks() {
        Random random = new Random(1);
        for (int index = 0; index < 2000; index++) {
            checkPack(WireSamples.mutateBytes(DENSE_PACK, random));
            checkPack(WireSamples.mutateBytes(BINARY_PACK, random));
        }
    }

    /** Each three bytes of {@code patch} are an offset and a value, because random input never passes the header. */
    @FuzzTest(maxDuration = "1m")
    void patchedPacksAreRefusedOrExpandToValidPacks(byte[] patch) {
        byte[] pack = (patch.length % 2 == 0 ? DENSE_PACK : BINARY_PACK).clone();
        for (int index = 0; index + 2 < patch.length; index += 3) {
            pack[Math.floorMod(patch[index] * 256 + patch[index + 1], pack.length)] = patch[index + 2];
        }
        checkPack(pack);
    }

    private static void checkPack(byte[] bytes) {
        Pack pack;
        try {
            pack = PackCodec.decode(bytes);
        } catch (MalformedDataException refusal) {
            assertThat(refusal).message().isNotEmpty();
            return;
        }
        assertThat(DensePacks.isDense(pack.textBlock().packBytes())).isFalse();
        assertThat(PackCodec.decode(pack.textBlock().packBytes()).entries()).hasSameSizeAs(pack.entries());
    }

    private static byte[] compressText(int blockSize, int length) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (OutputStream compressor = new BZip2CompressorOutputStream(output, blockSize)) {
            compressor.write("ab".repeat(length / 2).getBytes(ISO_8859_1));
        }
        return output.toByteArray();
    }

    private static byte[] encodePack(int eventCount, String suffix) {
        Random random = new Random(1);
        return encodeTexts(Stream.generate(() -> random.ints(random.nextInt(16), 0, WORDS.size())
                        .mapToObj(WORDS::get)
                        .collect(Collectors.joining(" ", "", suffix)))
                .limit(eventCount));
    }

    /** Five sessions take turns. */
    private static byte[] encodeEncryptedPack() {
        Random random = new Random(1);
        return encodeTexts(IntStream.range(0, 40)
                .mapToObj(index -> "{\"ciphertext\":\"%s\",\"session_id\":\"%s\"}"
                        .formatted(drawBase64(random, 200 + index), drawBase64(new Random(index % 5), 32))));
    }

    private static byte[] encodeTexts(Stream<String> texts) {
        List<Pack.Entry> entries = texts.map(
                        text -> new EventBody("@u:a", EventTypes.MESSAGE, null, text.getBytes(ISO_8859_1)))
                .map(body -> new Pack.Entry(new ServerKey(new byte[32]), 1, new int[0], 0, body, null))
                .toList();
        return PackCodec.encode(new Pack(List.of(), entries, List.of()));
    }
}
