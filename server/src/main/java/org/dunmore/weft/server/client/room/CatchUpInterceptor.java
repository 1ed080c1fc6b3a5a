package org.dunmore.weft.server.client.room;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import org.jspecify.annotations.Nullable;

/** Keeps a server that may have started from an old or empty disk from answering with data that it has yet to fetch. */
public final class CatchUpInterceptor implements Router.Interceptor {
    private static final long WAIT_TIMEOUT_MILLIS = 10_000;

    /** Exceeds the timeout of a peer that delivers nothing, so that such a peer delays a request but does not fail it. */
    private static final long HELD_ROOM_TIMEOUT_MILLIS = 20_000;

    private static final long RETRY_AFTER_MILLIS = 1000;
    private static final String ANONYMOUS_USER_ID = "";
    private static final int MAX_WAITING_REQUESTS_PER_USER = 256;

    private final ServerContext context;
    private final RecoveryGate recovery;
    private final SessionRouter routes;
    private final long startWallMillis;
    private final Map<String, Integer> waitingCounts = new HashMap<>();

    public CatchUpInterceptor(ServerContext context, SessionRouter routes) {
        this.context = context;
        this.routes = routes;
        recovery = context.gateway().getRecovery();
        startWallMillis = context.time().getWallMillis();
    }

    @Override
    public CompletableFuture<Response> interceptRequest(Request request, Router.AsyncHandler handler) {
        boolean ready = recovery.isReady(null);
        boolean recovering = recovery.getStatus().recovering();
        if (ready && !recovering) {
            return handler.handleRequest(request);
        }
        if (!ready && recovering && isEndpoint(request, "register")) {
            // Only the rooms' history shows that a name belongs to a user whose account was lost.
            return awaitReady(null, ANONYMOUS_USER_ID).thenCompose(_ -> handler.handleRequest(request));
        }
        RoomId roomId = findRoomId(request);
        if (roomId == null && !dependsOnAllRooms(request)) {
            return handler.handleRequest(request);
        }
        String userId = routes.authenticateRequest(request).userId();
        return awaitReady(roomId, userId)
                .thenCompose(_ -> handler.handleRequest(request))
                .exceptionallyCompose(failure -> {
                    boolean denied = ClientErrors.mapException(Objects.requireNonNullElse(failure.getCause(), failure))
                                    instanceof MatrixException error
                            && (error.getErrorCode().equals("M_FORBIDDEN")
                                    || error.getErrorCode().equals("M_NOT_FOUND"));
                    return denied && roomId != null && mayLackJoin(roomId, userId)
                            ? awaitCondition(userId, () -> recovery.awaitRecovered(roomId, WAIT_TIMEOUT_MILLIS))
                                    .thenCompose(_ -> handler.handleRequest(request))
                            : CompletableFuture.failedFuture(failure);
                });
    }

    private CompletableFuture<Void> awaitReady(@Nullable RoomId roomId, String userId) {
        boolean held = roomId != null && context.rooms().findRoom(roomId) != null;
        long timeoutMillis = held ? HELD_ROOM_TIMEOUT_MILLIS : WAIT_TIMEOUT_MILLIS;
        return recovery.isReady(roomId)
                ? CompletableFuture.completedFuture(null)
                : awaitCondition(userId, () -> recovery.awaitReady(roomId, timeoutMillis));
    }

    private CompletableFuture<Void> awaitCondition(String userId, Supplier<CompletableFuture<Boolean>> condition) {
        if (waitingCounts.getOrDefault(userId, 0) >= MAX_WAITING_REQUESTS_PER_USER) {
            throw createCatchingUpError();
        }
        waitingCounts.merge(userId, 1, Integer::sum);
        return condition
                .get()
                .thenAcceptAsync(
                        ready -> {
                            waitingCounts.computeIfPresent(userId, (_, count) -> count == 1 ? null : count - 1);
                            if (!ready) {
                                throw createCatchingUpError();
                            }
                        },
                        context.eventLoop());
    }

    private boolean mayLackJoin(RoomId roomId, String userId) {
        Room room = context.rooms().findRoom(roomId);
        return recovery.isRecovering(roomId)
                && (room == null || !(RoomAccess.isJoined(room, userId) || hasNewMembership(room, userId)));
    }

    /** Returns whether this server wrote the user's member event since its start, and so after any lost join. */
    private boolean hasNewMembership(Room room, String userId) {
        StateEvent event = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return event != null
                && Identifiers.isUserOfServer(event.getSender(), context.serverName())
                && event.getTimestamp() >= startWallMillis
                && event.getTimestamp() <= context.time().getWallMillis();
    }

    /** Returns null also for a malformed ID, which the handler refuses. */
    private static @Nullable RoomId findRoomId(Request request) {
        String text = request.findPathParameter("roomId");
        try {
            return text == null || !request.getRawPath().contains("/rooms/") ? null : RoomId.parse(text);
        } catch (MalformedDataException e) {
            return null;
        }
    }

    /** An incremental sync does not: it reports each room when that returns. */
    private static boolean dependsOnAllRooms(Request request) {
        return isEndpoint(request, "joined_rooms")
                || isEndpoint(request, "search")
                || isEndpoint(request, "user_directory")
                || (isEndpoint(request, "sync") && request.findQueryParameter("since") == null)
                || (isEndpoint(request, "profile") && request.getMethod().equals("PUT"));
    }

    /** Returns whether {@code name} is the path segment after {@code /_matrix/client/VERSION}. */
    private static boolean isEndpoint(Request request, String name) {
        String[] segments = request.getRawPath().split("/", -1);
        return segments.length > 4 && segments[4].equals(name);
    }

    private static MatrixException createCatchingUpError() {
        return new MatrixException(
                503,
                "ORG.DUNMORE.WEFT_CATCHING_UP",
                "the server is fetching rooms that its disk lacks from other servers; retry later",
                RETRY_AFTER_MILLIS);
    }
}
