package org.dunmore.weft.lab.load;

import java.util.concurrent.locks.LockSupport;

/** Microseconds on host 0's monotonic clock. Another host adds its estimated offset. */
public final class RunClock {
    private final long originNanos = System.nanoTime();
    private volatile long offsetMicros;

    public long getMicros() {
        return getLocalMicros() + offsetMicros;
    }

    public long getLocalMicros() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    public void setOffsetMicros(long offsetMicros) {
        this.offsetMicros = offsetMicros;
    }

    public void sleepUntil(long micros) {
        for (long now = getMicros(); now < micros; now = getMicros()) {
            LockSupport.parkNanos((micros - now) * 1000);
        }
    }

    public void sleepMillis(long millis) {
        sleepUntil(getMicros() + millis * 1000);
    }
}
