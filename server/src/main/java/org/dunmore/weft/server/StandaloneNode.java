package org.dunmore.weft.server;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;

/** TEMPORARY: a server without federation, until federation.Node lands. */
record StandaloneNode(RoomRegistry getRooms) implements Protocol, RoomGateway {
    @Override
    public void onDialed(long connectionId, int roundTripMillis) {}

    @Override
    public void onSecured(long connectionId, ServerCertificate certificate) {}

    @Override
    public long onAccepted(ServerCertificate certificate, int roundTripMillis) {
        return 0;
    }

    @Override
    public void onFrame(long connectionId, byte[] frame) {}

    @Override
    public void onWritten(long connectionId, int frameBytes) {}

    @Override
    public void onClosed(long connectionId) {}

    @Override
    public void onSynced(long token) {}

    @Override
    public void setStorageAvailable(boolean available) {}

    @Override
    public long poll() {
        return Long.MAX_VALUE;
    }

    @Override
    public List<Effect> drainEffects() {
        return List.of();
    }

    @Override
    public CompletableFuture<Void> prepareSend(RoomId roomId) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> prepareJoin(RoomId roomId, String userId, List<String> candidateServers) {
        return getRooms.findRoom(roomId) != null
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(
                        new RemoteFailureException(RemoteFailureException.Reason.UNREACHABLE, "no federation"));
    }

    @Override
    public List<RemoteInvite> getInvites(String userId) {
        return List.of();
    }

    @Override
    public void deleteInvite(String userId, RoomId roomId) {}

    @Override
    public void addInviteListener(Consumer<String> listener) {}

    @Override
    public CompletableFuture<byte[]> query(String serverName, byte[] request) {
        return CompletableFuture.failedFuture(
                new RemoteFailureException(RemoteFailureException.Reason.UNREACHABLE, "no federation"));
    }

    @Override
    public void setQueryHandler(BiFunction<String, byte[], byte[]> handler) {}

    @Override
    public long getHandOverMillis(RoomId roomId, int position, String serverName) {
        return -1;
    }

    @Override
    public RoomStatus getRoomStatus(RoomId roomId) {
        return new RoomStatus(List.of(), Map.of(), 0);
    }

    @Override
    public CompletableFuture<Integer> countHolders(RoomId roomId, EventId eventId) {
        return CompletableFuture.completedFuture(1);
    }
}
