package org.dunmore.weft.federation.peer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/** Decides whether a completed TLS handshake becomes the peer's one connection, and closes it otherwise. */
final class ConnectionAdmission {
    /** Closing resets a connection and discards its unread messages, so the refused server gets this time to read. */
    private static final long REFUSAL_DELAY_MILLIS = 200;

    private final String serverName;
    private final Scheduler scheduler;
    private final Directory directory;
    private final RefusedConnections refusedConnections;
    /** The inbound connections that await their first frame, by ID. There is at most one for each peer. */
    private final Map<Long, ServerCertificate> deferredConnections = new LinkedHashMap<>();

    ConnectionAdmission(NodeContext context, Directory directory) {
        serverName = context.getServerName();
        scheduler = context.scheduler();
        this.directory = directory;
        refusedConnections = new RefusedConnections(scheduler);
    }

    /** Holds an inbound connection from a connected peer. The peer sends a frame on it only if it has no other. */
    void deferConnection(long connectionId, ServerCertificate certificate) {
        deferredConnections.entrySet().stream()
                .filter(entry -> entry.getValue().name().equals(certificate.name()))
                .findFirst()
                .ifPresent(entry -> closeDeferredConnection(entry.getKey()));
        deferredConnections.put(connectionId, certificate);
    }

    /** Returns the certificate of a deferred connection, or null if {@code connectionId} is not one. */
    @Nullable
    ServerCertificate removeDeferredConnection(long connectionId) {
        return deferredConnections.remove(connectionId);
    }

    /** Returns true if the connection is to replace any that the peer has. */
    boolean admitConnection(long connectionId, ServerCertificate certificate, boolean outbound) {
        long now = scheduler.getNow();
        Peer peer = directory.getPeer(certificate.name());
        boolean refused = peer.protocolFaults.getEndMillis() > now;
        if (!directory.isCurrent(certificate)) {
            // Without the record, that server could not tell its operator why every peer refuses it.
            DirectoryRecords cause = new DirectoryRecords(List.of(directory.getInvalidatingRecord(certificate)));
            scheduler.emitEffect(new Effect.Send(connectionId, MessageCodec.encode(cause)));
            scheduler.scheduleAction(
                    now + REFUSAL_DELAY_MILLIS, () -> scheduler.emitEffect(new Effect.Close(connectionId)));
        } else if (refused && peer.isOverWan()) {
            refusedConnections.holdConnection(connectionId, peer.getName(), peer.protocolFaults.getEndMillis());
        } else if (refused
                || peer.getName().equals(serverName)
                || (peer.connection != null && (outbound || winsSimultaneousOpen(peer.connection)))) {
            scheduler.emitEffect(new Effect.Close(connectionId));
        } else {
            return true;
        }
        return false;
    }

    /** If both ends completed a dial before they saw the other's, both keep the one that the lower name dialed. */
    private boolean winsSimultaneousOpen(Connection existing) {
        Peer peer = existing.getPeer();
        return existing.outbound
                && serverName.compareTo(peer.getName()) < 0
                && (!existing.liveness.hasHeardPeer()
                        || scheduler.getNow() - existing.openedMillis < 2 * peer.getPeriodMillis());
    }

    private void closeDeferredConnection(long connectionId) {
        if (removeDeferredConnection(connectionId) != null) {
            scheduler.emitEffect(new Effect.Close(connectionId));
        }
    }
}
