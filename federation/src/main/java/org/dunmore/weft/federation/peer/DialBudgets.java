package org.dunmore.weft.federation.peer;

import org.dunmore.weft.federation.admission.TokenBucket;

/** Rations dials and handshakes (docs/dissemination.md#budgets). A failed probe is one SYN of 60 bytes. */
final class DialBudgets {
    static final long FAST_RETRY_MILLIS = 200;
    static final long SLOW_RETRY_MILLIS = 2000;

    private static final long GAP_RETRY_MILLIS = 50;
    private static final long METERED_FAST_RETRY_MILLIS = 2500;
    private static final long METERED_SLOW_RETRY_MILLIS = 30_000;
    /** After a success over a long round trip, the other probes pause for this long. */
    private static final long DISTANT_SUCCESS_PAUSE_SECONDS = 10;
    /** After one over a short round trip, the trees join up by themselves before the demands for probes lapse. */
    private static final long LOCAL_SUCCESS_PAUSE_SECONDS = 3;
    /** A peer that fails and returns on purpose must not stop the probes of others. */
    private static final double LOCAL_PAUSES_PER_SECOND = 1 / 30.0;
    /** Optional dials over a long round trip wait while {@link PeerManager#getCongestionMillis} exceeds this. */
    private static final long MAX_OPTIONAL_CONGESTION_MILLIS = 1000;

    // Rates, in SYNs or handshakes a second.
    private static final double FIRST_DIAL_RATE = 30;
    private static final double NEAR_HANDSHAKE_RATE = 2;
    private static final double FAR_HANDSHAKE_RATE = 1 / 12.0;
    private static final double GAP_PROBE_RATE = 20;
    private static final double FAST_PROBE_RATE = 5;
    private static final double PARENT_PROBE_RATE = 1;
    private static final double LOCAL_PROBE_RATE = 4;
    private static final double LOCAL_RECHECK_RATE = 1;
    private static final double DISTANT_PROBE_RATE = 1.5;
    private static final double DISTANT_RECHECK_RATE = 0.2;
    private static final double METERED_PARENT_PROBE_RATE = 0.4;
    private static final double METERED_PROBE_RATE = 0.1;

    private final PeerManager manager;
    private final boolean metered;
    private final TokenBucket firstDials = new TokenBucket(FIRST_DIAL_RATE, 2 * FIRST_DIAL_RATE);
    private final TokenBucket nearHandshakes = new TokenBucket(NEAR_HANDSHAKE_RATE, 4 * NEAR_HANDSHAKE_RATE);
    private final TokenBucket farHandshakes = new TokenBucket(FAR_HANDSHAKE_RATE, 1);
    private final TokenBucket gapProbes = new TokenBucket(GAP_PROBE_RATE, 2);
    private final TokenBucket fastProbes = new TokenBucket(FAST_PROBE_RATE, 2);
    private final TokenBucket parentProbes = new TokenBucket(PARENT_PROBE_RATE, 2);
    private final TokenBucket localProbes = new TokenBucket(LOCAL_PROBE_RATE, 1);
    private final TokenBucket localPauses = new TokenBucket(LOCAL_PAUSES_PER_SECOND, 1);
    private final TokenBucket localRechecks = new TokenBucket(LOCAL_RECHECK_RATE, 1);
    private final TokenBucket distantProbes = new TokenBucket(DISTANT_PROBE_RATE, 1);
    private final TokenBucket distantRechecks = new TokenBucket(DISTANT_RECHECK_RATE, 1);
    private final TokenBucket meteredParentProbes = new TokenBucket(METERED_PARENT_PROBE_RATE, 1);
    private final TokenBucket meteredProbes = new TokenBucket(METERED_PROBE_RATE, 1);

    private boolean distantPeerKnown;

    DialBudgets(PeerManager manager, boolean metered) {
        this.manager = manager;
        this.metered = metered;
    }

    /** Returns the earliest time at which {@code target} may be dialed. */
    long getDueMillis(DialTarget target, long now) {
        if (isDistant(target.peer)
                && target.isOptional(now)
                && manager.getCongestionMillis() > MAX_OPTIONAL_CONGESTION_MILLIS) {
            return now + SLOW_RETRY_MILLIS;
        }
        return Math.max(
                target.lastDialMillis + getIntervalMillis(target, now),
                selectBudget(target, now).getAvailableMillis(now));
    }

