package org.dunmore.weft.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CollectionPolicyTest {
    private static final long MIB = 1 << 20;
    private static final long TOTAL_BYTES = 100 * MIB;
    private static final long PAUSE_NANOS = 100_000_000;
    private static final long EARLIEST_NANOS = (CollectionPolicy.MIN_INTERVAL_PER_PAUSE + 1) * PAUSE_NANOS;

    private long residentBytes;
    private final CollectionPolicy policy = new CollectionPolicy(TOTAL_BYTES, () -> residentBytes, 0);

    @Test
    void catchUpReserveEndsAtResidentLimit() {
        policy.recordCatchUp(0);
        residentBytes = TOTAL_BYTES + CollectionPolicy.MAX_RESIDENT_OVERHEAD_BYTES;
        assertThat(policy.isCollectionDue(TOTAL_BYTES + MIB, 70 * MIB, 1)).isFalse();

        residentBytes++;
        assertThat(policy.isCollectionDue(TOTAL_BYTES, 70 * MIB, 2)).isFalse();
        assertThat(policy.isCollectionDue(TOTAL_BYTES + MIB, 70 * MIB, 3)).isTrue();
    }

    @Test
    void readsResidentMemoryInBytes() {
        assertThat(HeapGrowthLimiter.readResidentBytes()).isBetween(16L << 20, 64L << 30);
    }

    @BeforeEach
    void recordFirstCollection() {
        policy.recordCollection(TOTAL_BYTES, 30 * MIB, 0, PAUSE_NANOS);
    }

    @Test
    void growthIsCollectedAtOnceAndThenAccepted() {
        assertThat(policy.isCollectionDue(TOTAL_BYTES + 1, 90 * MIB, PAUSE_NANOS))
                .isTrue();
        policy.recordCollection(2 * TOTAL_BYTES, 90 * MIB, PAUSE_NANOS, 2 * PAUSE_NANOS);
        assertThat(policy.isCollectionDue(2 * TOTAL_BYTES, 90 * MIB, 2 * PAUSE_NANOS))
                .isFalse();
    }

    @Test
    void earlyCollectionWaitsForTheInterval() {
        sampleYoungCollection(60 * MIB, PAUSE_NANOS);
        assertThat(policy.isCollectionDue(TOTAL_BYTES, 60 * MIB, EARLIEST_NANOS - 1))
                .isFalse();
        assertThat(policy.isCollectionDue(TOTAL_BYTES, 60 * MIB, EARLIEST_NANOS))
                .isTrue();
    }

    @Test
    void earlyCollectionWaitsForTheEndOfCatchUp() {
        sampleYoungCollection(60 * MIB, PAUSE_NANOS);
        policy.recordCatchUp(EARLIEST_NANOS);
        long dueNanos = EARLIEST_NANOS + CollectionPolicy.CATCH_UP_DELAY_NANOS;
        assertThat(policy.isCollectionDue(TOTAL_BYTES, 65 * MIB, dueNanos - 1)).isFalse();
        assertThat(policy.isCollectionDue(TOTAL_BYTES, 65 * MIB, dueNanos)).isTrue();
    }

    @Test
    void catchUpMayGrowIntoTheReserveUntilItEnds() {
        policy.recordCatchUp(0);
        long limitBytes = TOTAL_BYTES + CollectionPolicy.CATCH_UP_RESERVE_BYTES;
        assertThat(policy.isCollectionDue(limitBytes, 90 * MIB, PAUSE_NANOS)).isFalse();
        assertThat(policy.isCollectionDue(limitBytes + 1, 90 * MIB, PAUSE_NANOS))
                .isTrue();
        assertThat(policy.isCollectionDue(limitBytes, 90 * MIB, CollectionPolicy.CATCH_UP_DELAY_NANOS))
                .isTrue();
    }

    @Test
    void halfEmptyHeapIsNotCollectedEarly() {
        sampleYoungCollection(49 * MIB, PAUSE_NANOS);
        assertThat(policy.isCollectionDue(TOTAL_BYTES, 55 * MIB, EARLIEST_NANOS))
                .isFalse();
    }

    @Test
    void garbageInEdenCausesNoCollection() {
        sampleYoungCollection(35 * MIB, PAUSE_NANOS);
        assertThat(policy.isCollectionDue(TOTAL_BYTES, 60 * MIB, 10 * EARLIEST_NANOS))
                .isFalse();
    }

    private void sampleYoungCollection(long retainedBytes, long nowNanos) {
        assertThat(policy.isCollectionDue(TOTAL_BYTES, retainedBytes + 10 * MIB, nowNanos))
                .isFalse();
        assertThat(policy.isCollectionDue(TOTAL_BYTES, retainedBytes, nowNanos)).isFalse();
    }
}
