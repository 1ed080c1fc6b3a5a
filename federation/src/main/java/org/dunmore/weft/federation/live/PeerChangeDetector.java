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
    /** A poll visits this many peers in rotation, and all connected ones. */
    private static final int PEERS_PER_POLL = 128;

    private record Attributes(String site, int distanceClass, int capacityClass, boolean isOnProbation) {}

    private final PeerManager peers;
    private final Replicator replicator;
    private final Map<Peer, Attributes> attributesByPeer = new HashMap<>();
    private int siteClassVersion;
    private int nextIndex;

    PeerChangeDetector(PeerManager peers, Replicator replicator) {
        this.peers = peers;
        this.replicator = replicator;
    }

    void wakeAffectedRooms(long now) {
        List<Peer> allPeers = peers.getDirectory().getPeers();
        int count = Math.min(PEERS_PER_POLL, allPeers.size());
        for (int offset = 0; offset < count; offset++) {
            checkPeer(allPeers.get((nextIndex + offset) % allPeers.size()), now);
        }
        nextIndex = (nextIndex + count) % allPeers.size();
        if (count < allPeers.size()) {
            peers.getConnections().forEach(connection -> checkPeer(connection.getPeer(), now));
        }
        // A descriptor of a server outside a room can change the class of a site, and so the room's ranking.
        if (siteClassVersion != peers.getDirectory().getSites().getClassVersion()) {
            siteClassVersion = peers.getDirectory().getSites().getClassVersion();
            replicator.getReplicas().forEach(RoomReplica::wakeNow);
        }
    }

    private void checkPeer(Peer peer, long now) {
        Attributes attributes = new Attributes(
                peer.getSite(),
                peer.getDistanceClass(),
                peers.getSites().getCapacityClass(peer),
                peer.isOnProbation(now));
        if (!attributes.equals(attributesByPeer.put(peer, attributes))) {
            replicator.handlePeerChanged(peer);
        }
    }
}
