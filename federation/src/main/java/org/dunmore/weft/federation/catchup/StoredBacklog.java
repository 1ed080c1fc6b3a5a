package org.dunmore.weft.federation.catchup;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The gaps that a server has stored in all rooms, which tell for how long one more room may have queued behind them. A link serves
 * short gaps first, so each other room counts with at most about the size of the waiting gap. A source that withholds one room
 * therefore gains a bounded time, however many valid events it sends in others.
 */
public final class StoredBacklog {
    /** A room's packs belong to one gap unless they are further apart than this. */
    static final long MAX_PAUSE_MILLIS = 3_600_000;

    /** A smaller pack holds what a change of the parent has delayed, and has kept no link busy. */
    private static final int MIN_PACK_BYTES = 1000;

    /** 32 kbit/s. With a smaller share of a link, a server can fetch a room again before its turn. */
    private static final int BYTES_PER_MILLISECOND = 4;

    /** The least power of two above {@link GapSize#LARGE_BYTES}. No peer states the size of a smaller gap. */
    private static final int MIN_LIMIT_BYTES = 1 << 16;

    private static final int LIMIT_COUNT = 16;

    /** For each index, the sum of all gaps' bytes, each up to {@code MIN_LIMIT_BYTES << index}. */
    private final long[] limitedSums = new long[LIMIT_COUNT];

    private @Nullable RoomAccount lastRoom;

    /** When a room other than {@link #lastRoom} last stored a pack. */
    private long otherRoomMillis = Scheduler.DISTANT_PAST;

    /** What one room has added to the backlog, and what the others have added since it began to wait. */
    final class RoomAccount {
        private long gapBytes;
        private long lastPackMillis = Scheduler.DISTANT_PAST;
        private long @Nullable [] sumsBeforeWait;

        /** Records a stored pack of {@code byteCount} that belongs to a gap. */
        void recordPack(int byteCount, long now) {
            if (byteCount < MIN_PACK_BYTES) {
                return;
            }
            gapBytes = now - lastPackMillis > MAX_PAUSE_MILLIS ? 0 : gapBytes;
            for (int index = 0; index < LIMIT_COUNT; index++) {
                limitedSums[index] += Math.clamp(((long) MIN_LIMIT_BYTES << index) - gapBytes, 0, byteCount);
            }
            gapBytes += byteCount;
            otherRoomMillis = getOtherPackMillis();
            lastRoom = this;
            lastPackMillis = now;
        }

        /** Records that a gap has been reported. Earlier packs do not explain its wait. */
        void startWait() {
            sumsBeforeWait = limitedSums.clone();
        }

        /** Returns until when other rooms explain the wait for {@code missingBytes}, which began at {@code sinceMillis}. */
        long getQueuedUntilMillis(long missingBytes, long sinceMillis) {
            int index =
                    Math.min(LIMIT_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(missingBytes / MIN_LIMIT_BYTES));
            long aheadBytes = sumsBeforeWait == null ? 0 : limitedSums[index] - sumsBeforeWait[index];
            return Math.min(getOtherPackMillis(), sinceMillis + aheadBytes / BYTES_PER_MILLISECOND);
        }

        private long getOtherPackMillis() {
            return lastRoom == null || lastRoom.equals(this) ? otherRoomMillis : lastRoom.lastPackMillis;
        }
    }
}
