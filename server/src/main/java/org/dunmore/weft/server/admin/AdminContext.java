package org.dunmore.weft.server.admin;

import java.util.List;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.erasure.Eraser;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.ServerSetup;
import org.dunmore.weft.server.client.ClientApi;
import org.dunmore.weft.server.http.HttpServer;
import org.dunmore.weft.server.media.MediaApi;
import org.dunmore.weft.server.media.MediaDirectory;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.GroupCommitter;
import org.dunmore.weft.server.transport.TransportCounters;
import org.jspecify.annotations.Nullable;

/** The parts of a running server that the admin API reads or controls. */
public record AdminContext(
        ServerSetup setup,
        ServerContext server,
        Node node,
        Database database,
        GroupCommitter committer,
        TransportCounters transport,
        ClientApi clientApi,
        MediaApi mediaApi,
        HttpServer clientServer,
        Eraser eraser,
        DiskBudget diskBudget) {
    @Nullable
    Double estimateDiskDaysLeft() {
        return committer.isStorageAvailable()
                ? DiskForecast.loadForecast(this).estimateDaysLeft(database.measureAvailableBytes())
                : Double.valueOf(0);
    }

    /** Omits each server whose key is revoked: it cannot return until it has a new one. */
    List<PeerStatus> listPeers() {
        return node.getPeerStatuses().stream()
                .filter(peer -> peer.descriptor() == null
                        || node.isKeyCurrent(peer.descriptor().certificate()))
                .toList();
    }

    long countPendingEvents() {
        return server.rooms().getRooms().stream()
                .mapToLong(room -> node.getRoomStatus(room.getId()).pendingEventCount())
                .sum();
    }

    long measureMediaFreeBytes() {
        return new MediaDirectory(server.config().dataDirectory()).getFreeBytes();
    }
}
