package org.dunmore.weft.federation.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.Response;
import org.jspecify.annotations.Nullable;

/**
 * Counts the servers that hold an event, by a query that spreads over a room's links. The links can form a cycle,
 * so a response is a set of name hashes, and a server that is reached twice counts once.
 */
public final class HolderCounter {
    private static final int TIMEOUT_MILLIS = 6000;
    private static final int HOP_MILLIS = 200;

    /** A query that takes this long has probably timed out on a broken link, and missed the servers behind it. */
    private static final int MIN_STALL_MILLIS = TIMEOUT_MILLIS / 2;

    /** Such a query is repeated once, after the tree has had this much more time to replace the link. */
    private static final int REPAIR_DELAY_MILLIS = 2000;

    /** Beyond this rate in a room, a server answers for itself alone, so that a query is amplified only so far. */
    private static final int QUERIES_PER_SECOND = 5;

    private static final int NO_QUERY_ID = 0;
    private static final int MAX_ASKED_MEMBERS = 3;

    private final Scheduler scheduler;
    private final Peer self;
    private final long ownNameHash;
    private final Replicator replicator;
    private final Requests requests;
    private final Map<RoomId, TokenBucket> budgets = new HashMap<>();
    private final Set<Long> recentQueryIds = new HashSet<>();
    private int ownQueryCount;

    public HolderCounter(Scheduler scheduler, Peer self, Replicator replicator, Requests requests) {
        this.scheduler = scheduler;
        this.self = self;
        ownNameHash = self.getNameHash();
        this.replicator = replicator;
        this.requests = requests;
    }

    /** Completes with the names of the members that hold the event. */
    public CompletableFuture<Set<String>> findHolderNames(RoomId roomId, EventId eventId) {
        long startMillis = scheduler.getNow();
        return startQuery(roomId, eventId)
                .thenCompose(hashes -> scheduler.getNow() - startMillis < MIN_STALL_MILLIS
                        ? CompletableFuture.completedFuture(hashes)
                        : repeatQuery(roomId, eventId, hashes))
                .thenApply(hashes -> resolveNames(roomId, Set.copyOf(hashes)));
    }

    private Set<String> resolveNames(RoomId roomId, Set<Long> nameHashes) {
        RoomReplica replica = replicator.findReplica(roomId);
        return Stream.concat(Stream.of(self), replica == null ? Stream.empty() : replica.getMembers().stream())
                .filter(peer -> nameHashes.contains(peer.getNameHash()))
                .map(Peer::getName)
                .collect(Collectors.toSet());
    }

    /** Completes with whether one of a few members, connected ones first, confirms the event. A silent room has no links. */
    public CompletableFuture<Boolean> findOtherHolder(RoomId roomId, EventId eventId) {
        RoomReplica replica = replicator.findReplica(roomId);
        List<Peer> members = new ArrayList<>(replica == null ? List.of() : replica.getMembers());
        members.removeIf(member -> member.getNameHash() == ownNameHash);
        Collections.rotate(members, scheduler.drawRandom(members.size() + 1));
        members.sort(Comparator.comparing(member -> !member.isConnected()));
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
        for (Peer member : members.subList(0, Math.min(members.size(), MAX_ASKED_MEMBERS))) {
            result = result.thenCompose(isFound -> isFound
                    ? CompletableFuture.completedFuture(true)
                    : requests.sendRequest(
                                    member, TIMEOUT_MILLIS, id -> new HoldersQuery(roomId, id, eventId, 0, NO_QUERY_ID))
                            .thenApply(payload -> new ByteReader(payload).readVarint() > 0)
                            .exceptionally(_ -> false));
        }
        return result;
    }

    private CompletableFuture<List<Long>> repeatQuery(RoomId roomId, EventId eventId, List<Long> knownHashes) {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        scheduler.scheduleAction(scheduler.getNow() + REPAIR_DELAY_MILLIS, () -> delay.complete(null));
        return delay.thenCompose(_ -> startQuery(roomId, eventId))
                .thenApply(hashes -> Stream.concat(knownHashes.stream(), hashes.stream())
                        .distinct()
                        .toList());
    }

