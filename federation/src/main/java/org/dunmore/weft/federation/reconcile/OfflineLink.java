package org.dunmore.weft.federation.reconcile;

import java.util.List;
import java.util.stream.Collectors;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.Head;

/** What a sender of room batches reads of one room's replica and its link with {@code peer}. */
public record OfflineLink(RoomReplica replica, Peer peer) {
    /** Returns whether all events of the log are durable, and so may leave. */
    public boolean isLogSendable() {
        return replica.getLocalRoom().sendLimit().isLogSendable();
    }

    public int getSendableLength() {
        return replica.getLocalRoom().sendLimit().getSendableLength();
    }

    /** Returns the tips, which may be short IDs, of the peer's last announcement on its present connection. */
    public List<EventId> getAnnouncedTips() {
        return peer.isConnected()
                ? replica.getLink(peer).getState().announcedTips.getLastTips()
                : List.of();
    }

    /** Returns this server's heads. With {@code isExact}, each origin has a locator, which finds a fork that only the peer knows. */
    public List<Head> buildHeads(boolean isExact) {
        Room room = replica.getRoom();
        return HeadsBuilder.buildHeads(
                room,
                room.getChains().getOrigins().stream()
                        .filter(_ -> isExact)
                        .map(origin -> origin.getCertificate().key())
                        .collect(Collectors.toSet()));
    }
}
