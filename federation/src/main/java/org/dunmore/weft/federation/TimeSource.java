package org.dunmore.weft.federation;

/** The clocks of a {@code Node}, injected so that a simulation can drive them. */
public interface TimeSource {
    /** Returns a time that never decreases and is not negative, for timeouts. */
    long getMonotonicMillis();

    /** Returns the time since the Unix epoch, for timestamps. It may be wrong. */
    long getWallMillis();
}
