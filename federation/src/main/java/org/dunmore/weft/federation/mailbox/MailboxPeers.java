package org.dunmore.weft.federation.mailbox;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.jspecify.annotations.Nullable;

/** Which servers have a mailbox, and the connections to them. */
final class MailboxPeers {
    private final PeerManager peers;
    private final Set<String> unsupportedNames = new HashSet<>();

    /** Whether each server has the feature of homes, if it has shown that in this run. */
    private final Map<String, Boolean> homesFeatureByName = new HashMap<>();

    private final Map<Connection, BatchChannel> channels = new HashMap<>();
    private final Scheduler scheduler;

    MailboxPeers(PeerManager peers, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.peers = peers;
    }

    void handleHello(Connection connection) {
        String serverName = connection.getPeer().getName();
        if (connection.hasFeature(MailboxMessage.FEATURE)) {
            unsupportedNames.remove(serverName);
        } else {
            unsupportedNames.add(serverName);
        }
        homesFeatureByName.put(serverName, connection.hasFeature(MailboxMessage.HomeRequest.FEATURE));
    }

    void handleDisconnected(Connection connection) {
        channels.remove(connection);
    }

    BatchChannel openChannel(Connection connection) {
        return connection.isOpen()
                ? channels.computeIfAbsent(connection, _ -> new BatchChannel(connection, scheduler))
                : new BatchChannel(connection, scheduler);
    }

    boolean lacksHomesFeature(String serverName) {
        return !homesFeatureByName.getOrDefault(serverName, true);
    }

    boolean hasHomesFeature(String serverName) {
        return homesFeatureByName.getOrDefault(serverName, false);
    }

    /** Records a room batch or receipt of {@code serverName}, and returns whether it is the first sign of the feature. A {@code Hello} prevails. */
    boolean recordRoomBatch(String serverName) {
        return homesFeatureByName.putIfAbsent(serverName, true) == null;
    }

    Availability getAvailability(String serverName) {
        Peer peer = findPeer(serverName);
        if (peer == null) {
            return Availability.UNKNOWN;
        }
        if (unsupportedNames.contains(serverName)) {
            return Availability.UNSUPPORTED;
        }
        return peer.isUnreachable() ? Availability.UNREACHABLE : Availability.REACHABLE;
    }

    boolean isMetered(String serverName) {
        Peer peer = findPeer(serverName);
        return peer != null && peer.isMetered();
    }

    /** Returns null unless the directory has a descriptor of the server. */
    @Nullable
    Peer findPeer(String serverName) {
        Peer peer = peers.getDirectory().findPeer(serverName);
        return peer == null || peer.findCurrentKey() == null ? null : peer;
    }

    /** Returns null unless the server is connected and has named the mailbox as a feature. */
    @Nullable
    Connection findConnection(String serverName) {
        Peer peer = peers.getDirectory().findPeer(serverName);
        Connection connection = peer == null ? null : peer.getConnection();
        return connection != null && connection.hasFeature(MailboxMessage.FEATURE) ? connection : null;
    }

    /** Dials the server, or probes it if it is unreachable. The caller repeats this every second. */
    void requestContact(String serverName, DialPriority priority) {
        Peer peer = findPeer(serverName);
        if (peer != null && peer.isUnreachable()) {
            peers.getPlanner().requestProbe(peer, Collections.max(List.of(priority, DialPriority.LAZY)));
        } else if (peer != null && !unsupportedNames.contains(serverName)) {
            peers.getPlanner().requestConnection(peer, priority);
        }
    }
}
