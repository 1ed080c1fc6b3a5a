package org.dunmore.weft.federation.peer;

import java.util.function.BooleanSupplier;
import org.dunmore.weft.federation.link.BatchInterval;

/**
 * How long the peer of one connection may stay silent. A short timeout replaces a dead neighbor soon. On a congested link
 * or a busy host it would close working connections, whose replacements add to the load, so it follows the delays seen.
 */
final class ResponseTimeout {
    /** A peer responds within this time even if it has nothing to send. */
    static final long ACKNOWLEDGE_DELAY_MILLIS = 700;

    private static final long MIN_OVERDUE_MILLIS = 1000;
    private static final long MIN_TIMEOUT_MILLIS = 2500;
    private static final long MAX_SLACK_MILLIS = 30_000;
    /** On a LAN, a late response means a busy or paused peer, not a queue. */
    private static final long MAX_LAN_SLACK_MILLIS = 3000;

    /** A peer that is heard only this soon after a connection opens has sent its {@code Hello}, and may be too busy for more. */
    private static final long HELLO_WINDOW_MILLIS = 1000;

    /** The handshakes of servers that start at once can occupy their seed for this long, and each repeated one adds to that. */
    private static final long BUSY_PEER_SLACK_MILLIS = 45_000;

    /** The end of a trunk costs a handshake for each of its circuits, whose own timeouts detect a cut. */
    private static final long TRUNK_SLACK_MILLIS = 10_000;

    private static final int SLACK_FACTOR = 3;
    private static final long FIRST_CONGESTION_MILLIS = 1500;
    private static final int CONGESTION_GROWTH_FACTOR = 3;
    static final long JITTER_MILLIS = 100;
    private static final long SLACK_HALF_LIFE_MILLIS = 20_000;

    // After a heal all rooms reconnect at once, so a new connection over a shared link may lose several retransmissions
    // in a row. This slack lasts until the link has shown that it is fast.
    private static final long INITIAL_SLACK_MILLIS_PER_SERVER = 1000;
    private static final long MAX_INITIAL_SLACK_MILLIS = 15_000;
    private static final long FAST_LINK_BYTES_PER_SECOND = 100_000;

    final BatchInterval batchInterval = new BatchInterval();
    private final PathEstimator path;
    private final long openedMillis;
    private BooleanSupplier busyPeerCheck = () -> false;
    private long initialSlackMillis;
    private long retrySlackMillis;
    private TrunkRole role = TrunkRole.NONE;
    private long receivedBytes;
    private long slackMillis;
    private long congestionMillis;
    private long lastLateMillis;

    /** {@code sideSize} is the number of other servers on the smaller side of a slow link. */
    ResponseTimeout(PathEstimator path, int sideSize, long now) {
        initialSlackMillis = Math.min(MAX_INITIAL_SLACK_MILLIS, sideSize * INITIAL_SLACK_MILLIS_PER_SERVER);
        this.path = path;
        openedMillis = now;
        recordLateness(path.getRoundTripMillis(), now);
    }

    void setTrunkRole(TrunkRole value) {
        role = value;
    }

    /** Extends the timeout by a result of {@link #computeRetrySlackMillis}. A response is overdue as early as without it. */
    void setRetrySlackMillis(long millis) {
        retrySlackMillis = millis;
    }

    /** Extends the timeout of each request that is sent while {@code check} is true. A response is overdue as early as without it. */
    void setBusyPeerCheck(BooleanSupplier check) {
        busyPeerCheck = check;
    }

    /**
     * Returns the slack for the next connection after this one has failed. If the peer fell silent right after the
     * handshake, the timeout doubles: that peer is busy, and each new handshake adds to its load.
     */
    long computeRetrySlackMillis(long lastHeardMillis) {
        return lastHeardMillis - openedMillis < HELLO_WINDOW_MILLIS + retrySlackMillis
                ? Math.min(MAX_SLACK_MILLIS, 2 * retrySlackMillis + MIN_TIMEOUT_MILLIS)
                : 0;
    }

