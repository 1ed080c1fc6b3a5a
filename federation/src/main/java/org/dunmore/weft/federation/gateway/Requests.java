package org.dunmore.weft.federation.gateway;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Query;
import org.dunmore.weft.federation.wire.Message.Response;

/** Requests to peers that await a {@link Response}. */
public final class Requests {
    private static final int MAX_PENDING_COUNT = 1024;

    /** A peer may have this many beyond {@link #MAX_PENDING_COUNT}, so that requests to dead peers block no other. */
    private static final int GUARANTEED_PENDING_COUNT = 32;

    private static final long QUERY_TIMEOUT_MILLIS = 10_000;
    private static final long CONNECT_POLL_MILLIS = 50;

    /** How long a query for an unknown server waits for the directory of a seed that was not connected. */
    private static final long DIRECTORY_TIMEOUT_MILLIS = 4000;

    private record Pending(Peer peer, CompletableFuture<byte[]> future) {}

    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Int2ObjectMap<Pending> pendingById = new Int2ObjectOpenHashMap<>();
    private final Map<Peer, Integer> pendingCountsByPeer = new HashMap<>();
    private BiFunction<String, byte[], byte[]> queryHandler = (_, _) -> new byte[0];
    private boolean syncsBeforeResponse;
    private int lastRequestId;
    private int directoryWaiterCount;

    public Requests(Scheduler scheduler, PeerManager peers) {
        this.scheduler = scheduler;
        this.peers = peers;
    }

    public void setQueryHandler(BiFunction<String, byte[], byte[]> handler) {
        queryHandler = handler;
    }

    public CompletableFuture<byte[]> sendQuery(String serverName, byte[] payload) {
        if (peers.getDirectory().findPeer(serverName) != null
                || directoryWaiterCount >= MAX_PENDING_COUNT
                || !peers.requestDirectory()) {
            return sendQueryIfKnown(serverName, payload);
        }
        CompletableFuture<Void> waitEnded = new CompletableFuture<>();
        directoryWaiterCount++;
        awaitPeer(serverName, scheduler.getNow() + DIRECTORY_TIMEOUT_MILLIS, waitEnded);
        return waitEnded.thenCompose(_ -> sendQueryIfKnown(serverName, payload));
    }

    private void awaitPeer(String serverName, long deadlineMillis, CompletableFuture<Void> waitEnded) {
        if (peers.getDirectory().findPeer(serverName) != null || scheduler.getNow() >= deadlineMillis) {
            directoryWaiterCount--;
            waitEnded.complete(null);
        } else {
            scheduler.scheduleAction(
                    scheduler.getNow() + CONNECT_POLL_MILLIS, () -> awaitPeer(serverName, deadlineMillis, waitEnded));
        }
    }

    private CompletableFuture<byte[]> sendQueryIfKnown(String serverName, byte[] payload) {
        Peer peer = peers.getDirectory().findPeer(serverName);
        if (peer == null || payload.length > Query.MAX_BYTES) {
            return CompletableFuture.failedFuture(new RemoteFailureException(
                    RemoteFailureException.Reason.NOT_FOUND,
                    peer == null
                            ? "no server named " + serverName + " is known"
                            : "query exceeds " + Query.MAX_BYTES + " bytes"));
        }
        return sendRequest(peer, QUERY_TIMEOUT_MILLIS, requestId -> new Query(requestId, payload));
    }

    public void syncBeforeResponse() {
        syncsBeforeResponse = true;
    }

    public long handleQuery(Connection connection, Query query) {
        syncsBeforeResponse = false;
        byte[] payload = queryHandler.apply(connection.getPeer().getName(), query.payload());
        Response response =
                new Response(query.requestId(), payload.length <= Response.MAX_BYTES ? payload : new byte[0]);
        if (syncsBeforeResponse) {
            scheduler.runAfterSync(() -> connection.sendMessage(response));
        } else {
            connection.sendMessage(response);
        }
        return 500L + payload.length / 10;
    }

    public void handleResponse(Connection connection, Response response) {
        Pending pending = pendingById.get(response.requestId());
        if (pending != null && pending.peer.equals(connection.getPeer())) {
            removePending(response.requestId());
            pending.future.complete(response.payload());
        }
    }

    CompletableFuture<byte[]> sendRequest(Peer peer, long timeoutMillis, IntFunction<Message> messageFactory) {
        if (pendingById.size() >= MAX_PENDING_COUNT
                && pendingCountsByPeer.getOrDefault(peer, 0) >= GUARANTEED_PENDING_COUNT) {
            return CompletableFuture.failedFuture(new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    MAX_PENDING_COUNT + " requests to other servers are pending"));
        }
        lastRequestId = lastRequestId % Integer.MAX_VALUE + 1;
        int requestId = lastRequestId;
        Pending pending = new Pending(peer, new CompletableFuture<>());
        pendingById.put(requestId, pending);
        pendingCountsByPeer.merge(peer, 1, Integer::sum);
        scheduler.scheduleAction(scheduler.getNow() + timeoutMillis, () -> {
            if (removePending(requestId)) {
                pending.future.completeExceptionally(new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE,
                        peer.getName() + " did not respond in " + timeoutMillis + " ms"));
            }
        });
        sendWhenConnected(pending, messageFactory.apply(requestId));
        return pending.future;
    }

    /** Returns false if the request has already ended. */
    private boolean removePending(int requestId) {
        Pending pending = pendingById.remove(requestId);
        if (pending != null) {
            pendingCountsByPeer.computeIfPresent(pending.peer, (_, count) -> count == 1 ? null : count - 1);
        }
        return pending != null;
    }

    private void sendWhenConnected(Pending pending, Message message) {
        Connection connection = pending.peer.getConnection();
        if (connection != null) {
            connection.sendMessage(message);
        } else if (!pending.future.isDone()) {
            peers.getPlanner().requestConnection(pending.peer, DialPriority.REQUIRED);
            scheduler.scheduleAction(
                    scheduler.getNow() + CONNECT_POLL_MILLIS, () -> sendWhenConnected(pending, message));
        }
    }
}
