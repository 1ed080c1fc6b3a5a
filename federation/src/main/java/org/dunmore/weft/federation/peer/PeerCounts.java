package org.dunmore.weft.federation.peer;

import java.util.Collection;

/** How many of some peers are connected, on the LAN and over a WAN. One of unknown distance is in neither of the last. */
public record PeerCounts(int connectedCount, int lanCount, int wanCount) {
    public static PeerCounts countPeers(Collection<Peer> peers) {
        int connectedCount = 0;
        int knownCount = 0;
        int wanCount = 0;
        for (Peer peer : peers) {
            connectedCount += peer.isConnected() ? 1 : 0;
            knownCount += peer.getDistanceClass() >= 0 ? 1 : 0;
            wanCount += peer.getDistanceClass() >= 0 && peer.isOverWan() ? 1 : 0;
        }
        return new PeerCounts(connectedCount, knownCount - wanCount, wanCount);
    }

    int getSmallerSideCount() {
        return Math.min(lanCount, wanCount);
    }
}
