package org.dunmore.weft.federation.peer;

import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Tells a blocked pair from a split (docs/internals/connections.md#blocked-pairs): the dials of a peer fail, while its events keep
 * arriving through other servers. Unlike a presence report, a signed event cannot be made up by a hostile neighbor.
 */
final class BlockedPathDetector {
    /** A quarter of P4's bound. */
    private static final long MAX_RETRY_MILLIS = 15_000;

    private long firstEventMillis = Scheduler.NEVER;
    private long blockedMillis;

    void recordIndirectEvent(long now) {
        firstEventMillis = Math.min(firstEventMillis, now);
        blockedMillis = now - firstEventMillis;
    }

    void clearEvents() {
        firstEventMillis = Scheduler.NEVER;
        blockedMillis = 0;
    }

    /** Returns the least time between two dials: a quarter of the time for which the pair is known to have been blocked. */
    long getMinRetryMillis() {
        return Math.min(blockedMillis / 4, MAX_RETRY_MILLIS);
    }
}