    private CompletableFuture<List<Long>> startQuery(RoomId roomId, EventId eventId) {
        // The wall clock makes the ID differ from those before a restart.
        long queryId = ownNameHash ^ ((scheduler.getWallMillis() << Short.SIZE) + ownQueryCount++);
        return findHolders(replicator.findReplica(roomId), eventId, TIMEOUT_MILLIS, queryId, null);
    }

    public void handleQuery(Connection connection, HoldersQuery query) {
        RoomReplica replica = replicator.findReplica(query.roomId());
        boolean permitted =
                replica != null && replica.isMember(connection.getPeer().getName());
        var _ = findHolders(
                        permitted ? replica : null,
                        query.eventId(),
                        query.timeoutMillis(),
                        query.queryId(),
                        connection.getPeer())
                .thenAccept(hashes -> connection.sendMessage(new Response(
                        query.requestId(),
                        new ByteWriter()
                                .writeList(hashes, (hash, out) -> out.writeLong(hash))
                                .toByteArray())));
    }

    /** Completes with the name hashes of the members that hold the event, each once. */
    private CompletableFuture<List<Long>> findHolders(
            @Nullable RoomReplica replica, EventId eventId, int timeoutMillis, long queryId, @Nullable Peer requester) {
        if (replica == null || replica.getRoom().findPosition(eventId) < 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        RoomId roomId = replica.getRoom().getId();
        CompletableFuture<List<Long>> holders = CompletableFuture.completedFuture(List.of(ownNameHash));
        if (recentQueryIds.contains(queryId)
                || !budgets.computeIfAbsent(roomId, _ -> new TokenBucket(QUERIES_PER_SECOND, 4 * QUERIES_PER_SECOND))
                        .tryAcquire(scheduler.getNow())) {
            return holders;
        }
        if (queryId != NO_QUERY_ID) {
            recentQueryIds.add(queryId);
            scheduler.scheduleAction(scheduler.getNow() + timeoutMillis, () -> recentQueryIds.remove(queryId));
        }
        for (RoomLink link : listQueriedLinks(replica, queryId)) {
            int remainingMillis = timeoutMillis - HOP_MILLIS - link.getPeer().getRoundTripMillis();
            if (!link.getPeer().equals(requester) && remainingMillis > 0) {
                CompletableFuture<List<Long>> reported = requests.sendRequest(
                                link.getPeer(),
                                timeoutMillis,
                                id -> new HoldersQuery(roomId, id, eventId, remainingMillis, queryId))
                        .thenApply(payload -> new ByteReader(payload)
                                .readList(Presence.MAX_MEMBERS, "holder count", ByteReader::readLong))
                        .exceptionally(_ -> List.of());
                holders = holders.thenCombine(reported, (known, added) -> mergeHolders(replica, known, added));
            }
        }
        return holders;
    }

    /**
     * Returns the tree edges, the bridges, and the lazy links to members that neither reach. A query without an ID
     * would circulate on those, so it takes only tree edges.
     */
    private static List<RoomLink> listQueriedLinks(RoomReplica replica, long queryId) {
        if (queryId == NO_QUERY_ID) {
            return replica.getLinks().stream()
                    .filter(link -> link.getState().isTreeEdge())
                    .toList();
        }
        Set<Integer> reachedHashes = replica.getLinks().stream()
                .filter(HolderCounter::isTreeEdgeOrBridge)
                .flatMap(link -> link.getState().getPresence().stream())
                .collect(Collectors.toSet());
        return replica.getLinks().stream()
                .filter(link -> isTreeEdgeOrBridge(link)
                        || (link.getState().getMode() != LinkMode.NONE
                                && link.getPeer().isConnected()
                                && replica.isMember(link.getPeer().getName())
                                && !reachedHashes.contains((int) (link.getPeer().getNameHash() >>> Integer.SIZE))))
                .toList();
    }

    private static boolean isTreeEdgeOrBridge(RoomLink link) {
        return link.getState().isTreeEdge()
                || (link.getState().isEager() && link.getSubscription().isFetching());
    }

    private static List<Long> mergeHolders(RoomReplica replica, List<Long> knownHashes, List<Long> reportedHashes) {
        Set<Long> reported = new HashSet<>(reportedHashes);
        Stream<Long> reportedMembers =
                replica.getMembers().stream().map(Peer::getNameHash).filter(reported::contains);
        return Stream.concat(knownHashes.stream(), reportedMembers).distinct().toList();
    }
}
