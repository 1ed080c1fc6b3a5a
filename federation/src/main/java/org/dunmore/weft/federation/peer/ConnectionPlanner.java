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
import org.dunmore.weft.federation.peer.DialRateLimiter.Cost;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each peer is dialed (docs/internals/connections.md). Nothing else dials. A caller repeats its request within
 * {@link #LEASE_MILLIS} for as long as it has the need.
 */
public final class ConnectionPlanner {
    public static final long LEASE_MILLIS = 3000;

    /** Bounds the CPU time and sockets of the dials that the budget does not limit. */
    private static final int UNBUDGETED_DIALS_PER_SECOND = 30;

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

    private record Candidate(DialNeed need, DialPriority priority, double waitRatio) {}

    private final Scheduler scheduler;
    private final Collection<Peer> peers;
    private final SinglePathDetector singlePaths = new SinglePathDetector(new SoleContactListener());
    private final boolean metered;
    private final DialPolicy policy;
    private final UplinkMonitor uplink;
    private final Listener listener;
    private final DialExtensions extensions;
    private final Dialer dialer;
    private final DialRateLimiter budget;
    private final TokenBucket unbudgetedDials =
            new TokenBucket(UNBUDGETED_DIALS_PER_SECOND, 2 * UNBUDGETED_DIALS_PER_SECOND);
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
        this.peers = peers;
        this.metered = metered;
        this.uplink = uplink;
        this.listener = listener;
        policy = new DialPolicy(self, peers, metered, sites, uplink, listener::getLastAppendMillis);
        extensions = new DialExtensions(metered, uplink, scheduler::drawFraction);
        dialer = new Dialer(scheduler, extensions, new DialListener());
        budget = new DialRateLimiter(metered, uplink, scheduler::drawFraction);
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

    /** Gives the requests for {@code peer} more turns than the other urgent ones, because a room or a server without a relay has no other path. A lazy link to it yields to no gap. */
    public void prioritizePeer(Peer peer) {
        getNeed(peer).orphanLeaseEndMillis = scheduler.getNow() + LEASE_MILLIS;
    }

    /** Returns whether a heal is running that began after the last failed dial of {@code peer}. */
    public boolean hasFailedBeforeHeal(Peer peer) {
        return peer.getLastFailedAttemptMillis() < uplink.getHealStartMillis() && uplink.isHealing(scheduler.getNow());
    }

    /** Returns whether a heal has filled the link to {@code peer}, so that even urgent handshakes are paced. */
    public boolean isLinkFull(Peer peer) {
        return peer.isOverWan() && uplink.isSlowLinkFull(peer, scheduler.getNow());
    }

    /** Returns whether an urgent request for {@code peer} is open. */
    public boolean hasUrgentRequest(Peer peer) {
        DialPriority priority = getNeed(peer).findPriority(scheduler.getNow());
        return priority != null && priority.isUrgent();
    }

    /** Permits a relayed connection if the addresses of {@code peer} keep failing. A {@code REQUIRED} connection implies this. */
    public void requestRelay(Peer peer) {
        getNeed(peer).relayLeaseEndMillis = scheduler.getNow() + LEASE_MILLIS;
    }

    public boolean hasRelayRequest(Peer peer) {
        DialNeed need = getNeed(peer);
        long now = scheduler.getNow();
        return now < need.relayLeaseEndMillis || need.connections.hasLease(DialPriority.REQUIRED, now);
    }

    /** Dials {@code peer}, which has an address, through a relay. Returns false if such a dial is in progress. */
    public boolean tryDialThroughRelay(Peer peer) {
        return dialer.tryStartFallbackDial(peer);
    }

    /** Returns the peer of the dial {@code connectionId}, or null if that dial has ended. */
    public @Nullable Peer findDialedPeer(long connectionId) {
        return dialer.findDialedPeer(connectionId);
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
        if (!peer.handshakeFailed) {
            peer.retrySlackMillis = 0;
        }
        if (peer.failureCount == 1) {
            listener.onReachabilityChanged(peer);
        }
        wakeNeed(getNeed(peer));
    }

    private static boolean mayDial(Peer peer) {
        return peer.connection == null || peer.path.needsHandshakeSample() || peer.connection.needsProbe();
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
            need.gapLeaseEndMillis = now + LEASE_MILLIS;
        }
        leases.renewLease(priority, now + LEASE_MILLIS);
    }

    /** If {@code peer} was unreachable, a split may have healed, which outdates the failures of the other peers. */
    private void recordReached(Peer peer) {
        long now = scheduler.getNow();
        // A relayed connection to a server with an address shows that the direct path has not healed.
        if (peer.hasFailed()
                && !(peer.isConnected()
                        && peer.isRelayed()
                        && !peer.getAddresses().isEmpty())) {
            // On a saturated link, lost packets cause failures and recoveries all the time.
            // Only the first peer of a site shows that a further link has healed.
            boolean firstOfSite =
                    now - getNeed(peer).siteRecoveredMillis > MAX_HEAL_INTERVAL_FACTOR * MIN_HEAL_INTERVAL_MILLIS
                            && !peer.getAddresses().isEmpty();
            double wanFactor = firstOfSite
                    ? Math.min(MAX_HEAL_INTERVAL_FACTOR, uplink.getSlowdown(now))
                    : MAX_HEAL_INTERVAL_FACTOR;
            double factor = peer.isOverWan() ? wanFactor : 1;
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
        singlePaths.recordRecovery(sitePeers);
        if (!metered && !peer.isSeedPlaceholder()) {
            singlePaths.startCheck(peer, sitePeers, now);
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
            DialPriority priority = policy.findPriority(need, now);
            if (priority == null || !mayDial(need.peer)) {
                iterator.remove();
            } else {
                candidates.add(new Candidate(need, priority, policy.getWaitRatio(need, priority, now)));
            }
        }

        candidates.sort(Comparator.comparing((Candidate candidate) -> !candidate.priority.isUrgent())
                .thenComparing(candidate -> candidate.priority != DialPriority.FIRST_LAZY || candidate.need.isRetry())
                .thenComparingDouble(candidate -> -candidate.waitRatio));
        for (Candidate candidate : candidates) {
            candidate.need.dueMillis = advanceNeed(candidate.need, candidate.priority, now);
            nextMillis = Math.min(nextMillis, candidate.need.dueMillis);
        }
        nextMillis = Math.min(nextMillis, singlePaths.advanceChecks(now));
        alarm.wakeAt(Math.max(nextMillis, now + MIN_PLAN_INTERVAL_MILLIS));
    }

    /** Dials or secures if that is due, and returns when to call again. */
    private long advanceNeed(DialNeed need, DialPriority priority, long now) {
        Peer peer = need.peer;
        if (peer.getDialAddresses().isEmpty()) {
            listener.onDescriptorMissing();
            return now + LEASE_MILLIS;
        }
        if (policy.isHandshakeFree(need, now) && !peer.isConnected()) {
            dialer.secureDial(peer);
        }
        long dueMillis =
                Math.max(need.lastDialMillis + getIntervalMillis(need, priority), peer.protocolFaults.getEndMillis());
        dueMillis = Math.max(dueMillis, policy.getYieldEndMillis(need, priority, now));
        if (now < dueMillis) {
            return dueMillis;
        }
        boolean overloaded = !priority.isUrgent() && peer.isOverWan() && uplink.getOverloadDelayMillis(peer, now) > 0;
        boolean overdue = (overloaded || uplink.getSlowdown(now) > 1) && policy.isLinkOverdue(need, priority, now);
        if (dialer.hasDial(peer, policy.mayOverlap(need, priority, now)) || (overloaded && !overdue)) {
            return now + POLL_MILLIS;
        }
        long timeoutMillis =
                Math.max(policy.getTimeoutMillis(need, priority, now), singlePaths.getWitnessTimeoutMillis(peer));
        long extendedMillis = extensions.getDurationMillis(peer, priority, now);
        Cost cost =
                policy.findCost(need, priority, metered ? Math.max(timeoutMillis, extendedMillis) : timeoutMillis, now);
        if (cost != null) {
            dueMillis = tryCharge(cost, overdue, overloaded, now);
        } else if (!unbudgetedDials.tryAcquire(now)) {
            dueMillis = unbudgetedDials.getAvailableMillis(now);
        }

        if (now < dueMillis) {
            return dueMillis;
        }
        need.lastDialMillis = now;
        need.failureOutdated = false;
        singlePaths.recordDial(peer, now);
        extensions.recordDial(peer, priority, now);
        dialer.startDial(
                peer,
                timeoutMillis,
                extendedMillis,
                cost != null && cost.serverBytes() == DialRateLimiter.HANDSHAKE_BYTES);
        return now + Math.min(POLL_MILLIS, policy.getRetryMillis(peer, priority));
    }

    /** Charges an {@code overdue} dial to the reserved share if its own share is short, or the link is {@code overloaded}. */
    private long tryCharge(Cost cost, boolean overdue, boolean overloaded, long now) {
        long dueMillis = overloaded ? Scheduler.NEVER : budget.tryCharge(cost, now);
        return overdue && now < dueMillis ? Math.min(dueMillis, budget.tryCharge(cost.toReserved(), now)) : dueMillis;
    }

    private long getIntervalMillis(DialNeed need, DialPriority priority) {
        if (need.isRetry()) {
            return policy.getRetryMillis(need.peer, priority);
        }
        return need.failureOutdated || need.peer.lastReachedMillis >= need.lastDialMillis ? 0 : POLL_MILLIS;
    }

    private final class SoleContactListener implements SinglePathDetector.Listener {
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
            if (peer.connection != null) {
                peer.connection.handleAnsweredProbe();
            }
            if (!peer.isConnected()
                    && (peer.handshakeFailed || policy.isHandshakeFree(need, now) || handshakeCharged)) {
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
