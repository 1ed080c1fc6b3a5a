package org.dunmore.weft.lab.simulator;

import org.dunmore.weft.lab.network.LinkQueue;
import org.jspecify.annotations.Nullable;

/** One direction of a link: a drop-tail queue with a rate, a delay and random loss, shared by all routes over it. */
public final class SimulatedLink {
    final long bitsPerSecond;
    final long delayMicros;
    final double lossProbability;

    final long maxQueueMicros;

    @Nullable
    LinkUsage usage;

    private long idleMicros;

    SimulatedLink(long bitsPerSecond, long delayMicros, double lossProbability, long maxQueueMicros) {
        this.maxQueueMicros = maxQueueMicros;
        this.bitsPerSecond = bitsPerSecond;
        this.delayMicros = delayMicros;
        this.lossProbability = lossProbability;
    }

    /** Creates a direction with the queue of a {@link LinkQueue}. */
    public static SimulatedLink createLink(long bitsPerSecond, int roundTripMillis, double lossProbability) {
        long maxQueueMicros = LinkQueue.getMaxBacklogNanos(roundTripMillis, bitsPerSecond / 1e6) / 1000;
        return new SimulatedLink(bitsPerSecond, roundTripMillis * 500L, lossProbability, maxQueueMicros);
    }

    /** Counts the link's further bytes in {@code value}, or not at all if it is null. */
    public void setUsage(@Nullable LinkUsage value) {
        usage = value;
    }

    long getQueueMicros(long nowMicros) {
        return Math.max(0, idleMicros - nowMicros);
    }

    boolean hasCapacity(long nowMicros, int bytes) {
        return getQueueMicros(nowMicros) + bytes * 8_000_000L / bitsPerSecond <= maxQueueMicros;
    }

    /** Queues {@code bytes}, and returns the time until they arrive. */
    long enqueuePacket(long nowMicros, int bytes) {

        idleMicros = Math.max(idleMicros, nowMicros) + bytes * 8_000_000L / bitsPerSecond;
        return idleMicros - nowMicros + delayMicros;
    }
}
