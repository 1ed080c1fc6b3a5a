package org.dunmore.weft.federation.fanout;

import org.dunmore.weft.federation.peer.PeerCounts;
import org.dunmore.weft.federation.reconcile.LinkState;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.wire.Message.LinkMode;

/** How often a room's links announce tips (docs/dissemination.md). */
final class LinkTiming {
    private static final long LAN_LAZY_INTERVAL_MILLIS = 1000;
    private static final long WAN_LAZY_INTERVAL_MILLIS = 5000;
    private static final long LAN_INTERVAL_MILLIS = 15_000;
    private static final long WAN_INTERVAL_MILLIS = 25_000;
    /** Less than the time for which an audit's connection stays open. */
    private static final long MAX_INTERVAL_MILLIS = 100_000;
    // Any one announcement reveals a gap, so last-resort links announce less often the more of them there are.
    private static final long INTERVAL_MILLIS_PER_LINK = 1000;
    private static final long INTERVAL_MILLIS_PER_WAN_PAIR = 60;

    private final RoomReplica replica;

    private final boolean metered;

    private int connectedCount;
    /** About how many pairs of members share this server's slow link. */
    private int wanPairCount;

    LinkTiming(RoomReplica replica, boolean metered) {
        this.replica = replica;

        this.metered = metered;
    }

    void countMembers() {
        PeerCounts counts = PeerCounts.countPeers(replica.getMembers());
        connectedCount = counts.connectedCount();
        int roomSize = replica.getMembers().size() + 1;
        int lanSize = roomSize * (1 + counts.lanCount()) / (1 + counts.lanCount() + counts.wanCount());
        wanPairCount = lanSize * (roomSize - lanSize);
    }

    long getAnnounceIntervalMillis(LinkState link) {
        boolean wan = link.getPeer().isOverWan();
        long interval = wan ? WAN_INTERVAL_MILLIS : LAN_INTERVAL_MILLIS;
        return switch (link.isEager() && !link.isSending() ? LinkMode.LAZY : link.getMode()) {
            case LAZY ->
                metered || link.getPeer().isMetered()
                        ? LAN_INTERVAL_MILLIS
                        : wan ? WAN_LAZY_INTERVAL_MILLIS : LAN_LAZY_INTERVAL_MILLIS;
            case EAGER -> interval;
            case NONE ->
                Math.clamp(
                        wan ? INTERVAL_MILLIS_PER_WAN_PAIR * wanPairCount : INTERVAL_MILLIS_PER_LINK * connectedCount,
                        interval,
                        MAX_INTERVAL_MILLIS);
        };
    }
}