    /** Charges a dial that starts now and lasts up to {@code timeoutMillis}. */
    void chargeDial(DialTarget target, long timeoutMillis, long now) {
        boolean retry = isRetry(target);
        double cost = retry && metered ? countSyns(timeoutMillis) : 1;
        if (!target.isUrgent(now) && (retry || target.isLazyHandshake(now)) && isDistant(target.peer)) {
            cost *= (metered ? 1 : manager.getLinkShareFactor()) + manager.getCongestionMillis() / 1000.0;
        }
        selectBudget(target, now).spendTokens(now, cost);
    }

    /** Records contact with {@code peer}, before its failures are reset. */
    void recordReached(Peer peer, long now) {
        distantPeerKnown |= peer.path.getDelayClass() > 0;
        // Probes cost nothing while a link is down. Once it is up, those of a whole side could fill it.
        if (peer.failureCount > 0
                && peer.hasLongRoundTrip()
                && distantProbes.getAvailableMillis(now) <= now + SLOW_RETRY_MILLIS) {
            distantProbes.spendTokens(now, DISTANT_SUCCESS_PAUSE_SECONDS * DISTANT_PROBE_RATE);
        }
        if (peer.failureCount > 0 && peer.hasShortRoundTrip() && localPauses.tryAcquire(now)) {
            localProbes.spendTokens(now, LOCAL_SUCCESS_PAUSE_SECONDS * LOCAL_PROBE_RATE);
        }
    }

    private TokenBucket selectBudget(DialTarget target, long now) {
        if (!isRetry(target)) {
            if (target.isLazyHandshake(now)) {
                return target.peer.isShared() ? farHandshakes : nearHandshakes;
            }
            return firstDials;
        }
        if (metered) {
            return target.isUrgent(now) ? meteredParentProbes : meteredProbes;
        }
        if (target.hasDemand(Dialer.Demand.GAP_PROBE, now)) {
            return gapProbes;
        }
        if (target.isUrgent(now)) {
            return target.hasDemand(Dialer.Demand.FAST_PROBE, now) ? fastProbes : parentProbes;
        }
        boolean recheck = target.isOptional(now) && !target.hasDemand(Dialer.Demand.LAZY_CONNECT, now);
        if (isDistant(target.peer)) {
            return recheck ? distantRechecks : distantProbes;
        }
        return recheck ? localRechecks : localProbes;
    }

    private long getIntervalMillis(DialTarget target, long now) {
        Peer peer = target.peer;
        if (!isRetry(target)) {
            boolean reconnects =
                    target.hasDemand(Dialer.Demand.CONNECT, now) && peer.lastReachedMillis < target.lastDialMillis;
            return reconnects && !target.retryAtOnce ? FAST_RETRY_MILLIS : 0;
        }
        if (metered || peer.isMetered()) {
            return target.isUrgent(now) ? METERED_FAST_RETRY_MILLIS : METERED_SLOW_RETRY_MILLIS;
        }
        return target.isUrgent(now) && !peer.handshakeFailed ? getUrgentRetryMillis(target, now) : SLOW_RETRY_MILLIS;
    }

    static long getUrgentRetryMillis(DialTarget target, long now) {
        return target.hasDemand(Dialer.Demand.GAP_PROBE, now) ? GAP_RETRY_MILLIS : FAST_RETRY_MILLIS;
    }

    private static boolean isRetry(DialTarget target) {
        return target.peer.failureCount > 0 && !target.retryAtOnce;
    }

    /** Returns whether the peer may be behind a slow link. Without a measurement, that is so if any other peer is. */
    private boolean isDistant(Peer peer) {
        return peer.path.getRoundTripMillis() < 0 ? distantPeerKnown : !peer.hasShortRoundTrip();
    }

    /** TCP repeats an unanswered SYN after 1, 3, 7, ... seconds. */
    private static int countSyns(long timeoutMillis) {
        return 64 - Long.numberOfLeadingZeros(timeoutMillis / 1000 + 1);
    }
}
