package org.dunmore.weft.federation.catchup;

/** The size of a gap, and the time that it needs at the present rate. */
interface GapEstimate {
    long getMissingCount();

    long estimateRemainingMillis(long now);
}
