package org.dunmore.weft.federation.media;

import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * How many bytes of files may be requested over a shared link and not yet stored. The window shrinks when the round trip
 * shows a queue, so files yield to all other traffic of the link, including that of other servers.
 */
final class TransferWindow {
    static final int MIN_BYTES = 2 << 10;

    private static final int INITIAL_BYTES = 16 << 10;
    private static final int MAX_BYTES = 2 << 20;
    private static final int TARGET_DELAY_MILLIS = 80;

    private int windowBytes = INITIAL_BYTES;
    private int slowStartLimitBytes = MAX_BYTES;
    private long baseRoundTripMillis = Scheduler.NEVER;
    private long roundStartMillis = Scheduler.DISTANT_PAST;
    private long minRoundTripInRoundMillis = Scheduler.NEVER;
    private boolean filledInRound;

    int getBytes() {
        return windowBytes;
    }

    /** Records that the window held back a request. A window that is not used does not grow. */
    void markFilled() {
        filledInRound = true;
    }

    /**
     * Records a reply. A round ends with the reply to its first request. Only a delay of all its replies shows a queue: a
     * lost packet delays those behind it, but not all.
     *
     * @param packetRoundTripMillis TCP's estimate, or -1. Unlike the reply's round trip, it excludes the wait in the
     *     sender's socket while TCP has yet to find the link's rate.
     */
    void recordReply(long requestMillis, long now, int packetRoundTripMillis) {
        long roundTripMillis = packetRoundTripMillis < 0 ? now - requestMillis : packetRoundTripMillis;
        baseRoundTripMillis = Math.min(baseRoundTripMillis, roundTripMillis);
        minRoundTripInRoundMillis = Math.min(minRoundTripInRoundMillis, roundTripMillis);
        if (requestMillis < roundStartMillis) {
            return;
        }
        long targetMillis = baseRoundTripMillis + TARGET_DELAY_MILLIS;
        long newBytes = windowBytes;
        if (minRoundTripInRoundMillis > targetMillis) {
            // The window at which this transfer alone would leave half of the target delay.
            newBytes = Math.max(
                    windowBytes / 2,
                    windowBytes * (targetMillis - TARGET_DELAY_MILLIS / 2) / minRoundTripInRoundMillis);
            slowStartLimitBytes = (int) newBytes;
        } else if (now - requestMillis > 3 * targetMillis) {
            // Requests that wait at the sender would go on using the link after a heal has begun.
            newBytes -= windowBytes / 4;
        } else if (filledInRound && now - requestMillis < 2 * targetMillis) {
            boolean doubles = windowBytes < slowStartLimitBytes && roundTripMillis <= targetMillis;
            newBytes += doubles ? windowBytes : Math.max(MIN_BYTES, windowBytes / 8);
        }
        windowBytes = Math.clamp(newBytes, MIN_BYTES, MAX_BYTES);
        roundStartMillis = now;
        minRoundTripInRoundMillis = Scheduler.NEVER;
        filledInRound = false;
    }
}
