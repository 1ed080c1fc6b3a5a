package org.dunmore.weft.server.client.urgent;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway.BatchProgress;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.client.common.SlicedLoop;

/**
 * Finds the member servers that are not known to hold an event. A server holds it if one of its own events descends from it,
 * or if it has once answered a query for it, even if it is unreachable now.
 */
final class KnownHolders {
    private static final int MAX_CACHED_EVENTS = 64;
    /** A query stalls for seconds on a link that has just failed. Its later result serves the next request. */
    private static final long QUERY_WAIT_MILLIS = 2000;
    /** Each query reaches every member server. */
    private static final int QUERY_BURST_COUNT = 20;

    private static final long QUERY_INTERVAL_MILLIS = 500;

    /** {@code pendingServers} is sorted. {@code isComplete} is false if the query of the reachable servers is still running. */
    record Result(Set<String> pendingServers, boolean isComplete) {}

    private static final class Entry {
        final Set<String> holders = new HashSet<>();
        CompletableFuture<?> query = CompletableFuture.completedFuture(null);
    }

    private final ServerContext context;
    private final RateLimiter queryLimiter;
    private final Map<EventId, Entry> entriesByEvent = new LruMap<>(MAX_CACHED_EVENTS);

    KnownHolders(ServerContext context) {
        this.context = context;
        queryLimiter =
                new RateLimiter(context, "delivery queries by this user", QUERY_BURST_COUNT, QUERY_INTERVAL_MILLIS);
    }

    CompletableFuture<Result> findPendingServers(RoomView view, StoredEvent event, String userId) {
        Room room = view.getRoom();
        Entry entry = entriesByEvent.computeIfAbsent(event.getId(), _ -> new Entry());
        entry.holders.add(context.serverName());
        if (Identifiers.isUserOfServer(event.getSender(), context.serverName())) {
            // A camp that is never online with this one answers no query.
            listPendingServers(room, entry).stream()
                    .filter(name -> context.gateway().getBatchProgress(room, event.getPosition(), name)
                            == BatchProgress.DELIVERED)
                    .forEach(entry.holders::add);
        }
        return SlicedLoop.runActions(
                        context,
                        List.copyOf(room.getChains().getOrigins()),
                        origin -> addIfDescendant(view, event, origin, entry.holders))
                .thenCompose(_ -> awaitQuery(room, event, entry, userId))
                .thenApply(_ -> new Result(listPendingServers(room, entry), entry.query.isDone()));
    }

    private static void addIfDescendant(RoomView view, StoredEvent event, Origin origin, Set<String> holders) {
        String serverName = origin.getCertificate().name();
        if (!holders.contains(serverName)
                && !view.getRoom().isDeleted()
                && view.isInPast(event, origin.getLatestBranch().getHeadPosition())) {
            holders.add(serverName);
        }
    }

    private CompletableFuture<Void> awaitQuery(Room room, StoredEvent event, Entry entry, String userId) {
        if (entry.query.isDone() && !listPendingServers(room, entry).isEmpty()) {
            queryLimiter.acquirePermit(userId);
            entry.query =
                    context.gateway().findHolders(room.getId(), event.getId()).thenAccept(entry.holders::addAll);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        var timer = context.eventLoop().schedule(() -> result.complete(null), QUERY_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        var _ = entry.query.whenComplete((_, _) -> {
            timer.cancel(false);
            result.complete(null);
        });
        return result;
    }

    private static Set<String> listPendingServers(Room room, Entry entry) {
        Set<String> names = new TreeSet<>(room.getServers().getJoinedServers());
        names.removeAll(entry.holders);
        return names;
    }
}
