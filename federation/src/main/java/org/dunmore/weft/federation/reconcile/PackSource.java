package org.dunmore.weft.federation.reconcile;

/** A stream or a bundle from which {@link RoomImporter} takes packs. */
interface PackSource {
    /** Returns the name of the server that sent the packs. */
    String getServerName();

    /** Advances this source's import for another source that waits for the room, and returns the cost to that one. */
    long runBorrowedSlice();
}
