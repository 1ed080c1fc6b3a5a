package org.dunmore.weft.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinkQueueTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void queuesOneBandwidthDelayProduct() {
        // 12 Mbit/s transmits 1,500 bytes in 1 ms.
        LinkQueue queue = new LinkQueue(100, 12, 0, new SplittableRandom(1));
        long[] arrivals = LongStream.range(0, 150)
                .map(_ -> queue.schedulePacket(0, 1500))
                .filter(arrival -> arrival != LinkQueue.DROPPED)
                .toArray();
        assertThat(arrivals)
                .hasSize(100)
                .startsWith(51 * MILLISECOND, 52 * MILLISECOND)
                .endsWith(150 * MILLISECOND);
        assertThat(queue.schedulePacket(MILLISECOND, 1500)).isEqualTo(151 * MILLISECOND);
        assertThat(queue.schedulePacket(1000 * MILLISECOND, 1500)).isEqualTo(1051 * MILLISECOND);
    }

    @Test
    void losesTheSamePacketsForOneSeed() {
        assertThat(listLostPackets(1))
                .hasSizeBetween(900, 1100)
                .isEqualTo(listLostPackets(1))
                .isNotEqualTo(listLostPackets(2));
    }

    private static long[] listLostPackets(long seed) {
        LinkQueue queue = new LinkQueue(100, 12, 1, new SplittableRandom(seed));
        return LongStream.range(0, 100_000)
                .filter(index -> queue.schedulePacket(index * MILLISECOND, 1500) == LinkQueue.DROPPED)
                .toArray();
    }
}
