package org.dunmore.weft.federation.peer;

import org.dunmore.weft.federation.wire.Message.PackChunk;

/** The bytes that one connection has handed to its socket and that are not yet written, and the limits on them. */
final class WriteWindow {
    private static final int MIN_WINDOW_BYTES = PackChunk.MIN_BYTES;
    private static final int MAX_WINDOW_BYTES = 256 * 1024;

    /** A circuit can have a few kB/s of its trunk, and its responses wait behind all that it has written. */
    private static final int MIN_CIRCUIT_WINDOW_BYTES = 1400;

    private static final int MIN_CIRCUIT_CHUNK_BYTES = 2000;

    /** The peer's requests wait while this much is unsent. */
    private static final int MAX_UNSENT_BYTES = 1 << 20;

    private static final int CLOSE_UNSENT_BYTES = 8 << 20;
    private static final long WRITE_TIMEOUT_MILLIS = 60_000;

    private final PathEstimator path;
    private boolean isCircuit;
    private int unsentBytes;
    private long lastWrittenMillis;
    private double recentWrittenBytes;

    WriteWindow(PathEstimator path) {
        this.path = path;
    }

    void setTrunkRole(TrunkRole role) {
        isCircuit = role == TrunkRole.CIRCUIT;
    }

    void recordQueued(int frameBytes, long now) {
        if (unsentBytes == 0) {
            recordWritten(0, now);
        }
        unsentBytes += frameBytes;
    }

    void recordWritten(int frameBytes, long now) {
        unsentBytes -= frameBytes;
        recentWrittenBytes = recentWrittenBytes * Math.max(0, 1 - (now - lastWrittenMillis) / 1000.0) + frameBytes;
        lastWrittenMillis = now;
    }

    int getUnsentBytes() {
        return unsentBytes;
    }

    int getWriteRate() {
        return (int) recentWrittenBytes;
    }

    int getChunkBytes() {
        return Math.clamp(
                getWindowBytes() / 2, isCircuit ? MIN_CIRCUIT_CHUNK_BYTES : PackChunk.MIN_BYTES, PackChunk.MAX_BYTES);
    }

    boolean acceptsPacks() {
        return unsentBytes < getWindowBytes();
    }

    boolean acceptsResponses() {
        return unsentBytes < MAX_UNSENT_BYTES;
    }

    /** Returns whether the peer has stopped reading, so that the connection must close. */
    boolean isBlocked(long now) {
        return unsentBytes > CLOSE_UNSENT_BYTES || (unsentBytes > 0 && now - lastWrittenMillis > WRITE_TIMEOUT_MILLIS);
    }

    /** A quarter of a second of data keeps the link full, and bounds the wait of live events behind a gap. */
    private int getWindowBytes() {
        return path.isWan()
                ? Math.clamp(
                        getWriteRate() / 4, isCircuit ? MIN_CIRCUIT_WINDOW_BYTES : MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
                : MAX_WINDOW_BYTES;
    }
}
