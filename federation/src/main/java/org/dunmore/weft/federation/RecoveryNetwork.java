package org.dunmore.weft.federation;

import java.util.Collection;
import java.util.function.Predicate;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Offer;

/** Connects {@link RoomRecovery} to dialing and replication. */
record RecoveryNetwork(Scheduler scheduler, PeerManager peers, Replicator replicator) implements RoomRecovery.Network {
    private static final long MAX_BULK_PAUSE_MILLIS = 8000;

    @Override
    public Collection<Peer> getPeers() {
        return peers.getDirectory().getPeers();
    }

    @Override
    public boolean hasCurrentKey(Peer peer) {
        ServerCertificate certificate = peers.getDirectory().findCertificate(peer.getName());
        return certificate != null && peers.getDirectory().isCurrent(certificate);
    }

    @Override
    public boolean isRevoked(String serverName) {
        ServerCertificate certificate = peers.getDirectory().findCertificate(serverName);
        return certificate != null && !peers.getDirectory().isCurrent(certificate);
    }

    @Override
    public void requestConnection(Peer peer, boolean urgent) {
        peers.getPlanner().requestConnection(peer, urgent ? DialPriority.REQUIRED : DialPriority.LAZY);
    }

    @Override
    public void fetchRoom(Connection connection, RoomId roomId, EventId eventId) {
        replicator.openReplica(roomId);
        replicator.handleMessage(connection, new Offer(roomId, eventId));
    }

    @Override
    public boolean isDirectoryArriving() {
        return peers.getDirectory().awaitsRecords();
    }

    @Override
    public boolean isDialingUnknownSeed() {
        return peers.isDialingUnknownSeed();
    }

    @Override
    public boolean matchesAllSeeds(Predicate<Peer> predicate) {
        return peers.matchesAllSeeds(predicate);
    }

    @Override
    public boolean isStorageAvailable() {
        return peers.isStorageAvailable() && !scheduler.getDisk().isShortOfSpace();
    }

    @Override
    public boolean isReceivingLargeGap() {
        return scheduler.getNow() - replicator.getLastBulkMillis() < MAX_BULK_PAUSE_MILLIS;
    }
}
