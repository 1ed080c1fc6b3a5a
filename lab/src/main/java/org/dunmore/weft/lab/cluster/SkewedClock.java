package org.dunmore.weft.lab.cluster;

import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.SystemTime;

/** The system's clocks, with the wall clock offset by the seconds in the system property {@link #SKEW_PROPERTY}. */
public final class SkewedClock implements TimeSource {
    static final String SKEW_PROPERTY = "weft.lab.clockSkewSeconds";

    private final long skewMillis = Long.getLong(SKEW_PROPERTY, 0) * 1000;
    private final TimeSource systemTime = new SystemTime();

    @Override
    public long getMonotonicMillis() {
        return systemTime.getMonotonicMillis();
    }

    @Override
    public long getWallMillis() {
        return systemTime.getWallMillis() + skewMillis;
    }
}
