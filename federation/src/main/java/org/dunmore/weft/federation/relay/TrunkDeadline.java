package org.dunmore.weft.federation.relay;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;

/**
 * Limits how long one end keeps a slow circuit over a trunk. An end cannot tell a full link from a gateway that delays or
 * throttles it, so it leaves either. It uses only its own frames and the other end's echoes, which no gateway can forge.
 */
final class TrunkDeadline {
    // An echo may wait for its reply, for a lost packet in each direction, and for the circuit's own bytes.
    private static final long SLOW_ECHO_MILLIS = 4000;
    private static final int SLOW_ECHO_ROUND_TRIPS = 4;
    private static final int MAX_SLOW_ECHO_COUNT = 3;

    // A gap has the least time, and one millisecond more for each few bytes that it carries.
    private static final long MIN_GAP_MILLIS = 20_000;
    private static final long MAX_GAP_MILLIS = 60_000;
    private static final int GAP_BYTES_PER_MILLISECOND = 8;

    /** A stream that lags by fewer events is live. */
    private static final int MIN_GAP_EVENT_COUNT = 256;

    /** Exceeds the timeout of an echo, so that a gateway cannot end a gap by pausing it. */
    private static final long GAP_PAUSE_MILLIS = 25_000;

    private final long slowEchoMillis;
    private int slowEchoCount;
    private long gapStartMillis;
    private long gapBytes;
    private long lastGapChunkMillis = Scheduler.DISTANT_PAST;
    private boolean gapOverdue;

    TrunkDeadline(int roundTripMillis) {
        slowEchoMillis = SLOW_ECHO_MILLIS + (long) SLOW_ECHO_ROUND_TRIPS * roundTripMillis;
    }

    /** {@code delayMillis} excludes the time that the circuit's own bytes may have taken. */
    void recordEcho(long delayMillis) {
        slowEchoCount = delayMillis > slowEchoMillis ? slowEchoCount + 1 : 0;
    }

    void recordSentFrame(byte[] frame, long now) {
        if (!isGapChunk(frame)) {
            return;
        }
        if (now - lastGapChunkMillis > GAP_PAUSE_MILLIS) {
            gapStartMillis = now;
            gapBytes = 0;
        }
        lastGapChunkMillis = now;
        gapBytes += frame.length;
        gapOverdue |=
                now - gapStartMillis > Math.min(MAX_GAP_MILLIS, MIN_GAP_MILLIS + gapBytes / GAP_BYTES_PER_MILLISECOND);
    }

    private static boolean isGapChunk(byte[] frame) {
        return frame.length >= PackChunk.MIN_GRANTED_BYTES
                && MessageCodec.decode(frame) instanceof PackChunk chunk
                && chunk.backlogCount() >= MIN_GAP_EVENT_COUNT;
    }

    boolean hasSlowEchoes() {
        return slowEchoCount >= MAX_SLOW_ECHO_COUNT;
    }

    /** Returns whether a gap has taken so long that the pair should connect directly. */
    boolean isGapOverdue() {
        return gapOverdue;
    }
}
