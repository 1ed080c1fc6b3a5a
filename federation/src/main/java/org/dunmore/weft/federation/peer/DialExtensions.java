package org.dunmore.weft.federation.peer;

import java.util.function.DoubleSupplier;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Selects the dials whose sockets stay open after their timeout (docs/internals/connections.md#dial-timeouts). Timeouts follow the
 * last measured round trip, so only such a dial finds a path that has become much slower.
 */
final class DialExtensions {
    /** The longest round trip over which a server connects. Ends before TCP's sixth SYN at 31 s. */
    private static final long MAX_DURATION_MILLIS = 30_000;

    private static final long INTERVAL_MILLIS = 10_000;
    private static final long METERED_INTERVAL_MILLIS = 40_000;

    private final boolean metered;
    private final UplinkMonitor uplink;
    private final DoubleSupplier randomFractions;
    private long urgentDueMillis = Scheduler.DISTANT_PAST;
    private long optionalDueMillis = Scheduler.DISTANT_PAST;

    /** The round trip of the answer that began the latest heal, if the timeout of a retry would have missed it; else 0. */
    private long slowRoundTripMillis;

    DialExtensions(boolean metered, UplinkMonitor uplink, DoubleSupplier randomFractions) {
        this.uplink = uplink;
        this.metered = metered;
        this.randomFractions = randomFractions;
    }

    /** Returns how long the next dial of {@code peer} accepts an answer, or 0 if that ends with its timeout. */
    long getDurationMillis(Peer peer, DialPriority priority, long now) {
        if (isDue(peer, priority, now)) {
            return MAX_DURATION_MILLIS;
        }
        // A relayed dial is answered from the relays' reports, without a round trip.
        return uplink.isHealing(now) && !peer.getAddresses().isEmpty()
                ? Math.min(MAX_DURATION_MILLIS, 2 * slowRoundTripMillis)
                : 0;
    }

    /** Records the start of a dial for which {@link #getDurationMillis} was called. */
    void recordDial(Peer peer, DialPriority priority, long now) {
        if (isDue(peer, priority, now)) {
            // Retries are periodic, so a fixed interval could give every extension to one peer.
            long intervalMillis = metered ? METERED_INTERVAL_MILLIS : INTERVAL_MILLIS;
            long dueMillis = now + (long) (intervalMillis * (0.75 + randomFractions.getAsDouble() / 2));
            if (priority.isUrgent()) {
                urgentDueMillis = dueMillis;
                // The SYNs of two extensions would take half of a metered server's retries.
                optionalDueMillis = metered ? dueMillis + intervalMillis : optionalDueMillis;
            } else {
                optionalDueMillis = dueMillis;
            }
        }
    }

    /** Records the answer of an unreachable peer. The paths to other peers may share its link. */
    void recordRecovery(boolean exceededTimeout, long roundTripMillis, long now) {
        // During a heal a late answer has probably waited in a queue, for which DialPolicy allows.
        if (!uplink.isHealing(now)) {
            slowRoundTripMillis = exceededTimeout ? roundTripMillis : 0;
        }
    }

    private boolean isDue(Peer peer, DialPriority priority, long now) {
        return peer.failureCount > 1
                && !peer.getAddresses().isEmpty()
                && now >= (priority.isUrgent() ? urgentDueMillis : optionalDueMillis);
    }
}
