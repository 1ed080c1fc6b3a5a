package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParentCodecTest {
    private static final int POSITION = 100_000;

    @ParameterizedTest
    @ValueSource(ints = {70, 260, 1000, POSITION})
    void keepsAllParentsAndTheFirstIndex(int maxDistance) {
        Random random = new Random(1);
        ParentCodec codec = new ParentCodec();
        for (int round = 0; round < 1000; round++) {
            int[] positions = random.ints(POSITION - maxDistance, POSITION)
                    .distinct()
                    .limit(round % (Event.MAX_PARENTS + 2))
                    .toArray();
            ByteWriter writer = new ByteWriter();
            codec.writePositions(writer, POSITION, positions);
            ByteReader reader = new ByteReader(writer.toByteArray());
            int[] decoded = ParentCodec.readPositions(reader, POSITION);
            assertThat(reader.getRemaining()).isZero();
            assertThat(decoded).containsExactlyInAnyOrder(positions);
            assertThat(Arrays.copyOf(decoded, 1)).isEqualTo(Arrays.copyOf(positions, 1));
        }
    }
}
