package org.dunmore.weft.federation.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.MediaMessage.PathQuery;
import org.dunmore.weft.federation.wire.MediaMessage.RangeRequest;
import org.dunmore.weft.federation.wire.MediaMessage.Reply;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/**
 * Finds a holder of a file by a query that spreads over the links that carry the room's events. The servers on the path
 * forward the ranges and store nothing, so they need neither a reader nor disk space.
 */
final class PathSearches {
    /** A server takes part in one search for a citation in this interval. That also ends a query in a cycle of links. */
    static final long MIN_INTERVAL_MILLIS = 10_000;

    private static final long TIMEOUT_MILLIS = 20_000;
    private static final long POLL_INTERVAL_MILLIS = 500;

    /** A metered peer is queried this much later than the others, so that a path without it wins. */
    private static final long METERED_DELAY_MILLIS = 3000;

    /** The delays of a path count against {@link #TIMEOUT_MILLIS}, so only this many first hops add one. */
    private static final int MAX_DELAYED_HOP_COUNT = 4;

    private static final long MAX_METERED_INTERVAL_MILLIS = 600_000;
    private static final int MAX_CACHED_CITATION_COUNT = 1024;
    private static final int OWN_SEARCHES_PER_SECOND = 4;
    private static final int PEER_SEARCHES_PER_SECOND = 16;
    private static final int BURST_SECONDS = 4;

    /** {@code relayCount} is the number of servers between this one and the holder. */
    record Path(MediaLink link, MediaManifest manifest, int relayCount) {}

    /** Delays a citation's queries to metered peers, until the set of unreachable members changes. */
    private record MeteredBackoff(Backoff backoff, int unreachableMembersHash) {}

    private final MediaContext context;
    private final Map<Citation, Search> searches = new HashMap<>();
    private final LinkedHashMap<Citation, MediaLink> nextHops = new LinkedHashMap<>();
    private final LinkedHashMap<Citation, Integer> fileLengths = new LinkedHashMap<>();
    private final LinkedHashMap<Citation, MeteredBackoff> meteredBackoffs = new LinkedHashMap<>();
    private final TokenBucket ownBudget = createBudget(OWN_SEARCHES_PER_SECOND);
    private final Map<Peer, TokenBucket> budgetsByPeer = new HashMap<>();
    private final Alarm expiryAlarm;
    private int forwardedRequestCount;

    PathSearches(MediaContext context) {
        this.context = context;
        expiryAlarm = new Alarm(context.node().scheduler(), this::expireRequests);
    }

    /** Returns null if a search for {@code citation} is recent, or if the rate of own searches is exceeded. */
    @Nullable
    CompletableFuture<Optional<Path>> tryStartSearch(Citation citation) {
        return tryStartSearch(citation, PathQuery.MAX_HOP_LIMIT, null, ownBudget);
    }

    /** Passes on a query for a file that this server lacks, and completes with the first path found. */
    CompletableFuture<Optional<Path>> forwardQuery(Citation citation, int hopLimit, Peer requester) {
        TokenBucket budget = budgetsByPeer.computeIfAbsent(requester, _ -> createBudget(PEER_SEARCHES_PER_SECOND));
        // A query for a file that is known to be too large would displace those of servers that can forward it.
        CompletableFuture<Optional<Path>> result = hopLimit == 0 || isTooLarge(citation)
                ? null
                : tryStartSearch(citation, hopLimit - 1, requester, budget);
        return result == null
                ? completedFuture(Optional.empty())
                : result.thenApply(path -> path.filter(_ -> !isTooLarge(citation)));
    }

    /** Requests a range of a file that this server lacks from the next server on the path, if a search has found one. */
    CompletableFuture<Reply> forwardRange(Citation citation, RangeRequest request, Peer requester) {
        MediaLink link = nextHops.remove(citation);
        if (link == null) {
            return completedFuture(Reply.createUnavailable(0));
        }
        nextHops.put(citation, link);
        if (link.getPeer().equals(requester) || !context.transfers().tryAcquireLink(link.getPeer())) {
            return completedFuture(Reply.createUnavailable(0));
        }
        forwardedRequestCount++;
        expiryAlarm.wakeAfter(POLL_INTERVAL_MILLIS);
        return link.forwardRange(request).thenApply(reply -> {
            forwardedRequestCount--;
            if (reply.bytes().length == request.length()) {
                return reply;
            }
            nextHops.remove(citation, link);
            return Reply.createUnavailable(0);
        });
    }

    private @Nullable CompletableFuture<Optional<Path>> tryStartSearch(
            Citation citation, int hopLimit, @Nullable Peer requester, TokenBucket budget) {
        RoomReplica replica = context.replicator().findReplica(citation.room().getId());
        if (replica == null || searches.containsKey(citation) || !budget.tryAcquire(context.getNow())) {
            return null;
        }
        Search search = new Search(citation, hopLimit, getMeteredBackoff(citation, replica));
        replica.getLinks().stream()
                .filter(link -> link.getState().getMode() != LinkMode.NONE)
                .map(RoomLink::getPeer)
                .filter(peer -> peer.isConnected() && replica.isMember(peer.getName()))
                .forEach(search.unaskedPeers::add);
        // No link leads to a server that has left the room.
        String senderServer = citation.getSenderServer();
        if (!replica.isMember(senderServer)
                && context.rights().isShown(citation)
                && !senderServer.equals(context.node().getServerName())) {
            search.unaskedPeers.add(context.peers().getDirectory().getPeer(senderServer));
        }
        search.unaskedPeers.remove(requester);
        if (search.meteredBackoff.getEndMillis() > context.getNow()) {
            search.unaskedPeers.removeIf(Peer::isMetered);
        } else if (search.unaskedPeers.stream().anyMatch(Peer::isMetered)) {
            search.meteredBackoff.recordFailure(context.getNow());
        }
        searches.put(citation, search);
        search.advanceSearch();
        return search.result;
    }

