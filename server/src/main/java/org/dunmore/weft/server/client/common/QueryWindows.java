package org.dunmore.weft.server.client.common;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.dunmore.weft.federation.RemoteFailureException;
import org.jspecify.annotations.Nullable;

/**
 * Limits the unanswered queries of each type to each server, and shares them among the users who ask. A peer charges for
 * the bytes of its responses, and all other messages of this server wait behind the queries that it throttles.
 */
final class QueryWindows {
    private static final int WINDOW_BYTES = 32 << 10;
    private static final int INITIAL_QUERY_COUNT = 4;
    private static final int MAX_QUERY_COUNT = 32;

    /** One user's claims for about 1,500 devices take one round trip. */
    private static final int CLAIM_QUERY_COUNT = 16;

    /**
     * Half of the server's pending requests, and more than a claim of keys from 400 servers needs. Beyond it, each window
     * still takes one query of the user, so that dead servers block no other.
     */
    private static final int MAX_QUERIES_PER_USER = 512;

    private static final long TIMEOUT_MILLIS = 10_000;

    /** @param claimantId for key claims, which have a window for each user: one that times out returns no one-time key */
    private record Key(
            String serverName, String type, @Nullable String claimantId) {}

    private record Query(String userId, byte[] request, CompletableFuture<byte[]> response) {}

    private static final class Window {
        /** The users take turns in the order of this map. */
        final SequencedMap<String, ArrayDeque<Query>> waitingQueriesByUser = new LinkedHashMap<>();

        /** Has one element for each running query. */
        final List<String> runningUserIds = new ArrayList<>();

        int maxRunningCount;

        Window(int maxRunningCount) {
            this.maxRunningCount = maxRunningCount;
        }

        boolean hasQueryOf(String userId) {
            return runningUserIds.contains(userId) || waitingQueriesByUser.containsKey(userId);
        }

        /** A full window admits one more query, of a user who has none running. */
        @Nullable
        Query pollQuery() {
            String userId = waitingQueriesByUser.keySet().stream()
                    .limit(runningUserIds.size() > maxRunningCount ? 0 : Long.MAX_VALUE)
                    .filter(id -> runningUserIds.size() < maxRunningCount || !runningUserIds.contains(id))
                    .findFirst()
                    .orElse(null);
            ArrayDeque<Query> queries = waitingQueriesByUser.remove(userId);
            if (queries == null) {
                return null;
            }
            Query query = queries.remove();
            if (!queries.isEmpty()) {
                waitingQueriesByUser.put(query.userId, queries);
            }
            return query;
        }
    }

    private final EventLoop eventLoop;
    private final BiFunction<String, byte[], CompletableFuture<byte[]>> sender;

    /** Holds only the windows with a running query. */
    private final Map<Key, Window> windows = new HashMap<>();

    private final Map<String, Integer> queryCountsByUser = new HashMap<>();

    QueryWindows(EventLoop eventLoop, BiFunction<String, byte[], CompletableFuture<byte[]>> sender) {
        this.eventLoop = eventLoop;
        this.sender = sender;
    }

    CompletableFuture<byte[]> sendQuery(String userId, String serverName, String type, byte[] request) {
        boolean isClaim = type.equals(RemoteQueries.KEY_CLAIM_TYPE);
        Key key = new Key(serverName, type, isClaim ? userId : null);
        if (queryCountsByUser.getOrDefault(userId, 0) >= MAX_QUERIES_PER_USER
                && windows.containsKey(key)
                && windows.get(key).hasQueryOf(userId)) {
            return CompletableFuture.failedFuture(new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    userId + " has " + MAX_QUERIES_PER_USER + " unanswered queries to other servers"));
        }
        Window window =
                windows.computeIfAbsent(key, _ -> new Window(isClaim ? CLAIM_QUERY_COUNT : INITIAL_QUERY_COUNT));
        Query query = new Query(userId, request, new CompletableFuture<>());
        queryCountsByUser.merge(userId, 1, Integer::sum);
        var _ = query.response.whenComplete(
                (_, _) -> queryCountsByUser.computeIfPresent(userId, (_, count) -> count == 1 ? null : count - 1));
        window.waitingQueriesByUser
                .computeIfAbsent(userId, _ -> new ArrayDeque<>())
                .add(query);
        startQueries(key, window);
        if (window.waitingQueriesByUser.containsKey(userId)) {
            var _ = eventLoop.schedule(() -> failQuery(key, window, query), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return query.response;
    }

    private void startQueries(Key key, Window window) {
        for (Query query = window.pollQuery(); query != null; query = window.pollQuery()) {
            startQuery(key, window, query);
        }
    }

    private void startQuery(Key key, Window window, Query query) {
        window.runningUserIds.add(query.userId);
        var _ = sender.apply(key.serverName, query.request).whenComplete((response, failure) -> {
            window.runningUserIds.remove(query.userId);
            if (failure == null && key.claimantId == null) {
                window.maxRunningCount = Math.clamp(WINDOW_BYTES / (response.length + 1), 1, MAX_QUERY_COUNT);
            }
            startQueries(key, window);
            if (window.runningUserIds.isEmpty()) {
                windows.remove(key, window);
            }
            if (failure == null) {
                query.response.complete(response);
            } else {
                query.response.completeExceptionally(failure);
            }
        });
    }

    private static void failQuery(Key key, Window window, Query query) {
        if (!query.response.isDone()) {
            window.waitingQueriesByUser.computeIfPresent(query.userId, (_, queries) -> {
                queries.remove(query);
                return queries.isEmpty() ? null : queries;
            });
            query.response.completeExceptionally(new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    key.serverName + " did not answer a query of type " + key.type + " in " + TIMEOUT_MILLIS + " ms"));
        }
    }
}
