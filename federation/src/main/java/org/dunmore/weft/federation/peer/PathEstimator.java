package org.dunmore.weft.federation.peer;

import java.util.function.IntSupplier;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * The delay of the path to one peer, from the round trips of TCP handshakes and of pings. A proxy that terminates TCP answers
 * handshakes itself, so the delay beyond it is added to them once pings have confirmed it (journal/field-faults.md).
 */
final class PathEstimator {
    /** A path with a shorter round trip is a LAN. */
    static final int LAN_ROUND_TRIP_MILLIS = 5;
    /** Within one site, so is a path with a shorter round trip than this. */
    private static final int SITE_ROUND_TRIP_MILLIS = 20;

    /** A queue varies, so this many similar pings in a row suggest a new route if they differ from the least round trip. */
    private static final int STEADY_PING_COUNT = 3;

    private static final long LOCAL_PERIOD_MILLIS = 500;
    private static final long SHARED_PERIOD_MILLIS = 1000;
    /** A request, its response, and two retransmissions. */
    private static final int PERIOD_ROUND_TRIPS = 3;

    /** A server that is not overloaded delays a ping by less than this. */
    private static final int MIN_QUEUE_DELAY_MILLIS = 20;

    private static final int MAX_QUEUE_DELAY_MILLIS = 8000;
    private static final long QUEUE_MEMORY_MILLIS = 40_000;

    /** A shorter delay that TCP does not show can be that of a loaded server. */
    private static final int MIN_PROXY_DELAY_MILLIS = 200;

    /** The least response timeout covers a shorter delay. */
    private static final int MIN_SUSPECTED_DELAY_MILLIS = 1000;

    /** The confirmed part of every round trip that lies beyond a proxy. */
    private int proxyDelayMillis;

    /** The least of the last TLS handshake and the pings since, all of which the peer itself has answered. */
    private int minAnswerMillis;

    private boolean withinSite;
    private long steadyPingMillis;
    private int steadyPingCount;

    // The pongs since the last handshake.
    private int pongCount;
    private int minPongMillis;

    private long lastQueuedMillis = Scheduler.DISTANT_PAST;
    private long lastQueueDelayMillis;
    private int roundTripMillis = -1;
    private int minRoundTripMillis = -1;
    private int outageRoundTripMillis = -1;
    private long pongRoundTripMillis = Long.MAX_VALUE;
    private long queueDelayMillis;
    private long lastPingMillis;

    void setWithinSite(boolean value) {
        withinSite = value;
    }

    /** Before the first sample, only a path within the site counts as a LAN. */
    boolean isWan() {
        return withinSite
                ? minRoundTripMillis >= SITE_ROUND_TRIP_MILLIS
                : minRoundTripMillis < 0 || minRoundTripMillis >= LAN_ROUND_TRIP_MILLIS;
    }

    /** {@code afterOutage} says that the route may have changed since the last sample. */
    void recordRoundTrip(int tcpMillis, boolean afterOutage, long now) {
        boolean confirmsProxy = needsHandshakeSample()
                && !afterOutage
                && minAnswerMillis >= 3 * steadyPingMillis / 4
                && minAnswerMillis - tcpMillis >= MIN_PROXY_DELAY_MILLIS;
        proxyDelayMillis = confirmsProxy ? minAnswerMillis - tcpMillis : proxyDelayMillis;
        int millis = tcpMillis + proxyDelayMillis;
        boolean leftSite = minRoundTripMillis < SITE_ROUND_TRIP_MILLIS
                && millis >= SITE_ROUND_TRIP_MILLIS
                && (afterOutage || millis >= 4 * SITE_ROUND_TRIP_MILLIS);
        boolean newRoute = leftSite || confirmsProxy || (needsHandshakeSample() && isSimilar(millis, steadyPingMillis));
        // The pings' delay was that of the longer route.
        queueDelayMillis = newRoute ? 0 : queueDelayMillis;
        steadyPingCount = 0;
        pongRoundTripMillis = Long.MAX_VALUE;
        pongCount = 0;
        roundTripMillis = millis;
        minRoundTripMillis = minRoundTripMillis < 0 || newRoute ? millis : Math.min(minRoundTripMillis, millis);
        recordQueue(millis, now);
    }

    /** Returns whether a proxy is confirmed. TCP's own measurements then end at the proxy. */
    boolean isProxied() {
        return proxyDelayMillis > 0;
    }

