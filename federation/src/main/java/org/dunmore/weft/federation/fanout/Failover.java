package org.dunmore.weft.federation.fanout;

import java.util.List;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a second neighbor, the standby, from when the parent's response is overdue until it arrives or times out.
 *
 * <p>The parent may only be short of CPU, so this is limited to where a needless standby costs little: over a short round
 * trip outside a heal, and for a large gap over a long round trip, where slow start limits the copy.
 */
final class Failover {
    private static final Logger LOG = LoggerFactory.getLogger(Failover.class);

    static final int LARGE_GAP_EVENT_COUNT = 4096;
    /** A gap counts as in transit for this long after the last sign of it. */
    private static final long GAP_MILLIS = 8000;
    /** A cut may have taken several neighbors, so a near one serves only if it was heard within this time. */
    private static final long MAX_SILENCE_MILLIS = 500;

    private final PeerManager peers;
    private final RoomReplica replica;
    private final boolean metered;
    private long largeGapEndMillis = Scheduler.DISTANT_PAST;
    private @Nullable Peer standby;

    Failover(PeerManager peers, RoomReplica replica, boolean metered) {
        this.peers = peers;
        this.replica = replica;
        this.metered = metered;
    }

    @Nullable
    Peer getStandby() {
        return standby;
    }

    /** Returns whether a large gap is in transit, so that a distant standby should be ready. */
    boolean isLargeGapInTransit(long now) {
        if (!metered && replica.getBacklogCount(null) >= LARGE_GAP_EVENT_COUNT) {
            largeGapEndMillis = now + GAP_MILLIS;
        }
        return now < largeGapEndMillis;
    }

    /** Chooses the standby among {@code neighbors}, and returns whether the parent needs frequent checks. */
    boolean updateStandby(@Nullable Peer parent, List<Peer> neighbors, long now) {
        Connection connection = parent == null ? null : parent.getConnection();
        if (connection == null) {
            standby = null;
            return false;
        }
        List<Peer> others =
                neighbors.stream().filter(peer -> !peer.equals(parent)).toList();
        boolean distant = !others.isEmpty() && others.getFirst().hasLongRoundTrip();
        boolean needsDistantStandby = distant && isLargeGapInTransit(now);
        if (needsDistantStandby) {
            peers.getDialer().renewDemand(others.getFirst(), Dialer.Demand.CONNECT);
            connection.checkAlive(MAX_SILENCE_MILLIS / 2);
        }
        if (!connection.isOverdue()) {
            standby = null;
        } else if (standby == null || !standby.isConnected() || standby.isOverdue() || !others.contains(standby)) {
            boolean standbyPermitted = distant ? needsDistantStandby : !peers.isHealing();
            standby = standbyPermitted ? findStandby(others, now) : null;
            if (standby != null) {
                LOG.debug(
                        "Following {} in {} while the parent is overdue",
                        standby.getName(),
                        replica.getRoom().getId());
            }
        }
        return needsDistantStandby || connection.isOverdue();
    }

    private static @Nullable Peer findStandby(List<Peer> others, long now) {
        for (Peer peer : others) {
            Connection connection = peer.getConnection();
            if (connection != null
                    && !connection.isOverdue()
                    && peer.getDistanceClass() == others.getFirst().getDistanceClass()) {
                if (peer.hasLongRoundTrip() || connection.wasHeardSince(now - MAX_SILENCE_MILLIS)) {
                    return peer;
                }
                connection.checkAlive(0);
            }
        }
        return null;
    }
}
