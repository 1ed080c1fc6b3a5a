package org.dunmore.weft.federation.peer;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.dunmore.weft.federation.runtime.Scheduler;

/** Decides how far optional dials yield to a heal or to a saturated WAN link (docs/internals/connections.md#yielding). */
final class UplinkMonitor {

    /** Recoveries, or signs of saturation, that are at most this far apart belong to one episode. */
    private static final long RECONNECTION_MILLIS = 20_000;

    /** Heals that are at most this far apart share one period in which other work yields, as those of a flapping link do. */
    private static final long YIELD_PAUSE_MILLIS = 60_000;

    private static final long MAX_GAP_YIELD_MILLIS = 600_000;

    private static final long MAX_BULK_PAUSE_MILLIS = 12_000;
    private static final long MIN_RATE_WINDOW_MILLIS = 4000;
    /** One transfer queues about a round trip each way. A longer delay than that and this comes from many flows. */
    private static final long MIN_OVERLOAD_DELAY_MILLIS = 1500;

    /** One peer can feign an overload, so it counts only this long after a heal began. */
    private static final long MAX_OVERLOAD_MILLIS = 120_000;

    private static final long SAMPLE_INTERVAL_MILLIS = 100;

    private static final int MAX_HEAL_SLOWDOWN = 1024;
    private static final int MAX_SLOWDOWN = 32;
    private static final long DOUBLING_MILLIS = 1200;
    /** A handshake whose bytes add at most this to the round trip has crossed a link of over 400 kbit/s. */
    private static final long FAST_HANDSHAKE_MILLIS = 25;
    /** A gap that arrives more slowly than this, in bytes a second, does not raise the budget. */
    private static final int SLOW_LINK_RATE = 50_000;
    /** One that arrives faster by this much restores the whole budget. */
    private static final double FULL_BUDGET_GAP_RATE = 250_000;

    private final Collection<Peer> peers;
    private final LongSupplier lastBulkMillis;
    /** When each site last showed saturation. */
    private final Map<String, Long> saturatedSites = new HashMap<>();

    /** The sites with a round trip under 20 ms, whose links are rarely slow. */
    private final Set<String> nearSites = new HashSet<>();

    /** The longest recent queue delay to each site whose link is overloaded. */
    private final Map<String, Long> overloadDelays = new HashMap<>();

    private long firstRecoveryMillis = Scheduler.DISTANT_PAST;
    private long seriesStartMillis = Scheduler.DISTANT_PAST;
    private long lastRecoveryMillis = Scheduler.DISTANT_PAST;
    private long firstSaturatedMillis = Scheduler.DISTANT_PAST;
    private long lastSaturatedMillis = Scheduler.DISTANT_PAST;
    private long yieldStartMillis;
    private long lastHealingMillis = Scheduler.DISTANT_PAST;
    private long sampledMillis = Scheduler.DISTANT_PAST;
    private long maxCongestionMillis;
    private long gapStartMillis;
    private long lastGapBytesMillis = Scheduler.DISTANT_PAST;
    private long gapBytes;

    /** The highest mean rate that the latest gap has had since its start. */
    private long gapBytesPerSecond;

    private boolean hasRateEvidence;

    /** {@code peers} is a view of all peers. {@code lastBulkMillis} gives when part of a large gap was last stored. */
    UplinkMonitor(Collection<Peer> peers, LongSupplier lastBulkMillis) {
        this.peers = peers;
        this.lastBulkMillis = lastBulkMillis;
    }

    /** Records that an unreachable peer has answered. */
    void recordRecovery(long now) {
        if (!isReconnecting(now)) {
            firstRecoveryMillis = now;
            lastGapBytesMillis = Scheduler.DISTANT_PAST;
            gapBytesPerSecond = 0;
            hasRateEvidence = false;
        }
        seriesStartMillis = now - lastRecoveryMillis > YIELD_PAUSE_MILLIS ? now : seriesStartMillis;
        lastRecoveryMillis = now;
        sampledMillis = Scheduler.DISTANT_PAST;
    }

