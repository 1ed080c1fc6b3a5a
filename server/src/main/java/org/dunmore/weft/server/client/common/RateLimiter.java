package org.dunmore.weft.server.client.common;

import java.util.Map;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.MatrixException;

/** A token bucket for each key. It permits everything if the configuration has {@code rate_limit = false}. */
public final class RateLimiter {
    private static final int MAX_KEYS = 16_384;

    private final ServerContext context;
    private final String description;
    private final int burstCount;
    private final long intervalMillis;
    /** The monotonic time at which each bucket is full again. */
    private final Map<String, Long> fullAtMillis = new LruMap<>(MAX_KEYS);

    /** Permits {@code burstCount} requests at once, and then one every {@code intervalMillis}. */
    public RateLimiter(ServerContext context, String description, int burstCount, long intervalMillis) {
        this.context = context;
        this.description = description;
        this.burstCount = burstCount;
        this.intervalMillis = intervalMillis;
    }

    /** Takes a permit, or throws {@link MatrixException} with the time until the next one. */
    public void acquirePermit(String key) {
        if (!context.config().client().rateLimit()) {
            return;
        }
        long nowMillis = context.time().getMonotonicMillis();
        long newFullAtMillis = Math.max(nowMillis, fullAtMillis.getOrDefault(key, 0L)) + intervalMillis;
        long retryAfterMillis = newFullAtMillis - nowMillis - burstCount * intervalMillis;
        if (retryAfterMillis > 0) {
            throw MatrixException.createLimitExceededError("too many " + description, retryAfterMillis);
        }
        fullAtMillis.put(key, newFullAtMillis);
    }

    public void releasePermit(String key) {
        fullAtMillis.computeIfPresent(key, (_, millis) -> millis - intervalMillis);
    }
}
