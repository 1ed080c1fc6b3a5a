package org.dunmore.weft.federation.catchup;

/** Why a server takes a room's events from a peer. */
public enum FetchReason {
    /** The peer is this server's parent or child in the room's tree. */
    TREE,
    /** A local user is about to join. */
    JOIN,
    /** The peer is not a member and has offered an event. */
    OFFER,
    /** The peer announced events, and no other source is delivering them. */
    STALLED_SOURCE,
    /** The present source would take too long to deliver the peer's events. */
    SLOW_SOURCE,
    /** The link to the peer's site is unused, and can carry ranges of the gap. */
    UNUSED_LINK
}