    /** Records bytes of a pack from any peer. A relay passes a gap on as fast as it crosses the site's link. */
    void recordPackBytes(int byteCount, long now) {
        if (now - lastGapBytesMillis > MAX_BULK_PAUSE_MILLIS) {
            gapStartMillis = now;
            gapBytes = 0;
            gapBytesPerSecond = 0;
        }
        lastGapBytesMillis = now;
        gapBytes += byteCount;
        // A relay passes on a whole pack at once, so the first bytes have taken an unknown time to cross the link.
        gapBytesPerSecond =
                Math.max(gapBytesPerSecond, 1000 * gapBytes / Math.max(now - gapStartMillis, MIN_RATE_WINDOW_MILLIS));
        hasRateEvidence |= gapBytesPerSecond > SLOW_LINK_RATE;
    }

    /** Records that the TLS handshake with {@code peer} took {@code millis}. */
    void recordHandshake(Peer peer, long millis) {
        hasRateEvidence |= peer.isOverWan() && millis - peer.getMinRoundTripMillis() <= FAST_HANDSHAKE_MILLIS;
    }

    /** Returns whether rooms are reconnecting or a gap is arriving. */
    boolean isHealing(long now) {
        return isReconnecting(now) || isReceivingGap(now);
    }

    /** Returns whether other work should wait for a heal. Among many servers {@link #isHealing} can be true for good, and this cannot. */
    boolean isEarlyInHeal(long now) {
        if (!isHealing(now)) {
            return false;
        }
        if (now - lastHealingMillis > YIELD_PAUSE_MILLIS) {
            yieldStartMillis = now;
        }
        lastHealingMillis = now;
        return now - yieldStartMillis <= (isReceivingGap(now) ? MAX_GAP_YIELD_MILLIS : RECONNECTION_MILLIS);
    }

    boolean isReconnecting(long now) {
        return now - lastRecoveryMillis <= RECONNECTION_MILLIS;
    }

    /** Returns the start of the first of the latest heals that were at most {@link #YIELD_PAUSE_MILLIS} apart. */
    long getSeriesStartMillis() {
        return seriesStartMillis;
    }

    long getHealStartMillis() {
        return firstRecoveryMillis;
    }

    /**
     * Returns by how much the site's budget is divided. A link that has healed or is saturated may be very slow, so the
     * budget restarts low and doubles, as TCP's window does. A gap that arrives fast shows that the link is not slow.
     */
    double getSlowdown(long now) {
        return getSlowdown(true, now);
    }

    /** Returns the slowdown of dials to a site that is saturated, or to one that is not. */
    double getSlowdown(boolean saturatedSite, long now) {
        samplePeers(now);
        // Any two peers can feign saturation, but only stored events show a gap.
        boolean competesWithHeal = now - Math.max(firstRecoveryMillis, firstSaturatedMillis) <= 2 * RECONNECTION_MILLIS
                || isReceivingGap(now);
        long restartMillis = Math.max(
                Math.max(firstRecoveryMillis, saturatedSite ? lastSaturatedMillis : Scheduler.DISTANT_PAST),
                lastBulkMillis.getAsLong() + MAX_BULK_PAUSE_MILLIS / 2);
        long doublingCount = Math.max(0, now - restartMillis) / DOUBLING_MILLIS;
        int slowdown = (competesWithHeal && !hasRateEvidence ? MAX_HEAL_SLOWDOWN : MAX_SLOWDOWN)
                >> Math.min(doublingCount, Integer.SIZE - 1);
        return Math.max(1, Math.min(slowdown, FULL_BUDGET_GAP_RATE / Math.max(1, gapBytesPerSecond - SLOW_LINK_RATE)));
    }

    /** Returns whether a handshake or a gap has shown a link of over 400 kbit/s since the last heal began. */
    boolean hasRateEvidence() {
        return hasRateEvidence;
    }

