package org.dunmore.weft.federation.peer;

import java.util.Collection;
import java.util.function.LongSupplier;
import org.dunmore.weft.federation.peer.DialRateLimiter.Cost;
import org.dunmore.weft.federation.peer.DialRateLimiter.Share;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** The priority, interval and cost of a requested dial (docs/internals/connections.md#priorities). It changes no state. */
final class DialPolicy {
    /** After the first recovery of a heal, the urgent dials have this long to connect and start their gaps. */
    private static final long RECOVERY_YIELD_MILLIS = 3000;

    /** Lazy links to other sites wait at most this long for gaps, which a hostile member can prolong. P4 allows 60 s. */
    private static final long MAX_GAP_YIELD_MILLIS = 40_000;

    /** A room's first lazy link may yield for this long. It is the only path around a parent that withholds. */
    private static final long FIRST_LAZY_TIMEOUT_MILLIS = 15_000;

    /** Ends before TCP's fourth SYN at 7 s, which could not be answered in time. */
    private static final long HEAL_RETRY_TIMEOUT_MILLIS = 6900;

    /** A server that stored an event within this time is not idle, so the limit on idle traffic does not apply. */
    private static final long ACTIVE_MILLIS = 60_000;
    /** The same for a {@link DialPriority#GAP}, whose faster retries cost more CPU time. */
    private static final long ACTIVE_GAP_MILLIS = 3000;
    /** Such a server retries a {@link DialPriority#GAP} on a LAN, and searches over a WAN, this many times as often. */
    private static final int ACTIVE_RETRY_FACTOR = 4;
    /** If either end is metered, the retry intervals for a WAN are multiplied by this, and all urgent ones are equal. */
    private static final int METERED_RETRY_FACTOR = 12;

    /** While the budget is short, a pair that its other end searches is dialed this many times less often. */
    private static final int DEFERRED_SEARCH_FACTOR = 4;

    /** While the budget is short, a prioritized peer is dialed this many times as often. */
    private static final int PRIORITIZED_FACTOR = 8;

    private final Peer self;
    private final Collection<Peer> peers;
    private final boolean metered;
    private final SiteMap sites;
    private final UplinkMonitor uplink;
    private final LongSupplier lastAppendMillis;

    /** {@code peers} is a view of all peers. */
    DialPolicy(
            Peer self,
            Collection<Peer> peers,
            boolean metered,
            SiteMap sites,
            UplinkMonitor uplink,
            LongSupplier lastAppendMillis) {
        this.self = self;
        this.peers = peers;
        this.metered = metered;
        this.sites = sites;
        this.uplink = uplink;
        this.lastAppendMillis = lastAppendMillis;
    }

    /** Returns the priority of the next dial, or null if all requests have expired. */
    @Nullable
    DialPriority findPriority(DialNeed need, long now) {
        DialPriority priority = need.findPriority(now);
        // GAP retries overlap, and their repeated SYNs take 12 kbit/s for each peer.
        boolean lowered =
                priority == DialPriority.GAP && need.isRetry() && need.peer.isOverWan() && isLinkProbablyUp(need);
        return lowered ? DialPriority.REQUIRED : priority;
    }

    /** Returns the time since the request, or for a retry since the last dial, in retry intervals and weighted. */
    double getWaitRatio(DialNeed need, DialPriority priority, long now) {
        long waitMillis = now - (need.isRetry() ? need.lastDialMillis : need.requestedMillis);
        boolean deferred = priority == DialPriority.SEARCH && isSearchedByPeer(need.peer);
        double weight =
                now < need.orphanLeaseEndMillis ? PRIORITIZED_FACTOR : 1.0 / (deferred ? DEFERRED_SEARCH_FACTOR : 1);
        return weight * waitMillis / getRetryMillis(need.peer, priority);
    }

    long getRetryMillis(Peer peer, DialPriority priority) {
        if (metered || peer.isMetered()) {
            return METERED_RETRY_FACTOR * (priority.isUrgent() ? DialPriority.GAP : priority).getRetryMillis(true);
        }
        return Math.max(
                (peer.handshakeFailed ? DialPriority.SEARCH : priority).getRetryMillis(peer.isOverWan()),
                peer.isShared() && !peer.getAddresses().isEmpty() ? peer.blockedPath.getMinRetryMillis() : 0);
    }

    /** Returns whether a dial may start while an earlier one is unanswered. */
    boolean mayOverlap(DialNeed need, DialPriority priority, long now) {
        return need.peer.hasFailed()
                && (need.failureOutdated
                        || priority == DialPriority.GAP
                        || !(expectsQueue(need.peer, now) || hasFailedInHeal(need.peer, now)));
    }

    /** A dial that ends before its answer arrives loads the link and shows no queue, so it would be repeated forever. */
    long getTimeoutMillis(DialNeed need, DialPriority priority, long now) {
        Peer peer = need.peer;
        long millis = Dialer.getTimeoutMillis(peer, expectsQueue(peer, now));
        // The congestion of a silent connection may be that of earlier cuts, which its probes must detect.
        if (peer.isOverWan() && (peer.connection == null || !peer.connection.needsProbe())) {
            millis += Math.max(uplink.getMaxCongestionMillis(now), 2 * uplink.getOverloadDelayMillis(peer, now));
        }
        return priority == DialPriority.REQUIRED && hasFailedInHeal(peer, now)
                ? Math.max(millis, HEAL_RETRY_TIMEOUT_MILLIS)
                : millis;
    }

    /** Returns whether a room's first lazy link has waited for so long that it may pay from {@link Share#RESERVED}. */
    boolean isLinkOverdue(DialNeed need, DialPriority priority, long now) {
        return priority == DialPriority.FIRST_LAZY
                && now - need.firstLazySinceMillis >= FIRST_LAZY_TIMEOUT_MILLIS
                && (!need.isRetry() || isLinkProbablyUp(need));
    }

    /** Returns until when a dial leaves the links and the CPU to the latest heal. */
    long getYieldEndMillis(DialNeed need, DialPriority priority, long now) {
        Peer peer = need.peer;
        if (priority.isUrgent()) {
            return Scheduler.DISTANT_PAST;
        }
        if (priority == DialPriority.SEARCH && peer.isOverWan()) {
            // A member's request outlasts the report of its return by one lease.
            return uplink.getHealStartMillis() + RECOVERY_YIELD_MILLIS + ConnectionPlanner.LEASE_MILLIS;
        }
        // On a slow link the budget spreads the first lazy links, and a later start would let the last ones miss P4.
        boolean yieldsToGap = priority == DialPriority.FIRST_LAZY
                ? peer.isOverWan() && uplink.hasRateEvidence() && now >= need.orphanLeaseEndMillis
                : priority == DialPriority.LAZY && (peer.isShared() || peer.isOverWan());
        long gapEndMillis = Math.min(uplink.getGapEndMillis(), uplink.getSeriesStartMillis() + MAX_GAP_YIELD_MILLIS);
        return Math.max(
                uplink.getHealStartMillis() + RECOVERY_YIELD_MILLIS,
                yieldsToGap ? gapEndMillis : Scheduler.DISTANT_PAST);
    }

    /**
     * Returns whether an answered dial is secured without a charge. On a slow link, hundreds of simultaneous connections
     * would lose most of their packets and time out repeatedly.
     */
    boolean isHandshakeFree(DialNeed need, long now) {
        return need.needsUrgentConnection(now)
                && (!need.peer.isOverWan()
                        || need.peer.isSoleContact()
                        || now < need.gapLeaseEndMillis
                        || !uplink.isSlowLinkFull(need.peer, now));
    }

    /** Returns the cost of a dial that lasts {@code timeoutMillis}, or null if it is outside the budget. */
    @Nullable
    Cost findCost(DialNeed need, DialPriority priority, long timeoutMillis, long now) {
        if (need.isRetry()) {
            return getRetryCost(need.peer, priority, timeoutMillis, now);
        }
        if (!priority.isUrgent()) {
            return getOptionalCost(need, now);
        }
        return need.needsUrgentConnection(now) && !isHandshakeFree(need, now)
                ? createLinkCost(Share.PACED_HANDSHAKE, DialRateLimiter.HANDSHAKE_BYTES, need.peer)
                : null;
    }

    private boolean expectsQueue(Peer peer, long now) {
        return peer.isOverWan() && uplink.getSlowdown(now) > 1;
    }

    private boolean hasFailedInHeal(Peer peer, long now) {
        return peer.isOverWan()
                && !peer.getAddresses().isEmpty()
                && peer.getLastFailedAttemptMillis() >= uplink.getHealStartMillis()
                && uplink.isReconnecting(now);
    }

    /** Returns whether the peer's site is connected, or may have been lost again only because its link is full. */
    private boolean isLinkProbablyUp(DialNeed need) {
        Peer peer = need.peer;
        long contactMillis =
                peer.getUnreachableSinceMillis() - Math.max(need.siteRecoveredMillis, peer.getRecoveredMillis());
        return (contactMillis < SinglePathDetector.RECENT_RECOVERY_MILLIS && !uplink.hasRateEvidence())
                || peers.stream()
                        .anyMatch(other -> other.isConnected()
                                && other.sharesSiteWith(peer)
                                && other.getSite().equals(peer.getSite()));
    }

    /**
     * Either end can find a working pair, so a hash assigns each pair to one of them. A small site searches all of its
     * pairs, because it confirms a sole contact sooner than the other end.
     */
    private boolean isSearchedByPeer(Peer peer) {
        boolean lowerEndSearches = ((peer.getNameHash() ^ self.getNameHash()) & 1) == 0;
        boolean assignedToPeer = sites.getOwnSiteSize() > SinglePathDetector.SMALL_SITE_SIZE
                && lowerEndSearches == (peer.getNameHash() < self.getNameHash());
        return !peer.isMetered()
                && !self.getAddresses().isEmpty()
                && (peer.getAddresses().isEmpty() || assignedToPeer);
    }

    private Cost getRetryCost(Peer peer, DialPriority priority, long timeoutMillis, long now) {
        // A relayed dial is answered from the relays' reports, and a metered server's intervals limit its rate.
        int synBytes = metered && peer.getAddresses().isEmpty() ? 0 : DialRateLimiter.SYN_BYTES;
        int bytes = synBytes
                * (metered || (priority != DialPriority.GAP && hasFailedInHeal(peer, now))
                        ? countSyns(timeoutMillis)
                        : 1);
        long activeMillis = priority == DialPriority.GAP ? ACTIVE_GAP_MILLIS : ACTIVE_MILLIS;
        int activeBytes =
                !metered && now - lastAppendMillis.getAsLong() < activeMillis ? bytes / ACTIVE_RETRY_FACTOR : bytes;
        return switch (priority) {
            case GAP -> new Cost(Share.URGENT_RETRY, peer.isOverWan() ? bytes : activeBytes, 0, false);
            case REQUIRED ->
                hasFailedInHeal(peer, now)
                        ? createLinkCost(Share.URGENT_RETRY, bytes, peer)
                        : createCost(Share.URGENT_RETRY, bytes, peer, now);
            case FIRST_LAZY, LAZY, SEARCH ->
                new Cost(
                        Share.SEARCH_RETRY,
                        peer.isOverWan() ? activeBytes : bytes,
                        getSiteBytes(bytes, peer),
                        uplink.isSiteSaturated(peer, now));
        };
    }

    /** Few servers of a large site share a room with a small one, so the smaller site's size divides the rate. */
    private Cost createLinkCost(Share share, int bytes, Peer peer) {
        long siteSize = peer.getSiteLabel().isEmpty()
                ? peers.stream()
                        .filter(peer::sharesSiteWith)
                        .limit(sites.getOwnSiteSize())
                        .count()
                : Math.min(sites.getSiteSize(peer), sites.getOwnSiteSize());
        return new Cost(share, bytes, (int) siteSize * bytes, true);
    }

    private Cost getOptionalCost(DialNeed need, long now) {
        DialPriority priority = need.connections.findPriority(now);
        if (priority != null && need.peer.getMinRoundTripMillis() >= 0) {
            Share share = priority == DialPriority.SEARCH ? Share.AUDIT : Share.LAZY_LINK;
            return createCost(share, DialRateLimiter.HANDSHAKE_BYTES, need.peer, now);
        }
        Share share = need.findPriority(now) == DialPriority.SEARCH ? Share.FIRST_PROBE : Share.LAZY_LINK;
        return createCost(share, DialRateLimiter.PROBE_BYTES, need.peer, now);
    }

    private Cost createCost(Share share, int bytes, Peer peer, long now) {
        return new Cost(share, bytes, getSiteBytes(bytes, peer), uplink.isSiteSaturated(peer, now));
    }

    private int getSiteBytes(int bytes, Peer peer) {
        return peer.isOverWan() ? bytes * sites.getOwnSiteSize() : 0;
    }

    /** TCP repeats an unanswered SYN after 1, 3, 7, ... seconds. */
    private static int countSyns(long timeoutMillis) {
        return Long.SIZE - Long.numberOfLeadingZeros(timeoutMillis / 1000 + 1);
    }
}
