package org.dunmore.weft.federation.catchup;

import org.dunmore.weft.federation.admission.TokenBucket;

/**
 * Counts the trials of all rooms that brought duplicates. Many of those show relays that lack CPU, which further trials
 * would load more. A relay that withholds causes none.
 */
public final class TrialBudget {
    /** Longer than a lease, so that fetches that expire together are not all repeated. */
    private static final long MAX_DEBT_MILLIS = 60_000;

    private final TokenBucket needlessTrials = new TokenBucket(1 / 30.0, 3);

    public void recordNeedlessTrial(long now) {
        if (needlessTrials.getAvailableMillis(now) < now + MAX_DEBT_MILLIS) {
            needlessTrials.spendTokens(now, 1);
        }
    }

    public boolean isExhausted(long now) {
        return needlessTrials.getAvailableMillis(now) > now;
    }
}
