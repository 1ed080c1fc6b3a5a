package org.dunmore.weft.server.http;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the request bodies whose handlers have not finished. A handler can outlast its connection, whose end releases
 * the body's bytes in the request pool. Requests on open connections alone cannot reach these limits.
 */
final class WaitingBodies {
    private static final long MAX_CLIENT_BYTES = HttpLimits.DEFAULT.maxBufferedRequestBytes();
    private static final long MAX_TOTAL_BYTES = 2 * MAX_CLIENT_BYTES;
    private static final long BUSY_RETRY_MILLIS = 1000;

    private final Map<String, Long> byteCountsByClient = new HashMap<>();
    private long totalByteCount;

    /** Throws {@link MatrixException} if the client or the server is at its limit. */
    synchronized void requireCapacity(String clientId, int byteCount) {
        if (totalByteCount + byteCount > MAX_TOTAL_BYTES
                || byteCountsByClient.getOrDefault(clientId, 0L) + byteCount > MAX_CLIENT_BYTES) {
            throw MatrixException.createLimitExceededError(
                    "unfinished requests hold " + totalByteCount + " bytes; the limits are " + MAX_CLIENT_BYTES
                            + " for a client and " + MAX_TOTAL_BYTES + " for all",
                    BUSY_RETRY_MILLIS);
        }
    }

    /** A negative {@code byteCount} releases bytes. After a disconnect, a handler may finish on another thread. */
    synchronized void addBytes(String clientId, int byteCount) {
        byteCountsByClient.merge(clientId, (long) byteCount, (a, b) -> a + b == 0 ? null : a + b);
        totalByteCount += byteCount;
    }
}
