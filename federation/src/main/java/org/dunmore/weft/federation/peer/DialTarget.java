package org.dunmore.weft.federation.peer;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The demands on one peer, and when it was last dialed. */
final class DialTarget {
    final Peer peer;
    long lastDialMillis = Scheduler.DISTANT_PAST;
    int dialCount;
    /** Whether the next dial ignores the peer's failures, because a split may have healed. */
    boolean retryAtOnce;

    private final Map<Dialer.Demand, Long> leaseEnds = new EnumMap<>(Dialer.Demand.class);

    DialTarget(Peer peer) {
        this.peer = peer;
    }

    void renewDemand(Dialer.Demand demand, long now) {
        leaseEnds.put(demand, now + Dialer.LEASE_MILLIS);
    }

    void endProbes() {
        leaseEnds.keySet().retainAll(EnumSet.of(Dialer.Demand.LAZY_CONNECT, Dialer.Demand.CONNECT));
    }

    boolean hasDemand(Dialer.Demand demand, long now) {
        return leaseEnds.getOrDefault(demand, Scheduler.DISTANT_PAST) > now;
    }

    boolean hasAnyDemand(long now) {
        return leaseEnds.values().stream().anyMatch(end -> end > now);
    }

    boolean isUrgent(long now) {
        return hasDemand(Dialer.Demand.CONNECT, now)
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
