package org.dunmore.weft.lab.cluster;

import org.dunmore.weft.federation.TimeSource;

/** The system's clocks, with the wall clock offset by the seconds in the system property {@link #SKEW_PROPERTY}. */
public final class SkewedClock implements TimeSource {
    static final String SKEW_PROPERTY = "weft.lab.clockSkewSeconds";

    private final long skewMillis = Long.getLong(SKEW_PROPERTY, 0) * 1000;
    private final long startNanos = System.nanoTime();

    @Override
    public long getMonotonicMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis() + skewMillis;
    }
}
