package org.dunmore.weft.federation.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.HoldersQuery;
import org.dunmore.weft.federation.wire.Message.Response;
import org.jspecify.annotations.Nullable;

/** Counts the servers that hold an event, by a query that spreads over a room's eager links. */
public final class HolderCounter {
    private static final int TIMEOUT_MILLIS = 6000;
    private static final int HOP_MILLIS = 200;

    /** Beyond this rate in a room, a server answers for itself alone, so that a query is amplified only so far. */
    private static final int QUERIES_PER_SECOND = 5;

    private final Scheduler scheduler;
    private final Replicator replicator;
    private final Requests requests;
    private final Map<RoomId, TokenBucket> budgets = new HashMap<>();

    public HolderCounter(Scheduler scheduler, Replicator replicator, Requests requests) {
        this.scheduler = scheduler;
        this.replicator = replicator;
        this.requests = requests;
    }

    public CompletableFuture<Integer> countHolders(RoomId roomId, EventId eventId) {
        return countHolders(replicator.findReplica(roomId), eventId, TIMEOUT_MILLIS, null);
    }

    public void handleQuery(Connection connection, HoldersQuery query) {
        RoomReplica replica = replicator.findReplica(query.roomId());
        boolean permitted =
                replica != null && replica.isMember(connection.getPeer().getName());
        var _ = countHolders(permitted ? replica : null, query.eventId(), query.timeoutMillis(), connection.getPeer())
                .thenAccept(count -> connection.send(new Response(
                        query.requestId(), new ByteWriter().writeVarint(count).toByteArray())));
    }

    private CompletableFuture<Integer> countHolders(
            @Nullable RoomReplica replica, EventId eventId, int timeoutMillis, @Nullable Peer requester) {
        if (replica == null || replica.getRoom().findPosition(eventId) < 0) {
            return CompletableFuture.completedFuture(0);
        }
        RoomId roomId = replica.getRoom().getId();
        CompletableFuture<Integer> total = CompletableFuture.completedFuture(1);
        if (!budgets.computeIfAbsent(roomId, _ -> new TokenBucket(QUERIES_PER_SECOND, 4 * QUERIES_PER_SECOND))
                .tryAcquire(scheduler.getNow())) {
            return total;
        }
        int memberCount = replica.getMembers().size() + 1;
        for (RoomLink link : replica.getLinks()) {
            int remainingMillis = timeoutMillis - HOP_MILLIS - link.getPeer().getRoundTripMillis();
            if (link.isEager() && !link.getPeer().equals(requester) && remainingMillis > 0) {
                CompletableFuture<Integer> subtotal = requests.sendRequest(
                                link.getPeer(),
                                timeoutMillis,
                                id -> new HoldersQuery(roomId, id, eventId, remainingMillis))
                        .thenApply(payload -> new ByteReader(payload).readVarint(memberCount, "holder count"))
                        .exceptionally(_ -> 0);
                total = total.thenCombine(subtotal, (a, b) -> Math.min(memberCount, a + b));
            }
        }
        return total;
    }
}
