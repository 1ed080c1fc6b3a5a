package org.dunmore.weft.federation.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.UpkeepBudget.Cost;
import org.dunmore.weft.federation.peer.UpkeepBudget.Share;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each peer is dialed (docs/connections.md). Nothing else dials. A caller repeats its request within
 * {@link #LEASE_MILLIS} for as long as it has the need.
 */
public final class ConnectionPlanner {
    public static final long LEASE_MILLIS = 3000;

    /** Bounds the CPU time and sockets of the dials that the budget does not limit. */
    private static final int UNBUDGETED_DIALS_PER_SECOND = 30;
    /** A server that stored an event within this time is not idle, so the limit on idle traffic does not apply. */
    private static final long ACTIVE_MILLIS = 3000;

    private static final long ACTIVE_SEARCH_MILLIS = 60_000;
    /** Such a server retries a {@link DialPriority#GAP} on a LAN this many times as often. */
    private static final int ACTIVE_GAP_FACTOR = 4;
    /** If either end is metered, the retry intervals for a WAN are multiplied by this, and all urgent ones are equal. */
    private static final int METERED_RETRY_FACTOR = 12;

    /** While the budget is short, a pair that its other end searches is dialed this many times less often. */
    private static final int DEFERRED_SEARCH_FACTOR = 4;

    private static final long FIRST_LAZY_TIMEOUT_MILLIS = 15_000;
    /** One handshake in 3 s. */
    private static final int OVERDUE_LINK_BYTES_PER_SECOND = 1000;

    private static final long RECENT_RECOVERY_MILLIS = 60_000;
    private static final long MIN_HEAL_INTERVAL_MILLIS = 1000;
    private static final int MAX_HEAL_INTERVAL_FACTOR = 16;
    private static final long POLL_MILLIS = 200;
    private static final long MIN_PLAN_INTERVAL_MILLIS = 10;

    /** Connects the planner to the rest of the node. */
    interface Listener {
        void onReachabilityChanged(Peer peer);

        /** Reports a request for a peer whose descriptor the directory lacks. */
        void onDescriptorMissing();

        long getLastAppendMillis();
    }

    /** {@code waitRatio} is the time since the request, or for a retry since the last dial, in retry intervals. */
    private record Candidate(DialNeed need, DialPriority priority, double waitRatio) {}

    private final Scheduler scheduler;
    private final Peer self;
    private final Collection<Peer> peers;
    private final SoleContacts soleContacts = new SoleContacts(new SoleContactListener());
    private final boolean metered;
    private final SiteMap sites;
    private final UplinkMonitor uplink;
    private final Listener listener;
    private final Dialer dialer;
    private final UpkeepBudget budget;
    private final TokenBucket unbudgetedDials =
            new TokenBucket(UNBUDGETED_DIALS_PER_SECOND, 2 * UNBUDGETED_DIALS_PER_SECOND);
    private final TokenBucket overdueLinkBytes =
            new TokenBucket(OVERDUE_LINK_BYTES_PER_SECOND, OVERDUE_LINK_BYTES_PER_SECOND);
    private final Alarm alarm;
    private final Map<Peer, DialNeed> needs = new HashMap<>();
    private final Set<DialNeed> openNeeds = new LinkedHashSet<>();
    private long lastHealMillis = Scheduler.DISTANT_PAST;

    ConnectionPlanner(
            Scheduler scheduler,
            Peer self,
            Collection<Peer> peers,
            boolean metered,
            SiteMap sites,
            UplinkMonitor uplink,
            Listener listener) {
        this.scheduler = scheduler;
        this.self = self;
        this.peers = peers;
        this.metered = metered;
        this.sites = sites;
        this.uplink = uplink;
        this.listener = listener;
        dialer = new Dialer(scheduler, new DialListener());
        budget = new UpkeepBudget(metered, uplink, scheduler::drawFraction);
        alarm = new Alarm(scheduler, this::planDials);
    }

    /** Requests an authenticated connection. If there is one, this keeps it from being closed as idle. */
    public void requestConnection(Peer peer, DialPriority priority) {
        if (peer.connection != null) {
            peer.connection.markUsed();
        } else {
            DialNeed need = getNeed(peer);
            if (need.connections.findPriority(scheduler.getNow()) == null) {
                need.requestedMillis = scheduler.getNow();
            }
            renewLease(need, need.connections, priority);
        }
    }

    /** Requests a TCP handshake without TLS, which shows whether the peer is reachable and measures the round trip. */
    public void requestProbe(Peer peer, DialPriority priority) {
        if (mayDial(peer)) {
            DialNeed need = getNeed(peer);
            renewLease(need, need.probes, priority);
        }
    }

    Dialer getDialer() {
        return dialer;
    }

    /** Records a new connection, and aborts the dials that would replace it. */
    void recordConnected(Peer peer) {
        cancelNeed(peer);
        recordReached(peer);
    }

    /** Ends the requests for {@code peer} and its dials. */
    void cancelNeed(Peer peer) {
        dialer.abortDials(peer);
        DialNeed need = getNeed(peer);
        need.connections.clearLeases();
        need.probes.clearLeases();
        openNeeds.remove(need);
    }

    /** Delays the next dial of a peer whose connection just ended, by a random time so that one end dials first. */
    void recordDisconnected(Peer peer) {
        getNeed(peer).lastDialMillis = scheduler.getNow() - scheduler.drawRandom((int) POLL_MILLIS / 2);
    }

    void recordFailure(Peer peer, long attemptStartMillis) {
        peer.recordFailure(attemptStartMillis, scheduler.getWallMillis());
        if (peer.failureCount == 1) {
            listener.onReachabilityChanged(peer);
        }
        wakeNeed(getNeed(peer));
    }

    private static boolean mayDial(Peer peer) {
        return !peer.isConnected() || peer.path.needsHandshakeSample();
    }

    private DialNeed getNeed(Peer peer) {
        return needs.computeIfAbsent(peer, DialNeed::new);
    }

    private void renewLease(DialNeed need, DialNeed.Leases leases, DialPriority priority) {
        long now = scheduler.getNow();
        if (openNeeds.add(need) || !leases.hasLease(priority, now)) {
            wakeNeed(need);
        }
        if (priority == DialPriority.FIRST_LAZY) {
            need.firstLazySinceMillis =
                    now - need.firstLazyRenewedMillis > LEASE_MILLIS ? now : need.firstLazySinceMillis;
            need.firstLazyRenewedMillis = now;
        }
        if (priority == DialPriority.GAP) {
            need.gapRenewedMillis = now;
        }
        leases.renewLease(priority, now + LEASE_MILLIS);
    }

    /** If {@code peer} was unreachable, a split may have healed, which outdates the failures of the other peers. */
    private void recordReached(Peer peer) {
        long now = scheduler.getNow();
        if (peer.failureCount > 0) {
            // On a saturated link, lost packets cause failures and recoveries all the time.
            double factor = peer.isOverWan() ? Math.min(MAX_HEAL_INTERVAL_FACTOR, uplink.getSlowdown(now)) : 1;
            uplink.recordRecovery(now);
            recordSiteRecovery(peer, now);
            if (now - lastHealMillis >= factor * MIN_HEAL_INTERVAL_MILLIS) {
                lastHealMillis = now;
                openNeeds.forEach(need -> need.failureOutdated = need.findPriority(now) != DialPriority.SEARCH);
            }
        }
        getNeed(peer).failureOutdated = false;
        peer.recordReached(now);
        listener.onReachabilityChanged(peer);
        openNeeds.forEach(this::wakeNeed);
    }

    private void recordSiteRecovery(Peer peer, long now) {
        // A server without an address is reached through a relay, which may be the sole contact.
        if (peer.getAddresses().isEmpty()) {
            return;
        }
        List<Peer> sitePeers = peers.stream()
                .filter(other -> !other.equals(peer) && !other.getAddresses().isEmpty() && other.sharesSiteWith(peer))
                .toList();
        sitePeers.forEach(other -> getNeed(other).siteRecoveredMillis = now);
        soleContacts.recordRecovery(sitePeers);
        long outageMillis = Math.min(peer.getUnreachableSinceMillis(), now - RECENT_RECOVERY_MILLIS);
        boolean first = sitePeers.stream()
                .allMatch(other -> other.isUnreachable() || other.getRecoveredMillis() < outageMillis);
        if (first && !metered && !peer.isSeedPlaceholder()) {
            soleContacts.startCheck(peer, sitePeers, now);
        }
    }

    private void wakeNeed(DialNeed need) {
        need.dueMillis = 0;
        alarm.wakeNow();
    }

    private void planDials() {
        long now = scheduler.getNow();
        long nextMillis = Scheduler.NEVER;
        List<Candidate> candidates = new ArrayList<>();
        for (var iterator = openNeeds.iterator(); iterator.hasNext(); ) {
            DialNeed need = iterator.next();
            if (now < need.dueMillis) {
                nextMillis = Math.min(nextMillis, need.dueMillis);
                continue;
            }
            DialPriority priority = findEffectivePriority(need, now);
            if (priority == null || !mayDial(need.peer)) {
                iterator.remove();
            } else {
                long waitMillis = now - (need.isRetry() ? need.lastDialMillis : need.requestedMillis);
                double waitRatio = (double) waitMillis / getRetryMillis(need.peer, priority);
                boolean defers = priority == DialPriority.SEARCH && isSearchedByPeer(need.peer);
                candidates.add(new Candidate(need, priority, defers ? waitRatio / DEFERRED_SEARCH_FACTOR : waitRatio));
            }
        }
        candidates.sort(Comparator.comparing((Candidate candidate) -> !candidate.priority.isUrgent())
                .thenComparing(candidate -> candidate.priority != DialPriority.FIRST_LAZY || candidate.need.isRetry())
                .thenComparingDouble(candidate -> -candidate.waitRatio));
        for (Candidate candidate : candidates) {
            candidate.need.dueMillis = advanceNeed(candidate.need, candidate.priority, now);
            nextMillis = Math.min(nextMillis, candidate.need.dueMillis);
        }
        nextMillis = Math.min(nextMillis, soleContacts.advanceChecks(now));
        alarm.wakeAt(Math.max(nextMillis, now + MIN_PLAN_INTERVAL_MILLIS));
    }

    private @Nullable DialPriority findEffectivePriority(DialNeed need, long now) {
        DialPriority priority = need.findPriority(now);
        if (need.peer.failureCount == 0) {
            return priority;
        }
        // Among the optional retries of a large federation, a failure from before the heal would stand for minutes.
        boolean raised = priority == DialPriority.FIRST_LAZY
                && uplink.hasRateEvidence()
                && need.lastDialMillis < uplink.getHealStartMillis();
        // GAP retries overlap, and their repeated SYNs take 12 kbit/s for each peer.
        boolean lowered = priority == DialPriority.GAP && need.peer.isOverWan() && isLinkProbablyUp(need);
        return raised || lowered ? DialPriority.REQUIRED : priority;
    }

    /** Returns whether the peer's site is connected, or may have been lost again only because its link is full. */
    private boolean isLinkProbablyUp(DialNeed need) {
        Peer peer = need.peer;
        long recoveredMillis = Math.max(need.siteRecoveredMillis, peer.getRecoveredMillis());
        return (!uplink.hasRateEvidence()
                        && peer.getUnreachableSinceMillis() - recoveredMillis < RECENT_RECOVERY_MILLIS)
                || peers.stream()
                        .anyMatch(other -> other.isConnected()
                                && other.sharesSiteWith(peer)
                                && other.getSite().equals(peer.getSite()));
    }

    /** Either end can find a working pair, so a hash assigns each pair to one of them. A small site searches all of its pairs, because it confirms a sole contact sooner. */
    private boolean isSearchedByPeer(Peer peer) {
        boolean lowerEndSearches = ((peer.getNameHash() ^ self.getNameHash()) & 1) == 0;
        return !peer.isMetered()
                && (sites.getOwnSiteSize() > SoleContacts.SMALL_SITE_SIZE
                        || peer.getAddresses().isEmpty())
                && !self.getAddresses().isEmpty()
                && (peer.getAddresses().isEmpty() || lowerEndSearches == (peer.getNameHash() < self.getNameHash()));
    }

    /** Dials or secures if that is due, and returns when to call again. */
    private long advanceNeed(DialNeed need, DialPriority priority, long now) {
        Peer peer = need.peer;
        if (peer.getDialAddresses().isEmpty()) {
            listener.onDescriptorMissing();
            return now + LEASE_MILLIS;
        }
        if (isHandshakeFree(need, now) && !peer.isConnected()) {
            dialer.secureDial(peer);
        }
        long dueMillis =
                Math.max(need.lastDialMillis + getIntervalMillis(need, priority), peer.protocolFaults.getEndMillis());
        if (now < dueMillis) {
            return dueMillis;
        }
        boolean expectsQueue = peer.isOverWan() && uplink.getSlowdown(now) > 1;
        boolean mayOverlap =
                peer.failureCount > 0 && (!expectsQueue || need.failureOutdated || priority == DialPriority.GAP);
        if (dialer.hasDial(peer, mayOverlap) || (!priority.isUrgent() && uplink.isHealStarting(now))) {
            return now + POLL_MILLIS;
        }
        long timeoutMillis =
                Math.max(Dialer.getTimeoutMillis(peer, expectsQueue), soleContacts.getWitnessTimeoutMillis(peer))
                        + (peer.isOverWan() ? uplink.getMaxCongestionMillis(now) : 0);
        Cost cost = need.isRetry()
                ? getRetryCost(peer, priority, timeoutMillis, now)
                : priority.isUrgent() ? findUrgentCost(need, now) : getOptionalCost(need, now);
        if (cost != null) {
            dueMillis = tryChargeOverdueLink(need, priority, cost, now) ? now : budget.tryCharge(cost, now);
        } else if (!unbudgetedDials.tryAcquire(now)) {
            dueMillis = unbudgetedDials.getAvailableMillis(now);
        }
        if (now < dueMillis) {
            return dueMillis;
        }
        need.lastDialMillis = now;
        need.failureOutdated = false;
        soleContacts.recordDial(peer, now);
        dialer.startDial(peer, timeoutMillis, cost != null && cost.serverBytes() == UpkeepBudget.HANDSHAKE_BYTES);
        return now + Math.min(POLL_MILLIS, getRetryMillis(peer, priority));
    }

    /** Charges a room's first lazy link outside the budget once it has waited too long, unless the link may be very slow. */
    private boolean tryChargeOverdueLink(DialNeed need, DialPriority priority, Cost cost, long now) {
        boolean overdue = priority == DialPriority.FIRST_LAZY
                && !metered
                && !need.isRetry()
                && uplink.hasRateEvidence()
                && now - Math.max(need.firstLazySinceMillis, uplink.getHealStartMillis()) >= FIRST_LAZY_TIMEOUT_MILLIS
                && overdueLinkBytes.getAvailableMillis(now) == now;
        if (overdue) {
            overdueLinkBytes.spendTokens(now, cost.serverBytes());
        }
        return overdue;
    }

    private long getIntervalMillis(DialNeed need, DialPriority priority) {
        if (need.isRetry()) {
            return getRetryMillis(need.peer, priority);
        }
        return need.failureOutdated || need.peer.lastReachedMillis >= need.lastDialMillis ? 0 : POLL_MILLIS;
    }

    private long getRetryMillis(Peer peer, DialPriority priority) {
        if (metered || peer.isMetered()) {
            return METERED_RETRY_FACTOR * (priority.isUrgent() ? DialPriority.GAP : priority).getRetryMillis(true);
        }
        return (peer.handshakeFailed ? DialPriority.SEARCH : priority).getRetryMillis(peer.isOverWan());
    }

    private Cost getRetryCost(Peer peer, DialPriority priority, long timeoutMillis, long now) {
        int bytes = UpkeepBudget.SYN_BYTES * (metered ? countSyns(timeoutMillis) : 1);
        if (!priority.isUrgent()) {
            Cost cost = createCost(Share.SEARCH_RETRY, bytes, peer);
            boolean active =
                    !metered && peer.isOverWan() && now - listener.getLastAppendMillis() < ACTIVE_SEARCH_MILLIS;
            // A relay reports a route when it has one, so a repeated dial through relays sends nothing.
            return new Cost(
                    cost.share(),
                    active ? bytes / ACTIVE_GAP_FACTOR : bytes,
                    peer.getAddresses().isEmpty() ? 0 : cost.siteBytes(),
                    cost.saturatedSite());
        }
        if (priority != DialPriority.GAP) {
            return createCost(Share.URGENT_RETRY, bytes, peer);
        }
        boolean active = !metered && !peer.isOverWan() && now - listener.getLastAppendMillis() < ACTIVE_MILLIS;
        return new Cost(Share.URGENT_RETRY, active ? bytes / ACTIVE_GAP_FACTOR : bytes, 0, false);
    }

    /** On a slow link, hundreds of simultaneous connections lose most of their packets, and time out again and again. */
    private boolean isHandshakeFree(DialNeed need, long now) {
        return need.needsUrgentConnection(now)
                && (!need.peer.isOverWan()
                        || need.peer.isSoleContact()
                        || now - need.gapRenewedMillis <= LEASE_MILLIS
                        || !uplink.isSlowLinkFull(now));
    }

    private @Nullable Cost findUrgentCost(DialNeed need, long now) {
        return need.needsUrgentConnection(now) && !isHandshakeFree(need, now)
                ? createCost(Share.PACED_HANDSHAKE, UpkeepBudget.HANDSHAKE_BYTES, need.peer)
                : null;
    }

    private Cost getOptionalCost(DialNeed need, long now) {
        DialPriority priority = need.connections.findPriority(now);
        if (priority != null && need.peer.getMinRoundTripMillis() >= 0) {
            Share share = priority == DialPriority.SEARCH ? Share.AUDIT : Share.LAZY_LINK;
            return createCost(share, UpkeepBudget.HANDSHAKE_BYTES, need.peer);
        }
        Share share = need.findPriority(now) == DialPriority.SEARCH ? Share.FIRST_PROBE : Share.LAZY_LINK;
        return createCost(share, UpkeepBudget.PROBE_BYTES, need.peer);
    }

    private Cost createCost(Share share, int bytes, Peer peer) {
        return new Cost(
                share,
                bytes,
                peer.isOverWan() ? bytes * sites.getOwnSiteSize() : 0,
                uplink.isSiteSaturated(peer, scheduler.getNow()));
    }

    /** TCP repeats an unanswered SYN after 1, 3, 7, ... seconds. */
    private static int countSyns(long timeoutMillis) {
        return Long.SIZE - Long.numberOfLeadingZeros(timeoutMillis / 1000 + 1);
    }

    private final class SoleContactListener implements SoleContacts.Listener {
        @Override
        public long getLastDialMillis(Peer peer) {
            return getNeed(peer).lastDialMillis;
        }

        @Override
        public void probeWitness(Peer peer, boolean bypassesBudget) {
            getNeed(peer).failureOutdated |= bypassesBudget;
            requestProbe(peer, DialPriority.REQUIRED);
        }

        @Override
        public void onConfirmed(Peer peer) {
            listener.onReachabilityChanged(peer);
        }
    }

    private final class DialListener implements Dialer.Listener {
        @Override
        public void onAnswered(Peer peer, boolean handshakeCharged) {
            long now = scheduler.getNow();
            DialNeed need = getNeed(peer);
            if (!peer.isConnected() && (peer.handshakeFailed || isHandshakeFree(need, now) || handshakeCharged)) {
                dialer.secureDial(peer);
            }
            if (!peer.handshakeFailed) {
                need.probes.clearLeases();
                recordReached(peer);
            }
        }

        @Override
        public void onFailed(Peer peer, long dialStartMillis) {
            recordFailure(peer, dialStartMillis);
        }
    }
}
