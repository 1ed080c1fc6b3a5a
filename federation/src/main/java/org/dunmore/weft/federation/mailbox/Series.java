package org.dunmore.weft.federation.mailbox;

import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;

/**
 * The positions that an origin has assigned to one queue since it last started or rebuilt that queue. They are consecutive, and
 * share their high bits. No origin can prove that it knows all its earlier positions, so a receipt covers only its own series.
 */
record Series(QueueId queueId, long startPosition) {
    private static final int INDEX_BITS = 20;

    /** Steps are random, so that a restored disk with an earlier clock is unlikely to repeat a series. */
    private static final int MAX_STEP = 1 << 20;

    static Series fromPosition(QueueId queueId, long position) {
        return new Series(queueId, position >>> INDEX_BITS << INDEX_BITS);
    }

    /** Returns the first position of a new series above {@code lastPosition}. */
    static long drawStartPosition(Scheduler scheduler, long lastPosition) {
        return (Math.max(lastPosition >>> INDEX_BITS, scheduler.getWallMillis()) + 1 + scheduler.drawRandom(MAX_STEP))
                << INDEX_BITS;
    }

    /** Returns the least position above this series. */
    long getEndPosition() {
        return startPosition + (1L << INDEX_BITS);
    }

    boolean containsPosition(long position) {
        return position >= startPosition && position < getEndPosition();
    }
}