    /** Returns the time within which this server responds. */
    long getAcknowledgeDelayMillis(long now) {
        return Math.max(ACKNOWLEDGE_DELAY_MILLIS, batchInterval.getOwnDelayMillis(now));
    }

    long getTimeoutMillis(long now) {
        long busyMillis = busyPeerCheck.getAsBoolean()
                ? BUSY_PEER_SLACK_MILLIS
                : computeDecay(retrySlackMillis, now - openedMillis);
        long trunkMillis = role == TrunkRole.TRUNK ? TRUNK_SLACK_MILLIS : 0;
        return getBaseTimeoutMillis() + Math.max(getTotalSlackMillis(now), Math.max(busyMillis, trunkMillis));
    }

    /** Returns {@link #getTimeoutMillis} without the slack of late responses, which earlier cuts may have caused. */
    long getBaseTimeoutMillis() {
        return MIN_TIMEOUT_MILLIS + 4L * path.getRoundTripMillis() + 3L * path.getSuspectedDelayMillis() / 2;
    }

    /** Returns the time after which a response is overdue. The peer is then probably gone, but may only be slow. */
    long getOverdueMillis(long now) {
        return MIN_OVERDUE_MILLIS
                + path.getRoundTripMillis()
                + path.getSuspectedDelayMillis()
                + getTotalSlackMillis(now);
    }

    /** Like {@link #getOverdueMillis}, but with only the slack of the delays that were measured. */
    long getLateMillis(long now) {
        return MIN_OVERDUE_MILLIS
                + path.getExpectedRoundTripMillis(now)
                + getSlackMillis(now)
                + batchInterval.getToleranceMillis(now);
    }

    private long getTotalSlackMillis(long now) {
        long initialMillis = path.isWan() ? computeDecay(initialSlackMillis, now - openedMillis) : 0;
        return Math.max(initialMillis, getSlackMillis(now)) + 2L * batchInterval.getToleranceMillis(now);
    }

    /** Returns a multiple of how late responses have repeatedly been. A short cut delays one, and raises this little. */
    long getCongestionMillis(long now) {
        return computeDecay(congestionMillis, now - lastLateMillis);
    }

    private long getSlackMillis(long now) {
        // On a trunk, a packet that any circuit loses delays all for a round trip, in each direction.
        long lossMillis = role == TrunkRole.NONE ? 0 : 2L * path.getMinRoundTripMillis();
        return Math.max(lossMillis, computeDecay(slackMillis, now - lastLateMillis));
    }

    void recordFrame(int frameBytes, long now) {
        receivedBytes += frameBytes;
        if (receivedBytes * 1000 > FAST_LINK_BYTES_PER_SECOND * (now - openedMillis + 1000)) {
            initialSlackMillis = 0;
        }
    }

    /** Records that a response came {@code delayMillis} after its request. */
    void recordResponse(long delayMillis, long now) {
        recordLateness(delayMillis - Math.max(ACKNOWLEDGE_DELAY_MILLIS, batchInterval.getToleranceMillis(now)), now);
    }

    private void recordLateness(long roundTripMillis, long now) {
        long lateMillis = roundTripMillis - path.getUncongestedRoundTripMillis() - JITTER_MILLIS;
        if (lateMillis > 0) {
            slackMillis = Math.max(
                    getSlackMillis(now),
                    Math.min(path.isWan() ? MAX_SLACK_MILLIS : MAX_LAN_SLACK_MILLIS, SLACK_FACTOR * lateMillis));
            congestionMillis = Math.min(
                    slackMillis, CONGESTION_GROWTH_FACTOR * getCongestionMillis(now) + FIRST_CONGESTION_MILLIS);
            lastLateMillis = now;
        }
    }

    /** Halves {@code slackMillis} in each half-life, linearly within one. Every request and room update calls this. */
    private static long computeDecay(long slackMillis, long elapsedMillis) {
        long halved = slackMillis >> Math.min(elapsedMillis / SLACK_HALF_LIFE_MILLIS, Long.SIZE - 1);
        return halved - halved * (elapsedMillis % SLACK_HALF_LIFE_MILLIS) / (2 * SLACK_HALF_LIFE_MILLIS);
    }
}
