package org.dunmore.weft.core.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdSorterTest {
    /** The masks make IDs share a bucket, their sort key, or their whole first word. */
    @ParameterizedTest
    @ValueSource(longs = {-1, Long.MIN_VALUE | 3, Long.MAX_VALUE >>> 7, 0})
    void sortsAsUnsignedBytes(long leadingWordMask) {
        SplittableRandom random = new SplittableRandom(1);
        IdSorter sorter = new IdSorter();
        for (int count = 0; count <= Event.MAX_PARENTS; count++) {
            EventId[] ids = new EventId[count];
            Arrays.setAll(ids, _ -> new EventId(random.nextLong() & leadingWordMask, random.nextLong(), 0, 0));
            EventId[] expected = ids.clone();
            Arrays.sort(expected, (a, b) -> Arrays.compareUnsigned(a.toBytes(), b.toBytes()));

            int[] references = IntStream.range(-1, count).toArray();
            int[] sorted = sorter.sortReferences(new IdTable(Arrays.asList(ids), count), references, 1);
            assertThat(Arrays.stream(sorted, 0, count).mapToObj(index -> ids[index]))
                    .containsExactly(expected);
        }
    }
}