    private boolean isTooLarge(Citation citation) {
        return fileLengths.getOrDefault(citation, 1) > context.files().getMaxFetchedBytes();
    }

    private Backoff getMeteredBackoff(Citation citation, RoomReplica replica) {
        int hash = replica.getDissemination().getUnreachableMembers().keySet().hashCode();
        MeteredBackoff entry = meteredBackoffs.get(citation);
        if (entry == null || entry.unreachableMembersHash != hash) {
            entry = new MeteredBackoff(new Backoff(MIN_INTERVAL_MILLIS, MAX_METERED_INTERVAL_MILLIS), hash);
        }
        putBounded(meteredBackoffs, citation, entry);
        return entry.backoff;
    }

    private static <V> void putBounded(SequencedMap<Citation, V> cache, Citation citation, V value) {
        cache.putLast(citation, value);
        if (cache.size() > MAX_CACHED_CITATION_COUNT) {
            cache.pollFirstEntry();
        }
    }

    private void expireRequests() {
        context.transfers().checkLinks();
        if (forwardedRequestCount > 0) {
            expiryAlarm.wakeAfter(POLL_INTERVAL_MILLIS);
        }
    }

    private static TokenBucket createBudget(int searchesPerSecond) {
        return new TokenBucket(searchesPerSecond, BURST_SECONDS * searchesPerSecond);
    }

    /** This server's part of one search. */
    private final class Search {
        final List<Peer> unaskedPeers = new ArrayList<>();
        final CompletableFuture<Optional<Path>> result = new CompletableFuture<>();
        final Backoff meteredBackoff;

        private final Citation citation;
        private final int hopLimit;
        private final long startMillis = context.getNow();
        private final Alarm alarm = new Alarm(context.node().scheduler(), this::advanceSearch);
        private int unansweredCount;

        Search(Citation citation, int hopLimit, Backoff meteredBackoff) {
            this.meteredBackoff = meteredBackoff;
            this.citation = citation;
            this.hopLimit = hopLimit;
        }

        void advanceSearch() {
            if (!result.isDone()) {
                List.copyOf(unaskedPeers).forEach(this::queryPeer);
            }
            long elapsedMillis = context.getNow() - startMillis;
            if ((unaskedPeers.isEmpty() && unansweredCount == 0) || elapsedMillis >= TIMEOUT_MILLIS) {
                result.complete(Optional.empty());
            }
            if (!result.isDone()) {
                alarm.wakeAfter(POLL_INTERVAL_MILLIS);
            } else if (elapsedMillis < MIN_INTERVAL_MILLIS) {
                alarm.wakeAt(startMillis + MIN_INTERVAL_MILLIS);
            } else {
                searches.remove(citation, this);
                expiryAlarm.wakeAfter(POLL_INTERVAL_MILLIS);
            }
        }

        /** A metered server adds half the delay to a query that it forwards, so a path's delays total at most 7.5 s. */
        private long getMeteredDelayMillis() {
            int hopCount = PathQuery.MAX_HOP_LIMIT - hopLimit;
            if (hopCount >= MAX_DELAYED_HOP_COUNT) {
                return 0;
            }
            return hopCount > 0 && context.node().settings().metered()
                    ? METERED_DELAY_MILLIS / 2
                    : METERED_DELAY_MILLIS;
        }

        private void queryPeer(Peer peer) {
            if (peer.isMetered() && context.getNow() - startMillis < getMeteredDelayMillis()) {
                return;
            }
            Connection connection = peer.getConnection();
            if (connection == null) {
                context.peers().getPlanner().requestConnection(peer, DialPriority.LAZY);
            } else if (connection.hasFeature(MediaMessage.FEATURE)
                    && context.transfers().tryAcquireLink(peer)) {
                unaskedPeers.remove(peer);
                unansweredCount++;
                MediaLink link = context.transfers().getLink(connection);
                var _ = (connection.hasFeature(PathQuery.FEATURE)
                                ? link.queryPath(citation.toReference(), hopLimit)
                                : link.requestManifest(citation.toReference(), 0))
                        .thenAccept(reply -> handleReply(link, reply));
            }
        }

        private void handleReply(MediaLink link, Reply reply) {
            unansweredCount--;
            alarm.wakeNow();
            if (result.isDone()) {
                return;
            }
            MediaManifest manifest;
            try {
                manifest = MediaManifest.decode(reply.bytes(), citation.mediaId());
            } catch (MalformedDataException _) {
                // An unavailable file has an empty manifest.
                return;
            }
            int relayCount = Math.clamp(reply.progress(), 0, PathQuery.MAX_HOP_LIMIT);
            MediaLink relayedLink = link.createRelayedLink();
            putBounded(fileLengths, citation, manifest.length());
            if (!isTooLarge(citation)) {
                putBounded(nextHops, citation, relayedLink);
            }
            meteredBackoff.reset();
            result.complete(Optional.of(new Path(relayCount == 0 ? link : relayedLink, manifest, relayCount)));
        }
    }
}
