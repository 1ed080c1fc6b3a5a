package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.federation.admission.TokenBucket;

/**
 * Slows the checks on the trees of all rooms together when they would load a busy server. An exhausted budget only delays
 * a check by a few seconds, so a peer gains little by exhausting it.
 */
final class LoadBudgets {

    private static final long FETCH_DELAY_MILLIS = 5000;

    /** Longer than a fetch lasts, so that fetches that expire together are not all repeated. */
    private static final long MAX_DEBT_MILLIS = 60_000;

    final PackCompactor packCompactor = new PackCompactor();

    /** A stream is overtaken when a fetch went around a relay that was only slow. One that withholds causes none. */
    private final TokenBucket overtakenStreams = new TokenBucket(1 / 30.0, 3);

    void recordOvertakenStream(long now) {
        if (overtakenStreams.getAvailableMillis(now) < now + MAX_DEBT_MILLIS) {
            overtakenStreams.spendTokens(now, 1);
        }
    }

    /** Returns how much longer announced tips may stay missing. */
    long getFetchDelayMillis(long now) {
        return overtakenStreams.getAvailableMillis(now) > now ? FETCH_DELAY_MILLIS : 0;
    }
}
