package org.dunmore.weft.federation.catchup;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The gaps that a server has stored in all rooms since they last paused, which tell for how long one more room may have queued
 * behind them. A link serves short gaps first, so each other room counts with at most about the size of the waiting gap. A source
 * that withholds one room therefore gains a bounded time, however many valid events it sends in others.
 */
public final class StoredBacklog {
    /** A pause that restarts the counts also lets the waiting rooms time out. */
    static final long MAX_PAUSE_MILLIS = FetchPolicy.MAX_BUSY_WAIT_MILLIS;

    /** 32 kbit/s. With a smaller share of a link, a server can fetch a room again before its turn. */
    private static final int BYTES_PER_MILLISECOND = 4;

    /** The least power of two above {@link GapSize#LARGE_BYTES}. No peer states the size of a smaller gap. */
    private static final int MIN_LIMIT_BYTES = 1 << 16;

    private static final int LIMIT_COUNT = 16;

    /** What one room has added. */
    static final class RoomCount {
        private long byteCount;
        private long startMillis = Scheduler.DISTANT_PAST;
    }

    /** For each index, the sum of the rooms' bytes, each up to {@code MIN_LIMIT_BYTES << index}. */
    private long[] limitedSums = new long[LIMIT_COUNT];

    private long startMillis = Scheduler.DISTANT_PAST;
    private long lastPackMillis = Scheduler.DISTANT_PAST;

    /** The room of the last pack, and when another room last stored one. */
    private @Nullable RoomCount lastRoom;

    private long otherRoomMillis = Scheduler.DISTANT_PAST;

    /** Records {@code byteCount} bytes of new events in the room with {@code count}. */
    void recordPack(RoomCount count, long byteCount, long now) {
        if (now - lastPackMillis > MAX_PAUSE_MILLIS) {
            limitedSums = new long[LIMIT_COUNT];
            startMillis = now;
        }
        otherRoomMillis = count.equals(lastRoom) ? otherRoomMillis : lastPackMillis;
        lastRoom = count;
        lastPackMillis = now;
        long formerBytes = count.startMillis == startMillis ? count.byteCount : 0;
        count.startMillis = startMillis;
        count.byteCount = formerBytes + byteCount;
        for (int index = 0; index < LIMIT_COUNT; index++) {
            limitedSums[index] += Math.clamp(((long) MIN_LIMIT_BYTES << index) - formerBytes, 0, byteCount);
        }
    }

    /** Returns until when other rooms than that with {@code count} explain its wait for {@code gapBytes} since {@code sinceMillis}. */
    long getQueuedUntilMillis(RoomCount count, long gapBytes, long sinceMillis) {
        int index = Math.min(LIMIT_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(gapBytes / MIN_LIMIT_BYTES));
        return Math.min(
                count.equals(lastRoom) ? otherRoomMillis : lastPackMillis,
                sinceMillis + limitedSums[index] / BYTES_PER_MILLISECOND);
    }
}
