package org.dunmore.weft.server.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Limits the request bodies whose handlers have not finished. A handler can outlast its connection, whose end releases
 * the body's bytes in the request pool. Requests on open connections alone cannot reach these limits.
 *
 * <p>A client may hold as much as stays free, which refuses the largest holder first, and evicts the bodies of larger
 * holders whose handlers permit that. Each route also has a reserve, so that no number of clients can block a route
 * whose handlers do not wait.
 */
final class WaitingBodies {
    private static final long MAX_SHARED_BYTES = 2L * HttpLimits.DEFAULT.maxBufferedRequestBytes();
    private static final long RESERVED_ROUTE_BYTES = 1 << 20;
    private static final long BUSY_RETRY_MILLIS = 1000;

    record Body(Request request, String clientId, String routeName, int byteCount) {}

    private final Map<String, Long> byteCountsByClient = new HashMap<>();
    private final Map<String, Long> byteCountsByRoute = new HashMap<>();
    private final Set<Body> bodies = new LinkedHashSet<>();
    private long totalByteCount;

    /** Throws {@link MatrixException} if {@code byteCount} exceeds both the client's share and the route's reserve. */
    synchronized void requireCapacity(String clientId, String routeName, int byteCount) {
        long clientByteCount = byteCountsByClient.getOrDefault(clientId, 0L) + byteCount;
        BooleanSupplier fits = () -> clientByteCount <= MAX_SHARED_BYTES - totalByteCount - byteCount
                || byteCountsByRoute.getOrDefault(routeName, 0L) + byteCount <= RESERVED_ROUTE_BYTES;
        if (fits.getAsBoolean()) {
            return;
        }
        MatrixException error = MatrixException.createLimitExceededError(
                "unfinished requests hold " + totalByteCount + " of " + MAX_SHARED_BYTES
                        + " bytes; this client's requests exceed its share",
                BUSY_RETRY_MILLIS);
        // Twice the bytes, so that clients with similar holdings do not evict each other in turn.
        Predicate<Body> isEvictable =
                body -> body.request.isBodyEvictable() && getHeldBytes(body) > 2 * clientByteCount;
        Iterator<Body> candidates = bodies.stream()
                .filter(isEvictable)
                .sorted(Comparator.comparingLong(this::getHeldBytes))
                .toList()
                .reversed()
                .iterator();
        while (!fits.getAsBoolean()) {
            if (!candidates.hasNext()) {
                throw error;
            }
            Body body = candidates.next();
            if (isEvictable.test(body)) {
                removeBody(body);
                body.request.evictBody(error);
            }
        }
    }

    synchronized void addBody(Body body) {
        bodies.add(body);
        addBytes(body, body.byteCount);
    }

    /** After a disconnect, a handler may finish on another thread. */
    synchronized void removeBody(Body body) {
        if (bodies.remove(body)) {
            addBytes(body, -body.byteCount);
        }
    }

    private long getHeldBytes(Body body) {
        return byteCountsByClient.getOrDefault(body.clientId, 0L);
    }

    private void addBytes(Body body, int byteCount) {
        byteCountsByClient.merge(body.clientId, (long) byteCount, (a, b) -> a + b == 0 ? null : a + b);
        byteCountsByRoute.merge(body.routeName, (long) byteCount, Long::sum);
        totalByteCount += byteCount;
    }
}
