package org.dunmore.weft.server.client.common;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.dunmore.weft.federation.RemoteFailureException;

/**
 * Limits the unanswered queries of each type to each server, except key claims. A peer charges for the bytes of its
 * responses, and all other messages of this server wait behind the queries that it throttles.
 */
final class QueryWindows {
    private static final int WINDOW_BYTES = 32 << 10;
    private static final int INITIAL_QUERY_COUNT = 4;
    private static final int MAX_QUERY_COUNT = 32;
    private static final long TIMEOUT_MILLIS = 10_000;

    private record Key(String serverName, String type) {}

    private record Query(byte[] request, CompletableFuture<byte[]> response) {}

    private static final class Window {
        final ArrayDeque<Query> waitingQueries = new ArrayDeque<>();
        int runningCount;
        int maxRunningCount = INITIAL_QUERY_COUNT;
    }

    private final EventLoop eventLoop;
    private final BiFunction<String, byte[], CompletableFuture<byte[]>> sender;

    /** Holds only the windows with a running query. */
    private final Map<Key, Window> windows = new HashMap<>();

    QueryWindows(EventLoop eventLoop, BiFunction<String, byte[], CompletableFuture<byte[]>> sender) {
        this.eventLoop = eventLoop;
        this.sender = sender;
    }

    CompletableFuture<byte[]> sendQuery(String serverName, String type, byte[] request) {
        if (type.equals(RemoteQueries.KEY_CLAIM_TYPE)) {
            // A window delays a burst by many round trips, and a claim that times out returns no one-time key.
            return sender.apply(serverName, request);
        }
        Key key = new Key(serverName, type);
        Window window = windows.computeIfAbsent(key, _ -> new Window());
        Query query = new Query(request, new CompletableFuture<>());
        if (window.runningCount < window.maxRunningCount) {
            startQuery(key, window, query);
        } else {
            window.waitingQueries.add(query);
            var _ = eventLoop.schedule(() -> failQuery(key, window, query), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return query.response;
    }

    private void startQuery(Key key, Window window, Query query) {
        window.runningCount++;
        var _ = sender.apply(key.serverName, query.request).whenComplete((response, failure) -> {
            window.runningCount--;
            if (failure == null) {
                window.maxRunningCount = Math.clamp(WINDOW_BYTES / (response.length + 1), 1, MAX_QUERY_COUNT);
            }
            while (window.runningCount < window.maxRunningCount && !window.waitingQueries.isEmpty()) {
                startQuery(key, window, window.waitingQueries.remove());
            }
            if (window.runningCount == 0) {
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
            window.waitingQueries.remove(query);
            query.response.completeExceptionally(new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    key.serverName + " did not answer a query of type " + key.type + " in " + TIMEOUT_MILLIS + " ms"));
        }
    }
}
