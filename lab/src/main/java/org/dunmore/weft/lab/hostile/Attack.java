package org.dunmore.weft.lab.hostile;

import org.dunmore.weft.federation.wire.Message;

/** What one {@link Behavior} sends, and what it changes in the traffic of the honest node inside. */
interface Attack {
    /** Runs once a tick, before {@link #attackPeer}. */
    default void startTick() {}

    /** Runs once a tick for each connection whose socket takes bytes. */
    default void attackPeer(PeerConnection peer) {}

    /** Returns whether a message of the node is sent. */
    default boolean permitsOutbound(PeerConnection peer, Message message) {
        return true;
    }

    /** Returns whether a message of a peer reaches the node. */
    default boolean permitsInbound(PeerConnection peer, Message message) {
        return true;
    }
}
