package org.dunmore.weft.lab.load;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.dunmore.weft.lab.network.LinkTable;

/** Counts the deliveries within one side of a split, and those that exceed its bound. Thread-safe. */
public final class SideDeliveries {
    private static final long MIN_BOUND_MILLIS = 2000;

    /** Servers in contact, and the bound on the 99th percentile of their deliveries: 2 s plus their longest round trip. */
    public record Side(List<Integer> servers, long boundMillis) {
        static Side createSide(List<Integer> servers, LinkTable links) {
            double roundTripMillis = servers.stream()
                    .flatMapToDouble(
                            source -> servers.stream().mapToDouble(target -> links.getRoundTripMillis(source, target)))
                    .max()
                    .orElse(0);
            return new Side(servers, MIN_BOUND_MILLIS + Math.round(roundTripMillis));
        }
    }

    /** The deliveries of one side in one phase. */
    public record Counts(Side side, LatencyRecorder.Phase phase, long count, long lateCount) {
        public boolean meetsBound() {
            return 100 * lateCount <= count;
        }

        public Counts addCounts(Counts other) {
            return new Counts(side, phase, count + other.count, lateCount + other.lateCount);
        }
    }

    private final Side side;
    private final LongAdder count = new LongAdder();
    private final LongAdder lateCount = new LongAdder();
    private final LongAdder firstCount = new LongAdder();
    private final LongAdder firstLateCount = new LongAdder();

    SideDeliveries(Side side) {
        this.side = side;
    }

    void recordDelivery(long latencyMicros, boolean isInFirstSeconds) {
        int lateIncrement = latencyMicros > 1000 * side.boundMillis ? 1 : 0;
        count.increment();
        lateCount.add(lateIncrement);
        if (isInFirstSeconds) {
            firstCount.increment();
            firstLateCount.add(lateIncrement);
        }
    }

    List<Counts> listCounts() {
        return List.of(
                new Counts(side, LatencyRecorder.Phase.SPLIT, count.sum(), lateCount.sum()),
                new Counts(side, LatencyRecorder.Phase.SPLIT_FIRST_SECONDS, firstCount.sum(), firstLateCount.sum()));
    }
}
