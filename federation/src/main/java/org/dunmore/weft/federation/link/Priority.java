package org.dunmore.weft.federation.link;

import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;

/**
 * A stream's position in the order of a link, which also orders the streams of a connection: live frames, urgent rooms, other
 * gaps, background frames. Within a class the shortest remainder is first. See docs/internals/link-scheduler.md#order.
 *
 * @param urgency that of the room, if {@code trafficClass} is {@code GAP}
 */
public record Priority(TrafficClass trafficClass, Urgency urgency, int remainingBytes) implements Comparable<Priority> {
    /** Control messages, keys and live events, which wait for no grant. */
    public static final Priority LIVE = new Priority(TrafficClass.LIVE, Urgency.QUIET, 0);

    /** A {@link LinkMessage.Report} adds this to the bytes of background frames. */
    private static final int BACKGROUND_OFFSET = 1 << 30;

    static final int MAX_BYTES = BACKGROUND_OFFSET - 1;

    /** A quiet room's gap ranks as this many times its size. With no limit, a busy room's gap would delay every small one. */
    private static final int QUIET_WEIGHT = 32;

    /** Exceeds every weighted size. */
    private static final long RANKS_PER_CLASS = (long) QUIET_WEIGHT * BACKGROUND_OFFSET;

    /** In the order of service. */
    public enum TrafficClass {
        LIVE,
        GAP,
        BACKGROUND
    }

    /** Returns the priority of a gap, or {@link #LIVE} if {@code remainingBytes} is 0. */
    public static Priority forGap(Urgency urgency, long remainingBytes) {
        return remainingBytes <= 0 ? LIVE : new Priority(TrafficClass.GAP, urgency, limitBytes(remainingBytes));
    }

    static Priority forBackground(long remainingBytes) {
        return new Priority(TrafficClass.BACKGROUND, Urgency.QUIET, limitBytes(remainingBytes));
    }

    static Priority fromReport(LinkMessage.Report report) {
        return report.priority() >= BACKGROUND_OFFSET
                ? forBackground(report.priority() - BACKGROUND_OFFSET)
                : forGap(report.urgency(), Math.max(1, report.priority()));
    }

    /** Returns the value for {@link LinkMessage.Report#priority}. */
    int encodeForReport() {
        return remainingBytes + (isBackground() ? BACKGROUND_OFFSET : 0);
    }

    boolean isLive() {
        return trafficClass == TrafficClass.LIVE;
    }

    boolean isUrgent() {
        return urgency == Urgency.URGENT;
    }

    /** Returns whether this is a gap that is not urgent. */
    boolean isOrdinaryGap() {
        return trafficClass == TrafficClass.GAP && !isUrgent();
    }

    boolean isBackground() {
        return trafficClass == TrafficClass.BACKGROUND;
    }

    /** Returns whether this would still precede {@code other} with twice as many bytes. */
    boolean isFarAheadOf(Priority other) {
        return computeRank(2L * remainingBytes) < other.computeRank(other.remainingBytes);
    }

    @Override
    public int compareTo(Priority other) {
        return Long.compare(computeRank(remainingBytes), other.computeRank(other.remainingBytes));
    }

    private long computeRank(long byteCount) {
        return switch (trafficClass) {
            case LIVE -> 0;
            case GAP ->
                isUrgent() ? byteCount : RANKS_PER_CLASS + byteCount * (urgency == Urgency.QUIET ? QUIET_WEIGHT : 1);
            case BACKGROUND -> 2 * RANKS_PER_CLASS + byteCount;
        };
    }

    private static int limitBytes(long byteCount) {
        return (int) Math.min(byteCount, MAX_BYTES);
    }
}
