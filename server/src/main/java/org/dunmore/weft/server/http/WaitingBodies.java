package org.dunmore.weft.server.http;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the request bodies whose handlers have not finished. A handler can outlast its connection, whose end releases
 * the body's bytes in the request pool. Requests on open connections alone cannot reach these limits.
 *
 * <p>A handler cannot be evicted, so admission provides the fairness: a client may hold as much as stays free, which
 * refuses the largest holder first. Each route also has a reserve, so that no number of clients can block a route
 * whose handlers do not wait.
 */
final class WaitingBodies {
    private static final long MAX_SHARED_BYTES = 2L * HttpLimits.DEFAULT.maxBufferedRequestBytes();
    private static final long RESERVED_ROUTE_BYTES = 1 << 20;
    private static final long BUSY_RETRY_MILLIS = 1000;

    private final Map<String, Long> byteCountsByClient = new HashMap<>();
    private final Map<String, Long> byteCountsByRoute = new HashMap<>();
    private long totalByteCount;

    /** Throws {@link MatrixException} if {@code byteCount} exceeds both the client's share and the route's reserve. */
    synchronized void requireCapacity(String clientId, String routeName, int byteCount) {
        long clientByteCount = byteCountsByClient.getOrDefault(clientId, 0L) + byteCount;
        if (clientByteCount > MAX_SHARED_BYTES - totalByteCount - byteCount
                && byteCountsByRoute.getOrDefault(routeName, 0L) + byteCount > RESERVED_ROUTE_BYTES) {
            throw MatrixException.createLimitExceededError(
                    "unfinished requests hold " + totalByteCount + " of " + MAX_SHARED_BYTES + " bytes; this client's "
                            + clientByteCount + " bytes would exceed what stays free",
                    BUSY_RETRY_MILLIS);
        }
    }

    /** A negative {@code byteCount} releases bytes. After a disconnect, a handler may finish on another thread. */
    synchronized void addBytes(String clientId, String routeName, int byteCount) {
        byteCountsByClient.merge(clientId, (long) byteCount, (a, b) -> a + b == 0 ? null : a + b);
        byteCountsByRoute.merge(routeName, (long) byteCount, Long::sum);
        totalByteCount += byteCount;
    }
}