    /** Returns whether TCP shows a local path and the peer has never answered promptly, so that pings should decide. */
    boolean mayHaveProxy() {
        return roundTripMillis < SITE_ROUND_TRIP_MILLIS && minAnswerMillis - roundTripMillis >= MIN_PROXY_DELAY_MILLIS;
    }

    void recordTlsHandshake(int millis) {
        minAnswerMillis = millis;
        checkProxyDelay();
    }

    /** Discards the delay of a proxy if the peer has answered sooner. */
    private void checkProxyDelay() {
        if (minAnswerMillis < 3L * proxyDelayMillis / 4) {
            roundTripMillis = Math.max(0, roundTripMillis - proxyDelayMillis);
            minRoundTripMillis = Math.min(minRoundTripMillis, roundTripMillis);
            proxyDelayMillis = 0;
        }
    }

    /** Returns how much longer than the round trip the peer has taken for TLS and every ping since, if that is long. */
    int getSuspectedDelayMillis() {
        int delayMillis = minAnswerMillis - Math.max(0, roundTripMillis);
        return delayMillis >= MIN_SUSPECTED_DELAY_MILLIS ? delayMillis : 0;
    }

    /** A ping includes the peer's own delay, and its answer can be sent early, so only a TCP handshake changes the route. */
    void recordPong(long millis, long now) {
        minAnswerMillis = (int) Math.min(minAnswerMillis, millis);
        checkProxyDelay();
        pongRoundTripMillis = millis;
        recordPing(millis, now);
        recordQueue(millis, now);
        if (Math.abs(millis - minRoundTripMillis) <= getQueueThresholdMillis()) {
            steadyPingCount = 0;
        } else {
            steadyPingCount = isSimilar(millis, steadyPingMillis) ? steadyPingCount + 1 : 1;
            steadyPingMillis = millis;
        }
        minPongMillis = (int) Math.min(millis, pongCount++ == 0 ? MAX_QUEUE_DELAY_MILLIS : minPongMillis);
    }

    /** Ends the need for a handshake sample until further pings renew it. */
    void discardPings() {
        steadyPingCount = 0;
    }

    /** Returns whether the last ping did not match the least round trip. */
    boolean isRouteInDoubt() {
        return steadyPingCount > 0;
    }

    boolean needsHandshakeSample() {
        return steadyPingCount >= STEADY_PING_COUNT;
    }

    long getLastQueuedMillis() {
        return lastQueuedMillis;
    }

    /** Returns whether a handshake or a ping has waited in a queue within the last two periods. */
    boolean hasRecentQueue(long now) {
        return now - lastQueuedMillis < 2 * (SHARED_PERIOD_MILLIS + (long) PERIOD_ROUND_TRIPS * minRoundTripMillis);
    }

    /** Returns how long the last queued handshake or ping waited, or 0 if that was long ago. */
    long getRecentQueueDelayMillis(long now) {
        return now - lastQueuedMillis < QUEUE_MEMORY_MILLIS / 2 ? lastQueueDelayMillis : 0;
    }

    /** Returns the longest round trip that does not yet extend timeouts. */
    long getUncongestedRoundTripMillis() {
        return 3L * minRoundTripMillis / 2;
    }

    /** Returns the time within which another server behind the same link answers a dial. A queue may still grow. */
    long getAnswerTimeoutMillis() {
        return 2L * roundTripMillis - minRoundTripMillis + getQueueThresholdMillis();
    }

    /** Returns whether a round trip of {@code millis} on this route would show the start of a queue. */
    boolean isDelayed(int millis) {
        return minRoundTripMillis >= 0 && millis - minRoundTripMillis > getQueueThresholdMillis() / 2;
    }

    /** Returns whether the two paths had about the same length when their peers last failed. */
    boolean hadSimilarRoute(PathEstimator other) {
        return isSimilar(getRouteMillis(), other.getRouteMillis());
    }

    /** Discards the round trips before the latest, which took another path. */
    void resetRoute() {
        minRoundTripMillis = roundTripMillis;
    }

    void recordOutage() {
        outageRoundTripMillis = minRoundTripMillis;
    }

    private int getRouteMillis() {
        return outageRoundTripMillis < 0 ? minRoundTripMillis : outageRoundTripMillis;
    }

