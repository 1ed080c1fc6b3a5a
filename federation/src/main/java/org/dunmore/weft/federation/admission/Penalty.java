package org.dunmore.weft.federation.admission;

/**
 * The start of a measure against the peer {@code serverName}. None is expected among honest servers.
 *
 * @param evidence what the peer did
 */
public record Penalty(Kind kind, String serverName, String evidence) {
    public enum Kind {
        /** The peer's messages wait, in all rooms, until its overhead budget has recovered. */
        THROTTLE,
        /** The peer's connection is closed, and new ones are refused for a time. */
        REFUSAL,
        /** One room takes no events from the peer for a time. */
        SUSPENSION
    }
}
