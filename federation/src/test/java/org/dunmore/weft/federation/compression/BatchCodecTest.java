package org.dunmore.weft.federation.compression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final BatchCodec first = new BatchCodec();
    private final BatchCodec second = new BatchCodec();

    @Test
    void shortensAnIdThatEitherEndHasNamed() {
        List<byte[]> frames = List.of(createBytes(32));
        second.decodeBatch(first.encodeBatch(frames));

        byte[] repetition = first.encodeBatch(frames);
        byte[] reply = second.encodeBatch(frames);

        assertThat(repetition).hasSizeLessThan(8);
        assertThat(reply).hasSizeLessThan(8);
        assertThat(second.decodeBatch(repetition)).containsExactlyElementsOf(frames);
        assertThat(first.decodeBatch(reply)).containsExactlyElementsOf(frames);
    }

    @Test
    void decodesBatchesThatCrossWithSeveralWindowsInFlight() {
        List<byte[]> ids = Stream.generate(() -> createBytes(32)).limit(700).toList();
        List<BatchCodec> codecs = List.of(first, second);
        List<ArrayDeque<Runnable>> deliveries = List.of(new ArrayDeque<>(), new ArrayDeque<>());
        for (int step = 0; step < 3000; step++) {
            int sender = random.nextInt(2);
            List<byte[]> frames = new ArrayList<>();
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                ByteWriter frame = new ByteWriter();
                random.ints(random.nextInt(30), 0, ids.size()).forEach(index -> frame.writeBytes(ids.get(index)));
                frames.add(frame.toByteArray());
            }
            byte[] batch = codecs.get(sender).encodeBatch(frames);
            ArrayDeque<Runnable> queue = deliveries.get(sender);
            queue.add(
                    () -> assertThat(codecs.get(1 - sender).decodeBatch(batch)).containsExactlyElementsOf(frames));
            int remainingCount = random.nextInt(25) == 0 ? random.nextInt(queue.size()) : queue.size();
            while (queue.size() > remainingCount) {
                queue.remove().run();
            }
        }
    }

    @Test
    void decodesTheLongestAndTheMostRepetitiveContents() {
        int maxLength = BatchCodec.MAX_CONTENT_BYTES - 3;
        for (List<byte[]> frames : List.of(
                List.of(createBytes(maxLength)),
                List.of(new byte[maxLength]),
                Collections.nCopies(4000, new byte[1]))) {
            assertThat(second.decodeBatch(first.encodeBatch(frames)).toArray()).isEqualTo(frames.toArray());
        }
    }

    @Test
    void stopsEncodingUntilThePeerAcknowledges() {
        int contentBytes = 0;
        for (; first.canEncode(); contentBytes += 4000) {
            second.decodeBatch(first.encodeBatch(List.of(createBytes(3998))));
        }
        assertThat(contentBytes - BatchCodec.MAX_UNACKNOWLEDGED_BYTES).isBetween(0, 4000);
        assertThat(second.isAcknowledgementDue()).isTrue();

        first.decodeBatch(second.encodeBatch(List.of(new byte[2])));

        assertThat(first.canEncode()).isTrue();
        assertThat(second.isAcknowledgementDue()).isFalse();
    }

    @Test
    void rejectsMalformedBatches() {
        byte[] valid = first.encodeBatch(List.of(createBytes(50)));
        byte[] wrongAcknowledgement = valid.clone();
        wrongAcknowledgement[1] = 1;

        assertRejected(wrongAcknowledgement, "acknowledged length");
        assertRejected(Arrays.copyOf(valid, 30), "truncated");
        assertRejected(new byte[] {(byte) BatchCodec.TYPE, 0, 7}, "not a DEFLATE stream");
        assertRejected(createUnpaddedBatch(new byte[100_000]), "exceeds");
        assertRejected(createUnpaddedBatch(new byte[50]), "too many messages");
    }

    private static void assertRejected(byte[] batch, String expectedMessage) {
        assertThatThrownBy(() -> new BatchCodec().decodeBatch(batch))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static byte[] createUnpaddedBatch(byte[] content) {
        try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
            deflater.setInput(content);
            deflater.finish();
            byte[] batch = new byte[1000];
            batch[0] = (byte) BatchCodec.TYPE;
            return Arrays.copyOf(batch, 2 + deflater.deflate(batch, 2, batch.length - 2));
        }
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
