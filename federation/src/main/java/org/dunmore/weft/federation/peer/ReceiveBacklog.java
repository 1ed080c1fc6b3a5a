package org.dunmore.weft.federation.peer;

/** The bytes of one connection that wait for the CPU, and whether its socket may be read. */
final class ReceiveBacklog {
    /** All connections share this equally for messages other than packs, which stream credit limits. */
    static final int MAX_TOTAL_MESSAGE_BYTES = 32 << 20;

    /** What the heap spends on a queued item beyond its frame. */
    private static final int ITEM_OVERHEAD_BYTES = 128;

    private int totalBytes;
    private int messageBytes;
    private boolean reading = true;

    /** Accounts for a stream's item that was received ({@code bytes} > 0) or consumed ({@code bytes} < 0). */
    void addStreamBytes(int bytes) {
        totalBytes += addOverhead(bytes);
    }

    /** The same for any other message. */
    void addMessageBytes(int bytes) {
        totalBytes += addOverhead(bytes);
        messageBytes += addOverhead(bytes);
    }

    /** Stops reading at either limit, and resumes below half of both. Returns whether {@link #isReading} has changed. */
    boolean updateReading(int connectionCount) {
        boolean wasReading = reading;
        int divisor = reading ? 1 : 2;
        reading = totalBytes < Connection.MAX_QUEUED_BYTES / divisor
                && messageBytes < MAX_TOTAL_MESSAGE_BYTES / Math.max(1, connectionCount) / divisor;
        return reading != wasReading;
    }

    boolean isReading() {
        return reading;
    }

    private static int addOverhead(int bytes) {
        return bytes + Integer.signum(bytes) * ITEM_OVERHEAD_BYTES;
    }
}
