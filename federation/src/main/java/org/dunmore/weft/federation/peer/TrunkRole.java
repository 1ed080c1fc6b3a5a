package org.dunmore.weft.federation.peer;

/** The role of a connection in docs/internals/trunks.md. */
public enum TrunkRole {
    NONE,
    /** Its bytes cross a trunk. */
    CIRCUIT,
    /** It carries the circuits between two sites. */
    TRUNK
}
