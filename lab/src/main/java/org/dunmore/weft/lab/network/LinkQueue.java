package org.dunmore.weft.lab.network;

import java.util.random.RandomGenerator;

/** One direction of a link: a drop-tail queue, a transmitter of fixed rate, random loss and a fixed delay. */
public final class LinkQueue {
    static final int MTU = 1500;
    static final long DROPPED = -1;

    /** Keeps TCP's initial window intact on a link whose bandwidth-delay product is almost zero. */
    private static final int MIN_QUEUE_BYTES = 10 * MTU;

    private final double nanosPerByte;
    private final long delayNanos;
    private final long maxBacklogNanos;
    private final double lossProbability;
    private final RandomGenerator random;
    private long idleAtNanos;

    LinkQueue(double roundTripMillis, double megabitsPerSecond, double lossPercent, RandomGenerator random) {
        nanosPerByte = 8000 / megabitsPerSecond;
        delayNanos = (long) (roundTripMillis * 1e6 / 2);
        maxBacklogNanos = getMaxBacklogNanos(roundTripMillis, megabitsPerSecond);
        lossProbability = lossPercent / 100;
        this.random = random;
    }

    /** Returns the time to transmit a full queue. One bandwidth-delay product takes one round trip. */
    public static long getMaxBacklogNanos(double roundTripMillis, double megabitsPerSecond) {
        return (long) Math.max(roundTripMillis * 1e6, MIN_QUEUE_BYTES * 8000 / megabitsPerSecond);
    }

    /** Returns the arrival time of a packet offered at {@code nowNanos} (not negative), or {@link #DROPPED}. */
    long schedulePacket(long nowNanos, int byteCount) {
        long transmittedAtNanos = Math.max(nowNanos, idleAtNanos) + (long) Math.ceil(byteCount * nanosPerByte);
        if (transmittedAtNanos - nowNanos > maxBacklogNanos) {
            return DROPPED;
        }
        idleAtNanos = transmittedAtNanos;
        return random.nextDouble() < lossProbability ? DROPPED : transmittedAtNanos + delayNanos;
    }
}
