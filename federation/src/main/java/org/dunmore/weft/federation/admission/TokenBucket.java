package org.dunmore.weft.federation.admission;

/** A rate limit with a burst allowance. Spending may run it into debt, which takes proportionally long to repay. */
public final class TokenBucket {
    private final double tokensPerMillisecond;
    private final double capacity;
    private double tokens;
    private long updatedMillis;

    public TokenBucket(double tokensPerSecond, double capacity) {
        this.tokensPerMillisecond = tokensPerSecond / 1000;
        this.capacity = capacity;
        tokens = capacity;
    }

    public boolean tryAcquire(long now) {
        boolean available = getAvailableMillis(now) <= now;
        if (available) {
            tokens--;
        }
        return available;
    }

    public void spendTokens(long now, double count) {
        refillTokens(now);
        tokens -= count;
    }

    /** Returns the earliest time, {@code now} or later, at which the bucket holds a token. */
    public long getAvailableMillis(long now) {
        refillTokens(now);
        return tokens >= 1 ? now : now + (long) Math.ceil((1 - tokens) / tokensPerMillisecond);
    }

    public boolean isHalfEmpty(long now) {
        refillTokens(now);
        return tokens < capacity / 2;
    }

    private void refillTokens(long now) {
        tokens = Math.min(capacity, tokens + (now - updatedMillis) * tokensPerMillisecond);
        updatedMillis = now;
    }
}
