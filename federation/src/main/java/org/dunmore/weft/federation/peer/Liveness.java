package org.dunmore.weft.federation.peer;

import java.util.function.LongConsumer;
import org.dunmore.weft.federation.link.BatchInterval;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.LinkMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.dunmore.weft.federation.wire.Message.Pong;
import org.jspecify.annotations.Nullable;

/** The response deadlines of one connection in both directions, and the times of its pings. */
final class Liveness {
    /** After a stall of its own, a server reads its sockets for this long before it closes a silent connection. */
    private static final long STALL_GRACE_MILLIS = 800;

    private static final long QUIET_MILLIS = 1000;
    private static final long MAX_RESPONSE_MILLIS = 40_000;
    private static final long MIN_PONG_INTERVAL_MILLIS = 200;

    /** A ping that follows another by this much gets an immediate pong. */
    static final long MIN_PING_INTERVAL_MILLIS = 2 * MIN_PONG_INTERVAL_MILLIS;

    /** Receives expired deadlines. */
    interface Listener {
        void onAcknowledgementDue();

        void onOverdueChanged();

        void onTimeout(long silenceMillis);
    }

    private final Scheduler scheduler;
    private final PathEstimator path;
    private final ResponseTimeout timeout;
    private final Listener listener;
    private final Alarm alarm;
    private boolean stopped;
    private boolean reading = true;
    private boolean overdue;
    private boolean late;
    private boolean siteSilent;
    private boolean awaitsPong;
    private @Nullable LongConsumer pongListener;
    private boolean heard;
    private long lastHeardMillis;
    private long lastPingMillis = Scheduler.DISTANT_PAST;
    private long lastPongMillis = Scheduler.DISTANT_PAST;
    private long lastPackMillis = Scheduler.DISTANT_PAST;
    private long requestMillis;
    private long lastRequestMillis = Scheduler.DISTANT_PAST;
    private long unansweredSinceMillis = Scheduler.NEVER;
    private long responseDeadline = Scheduler.NEVER;
    private long overdueDeadline = Scheduler.NEVER;
    private long lateDeadline = Scheduler.NEVER;
    private long pongDeadline = Scheduler.NEVER;
    private long acknowledgeDeadline = Scheduler.NEVER;

    Liveness(Scheduler scheduler, PathEstimator path, ResponseTimeout timeout, Listener listener) {
        this.scheduler = scheduler;
        this.path = path;
        this.timeout = timeout;
        this.listener = listener;
        lastHeardMillis = scheduler.getNow();
        alarm = new Alarm(scheduler, this::checkDeadlines);
    }

    boolean isOverdue() {
        return overdue;
    }

    boolean isSiteSilent() {
        return siteSilent;
    }

    boolean isLate() {
        return late;
    }

    /** Returns when the oldest message without a response was sent, or else {@link Scheduler#NEVER}. */
    long getUnansweredSinceMillis() {
        return Math.min(
                unansweredSinceMillis,
                awaitsPong && (late || pongDeadline != Scheduler.NEVER) ? lastPingMillis : Scheduler.NEVER);
    }

    /** Returns whether no pack has been sent for {@link #QUIET_MILLIS}. */
    boolean isQuiet() {
        return scheduler.getNow() - lastPackMillis >= QUIET_MILLIS;
    }

    boolean awaitsResponse() {
        return responseDeadline != Scheduler.NEVER;
    }

    /** Returns whether a response is so late that only the slack keeps the connection open. */
    boolean exceedsBaseTimeout() {
        return awaitsResponse() && scheduler.getNow() - requestMillis >= timeout.getBaseTimeoutMillis();
    }

    /** Returns whether any byte has arrived, which shows that the peer uses the connection. */
    boolean hasHeardPeer() {
        return heard;
    }

    /** Returns when bytes last arrived, or else when the connection opened. */
    long getLastHeardMillis() {
        return lastHeardMillis;
    }

    /** Passes the round trip of the last ping to {@code listener}, unless another ping precedes its pong. */
    void setPongListener(LongConsumer listener) {
        pongListener = listener;
    }

    long getLastPingMillis() {
        return lastPingMillis;
    }

