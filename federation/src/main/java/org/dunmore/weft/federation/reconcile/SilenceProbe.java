package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;

/** Pings a parent whose steady flow of events has stopped. A server that only receives would not notice a cut otherwise. */
final class SilenceProbe {
    /** With random arrivals, one interval in 400 is this many times the mean. */
    private static final int SILENCE_FACTOR = 6;

    private static final long MIN_SILENCE_MILLIS = 300;
    private static final long MAX_SILENCE_MILLIS = 3000;

    private long deliveredEventCount;
    private long lastDeliveryMillis = Scheduler.DISTANT_PAST;
    private double meanIntervalMillis = MAX_SILENCE_MILLIS;
    private boolean pingPending;

    /** Sends the ping if it is due, and returns when to call again. */
    long updateProbe(Connection connection, long now) {
        Peer peer = connection.getPeer();
        long newCount = peer.getDeliveredEventCount() - deliveredEventCount;
        if (newCount > 0) {
            double intervalMillis = (double) Math.min(now - lastDeliveryMillis, MAX_SILENCE_MILLIS) / newCount;
            meanIntervalMillis += (intervalMillis - meanIntervalMillis) * Math.min(0.5, newCount / 8.0);
            deliveredEventCount += newCount;
            lastDeliveryMillis = now;
            pingPending = true;
        }
        long silenceMillis = Math.max(
                MIN_SILENCE_MILLIS + peer.getRoundTripMillis() / 2, (long) (SILENCE_FACTOR * meanIntervalMillis));
        if (!pingPending || silenceMillis > MAX_SILENCE_MILLIS) {
            return Scheduler.NEVER;
        }
        if (now < lastDeliveryMillis + silenceMillis) {
            return lastDeliveryMillis + silenceMillis;
        }
        pingPending = false;
        connection.checkAlive(silenceMillis);
        return Scheduler.NEVER;
    }
}
