package org.dunmore.weft.server.client.common;

import java.util.Map;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;

/** A {@link TokenBucket} for each key. It permits everything if the configuration has {@code rate_limit = false}. */
public final class RateLimiter {
    private static final int MAX_KEYS = 16_384;

    private final ServerContext context;
    private final String description;
    private final int burstCount;
    private final long intervalMillis;
    private final Map<String, TokenBucket> buckets = new LruMap<>(MAX_KEYS);

    /** Permits {@code burstCount} requests at once, and then one every {@code intervalMillis}. */
    public RateLimiter(ServerContext context, String description, int burstCount, long intervalMillis) {
        this.context = context;
        this.description = description;
        this.burstCount = burstCount;
        this.intervalMillis = intervalMillis;
    }

    /** Takes a permit, or throws {@link MatrixException} with the time until the next one. */
    public void acquirePermit(String key) {
        acquirePermits(key, 1);
    }

    /** Like {@link #acquirePermit}, but one available permit suffices for {@code permitCount}. The rest is a debt. */
    public void acquirePermits(String key, int permitCount) {
        TokenBucket bucket = findAvailableBucket(key);
        if (bucket != null) {
            bucket.spendTokens(context.time().getMonotonicMillis(), permitCount);
        }
    }

    /** Like {@link #acquirePermit}, but takes none. */
    public void requirePermit(String key) {
        var _ = findAvailableBucket(key);
    }

    public void releasePermit(String key) {
        TokenBucket bucket = buckets.get(key);
        if (bucket != null) {
            bucket.spendTokens(context.time().getMonotonicMillis(), -1);
        }
    }

    /** Returns null without rate limits, and throws if {@code key} has no permit. */
    private @Nullable TokenBucket findAvailableBucket(String key) {
        if (!context.config().client().rateLimit()) {
            return null;
        }
        TokenBucket bucket = buckets.computeIfAbsent(key, _ -> new TokenBucket(1000.0 / intervalMillis, burstCount));
        long nowMillis = context.time().getMonotonicMillis();
        long retryAfterMillis = bucket.getAvailableMillis(nowMillis) - nowMillis;
        if (retryAfterMillis > 0) {
            throw MatrixException.createLimitExceededError("too many " + description, retryAfterMillis);
        }
        return bucket;
    }
}
