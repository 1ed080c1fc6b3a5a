package org.dunmore.weft.federation.peer;

import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Selects the dials whose sockets stay open after their timeout (docs/connections.md#dial-timeouts). Timeouts follow the
 * last measured round trip, so only such a dial finds a path that has become much slower.
 */
final class DialExtensions {
    /** The longest round trip over which a server connects. Ends before TCP's sixth SYN at 31 s. */
    private static final long MAX_DURATION_MILLIS = 30_000;

    /** A metered server pays for each SYN, so most of its extensions end before the fourth at 7 s. */
    private static final long METERED_DURATION_MILLIS = 6900;

    private static final int METERED_MAX_DURATION_PERIOD = 4;

    private static final long INTERVAL_MILLIS = 10_000;
    private static final long METERED_INTERVAL_MILLIS = 20_000;
    private static final long MIN_OUTAGE_MILLIS = 5000;

    /** A due extension waits this long for a peer that has had none in the present round. */
    private static final long ROUND_TIMEOUT_MILLIS = 5000;

    private static final long SLOW_ANSWER_MEMORY_MILLIS = 60_000;

    /** The periodic extensions of one class of priorities, which go to the dialed peers in turn. */
    private static final class Rotation {
        final Set<Peer> extendedPeers = new HashSet<>();
        long dueMillis = Scheduler.DISTANT_PAST;
        int extensionCount;
    }

    private final boolean metered;
    private final UplinkMonitor uplink;
    private final Rotation urgentRotation = new Rotation();
    private final Rotation optionalRotation = new Rotation();
    private long slowAnswerMillis = Scheduler.DISTANT_PAST;
    private long slowRoundTripMillis;

    DialExtensions(boolean metered, UplinkMonitor uplink) {
        this.uplink = uplink;
        this.metered = metered;
    }

    /** Returns how long the next dial of {@code peer} accepts an answer, or 0 if that ends with its timeout. */
    long getDurationMillis(Peer peer, DialPriority priority, long now) {
        Rotation rotation = getRotation(priority);
        if (peer.getAddresses().isEmpty()) {
            // A relayed dial is answered from the relays' reports, without a round trip.
            return 0;
        }
        if (isDue(rotation, peer, now)) {
            return metered && (rotation.extensionCount + 1) % METERED_MAX_DURATION_PERIOD != 0
                    ? METERED_DURATION_MILLIS
                    : MAX_DURATION_MILLIS;
        }
        return now - slowAnswerMillis < SLOW_ANSWER_MEMORY_MILLIS
                ? Math.min(MAX_DURATION_MILLIS, 2 * slowRoundTripMillis)
                : 0;
    }

    /** Records the start of a dial for which {@link #getDurationMillis} was called. */
    void recordDial(Peer peer, DialPriority priority, long now) {
        Rotation rotation = getRotation(priority);
        if (isDue(rotation, peer, now)) {
            if (rotation.extendedPeers.contains(peer)) {
                rotation.extendedPeers.clear();
            }
            rotation.extendedPeers.add(peer);
            rotation.extensionCount++;
            rotation.dueMillis = now + (metered ? METERED_INTERVAL_MILLIS : INTERVAL_MILLIS);
        }
    }

    /** Records a round trip that the timeout of a retry would have missed. The paths to other peers may share its link. */
    void recordSlowAnswer(long roundTripMillis, long now) {
        // During a heal the answer has probably waited in a queue, for which DialPolicy allows.
        if (!uplink.isHealing(now)) {
            slowRoundTripMillis = roundTripMillis;
            slowAnswerMillis = now;
        }
    }

    private Rotation getRotation(DialPriority priority) {
        return priority.isUrgent() ? urgentRotation : optionalRotation;
    }

    private static boolean isDue(Rotation rotation, Peer peer, long now) {
        return peer.hasFailed()
                && !peer.getAddresses().isEmpty()
                && now - peer.getUnreachableSinceMillis() >= MIN_OUTAGE_MILLIS
                && now >= rotation.dueMillis + (rotation.extendedPeers.contains(peer) ? ROUND_TIMEOUT_MILLIS : 0);
    }
}
