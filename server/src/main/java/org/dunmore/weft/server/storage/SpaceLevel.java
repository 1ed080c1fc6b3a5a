package org.dunmore.weft.server.storage;

/** What the free space of the data directory permits. Each level permits less than the one before it. */
public enum SpaceLevel {
    AMPLE(88, 96),
    /** Peers' events are refused, which leaves the rest to this server's own users. */
    RESERVED(64, 72),
    /** Only leaves, redactions, erasures and deletions are written, which can free space. */
    FULL(44, 48),
    /** The rest is for flushes and purges. */
    EXHAUSTED(0, 0);

    private final long minBytes;
    private final long resumeBytes;

    /** The level ends below {@code minMib} of free space, and returns at {@code resumeMib}. The gap prevents oscillation. */
    SpaceLevel(long minMib, long resumeMib) {
        minBytes = minMib << 20;
        resumeBytes = resumeMib << 20;
    }

    public long getMinBytes() {
        return minBytes;
    }

    public long getResumeBytes() {
        return resumeBytes;
    }

    public boolean permitsMessages() {
        return this == AMPLE || this == RESERVED;
    }

    /** Returns the level that follows this one at {@code freeBytes}. */
    SpaceLevel selectNextLevel(long freeBytes) {
        for (SpaceLevel level : values()) {
            if (freeBytes >= (level.compareTo(this) < 0 ? level.resumeBytes : level.minBytes)) {
                return level;
            }
        }
        return EXHAUSTED;
    }
}
