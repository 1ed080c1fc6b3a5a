package org.dunmore.weft.federation.live;

import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;

/** Tells a room's tree which members get the room through homes (docs/spec/room-batches.md#dials). */
public interface BatchRoutes {
    /** Returns whether batches carry the room of {@code replica} to {@code member} when the tree does not. */
    boolean mayUseBatches(RoomReplica replica, Peer member);

    /** Returns whether the room of {@code replica} has no connection to {@code member}, and needs none. */
    boolean replacesDial(RoomReplica replica, Peer member);
}
