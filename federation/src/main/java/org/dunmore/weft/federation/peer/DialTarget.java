package org.dunmore.weft.federation.peer;

import java.util.Arrays;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The demands on one peer, and when it was last dialed. */
@SuppressWarnings("EnumOrdinal") // A split renews thousands of demands a second, and an EnumMap would box each time.
final class DialTarget {
    final Peer peer;
    long lastDialMillis = Scheduler.DISTANT_PAST;
    int dialCount;
    /** Whether the next dial ignores the peer's failures, because a split may have healed. */
    boolean retryAtOnce;

    /** When each demand lapses, by its ordinal, and when the last does. */
    private final long[] leaseEnds = new long[Dialer.Demand.values().length];

    private long lastLeaseEnd;

    DialTarget(Peer peer) {
        this.peer = peer;
    }

    void renewDemand(Dialer.Demand demand, long now) {
        lastLeaseEnd = now + Dialer.LEASE_MILLIS;
        leaseEnds[demand.ordinal()] = lastLeaseEnd;
    }

    void endProbes() {
        Arrays.fill(leaseEnds, 0, Dialer.Demand.LAZY_CONNECT.ordinal(), 0);
        lastLeaseEnd = Arrays.stream(leaseEnds).max().orElseThrow();
    }

    boolean hasDemand(Dialer.Demand demand, long now) {
        return leaseEnds[demand.ordinal()] > now;
    }

    boolean hasAnyDemand(long now) {
        return lastLeaseEnd > now;
    }

    boolean isUrgent(long now) {
        return hasDemand(Dialer.Demand.CONNECT, now)
                || hasDemand(Dialer.Demand.GAP_PROBE, now)
                || hasDemand(Dialer.Demand.FAST_PROBE, now)
                || hasDemand(Dialer.Demand.PARENT_PROBE, now);
    }

    /** Returns whether every demand only prepares for a later fault, so that it may wait for a congested link. */
    boolean isOptional(long now) {
        return !isUrgent(now) && !hasDemand(Dialer.Demand.PROBE, now);
    }

    /** Returns whether the next dial goes on to TLS without an urgent demand. */
    boolean isLazyHandshake(long now) {
        return peer.failureCount == 0
                && isOptional(now)
                && hasDemand(Dialer.Demand.LAZY_CONNECT, now)
                && peer.getDistanceClass() >= 0;
    }
}
