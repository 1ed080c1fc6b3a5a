package org.dunmore.weft.server;

import org.dunmore.weft.federation.TimeSource;

/** The operating system's clocks. */
public final class SystemTime implements TimeSource {
    private final long startNanos = System.nanoTime();

    @Override
    public long getMonotonicMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