    private void recordQueue(long millis, long now) {
        if (millis - minRoundTripMillis > getQueueThresholdMillis()) {
            lastQueuedMillis = now;
            lastQueueDelayMillis = Math.min(millis - minRoundTripMillis, MAX_QUEUE_DELAY_MILLIS);
        }
    }

    private long getQueueThresholdMillis() {
        return MIN_QUEUE_DELAY_MILLIS + minRoundTripMillis / 4L;
    }

    private static boolean isSimilar(long millis, long otherMillis) {
        return Math.abs(millis - otherMillis) <= LAN_ROUND_TRIP_MILLIS + millis / 20;
    }

    /** A queue comes and goes as TCP probes for bandwidth, so the estimate rises at once and falls slowly. */
    void recordPing(long millis, long now) {
        queueDelayMillis =
                Math.clamp(millis - minRoundTripMillis, getQueueDelayMillis(now) / 2, MAX_QUEUE_DELAY_MILLIS);
        lastPingMillis = now;
    }

    /** Returns the time after a message within which no response to it can arrive, or 0 until a ping has confirmed the route. */
    long getMinResponseMillis() {
        return pongCount == 0
                ? 0
                : Math.max(0, Math.min(minRoundTripMillis, minPongMillis) - getQueueThresholdMillis());
    }

    /** Returns the round trip with its present queue. The last ping corrects a handshake that has waited in a queue. */
    long getExpectedRoundTripMillis(long now) {
        return Math.min(minRoundTripMillis, pongRoundTripMillis)
                + Math.max(getQueueDelayMillis(now), getSuspectedDelayMillis());
    }

    private long getQueueDelayMillis(long now) {
        return now - lastPingMillis < QUEUE_MEMORY_MILLIS ? queueDelayMillis : 0;
    }

    /** Returns whether recent pings waited in a queue for a quarter of the round trip, which shows a full link. */
    boolean isSaturated(long now) {
        return getQueueDelayMillis(now) > getQueueThresholdMillis();
    }

    /**
     * Returns whether the path may limit a transfer. A short one ends its slow start at once, so it does only if TCP's round
     * trip, which excludes the delays of both servers, shows a queue or is unknown.
     */
    boolean mayLimitRate(IntSupplier packetRoundTripMillis) {
        if (getDelayClass() != 0) {
            return true;
        }
        int millis = packetRoundTripMillis.getAsInt();
        return millis < 0 || millis - minRoundTripMillis > getQueueThresholdMillis();
    }

    /** Returns the latest round trip, or -1 before the first sample. */
    int getRoundTripMillis() {
        return roundTripMillis;
    }

    /**
     * Returns the round trip of a message and its response. Behind a proxy that terminates TCP, a handshake measures only
     * the path to the proxy, and the fastest ping shows the rest.
     */
    int getEndToEndRoundTripMillis() {
        return Math.max(roundTripMillis + getSuspectedDelayMillis(), pongCount > 1 ? minPongMillis : 0);
    }

    /** Returns the least round trip of the present route, or -1 before the first sample. */
    int getMinRoundTripMillis() {
        return minRoundTripMillis;
    }

    /** Returns 0 below {@link #SITE_ROUND_TRIP_MILLIS}, one more for each fourfold of it, and -1 before the first sample. */
    int getDelayClass() {
        int delayClass = minRoundTripMillis < 0 ? -1 : 0;
        for (long limit = SITE_ROUND_TRIP_MILLIS; limit <= minRoundTripMillis; limit *= 4) {
            delayClass++;
        }
        return delayClass;
    }

    /** Returns the period by the latest handshake. */
    long getHandshakePeriodMillis(boolean shared) {
        return computePeriodMillis(shared, Math.max(0, roundTripMillis));
    }

    long getPeriodMillis(boolean shared, long now) {
        // A hostile peer gains no more time by delaying TLS than by delaying pings.
        long delayMillis = Math.clamp(getSuspectedDelayMillis(), getQueueDelayMillis(now), MAX_QUEUE_DELAY_MILLIS);
        return computePeriodMillis(shared, Math.max(0, minRoundTripMillis) + delayMillis);
    }

    private static long computePeriodMillis(boolean shared, long pathMillis) {
        return (shared ? SHARED_PERIOD_MILLIS : LOCAL_PERIOD_MILLIS) + PERIOD_ROUND_TRIPS * pathMillis;
    }
}
