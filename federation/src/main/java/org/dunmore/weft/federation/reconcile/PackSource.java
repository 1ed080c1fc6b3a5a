package org.dunmore.weft.federation.reconcile;

/** A stream or a bundle from which {@link RoomImporter} takes packs. */
interface PackSource {
    /** Enough to end a poll, so that sockets and other rooms are served between two slices of a costly pack. */
    int BLOCKING_SLICE_COST = 2000;

    /** Returns the name of the server that sent the packs. */
    String getServerName();

    /** Returns whether the packs arrive without a connection. */
    default boolean isOffline() {
        return false;
    }

    /** Advances this source's import for another source that waits for the room, and returns the cost to that one. */
    long runBlockingSlice();
}
