package org.dunmore.weft.federation.media;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;

/** The files that users and peers have requested and this server lacks. A fetch outlasts the request that started it. */
final class MediaFetcher {
    static final int MAX_FETCH_COUNT = 256;
    static final long USER_DEMAND_MILLIS = 24 * 3_600_000L;

    /** A peer repeats its request for as long as it needs the file. */
    private static final long PEER_DEMAND_MILLIS = 120_000;

    private static final long CHECK_INTERVAL_MILLIS = 500;

    private record Waiter(String requester, CompletableFuture<Boolean> stored) {}

    private record Demand(int hopLimit, long expiryMillis) {}

    private record Fetch(SourceSearch search, Map<String, Demand> demandsByRequester, Set<Waiter> waiters) {}

    private final MediaContext context;
    private final PathSearches pathSearches;
    private final Map<Citation, Fetch> fetches = new LinkedHashMap<>();
    private final Alarm checkAlarm;

    MediaFetcher(MediaContext context, PathSearches pathSearches) {
        this.pathSearches = pathSearches;
        this.context = context;
        checkAlarm = new Alarm(context.node().scheduler(), this::checkFetches);
    }

    /**
     * Completes with true when the file is stored, or with false after {@code timeoutMillis}. Fails with {@link
     * RemoteFailureException} or {@link MediaTooLargeException} if it will not come, or with the error of {@link
     * MediaFiles} if this server cannot store it now.
     *
     * @param requester a user ID or a server name
     * @param hopLimit that of this server's requests
     */
    CompletableFuture<Boolean> fetchFile(Citation citation, String requester, int hopLimit, long timeoutMillis) {
        Citation original = context.rights().findOriginal(citation);
        while (fetches.size() >= MAX_FETCH_COUNT && !fetches.containsKey(original)) {
            evictDemand();
        }
        Fetch fetch = fetches.computeIfAbsent(original, this::createFetch);
        long now = context.getNow();
        fetch.demandsByRequester.put(
                requester,
                new Demand(
                        hopLimit, now + (Identifiers.isUserId(requester) ? USER_DEMAND_MILLIS : PEER_DEMAND_MILLIS)));
        if (Identifiers.isUserId(requester)) {
            fetch.search.resetPathBackoff();
        }
        Waiter waiter = new Waiter(requester, new CompletableFuture<>());
        Set<Waiter> waiters = fetch.waiters;
        waiters.add(waiter);
        context.node().scheduler().scheduleAction(now + timeoutMillis, () -> {
            waiters.remove(waiter);
            waiter.stored.complete(false);
        });
        return waiter.stored;
    }

    /** Returns the {@link SourceSearch#getProgress} of the fetch through {@code citation}, or 0 if there is none. */
    long getProgress(Citation citation) {
        Fetch fetch = fetches.get(context.rights().findOriginal(citation));
        return fetch == null ? 0 : fetch.search.getProgress();
    }

    private void checkFetches() {
        context.transfers().checkLinks();
        Map<Room, MediaSources> sourcesByRoom = new HashMap<>();
        List.copyOf(fetches.keySet()).forEach(citation -> advanceFetch(citation, sourcesByRoom));
        // The rate of path searches is limited, so the files take turns, and a new one goes first.
        fetches.values().stream()
                .map(Fetch::search)
                .sorted(Comparator.comparingLong(SourceSearch::getLastPathSearchMillis))
                .toList()
                .forEach(SourceSearch::startDuePathSearch);
        if (!fetches.isEmpty()) {
            checkAlarm.wakeAfter(CHECK_INTERVAL_MILLIS);
        }
    }

    /** Ends the fetch through {@code citation}, if there is one, and reports {@code cause} to its waiters. */
    void failFetch(Citation citation, String cause) {
        Fetch fetch = fetches.get(citation);
        if (fetch != null) {
            fetch.search
                    .getResult()
                    .completeExceptionally(new RemoteFailureException(RemoteFailureException.Reason.NOT_FOUND, cause));
        }
    }

