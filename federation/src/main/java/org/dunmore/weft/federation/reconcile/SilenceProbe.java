package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;

/** Pings a parent whose steady flow of events has stopped. A server that only receives would not notice a cut otherwise. */
final class SilenceProbe {
    /** With random arrivals, one interval in 400 is this many times the mean. */
    private static final int SILENCE_FACTOR = 6;

    private static final long MIN_SILENCE_MILLIS = 300;
    private static final long MAX_SILENCE_MILLIS = 3000;

    private final Connection connection;
    private final Scheduler scheduler;
    private final Alarm alarm;
    private boolean watching;
    private long deliveredEventCount;
    private long lastDeliveryMillis = Scheduler.DISTANT_PAST;
    private double meanIntervalMillis = MAX_SILENCE_MILLIS;
    private boolean pingPending;

    SilenceProbe(Connection connection, Scheduler scheduler) {
        this.connection = connection;
        this.scheduler = scheduler;
        alarm = new Alarm(scheduler, this::sampleDeliveries);
    }

    /** Samples the deliveries of all rooms in each tick, until they are rare or the ping is sent. */
    void startWatching() {
        if (!watching) {
            sampleDeliveries();
        }
    }

    private void sampleDeliveries() {
        long now = scheduler.getNow();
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
        boolean expectsEvents = pingPending && silenceMillis <= MAX_SILENCE_MILLIS && connection.isOpen();
        watching = expectsEvents && now < lastDeliveryMillis + silenceMillis;
        if (watching) {
            alarm.wakeAt(Math.min(lastDeliveryMillis + silenceMillis, scheduler.getNextTickMillis()));
        } else if (expectsEvents) {
            pingPending = false;
            connection.checkAlive(silenceMillis);
        }
    }
}
