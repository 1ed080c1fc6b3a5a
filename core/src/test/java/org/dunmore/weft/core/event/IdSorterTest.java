package org.dunmore.weft.core.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdSorterTest {
    /** The masks make IDs share a bucket, or their whole first word. */
    @ParameterizedTest
    @ValueSource(longs = {-1, Long.MIN_VALUE | 3, 0})
    void sortsAsUnsignedBytes(long leadingWordMask) {
        SplittableRandom random = new SplittableRandom(1);
        IdSorter sorter = new IdSorter();
        for (int count = 0; count <= Event.MAX_PARENTS; count++) {
            EventId[] ids = new EventId[count];
            Arrays.setAll(ids, _ -> new EventId(random.nextLong() & leadingWordMask, random.nextLong(), 0, 0));
            EventId[] expected = ids.clone();
            Arrays.sort(expected, (a, b) -> Arrays.compareUnsigned(a.toBytes(), b.toBytes()));

            sorter.sortIds(ids);

            assertThat(ids).isEqualTo(expected);
        }
    }
}
