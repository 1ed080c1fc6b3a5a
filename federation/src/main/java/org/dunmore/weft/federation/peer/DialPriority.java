package org.dunmore.weft.federation.peer;

/** What waits for a dial, most urgent first (docs/connections.md#priorities). */
public enum DialPriority {
    /** A large gap or a large room. Few servers of a site may use it, since the site's budget does not limit it. */
    GAP(50, 200, 0),
    /** A room without a parent, or a user's request. */
    REQUIRED(400, 1000, 0),
    /** A room's first lazy link, without which it depends on its parent's honesty. */
    FIRST_LAZY(2000, 2000, 3000),
    /** Any other link that checks or bypasses a working one. */
    LAZY(2000, 2000, 15_000),
    /** Nothing known: the peer is one of many that are visited in turn. */
    SEARCH(2000, 2000, 3000);

    private final long lanRetryMillis;
    private final long wanRetryMillis;
    private final long healYieldMillis;

    DialPriority(long lanRetryMillis, long wanRetryMillis, long healYieldMillis) {
        this.lanRetryMillis = lanRetryMillis;
        this.wanRetryMillis = wanRetryMillis;
        this.healYieldMillis = healYieldMillis;
    }

    /** Returns for how long after the start of a heal no dial to another site starts. */
    long getHealYieldMillis() {
        return healYieldMillis;
    }

    /** Returns whether the dial proceeds although it competes with a heal. */
    boolean isUrgent() {
        return this == GAP || this == REQUIRED;
    }

    /** Returns the least time between two dials of one unreachable peer. */
    long getRetryMillis(boolean wan) {
        return wan ? wanRetryMillis : lanRetryMillis;
    }
}