    /**
     * Returns whether a heal has filled the link to the site of {@code peer}, and handshakes alone may overload that link.
     * A lack of CPU time also delays pings and handshakes. So it takes a reconnection, which a join's history is not, and a far site.
     */
    boolean isSlowLinkFull(Peer peer, long now) {
        samplePeers(now);
        return (!hasRateEvidence
                        && isReconnecting(now)
                        && saturatedSites.containsKey(peer.getSite())
                        && !nearSites.contains(peer.getSite()))
                || getOverloadDelayMillis(peer, now) > 0;
    }

    /**
     * Returns the queue delay to the site of {@code peer} if a heal has overloaded its link, whatever other links show, or 0.
     * At a near site, such a delay is that of one server without CPU time.
     */
    long getOverloadDelayMillis(Peer peer, long now) {
        samplePeers(now);
        return isHealing(now) && now - firstRecoveryMillis < MAX_OVERLOAD_MILLIS && !nearSites.contains(peer.getSite())
                ? overloadDelays.getOrDefault(peer.getSite(), 0L)
                : 0;
    }

    /** Returns whether the link to the site of {@code peer} may be full. Without evidence of a rate, any link may be. */
    boolean isSiteSaturated(Peer peer, long now) {
        samplePeers(now);
        return !hasRateEvidence || peer.getSite().isEmpty() || saturatedSites.containsKey(peer.getSite());
    }

    /** Returns the highest {@link Connection#getCongestionMillis} over a WAN link, which one peer can inflate. */
    long getMaxCongestionMillis(long now) {
        samplePeers(now);
        return maxCongestionMillis;
    }

    /** Returns when the latest gap counts as complete, unless more of it is stored. */
    long getGapEndMillis() {
        return lastBulkMillis.getAsLong() + MAX_BULK_PAUSE_MILLIS;
    }

    boolean isReceivingGap(long now) {
        return now <= getGapEndMillis();
    }

    private void samplePeers(long now) {
        if (now - sampledMillis < SAMPLE_INTERVAL_MILLIS) {
            return;
        }
        sampledMillis = now;
        saturatedSites.values().removeIf(millis -> now - millis > RECONNECTION_MILLIS / 2);
        overloadDelays.clear();
        nearSites.clear();
        int saturatedPeerCount = 0;
        maxCongestionMillis = 0;
        for (Peer peer : peers) {
            if (peer.path.getDelayClass() == 0 && !peer.getSite().isEmpty()) {
                nearSites.add(peer.getSite());
            }
            if (peer.isOverWan()) {
                if (showsSaturation(peer, now)) {
                    saturatedPeerCount++;
                    saturatedSites.put(peer.getSite(), now);
                }
                // The link's scheduler keeps the queue short, so the batch interval shows what a queue otherwise would.
                long delayMillis = Math.max(
                        peer.path.getRecentQueueDelayMillis(now),
                        peer.connection == null ? 0 : peer.connection.getBatchIntervalMillis() / 2);
                if (delayMillis > Math.max(MIN_OVERLOAD_DELAY_MILLIS, 2L * peer.getMinRoundTripMillis())) {
                    overloadDelays.merge(peer.getSite(), delayMillis, Math::max);
                }
                maxCongestionMillis = Math.max(maxCongestionMillis, peer.getCongestionMillis());
            }
        }
        // One peer can be late by itself, so it counts alone only early in a heal.
        if (saturatedPeerCount > (now - firstRecoveryMillis <= RECONNECTION_MILLIS ? 0 : 1)) {
            if (now - lastSaturatedMillis > RECONNECTION_MILLIS) {
                firstSaturatedMillis = now;
            }
            lastSaturatedMillis = now;
        }
    }

    private static boolean showsSaturation(Peer peer, long now) {
        boolean failedAgain = peer.hasFailed() && now - peer.getRecoveredMillis() < RECONNECTION_MILLIS;
        return failedAgain || peer.path.hasRecentQueue(now) || peer.isCongested();
    }
}