    long computeRetrySlackMillis() {
        return timeout.computeRetrySlackMillis(lastHeardMillis);
    }

    long getCongestionMillis() {
        return timeout.getCongestionMillis(scheduler.getNow());
    }

    /** If the peer has been silent since a ping of two round trips ago, records that ping's age and returns true. */
    boolean recordUnansweredPing() {
        long now = scheduler.getNow();
        long roundTripMillis = path.getRoundTripMillis();
        boolean unanswered = awaitsPong
                && lastHeardMillis < lastPingMillis + roundTripMillis
                && now - lastPingMillis > 2 * roundTripMillis;
        if (unanswered) {
            path.recordPing(now - lastPingMillis, now);
        }
        return unanswered;
    }

    /** Returns whether a ping may be answered at once, and if so records that it is. */
    boolean tryAcquirePong() {
        boolean permitted = scheduler.getNow() - lastPongMillis >= MIN_PONG_INTERVAL_MILLIS;
        lastPongMillis = permitted ? scheduler.getNow() : lastPongMillis;
        return permitted;
    }

    void recordSent(Message message) {
        long now = scheduler.getNow();
        boolean expectsImmediatePong = message instanceof Ping && now - lastPingMillis >= MIN_PING_INTERVAL_MILLIS;
        if (message instanceof Ping) {
            lastPingMillis = now;
            awaitsPong = true;
            pongListener = null;
        }
        acknowledgeDeadline = Scheduler.NEVER;
        lastPackMillis = message instanceof PackChunk ? now : lastPackMillis;
        boolean waived = timeout.batchInterval.isPeerWaivingResponses(now) && BatchInterval.isDeferrable(message);
        boolean isRequest = needsResponse(message) && !waived;
        if (isRequest) {
            lastRequestMillis = now;
            unansweredSinceMillis = Math.min(unansweredSinceMillis, now);
        }
        if (isRequest && !awaitsResponse()) {
            requestMillis = now;
            responseDeadline = now + timeout.getTimeoutMillis(now);
            overdueDeadline = now
                    + timeout.getOverdueMillis(now)
                    - (expectsImmediatePong ? ResponseTimeout.ACKNOWLEDGE_DELAY_MILLIS : 0);
            lateDeadline = Math.min(lateDeadline, now + timeout.getLateMillis(now));
            alarm.wakeAt(Math.min(overdueDeadline, lateDeadline));
        }
        // After recent packs, a ping may wait in a queue that is not measured yet.
        if (expectsImmediatePong && isQuiet()) {
            pongDeadline = now + timeout.getLateMillis(now) - ResponseTimeout.ACKNOWLEDGE_DELAY_MILLIS;
            alarm.wakeAt(pongDeadline);
        }
    }

    void recordReceived(Message message, int frameBytes) {
        timeout.recordFrame(frameBytes, scheduler.getNow());
        recordHeard();
        boolean waived = timeout.batchInterval.waivesResponses(lastHeardMillis) && BatchInterval.isDeferrable(message);
        if (needsResponse(message) && !waived) {
            scheduleAcknowledgement();
        } else if (message instanceof Pong pong && pong.immediate() && awaitsPong) {
            awaitsPong = false;
            pongDeadline = Scheduler.NEVER;
            if (!scheduler.hasStalledSince(lastPingMillis)) {
                long roundTripMillis = lastHeardMillis - lastPingMillis;
                long pollDelayMillis =
                        Math.clamp(roundTripMillis - path.getMinRoundTripMillis(), 0, scheduler.getPollDelayMillis());
                path.recordPong(roundTripMillis - pollDelayMillis, lastHeardMillis);
                if (pongListener != null) {
                    pongListener.accept(roundTripMillis);
                }
            }
        }
    }

    /** Makes the peer late until its next bytes, as if a message of {@code sinceMillis} had no response. */
    void recordSiteSilence(long sinceMillis) {
        if (!siteSilent || !late) {
            siteSilent = true;
            unansweredSinceMillis = Math.min(unansweredSinceMillis, sinceMillis);
            lateDeadline = scheduler.getNow();
            alarm.wakeNow();
        }
    }

