package org.dunmore.weft.federation.peer;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;

/**
 * Finds a lower bound of a quiet connection's outbound capacity: a ping behind a frame is delayed by at least that frame's
 * time on the slowest link. A shaper that permits bursts shows no such delay, so the caller must cap its use of the result.
 */
public final class CapacityProbe {
    private static final long INTERVAL_MILLIS = 20_000;
    private static final long VALIDITY_MILLIS = 2 * INTERVAL_MILLIS;

    /** The time of a smaller frame is lost in the resolution of the clock. */
    private static final int MIN_FRAME_BYTES = 512;

    private final Connection connection;
    private final Scheduler scheduler;
    private long probeMillis = Scheduler.DISTANT_PAST;
    private long expiryMillis = Scheduler.DISTANT_PAST;
    private double bytesPerSecond;

    public CapacityProbe(Connection connection, Scheduler scheduler) {
        this.connection = connection;
        this.scheduler = scheduler;
    }

    /** Returns 0 without a recent measurement. */
    public double getBytesPerSecond() {
        return scheduler.getNow() < expiryMillis ? bytesPerSecond : 0;
    }

    /** Call it right after sending a frame of {@code byteCount}. Returns whether it has sent a ping. */
    public boolean measureFrame(int byteCount) {
        int minRoundTripMillis = connection.getPeer().getMinRoundTripMillis();
        if (byteCount < MIN_FRAME_BYTES
                || minRoundTripMillis < 0
                || scheduler.getNow() < probeMillis + INTERVAL_MILLIS
                || connection.awaitsPong()
                || !connection.mayPing()) {
            return false;
        }
        probeMillis = scheduler.getNow();
        connection.sendMessage(new Message.Ping());
        connection.liveness.setPongListener(roundTripMillis -> {
            // A round trip below the least one shows that the least one included a queue, and measures nothing.
            bytesPerSecond = roundTripMillis < minRoundTripMillis
                    ? 0
                    : 1000.0 * byteCount / (roundTripMillis - minRoundTripMillis + 1);
            expiryMillis = scheduler.getNow() + VALIDITY_MILLIS;
        });
        return true;
    }
}
