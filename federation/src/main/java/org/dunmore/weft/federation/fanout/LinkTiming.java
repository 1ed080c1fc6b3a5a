package org.dunmore.weft.federation.fanout;

import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerCounts;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.wire.Message.LinkMode;

/** How often a room's links announce tips, and how long announced tips may stay missing (docs/dissemination.md). */
final class LinkTiming {
    private static final long NEAR_LAZY_INTERVAL_MILLIS = 1000;
    private static final long FAR_LAZY_INTERVAL_MILLIS = 5000;
    private static final long NEAR_INTERVAL_MILLIS = 15_000;
    private static final long FAR_INTERVAL_MILLIS = 25_000;
    /** Less than the time for which an audit's connection stays open. */
    private static final long MAX_INTERVAL_MILLIS = 100_000;
    // Any one announcement reveals a gap, so last-resort links announce less often the more of them there are.
    private static final long INTERVAL_MILLIS_PER_LINK = 1000;
    private static final long INTERVAL_MILLIS_PER_DISTANT_PAIR = 60;

    private static final long NEAR_REPAIR_DELAY_MILLIS = 1200;
    private static final long FAR_REPAIR_DELAY_MILLIS = 3000;
    private static final long REPAIR_ROUND_TRIPS = 6;
    private static final double LAST_RESORT_DELAY_FACTOR = 2.5;
    private static final long SPREAD_MILLIS_PER_DISTANT_PAIR = 400;

    private final RoomReplica replica;
    private final PresenceMap presence;
    private final boolean metered;

    private int connectedCount;
    /** About how many pairs of members share this server's slow link. */
    private int distantPairCount;

    LinkTiming(RoomReplica replica, PresenceMap presence, boolean metered) {
        this.replica = replica;
        this.presence = presence;
        this.metered = metered;
    }

    void countMembers() {
        PeerCounts counts = PeerCounts.countPeers(replica.getMembers());
        connectedCount = counts.connectedCount();
        int roomSize = replica.getMembers().size() + 1;
        int nearSize = roomSize * (1 + counts.localCount()) / (1 + counts.localCount() + counts.distantCount());
        distantPairCount = nearSize * (roomSize - nearSize);
    }

    long getAnnounceIntervalMillis(RoomLink link) {
        boolean far = link.getPeer().hasLongRoundTrip();
        long interval = far ? FAR_INTERVAL_MILLIS : NEAR_INTERVAL_MILLIS;
        return switch (link.getMode()) {
            case LAZY ->
                metered || link.getPeer().isMetered()
                        ? NEAR_INTERVAL_MILLIS
                        : far ? FAR_LAZY_INTERVAL_MILLIS : NEAR_LAZY_INTERVAL_MILLIS;
            case EAGER -> interval;
            case NONE ->
                Math.clamp(
                        far
                                ? INTERVAL_MILLIS_PER_DISTANT_PAIR * distantPairCount
                                : INTERVAL_MILLIS_PER_LINK * connectedCount,
                        interval,
                        MAX_INTERVAL_MILLIS);
        };
    }

    long getRepairDelayMillis(RoomLink link) {
        Peer peer = link.getPeer();
        double delay = (1 + link.getJitter() / 2)
                * ((peer.hasLongRoundTrip() ? FAR_REPAIR_DELAY_MILLIS : NEAR_REPAIR_DELAY_MILLIS)
                        + REPAIR_ROUND_TRIPS * peer.getRoundTripMillis());
        if (link.getMode() != LinkMode.NONE) {
            return (long) delay;
        }
        // Lazy links are few, and go first. Any other connection between two members is the last resort. Those over a
        // slow link grow with the square of the room, and a pause in a transfer makes them all overdue.
        double spread = 0;
        if (presence.getAbsences().containsKey(peer)) {
            spread = presence.getTurnMillis(peer, link.getJitter());
        } else if (!peer.hasShortRoundTrip()) {
            spread = link.getJitter() * SPREAD_MILLIS_PER_DISTANT_PAIR * distantPairCount;
        }
        return (long) (LAST_RESORT_DELAY_FACTOR * delay + spread);
    }
}
