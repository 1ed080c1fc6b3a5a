package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.PackChunk;

/** Measures the bytes of large gaps that a room or a whole server receives, from all peers together. */
final class TransferMeter {
    /** A longer silence ends a transfer. */
    static final long MAX_PAUSE_MILLIS = 15_000;

    private static final int SLOT_MILLIS = 250;
    private static final int SLOT_COUNT = 64;
    /** Smaller packs are live traffic, which says nothing about a gap. */
    static final int MIN_BULK_PACK_BYTES = 4096;

    /** A transfer at this rate, in bytes a second, is not a trickle. */
    private static final int FAST_RATE = 100_000;
    /** Bytes beyond {@link #FAST_RATE} permit a later pause of up to this length, as on a busy relay. */
    private static final long MAX_FAST_CREDIT_MILLIS = 5000;

    /** A transfer holds off connections to other sources. A slow one may be a trickle, so it does that with pauses. */
    private static final long HOLD_OFF_MILLIS = 25_000;

    private final long[] slotNumbers = new long[SLOT_COUNT];
    private final int[] slotBytes = new int[SLOT_COUNT];

    private long startMillis;
    private long transferBytes;
    private int lastPackLength;
    private long lastChunkMillis = Scheduler.DISTANT_PAST;
    private long lastHoldOffMillis = Scheduler.DISTANT_PAST;
    private long fastUntilMillis = Scheduler.DISTANT_PAST;

    void recordChunk(PackChunk chunk, long now) {
        if (chunk.packLength() < MIN_BULK_PACK_BYTES) {
            return;
        }
        int byteCount = chunk.bytes().length;
        long number = now / SLOT_MILLIS;
        int slot = (int) (number % SLOT_COUNT);
        slotBytes[slot] = (slotNumbers[slot] == number ? slotBytes[slot] : 0) + byteCount;
        slotNumbers[slot] = number;
        if (now - lastChunkMillis > MAX_PAUSE_MILLIS) {
            startMillis = now;
            transferBytes = 0;
            lastPackLength = 0;
        }
        transferBytes += byteCount;
        if (chunk.offset() + byteCount == chunk.packLength()) {
            // Until now the length was only the sender's claim.
            lastPackLength = chunk.packLength();
        }
        lastChunkMillis = now;
        fastUntilMillis =
                Math.min(now + MAX_FAST_CREDIT_MILLIS, Math.max(now, fastUntilMillis) + byteCount * 1000L / FAST_RATE);
        if ((now - startMillis) % (HOLD_OFF_MILLIS + MAX_PAUSE_MILLIS) < HOLD_OFF_MILLIS
                || getRate(MAX_PAUSE_MILLIS, now) >= FAST_RATE) {
            lastHoldOffMillis = now;
        }
    }

    long getLastChunkMillis() {
        return lastChunkMillis;
    }

    /** Returns when the transfer last held off new connections. */
    long getLastHoldOffMillis() {
        return lastHoldOffMillis;
    }

    long getTransferBytes() {
        return transferBytes;
    }

    /** Returns whether the transfer is fast, or was so recently enough to permit a pause. */
    boolean isFast(long now) {
        return now < fastUntilMillis;
    }

    /** Returns whether the silence since the last chunk is usual for this transfer over a slow link. */
    boolean isInUsualPause(long now) {
        // A trial slows a long transfer for seconds. If that counted as a stall, every server would add its own stream.
        long transferMillis = lastChunkMillis - startMillis;
        long pauseMillis = transferMillis > SLOT_COUNT * SLOT_MILLIS ? MAX_PAUSE_MILLIS : 0;
        // A relay passes on only whole packs, and one that its source cannot divide may take many seconds.
        long packMillis = transferBytes == 0 ? 0 : transferMillis * lastPackLength / transferBytes;
        return now - lastChunkMillis < Math.max(pauseMillis, 2 * packMillis);
    }

    long getMeanRate() {
        return transferBytes * 1000 / Math.max(MAX_PAUSE_MILLIS, lastChunkMillis - startMillis);
    }

    /** Returns the bytes a second over the last {@code windowMillis}. */
    long getRate(long windowMillis, long now) {
        int slotCount = (int) Math.min(SLOT_COUNT, windowMillis / SLOT_MILLIS);
        long bytes = 0;
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            bytes += now / SLOT_MILLIS - slotNumbers[slot] < slotCount ? slotBytes[slot] : 0;
        }
        return bytes * 1000 / ((long) slotCount * SLOT_MILLIS);
    }
}
