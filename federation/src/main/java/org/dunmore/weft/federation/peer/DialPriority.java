package org.dunmore.weft.federation.peer;

/** What waits for a dial, most urgent first (docs/internals/connections.md#priorities). */
public enum DialPriority {
    /** A large gap or a large room. Few servers of a site may use it, since the site's budget does not limit it. */
    GAP(50, 200),
    /** A room without a parent, or a user's request. */
    REQUIRED(400, 1000),
    /** A room's first lazy link, without which it depends on its parent's honesty. */
    FIRST_LAZY(2000, 2000),
    /** Any other link that checks or bypasses a working one. */
    LAZY(2000, 2000),
    /** Nothing known: the peer is one of many that are visited in turn. */
    SEARCH(2000, 2000);

    private final long lanRetryMillis;
    private final long wanRetryMillis;

    DialPriority(long lanRetryMillis, long wanRetryMillis) {
        this.lanRetryMillis = lanRetryMillis;
        this.wanRetryMillis = wanRetryMillis;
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
