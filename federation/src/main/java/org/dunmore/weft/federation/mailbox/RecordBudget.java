package org.dunmore.weft.federation.mailbox;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.admission.TokenBucket;

/**
 * The rate at which this server changes its users' records. Other servers drop the records of an origin beyond the rate of
 * {@link RecordStore}, so all users share half of that, and each has a reserve for when another has spent it.
 */
final class RecordBudget {
    private static final int RESERVE_DIVISOR = 64;

    private final TokenBucket shared =
            new TokenBucket(RecordStore.BYTES_PER_SECOND / 2.0, RecordStore.MAX_BYTES_PER_ORIGIN / 2.0);
    private final Map<String, TokenBucket> reservesByUser = new HashMap<>();

    boolean isAvailable(String userId, long now) {
        TokenBucket reserve = reservesByUser.get(userId);
        return shared.getAvailableMillis(now) <= now || reserve == null || reserve.getAvailableMillis(now) <= now;
    }

    void chargeUser(String userId, int byteCount, long now) {
        TokenBucket bucket = shared.getAvailableMillis(now) <= now
                ? shared
                : reservesByUser.computeIfAbsent(
                        userId,
                        _ -> new TokenBucket(
                                (double) RecordStore.BYTES_PER_SECOND / RESERVE_DIVISOR,
                                (double) RecordStore.MAX_BYTES_PER_ORIGIN / RESERVE_DIVISOR));
        bucket.spendTokens(now, byteCount);
    }
}
