package org.dunmore.weft.federation.catchup;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the ranges of a gap that several sources share, and decides when a range is late (docs/internals/catch-up.md#ranges).
 *
 * <p>A range starts where the last one ends, which only its source can tell, so requests that are open together overlap.
 * A <em>cycle</em> is the time that one request to each source takes.
 */
public final class RangeScheduler {
    public static final int MAX_SOURCES = 8;
    public static final int MAX_OPEN_RANGES = 32;

    private static final int MAX_ASSIGNMENT_RANGES = 4;
    private static final long MIN_CYCLE_MILLIS = 500;

    /** A source gets a range when it has less work than this, and then has twice as much. */
    private static final int MIN_WORK_CYCLES = 2;

    /** The part of a gap that a source of unknown rate gets. */
    private static final int PROBE_DIVISOR = 64;

    /** The first range delays no other, so it has this part of the gap, up to this many ranges of the least size. */
    private static final int FIRST_RANGE_DIVISOR = 16;

    /** A burst overstates a rate, so a source owes at most this multiple of what it has delivered, and a probe. */
    private static final int MAX_GROWTH_FACTOR = 4;

    /** A site imports and relays this many events in about a second. */
    private static final int MIN_BLOCKED_COUNT = 32_768;

    /** Only a source that is this many times as fast repeats a range that has begun. */
    private static final int MIN_REPEAT_RATE_FACTOR = 4;

    /**
     * One source of the gap. Counts are in events.
     *
     * @param rate events a second while it owed any, or 0 before its first chunk
     * @param responseMillis how long it takes to answer a request, including the link's queue and retransmissions
     * @param owedCount what it has promised and not yet sent
     * @param requestedCount the size of its unanswered request, or 0
     * @param backlogCount what it holds beyond all assigned ranges
     * @param creditCount what it may send ahead of the import
     */
    public record Source(
            double rate,
            long responseMillis,
            long deliveredCount,
            long owedCount,
            long requestedCount,
            long backlogCount,
            long creditCount) {
        public Source withMinRate(double minRate) {
            return new Source(
                    Math.max(rate, minRate),
                    responseMillis,
                    deliveredCount,
                    owedCount,
                    requestedCount,
                    backlogCount,
                    creditCount);
        }

        /** Returns the milliseconds that the owed events take. */
        public double estimateWorkMillis() {
            return estimateMillis(owedCount);
        }

        /** Returns the milliseconds until a request for {@code eventCount} further events would be delivered. */
        public double estimateFinishMillis(long eventCount) {
            return responseMillis + estimateMillis(owedCount + eventCount);
        }

        /** Returns the milliseconds that {@code eventCount} events take, which may be infinite. */
        double estimateMillis(long eventCount) {
            return eventCount == 0 ? 0 : 1000 * eventCount / rate;
        }
    }

    /** A range of {@code eventCount} events for the source at {@code sourceIndex}. */
    public record Assignment(int sourceIndex, int eventCount) {}

    private RangeScheduler() {}

    /** Returns a range of at least {@code minCount} events for the source with the least work that needs one, or null. */
    public static @Nullable Assignment selectRange(List<Source> sources, int minCount) {
        return IntStream.range(0, sources.size())
                .boxed()
                .filter(index -> mayRequestRange(sources.get(index), sources))
                .sorted(Comparator.comparing(
                        sources::get,
                        Comparator.comparingDouble(Source::estimateWorkMillis)
                                .thenComparingDouble(source -> -source.rate)))
                .map(index -> new Assignment(index, computeRangeSize(sources.get(index), sources, minCount)))
                .filter(assignment -> assignment.eventCount > 0)
                .findFirst()
                .orElse(null);
    }

    /** Returns the size of the range with which a source continues a gap that it has begun alone. */
    public static int computeFirstRangeSize(long backlogCount, int minCount) {
        return Math.clamp(
                backlogCount / FIRST_RANGE_DIVISOR,
                minCount,
                Math.min(FIRST_RANGE_DIVISOR * minCount, RangeRequest.MAX_EVENTS));
    }

    /** Returns whether {@code source} has much more work than it would be given, and {@code alternative} is much faster. */
    public static boolean isLate(Source source, Source alternative, List<Source> sources) {
        return source.estimateWorkMillis()
                > 3 * MIN_WORK_CYCLES * getCycleMillis(sources) + 2 * alternative.estimateMillis(source.owedCount);
    }

    /**
     * Returns whether {@code source}, which owes the first range, is much slower than another and would finish after all others.
     * The {@code blockedCount} events of the later ranges could then be imported and relayed only after the links have fallen idle.
     */
    public static boolean blocksImport(Source source, List<Source> sources, long blockedCount) {
        List<Source> others =
                sources.stream().filter(other -> !other.equals(source)).toList();
        return blockedCount >= MIN_BLOCKED_COUNT
                && others.stream().anyMatch(other -> other.rate > MIN_REPEAT_RATE_FACTOR * source.rate)
                && others.stream().allMatch(other -> other.estimateFinishMillis(0) < source.estimateWorkMillis());
    }

    /** Returns into how many ranges an assignment of {@code eventCount} is divided. Each lasts for a response time or more. */
    public static int countRanges(Source source, int eventCount, int minCount) {
        return Math.clamp(
                (long) (eventCount / Math.max(2.0 * minCount, source.rate * source.responseMillis / 1000)),
                1,
                MAX_ASSIGNMENT_RANGES);
    }

    /**
     * Returns how many ranges of {@code last} {@code helper} should repeat for both to finish soonest, or 0 if that gains
     * little. {@code eventCounts} has their sizes, from the last one back.
     */
    public static int countRelievedRanges(Source last, Source helper, List<Long> eventCounts) {
        // What the last source has in flight at the end is wasted.
        double bestMillis = last.estimateWorkMillis() - last.responseMillis;
        int bestCount = 0;
        long relievedCount = 0;
        for (int index = 0; index < eventCounts.size(); index++) {
            relievedCount += eventCounts.get(index);
            if (relievedCount >= last.owedCount && helper.rate < MIN_REPEAT_RATE_FACTOR * last.rate) {
                // A range that has begun crosses twice, which delays the other rooms on both links.
                break;
            }
            double finishMillis = Math.max(
                    last.estimateMillis(Math.max(0, last.owedCount - relievedCount)),
                    helper.responseMillis + helper.estimateMillis(relievedCount));
            if (finishMillis < bestMillis) {
                bestMillis = finishMillis;
                bestCount = index + 1;
            }
        }
        return bestCount;
    }

    /** A source waits for the unanswered requests, unless it could repeat their events in the time that it would be idle. */
    private static boolean mayRequestRange(Source source, List<Source> sources) {
        List<Source> requested =
                sources.stream().filter(other -> other.requestedCount > 0).toList();
        if (requested.isEmpty()) {
            return true;
        }
        long repeatedCount =
                requested.stream().mapToLong(Source::requestedCount).sum();
        long waitMillis =
                requested.stream().mapToLong(Source::responseMillis).max().orElseThrow();
        return source.requestedCount == 0
                && source.estimateWorkMillis() < source.responseMillis
                && source.estimateMillis(repeatedCount) < waitMillis;
    }

    private static int computeRangeSize(Source source, List<Source> sources, int minCount) {
        long cycleMillis = getCycleMillis(sources);
        if (source.backlogCount == 0 || source.estimateWorkMillis() >= MIN_WORK_CYCLES * cycleMillis) {
            return 0;
        }
        long probeCount = Math.clamp(source.backlogCount / PROBE_DIVISOR, minCount, 4L * minCount);
        double count = (double) probeCount;
        if (source.rate > 0) {
            double deadlineMillis = computeDeadlineMillis(source, sources);
            // A link speeds up whenever another room's gap ends, so half of the remainder stays unassigned.
            double shareMillis =
                    Math.min(deadlineMillis, Math.max((double) cycleMillis, estimateRemainingMillis(sources) / 2));
            double workMillis = Math.min(shareMillis, 2.0 * MIN_WORK_CYCLES * cycleMillis);
            count = Math.min(source.rate * workMillis / 1000, (double)
                            (probeCount + MAX_GROWTH_FACTOR * source.deliveredCount))
                    - source.owedCount;
            boolean needsLeastRange = source.estimateMillis(source.owedCount + minCount) > deadlineMillis
                    ? streamFasterSources(source, sources).findAny().isEmpty()
                    : source.estimateWorkMillis() < source.responseMillis;
            if (count < minCount && !needsLeastRange) {
                return 0;
            }
        }
        return Math.clamp((long) count, Math.min(minCount, RangeRequest.MAX_EVENTS), RangeRequest.MAX_EVENTS);
    }

    /** Returns when all sources would finish together, or when a faster one would have to wait for {@code source}. */
    private static double computeDeadlineMillis(Source source, List<Source> sources) {
        return streamFasterSources(source, sources)
                .mapToDouble(other -> other.estimateMillis(other.owedCount + other.creditCount))
                .reduce(estimateRemainingMillis(sources), Math::min);
    }

    private static Stream<Source> streamFasterSources(Source source, List<Source> sources) {
        return sources.stream().filter(other -> other.backlogCount > 0 && other.rate > source.rate);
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
                sources.stream().mapToLong(Source::responseMillis).sum());
    }
}
