package org.dunmore.weft.federation.peer;

import java.util.Collection;

/**
 * How many of some peers are connected, and on each side of a slow link. One of unknown distance is on neither.
 *
 * @param distantCount the peers over a long round trip
 */
public record PeerCounts(int connectedCount, int localCount, int distantCount) {
    public static PeerCounts countPeers(Collection<Peer> peers) {
        int connectedCount = 0;
        int knownCount = 0;
        int distantCount = 0;
        for (Peer peer : peers) {
            connectedCount += peer.isConnected() ? 1 : 0;
            knownCount += peer.getDistanceClass() >= 0 ? 1 : 0;
            distantCount += peer.hasLongRoundTrip() ? 1 : 0;
        }
        return new PeerCounts(connectedCount, knownCount - distantCount, distantCount);
    }

    int getSmallerSideCount() {
        return Math.min(localCount, distantCount);
    }
}
