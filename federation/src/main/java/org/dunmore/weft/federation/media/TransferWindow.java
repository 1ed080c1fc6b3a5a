package org.dunmore.weft.federation.media;

import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * How many bytes of files may be requested over a shared link and not yet stored. The window shrinks when the round trip
 * shows a queue, so files yield to all other traffic of the link, including that of other servers.
 */
final class TransferWindow {
    static final int MIN_BYTES = 2 << 10;

    private static final int INITIAL_BYTES = 16 << 10;
    private static final int MAX_BYTES = 1 << 20;
    private static final int TARGET_DELAY_MILLIS = 80;

    private int windowBytes = INITIAL_BYTES;
    private int slowStartLimitBytes = MAX_BYTES;
    private long baseRoundTripMillis = Scheduler.NEVER;
    private long roundStartMillis = Scheduler.DISTANT_PAST;
    private boolean filledInRound;

    int getBytes() {
        return windowBytes;
    }

    /** Records that the window held back a request. A window that is not used does not grow. */
    void markFilled() {
        filledInRound = true;
    }

    /** Records a reply. The window changes once in a round trip, by the first request that followed the last change. */
    void recordReply(long requestMillis, long now) {
        long roundTripMillis = now - requestMillis;
        baseRoundTripMillis = Math.min(baseRoundTripMillis, roundTripMillis);
        if (requestMillis < roundStartMillis) {
            return;
        }
        long delayMillis = roundTripMillis - baseRoundTripMillis;
        long newBytes = windowBytes;
        if (delayMillis > TARGET_DELAY_MILLIS) {
            // The window at which this transfer alone would leave no queue.
            newBytes = Math.max(windowBytes / 2, windowBytes * baseRoundTripMillis / roundTripMillis);
            slowStartLimitBytes = (int) newBytes;
        } else if (filledInRound && delayMillis < TARGET_DELAY_MILLIS / 2) {
            newBytes += windowBytes < slowStartLimitBytes ? windowBytes : Math.max(MIN_BYTES, windowBytes / 8);
        }
        windowBytes = Math.clamp(newBytes, MIN_BYTES, MAX_BYTES);
        roundStartMillis = now;
        filledInRound = false;
    }
}
