package org.dunmore.weft.federation.peer;

import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** The requests to dial one peer, and when it was last dialed. */
final class DialNeed {
    /** When the request at each priority expires. */
    @SuppressWarnings("EnumOrdinal") // A split renews thousands of leases a second, and an EnumMap would box each time.
    static final class Leases {
        private static final List<DialPriority> PRIORITIES = List.of(DialPriority.values());

        private final long[] endMillis = new long[PRIORITIES.size()];

        void renewLease(DialPriority priority, long millis) {
            endMillis[priority.ordinal()] = millis;
        }

        boolean hasLease(DialPriority priority, long now) {
            return endMillis[priority.ordinal()] > now;
        }

        void clearLeases() {
            Arrays.fill(endMillis, 0);
        }

        @Nullable
        DialPriority findPriority(long now) {
            for (int index = 0; index < endMillis.length; index++) {
                if (endMillis[index] > now) {
                    return PRIORITIES.get(index);
                }
            }
            return null;
        }
    }

    final Peer peer;
    final Leases probes = new Leases();
    final Leases connections = new Leases();
    /** The planner skips this need until then. */
    long dueMillis;

    long lastDialMillis = Scheduler.DISTANT_PAST;
    /** When the present request for a connection began. */
    long requestedMillis = Scheduler.DISTANT_PAST;
    /** When the present series of {@link DialPriority#FIRST_LAZY} requests began, and when it was last renewed. */
    long firstLazySinceMillis;

    long firstLazyRenewedMillis = Scheduler.DISTANT_PAST;
    /** Whether another peer has recovered since the last dial, so that the next one does not count as a retry. */
    boolean failureOutdated;

    /** When a {@link DialPriority#GAP} request expires. It outlasts an answered probe, for the connection that follows. */
    long gapLeaseEndMillis;
    /** Until when a room without a parent waits for this peer. */
    long orphanLeaseEndMillis;

    /** Until when a room has no path to this peer through other members. */
    long relayLeaseEndMillis;

    /** When another peer of this one's site last recovered. */
    long siteRecoveredMillis = Scheduler.DISTANT_PAST;

    DialNeed(Peer peer) {
        this.peer = peer;
    }

    /** Returns the highest priority of any request, or null if all have expired. */
    @Nullable
    DialPriority findPriority(long now) {
        DialPriority probe = probes.findPriority(now);
        DialPriority connection = connections.findPriority(now);
        return probe == null || (connection != null && connection.compareTo(probe) < 0) ? connection : probe;
    }

    boolean needsUrgentConnection(long now) {
        DialPriority priority = connections.findPriority(now);
        return priority != null && priority.isUrgent();
    }

    boolean isRetry() {
        return peer.hasFailed() && !failureOutdated;
    }
}
