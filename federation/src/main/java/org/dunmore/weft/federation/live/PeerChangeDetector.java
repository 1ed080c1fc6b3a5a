package org.dunmore.weft.federation.live;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;

/** Polls, once for all rooms, the inputs of their trees that change without a notification. */
final class PeerChangeDetector {
    private record Attributes(String site, int distanceClass, int capacityClass, boolean isOnProbation) {}

    private final PeerManager peers;
    private final Replicator replicator;
    private final Map<Peer, Attributes> attributesByPeer = new HashMap<>();
    private int directoryVersion;

    PeerChangeDetector(PeerManager peers, Replicator replicator) {
        this.peers = peers;
        this.replicator = replicator;
    }

    void wakeAffectedRooms(long now) {
        for (Peer peer : List.copyOf(peers.getDirectory().getPeers())) {
            Attributes attributes = new Attributes(
                    peer.getSite(),
                    peer.getDistanceClass(),
                    peers.getSites().getCapacityClass(peer),
                    peer.isOnProbation(now));
            if (!attributes.equals(attributesByPeer.get(peer))) {
                attributesByPeer.put(peer, attributes);
                replicator.handlePeerChanged(peer);
            }
        }
        // A descriptor of a server outside a room can change the size of a site, and so the room's ranking.
        if (directoryVersion != peers.getDirectory().getVersion()) {
            directoryVersion = peers.getDirectory().getVersion();
            replicator.getReplicas().forEach(RoomReplica::wakeNow);
        }
    }
}
