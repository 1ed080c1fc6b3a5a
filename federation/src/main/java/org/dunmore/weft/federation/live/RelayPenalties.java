package org.dunmore.weft.federation.live;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Demotion;
import org.dunmore.weft.federation.reconcile.RoomReplica;

/** The members that one room does not rely on as relays. They rank behind all other candidates. */
final class RelayPenalties {

    final SaturatedLinks saturatedLinks;

    private final RoomReplica replica;
    private final PeerManager peers;
    private final Map<Peer, Demotion> roomDemotions = new HashMap<>();

    RelayPenalties(RoomReplica replica, PeerManager peers, SaturatedLinks saturatedLinks) {
        this.saturatedLinks = saturatedLinks;
        this.replica = replica;
        this.peers = peers;
    }

    /** Demotes {@code parent} in this room, for twice as long as the last time. */
    private void demoteInRoom(Peer parent, long now) {
        roomDemotions
                .computeIfAbsent(
                        parent, _ -> new Demotion(replica.getLink(parent).getState()))
                .startDemotion(now);
    }

    /** Also demotes {@code parent} in the other rooms, except in a heal, when honest relays are late too. */
    void demoteInAllRooms(Peer parent, long now) {
        demoteInRoom(parent, now);
        if (!peers.yieldsToHeal()) {
            replica.shareDemotion(parent, requireNonNull(roomDemotions.get(parent)));
        }
    }

    /** Returns whether {@code peer} has ever been demoted in this room or in all rooms. */
    boolean wasDemoted(Peer peer) {
        Demotion inRoom = roomDemotions.get(peer);
        Demotion demotion = inRoom != null ? inRoom : replica.findSharedDemotion(peer);
        return demotion != null && !demotion.isExcused();
    }

    boolean isDemoted(Peer peer, long now) {
        Demotion inRoom = roomDemotions.get(peer);
        Demotion latest = replica.findSharedDemotion(peer);
        return peer.isOnProbation(replica.getSuspendedUntil(peer), now)
                || (inRoom != null && inRoom.isActive(now))
                || (latest != null && latest.appliesToAllRooms(now));
    }
}
