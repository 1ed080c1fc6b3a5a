package org.dunmore.weft.server.client.common;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** JSON requests between servers, for data that one server owns. docs/reference/client-api.md lists the query types. */
public final class RemoteQueries {
    public static final String KEY_CLAIM_TYPE = "claim_keys";

    /** The error of a handler whose answer is not ready. The asking server repeats the query. */
    private static final String PENDING_CODE = "M_LIMIT_EXCEEDED";

    /** Suffices to connect to a server whose split has just ended. */
    private static final long SPLIT_WAIT_MILLIS = 2000;

    private static final long MIN_REPEAT_MILLIS = 250;

    /** The delays double, so they add up to about twice this. */
    private static final long MAX_REPEAT_MILLIS = 8000;

    private final ServerContext context;
    private final QueryWindows windows;
    private final Map<String, Function<JsonFields, ObjectNode>> handlers = new HashMap<>();

    public RemoteQueries(ServerContext context) {
        this.context = context;
        windows = new QueryWindows(context.eventLoop(), context.gateway()::sendQuery);
        context.gateway().setQueryHandler((origin, request) -> JsonFields.serializeValue(answerPeer(origin, request)));
    }

    /**
     * Sets the function that answers queries of {@code type}. It throws {@link MatrixException} if it has no answer. The
     * property {@code origin} of its argument is the authenticated name of the server that asks.
     */
    public void addHandler(String type, Function<JsonFields, ObjectNode> handler) {
        handlers.put(type, handler);
    }

    /**
     * Asks {@code serverName}, which may be this server.
     *
     * @param requesterId the local user whose share of the queries to other servers is charged
     * @param resultParser validates the result, which is untrusted
     */
    public <T> CompletableFuture<T> sendQuery(
            String requesterId,
            String serverName,
            String type,
            ObjectNode arguments,
            Function<JsonFields, T> resultParser) {
        if (!Identifiers.isServerName(serverName)) {
            throw MatrixException.createInvalidParameterError("the server name is malformed");
        }
        arguments.put("type", type);
        if (serverName.equals(context.serverName())) {
            return CompletableFuture.completedFuture(
                    resultParser.apply(new JsonFields(runQuery(serverName, arguments))));
        }
        if (context.gateway().isServerRevoked(serverName)) {
            return CompletableFuture.failedFuture(new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE, "the key of " + serverName + " is revoked"));
        }
        return askPeer(requesterId, serverName, type, JsonFields.serializeValue(arguments), MIN_REPEAT_MILLIS)
                .thenApply(result -> {
                    if (result != null && result.has("errcode")) {
                        throw result.get("errcode").stringValue("").equals("M_UNKNOWN")
                                ? new MatrixException(
                                        502,
                                        "M_UNKNOWN",
                                        serverName + " failed to look up the " + type + "; retry later")
                                : MatrixException.createNotFoundError(serverName + " has no such " + type);
                    }
                    try {
                        if (result != null) {
                            return resultParser.apply(new JsonFields(result));
                        }
                    } catch (MatrixException | MalformedDataException _) {
                        // Reported below as the peer's fault, not the client's.
                    }
                    throw new MatrixException(502, "M_UNKNOWN", serverName + " sent a malformed " + type);
                });
    }

    /** Returns whether the last attempts to reach {@code serverName} have failed. The next one may succeed. */
    public boolean isUnreachable(String serverName) {
        return context.gateway().getPeerStatuses().stream()
                .anyMatch(peer ->
                        peer.name().equals(serverName) && !peer.connected() && peer.unreachableSinceMillis() >= 0);
    }

    /** Returns {@code query}, which fails early if it is incomplete and {@code serverName} {@linkplain #isUnreachable is unreachable}. */
    public <T> CompletableFuture<T> limitWaitInSplit(String serverName, CompletableFuture<T> query) {
        Runnable check = () -> {
            if (!query.isDone() && isUnreachable(serverName)) {
                query.completeExceptionally(new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE, serverName + " is unreachable"));
            }
        };
        if (!query.isDone()) {
            var _ = context.eventLoop().schedule(check, SPLIT_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        }
        return query;
    }

    public static MatrixException createPendingError() {
        return new MatrixException(429, PENDING_CODE, "the answer is not ready; retry later");
    }

    private CompletableFuture<@Nullable ObjectNode> askPeer(
            String requesterId, String serverName, String type, byte[] request, long repeatMillis) {
        CompletableFuture<byte[]> query = windows.sendQuery(requesterId, serverName, type, request);
        return context.remoteWaits().recordWait(requesterId, query).thenCompose(response -> {
            ObjectNode result = Json.parseObject(response);
            if (result == null || !PENDING_CODE.equals(result.path("errcode").stringValue(""))) {
                return CompletableFuture.completedFuture(result);
            }
            if (repeatMillis > MAX_REPEAT_MILLIS) {
                throw new MatrixException(502, "M_UNKNOWN", serverName + " has no answer yet; retry later");
            }
            CompletableFuture<Void> timer = new CompletableFuture<>();
            var _ = context.eventLoop().schedule(() -> timer.complete(null), repeatMillis, TimeUnit.MILLISECONDS);
            return timer.thenCompose(_ -> askPeer(requesterId, serverName, type, request, 2 * repeatMillis));
        });
    }

    private ObjectNode answerPeer(String origin, byte[] request) {
        try {
            return runQuery(origin, Objects.requireNonNullElseGet(Json.parseObject(request), JsonFields::createObject));
        } catch (MatrixException e) {
            // Every release takes any other code for a final denial.
            return JsonFields.createObject()
                    .put("errcode", e.getErrorCode().equals(ClientErrors.CATCHING_UP) ? "M_UNKNOWN" : e.getErrorCode());
        }
    }

    private ObjectNode runQuery(String origin, ObjectNode arguments) {
        JsonFields query = new JsonFields(arguments.put("origin", origin));
        Function<JsonFields, ObjectNode> handler = handlers.get(query.getString("type"));
        if (handler == null) {
            throw MatrixException.createInvalidParameterError("unknown query type");
        }
        return handler.apply(query);
    }
}