    private Fetch createFetch(Citation citation) {
        Alarm advanceAlarm = new Alarm(context.node().scheduler(), () -> advanceFetch(citation, new HashMap<>()));
        Fetch fetch = new Fetch(
                new SourceSearch(
                        context,
                        pathSearches,
                        citation,
                        advanceAlarm::wakeNow,
                        failure -> failWaiters(citation, failure)),
                new LinkedHashMap<>(),
                new LinkedHashSet<>());
        var _ = fetch.search.getResult().whenComplete((_, failure) -> {
            fetches.remove(citation);
            for (Waiter waiter : fetch.waiters) {
                if (failure == null || failure instanceof CancellationException) {
                    waiter.stored.complete(failure == null);
                } else {
                    waiter.stored.completeExceptionally(failure);
                }
            }
        });
        advanceAlarm.wakeNow();
        checkAlarm.wakeAfter(CHECK_INTERVAL_MILLIS);
        return fetch;
    }

    /** A peer that is told uses other sources. The demands of users remain, because space may become free. */
    private void failWaiters(Citation citation, Throwable failure) {
        Fetch fetch = fetches.get(citation);
        if (fetch != null) {
            for (Waiter waiter : List.copyOf(fetch.waiters)) {
                if (waiter.stored.completeExceptionally(failure) && !Identifiers.isUserId(waiter.requester)) {
                    fetch.demandsByRequester.remove(waiter.requester);
                }
            }
        }
    }

    private void advanceFetch(Citation citation, Map<Room, MediaSources> sourcesByRoom) {
        Fetch fetch = fetches.get(citation);
        if (fetch == null) {
            return;
        }
        Collection<Demand> demands = fetch.demandsByRequester.values();
        demands.removeIf(demand -> demand.expiryMillis <= context.getNow());
        RoomReplica replica = context.replicator().findReplica(citation.room().getId());
        if (demands.isEmpty()) {
            fetch.search.getResult().cancel(false);
        } else if (replica == null
                || !(replica.isJoined() || isFetchedForLaterMember(citation, fetch))
                || (replica.getMembers().isEmpty()
                        && citation.getSenderServer().equals(context.node().getServerName()))) {
            failFetch(citation, "this server lacks the file, and shares the citing room with no other server");
        } else {
            Peer self = context.peers().getDirectory().getPeer(context.node().getServerName());
            fetch.search.advanceSearch(
                    sourcesByRoom.computeIfAbsent(citation.room(), _ -> new MediaSources(replica, self)),
                    demands.stream().mapToInt(Demand::hopLimit).max().orElseThrow(),
                    fetch.demandsByRequester.keySet());
        }
    }

    /** Returns whether a peer needs a file of another server that has left, which may still admit this one. */
    private boolean isFetchedForLaterMember(Citation citation, Fetch fetch) {
        String senderServer = citation.getSenderServer();
        return !senderServer.equals(context.node().getServerName())
                && !citation.room().getServers().isJoined(senderServer)
                && !fetch.demandsByRequester.keySet().stream().allMatch(Identifiers::isUserId);
    }

    /** Drops the oldest demand of the requester that has the most. */
    private void evictDemand() {
        Map<String, Integer> demandCounts = new LinkedHashMap<>();
        fetches.values()
                .forEach(fetch ->
                        fetch.demandsByRequester.keySet().forEach(name -> demandCounts.merge(name, 1, Integer::sum)));
        String requester = Collections.max(demandCounts.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        Fetch oldest = fetches.values().stream()
                .filter(fetch -> fetch.demandsByRequester.containsKey(requester))
                .findFirst()
                .orElseThrow();
        oldest.demandsByRequester.remove(requester);
        if (oldest.demandsByRequester.isEmpty()) {
            oldest.search.getResult().cancel(false);
        }
    }
}
