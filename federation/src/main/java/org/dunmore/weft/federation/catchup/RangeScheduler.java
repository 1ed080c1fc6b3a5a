package org.dunmore.weft.federation.catchup;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the ranges of a gap that several sources share, and decides when a range is late (docs/internals/catch-up.md#ranges).
 *
 * <p>A range starts where the last one ends, which only its source can tell, so one request is open at a time. A
 * <em>cycle</em> is the time that one request to each source takes.
 */
public final class RangeScheduler {
    public static final int MAX_SOURCES = 8;
    public static final int MAX_OPEN_RANGES = 32;

    private static final long MIN_CYCLE_MILLIS = 500;

    /** A source gets a range when it has less work than this, and then has one cycle more. */
    private static final int MIN_WORK_CYCLES = 2;

    /** The part of a gap that a source of unknown rate gets. */
    private static final int FIRST_RANGE_DIVISOR = 32;

    /** A burst overstates a rate, so a source owes at most this multiple of what it has delivered, and a first range. */
    private static final int MAX_GROWTH_FACTOR = 4;

    /** A source has left TCP's slow start after this many ranges of the least size. */
    private static final long RAMP_RANGES = 8;

    /**
     * One source of the gap. Counts are in events.
     *
     * @param rate events a second while it owed any, or 0 before its first chunk
     * @param owedCount what it has promised and not yet sent
     * @param backlogCount what it holds beyond all assigned ranges
     */
    public record Source(double rate, long roundTripMillis, long deliveredCount, long owedCount, long backlogCount) {
        /** Returns the milliseconds that {@code eventCount} events take, which may be infinite. */
        double estimateMillis(long eventCount) {
            return eventCount == 0 ? 0 : 1000 * eventCount / rate;
        }
    }

    /** A range of {@code eventCount} events for the source at {@code sourceIndex}. */
    public record Assignment(int sourceIndex, int eventCount) {}

    private RangeScheduler() {}

    /** Returns a range of at least {@code minCount} events for the first of {@code sources} that needs one, or null. */
    public static @Nullable Assignment selectRange(List<Source> sources, int minCount) {
        return IntStream.range(0, sources.size())
                .mapToObj(index -> new Assignment(index, computeRangeSize(sources.get(index), sources, minCount)))
                .filter(assignment -> assignment.eventCount > 0)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether {@code alternative} could finish its own work, and then twice that of {@code source}, before that does. */
    public static boolean isLate(Source source, Source alternative, List<Source> sources) {
        // The credit of a stream lasts for about two full assignments.
        double busyMillis = Math.min(
                alternative.estimateMillis(alternative.owedCount + alternative.backlogCount),
                2.0 * (MIN_WORK_CYCLES + 1) * getCycleMillis(sources));
        return source.estimateMillis(source.owedCount)
                > busyMillis + 2 * (alternative.roundTripMillis + alternative.estimateMillis(source.owedCount));
    }

    private static int computeRangeSize(Source source, List<Source> sources, int minCount) {
        long cycleMillis = getCycleMillis(sources);
        if (source.backlogCount == 0 || source.estimateMillis(source.owedCount) >= MIN_WORK_CYCLES * cycleMillis) {
            return 0;
        }
        double count = Math.max(minCount, source.backlogCount / FIRST_RANGE_DIVISOR);
        if (source.rate > 0) {
            // With this share of the unassigned events, all sources finish together.
            double share = source.rate * estimateRemainingMillis(sources) / 1000 - source.owedCount;
            if (share < minCount / 2.0
                    && sources.stream().anyMatch(other -> other.backlogCount > 0 && other.rate > source.rate)) {
                return 0;
            }
            double workCount = source.rate * (MIN_WORK_CYCLES + 1) * cycleMillis / 1000;
            double maxCount = count + MAX_GROWTH_FACTOR * source.deliveredCount;
            if (maxCount - source.owedCount < minCount) {
                return 0;
            }
            count = Math.min(share, Math.min(workCount, maxCount) - source.owedCount);
            if (sources.stream()
                    .anyMatch(other -> other.backlogCount >= minCount
                            && !other.equals(source)
                            && other.deliveredCount < RAMP_RANGES * minCount)) {
                // That source may be much faster than it has shown so far.
                count = Math.min(count, Math.max(source.rate * cycleMillis / 1000, 1.0 * RAMP_RANGES * minCount));
            }
        }
        return Math.clamp((long) count, minCount, RangeRequest.MAX_EVENTS);
    }

    private static double estimateRemainingMillis(List<Source> sources) {
        List<Source> usable =
                sources.stream().filter(source -> source.backlogCount > 0).toList();
        long remainingCount =
                usable.stream().mapToLong(Source::backlogCount).max().orElse(0)
                        + usable.stream()
                                .filter(source -> source.rate > 0)
                                .mapToLong(Source::owedCount)
                                .sum();
        return 1000 * remainingCount / usable.stream().mapToDouble(Source::rate).sum();
    }

    private static long getCycleMillis(List<Source> sources) {
        return Math.max(
                MIN_CYCLE_MILLIS,
                sources.stream().mapToLong(Source::roundTripMillis).sum());
    }
}