    void recordPartialFrame() {
        recordHeard();
        scheduleAcknowledgement();
    }

    /** While this server does not read, the peer's responses have no deadline. */
    void setReading(boolean value) {
        reading = value;
        pongDeadline = Scheduler.NEVER;
        clearResponseDeadlines();
        alarm.wakeNow();
    }

    void stopTimers() {
        stopped = true;
    }

    private static boolean needsResponse(Message message) {
        return !(message instanceof Pong
                || message instanceof Message.LinkControl(LinkMessage.Receipt _)
                || message instanceof Message.LinkControl(LinkMessage.Interval _));
    }

    private void recordHeard() {
        heard = true;
        lastHeardMillis = scheduler.getNow();
        if (lastHeardMillis >= lastPingMillis + path.getMinRoundTripMillis()) {
            // Earlier bytes left the peer before the ping arrived.
            pongDeadline = Scheduler.NEVER;
        }
        if (awaitsResponse() && !scheduler.hasStalledSince(requestMillis)) {
            timeout.recordResponse(lastHeardMillis - requestMillis, lastHeardMillis);
        }
        long formerSinceMillis = unansweredSinceMillis;
        clearResponseDeadlines();
        long answeredMillis = lastHeardMillis - path.getMinResponseMillis();
        if (lastRequestMillis > answeredMillis && formerSinceMillis != Scheduler.NEVER) {
            // These bytes left the peer before the last request arrived. The route may have become shorter, so a
            // missing response makes the peer only late.
            unansweredSinceMillis = Math.max(formerSinceMillis, answeredMillis);
            lateDeadline = lastRequestMillis + timeout.getLateMillis(lastHeardMillis);
            alarm.wakeAt(lateDeadline);
        }
    }

    private void clearResponseDeadlines() {
        siteSilent = false;
        unansweredSinceMillis = Scheduler.NEVER;
        responseDeadline = Scheduler.NEVER;
        overdueDeadline = Scheduler.NEVER;
        lateDeadline = Scheduler.NEVER;
        if (late) {
            late = false;
            overdue = false;
            listener.onOverdueChanged();
        }
    }

    private void scheduleAcknowledgement() {
        if (acknowledgeDeadline == Scheduler.NEVER) {
            acknowledgeDeadline = scheduler.getNow() + timeout.getAcknowledgeDelayMillis(scheduler.getNow());
            alarm.wakeAt(acknowledgeDeadline);
        }
    }

    private long getFirstDeadline() {
        return Math.min(overdueDeadline, Math.min(lateDeadline, pongDeadline));
    }

    private void checkDeadlines() {
        if (stopped) {
            return;
        }
        long now = scheduler.getNow();
        // The peers of an overloaded server often share its machine, and replacing them would add to its load.
        long overloadMillis = scheduler.getOverloadDelayMillis();
        long graceEndMillis = scheduler.getLastStallEndMillis() + STALL_GRACE_MILLIS;
        if (now >= responseDeadline && responseDeadline - requestMillis < MAX_RESPONSE_MILLIS) {
            responseDeadline = Math.max(responseDeadline, graceEndMillis);
        }
        if (reading && now >= responseDeadline + overloadMillis) {
            listener.onTimeout(now - requestMillis);
            return;
        }
        if (reading && now >= Math.max(getFirstDeadline() + overloadMillis, graceEndMillis)) {
            late = true;
            lateDeadline = Scheduler.NEVER;
            pongDeadline = Scheduler.NEVER;
            if (now >= overdueDeadline + overloadMillis) {
                overdueDeadline = Scheduler.NEVER;
                overdue = true;
            }
            listener.onOverdueChanged();
        }
        if (now >= acknowledgeDeadline) {
            listener.onAcknowledgementDue();
        }
        if (reading) {
            alarm.wakeAt(Math.min(
                    Math.max(getFirstDeadline() + overloadMillis, graceEndMillis), responseDeadline + overloadMillis));
        } else {
            // The peer's unread frames expect responses too.
            scheduleAcknowledgement();
        }
        alarm.wakeAt(acknowledgeDeadline);
    }

    boolean awaitsPong() {
        return awaitsPong;
    }
}
