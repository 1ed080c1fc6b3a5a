package org.dunmore.weft.server.client.room;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.ServiceSessions;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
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

    private static final String ANONYMOUS_USER_ID = "";
    private static final int MAX_WAITING_REQUESTS_PER_USER = 256;

    // The segments of /_matrix/API/VERSION/ENDPOINT.
    private static final int API_INDEX = 2;
    private static final int ENDPOINT_INDEX = 4;

    /** The endpoints whose responses depend on no stored room. Any other endpoint waits. */
    private static final Set<String> INDEPENDENT_ENDPOINTS = Set.of(
            "account",
            "appservice",
            "capabilities",
            "createRoom",
            "delete_devices",
            "devices",
            "joins",
            "keys",
            "login",
            "logout",
            "pushers",
            "pushrules",
            "room_keys",
            "servers",
            "thirdparty",
            "user",
            "voip");

    /** The waiting endpoints that take requests without an access token. */
    private static final Set<String> PUBLIC_ENDPOINTS = Set.of("directory", "publicRooms");

    private static final Set<String> ROOM_LIST_ENDPOINTS = Set.of("joined_rooms", "publicRooms");

    private final ServerContext context;
    private final RecoveryGate recovery;
    private final ServerLogGate serverLog;
    private final SessionRouter routes;
    private final Map<String, Integer> waitingCounts = new HashMap<>();

    public CatchUpInterceptor(ServerContext context, SessionRouter routes) {
        this.context = context;
        this.routes = routes;
        recovery = context.gateway().getRecovery();
        serverLog = context.gateway().getServerLog();
    }

    @Override
    public CompletableFuture<Response> interceptRequest(Request request, Router.AsyncHandler handler) {
        if (serverLog.areRowsReady() || !waitsForAccounts(request)) {
            return awaitRecords(request, handler);
        }
        return awaitAccounts(request, serverLog::areRowsReady, "retry later")
                .thenCompose(_ -> awaitRecords(request, handler));
    }

    /** The log is complete only once its rooms have returned too, so a request that needs it waits for reachable replicas. */
    private CompletableFuture<Response> awaitRecords(Request request, Router.AsyncHandler handler) {
        try {
            return awaitRooms(request, handler);
        } catch (MatrixException e) {
            boolean awaitsPassword =
                    getSegment(request, ENDPOINT_INDEX).equals("login") && !serverLog.awaitsRecoveryKey();
            if (!e.getErrorCode().equals(ClientErrors.CATCHING_UP)
                    || (serverLog.areRoomsReady() && !awaitsPassword)
                    || !waitsForAccounts(request)) {
                throw e;
            }
            if (!awaitsPassword) {
                return awaitAccounts(request, serverLog::areRoomsReady, "retry later")
                        .thenCompose(_ -> awaitRooms(request, handler));
            }
            // After the timeout, the handler's error has the advice for the user.
            return awaitAccounts(request, () -> !serverLog.mayLackRows(), "retry later")
                    .exceptionally(_ -> null)
                    .thenCompose(_ -> awaitRooms(request, handler));
        }
    }

    /** An upload was authenticated when its head arrived, and its body is discarded unless the handler runs at once. */
    private static boolean waitsForAccounts(Request request) {
        String endpoint = getSegment(request, ENDPOINT_INDEX);
        return request.getRawPath().startsWith("/_") && !endpoint.isEmpty() && !endpoint.equals("upload");
    }

    /** A server without a sign of a loss answers after the timeout, because it is probably new. */
    private CompletableFuture<Void> awaitAccounts(Request request, BooleanSupplier condition, String advice) {
        String addressId = request.getAddressId(context.config().client().trustedProxies());
        return awaitCondition(addressId, condition, WAIT_TIMEOUT_MILLIS).exceptionally(_ -> {
            if (recovery.isLossSuspected() || (serverLog.areRowsReady() && serverLog.mayRowsReturn())) {
                throw ClientErrors.createCatchingUpError("accounts", advice);
            }
            return null;
        });
    }

    /** A service registers only IDs of its own namespace, and cannot send for a user until it has. */
    private static boolean isServiceRegistration(Request request) {
        return request.getMethod().equals("POST")
                && ServiceSessions.LOGIN_TYPE.equals(
                        JsonFields.parseBody(request).findString("type"));
    }

    private boolean isReady(@Nullable RoomId roomId) {
        return recovery.isServing(roomId)
                && (roomId == null
                        ? serverLog.areRoomsReady()
                        : hasOtherServer(roomId) || serverLog.isRoomReady(roomId));
    }

    private boolean mayLackEvents(@Nullable RoomId roomId) {
        Room room = roomId == null ? null : context.rooms().findRoom(roomId);
        return recovery.mayLackEvents(roomId)
                || (roomId != null && room == null && serverLog.mayRowsReturn())
                || (serverLog.mayLackRows()
                        && !hasOtherServer(roomId)
                        && !(room != null && recovery.isAuthoredSinceStart(room, 0)));
    }

    private boolean hasOtherServer(@Nullable RoomId roomId) {
        Room room = roomId == null ? null : context.rooms().findRoom(roomId);
        return room != null && room.getServers().getJoinedServers().size() > 1;
    }

    private CompletableFuture<Response> awaitRooms(Request request, Router.AsyncHandler handler) {
        if ((isReady(null) && !mayLackEvents(null) && !serverLog.mayRowsReturn()) || isIndependent(request)) {
            return handler.handleRequest(request);
        }
        if (getSegment(request, ENDPOINT_INDEX).equals("register")) {
            BooleanSupplier mayRegister = () -> !serverLog.mayRowsReturn() || isServiceRegistration(request);
            return awaitAccounts(request, mayRegister, "retry later, or ask the server's operator for an account")
                    .thenCompose(_ -> handler.handleRequest(request));
        }
        RoomId roomId = findRoomId(request);
        String userId = identifyUser(request);
        boolean held = roomId != null && context.rooms().findRoom(roomId) != null;
        return awaitCondition(userId, () -> isReady(roomId), held ? HELD_ROOM_TIMEOUT_MILLIS : WAIT_TIMEOUT_MILLIS)
                .thenCompose(_ -> handler.handleRequest(request))
                .exceptionallyCompose(failure -> {
                    BooleanSupplier isFinal = () -> !mayResultFromLoss(request, roomId, userId, failure);
                    return isFinal.getAsBoolean()
                            ? CompletableFuture.failedFuture(failure)
                            : awaitCondition(userId, isFinal, WAIT_TIMEOUT_MILLIS)
                                    .thenCompose(_ -> interceptRequest(request, handler));
                });
    }

    private CompletableFuture<Void> awaitCondition(String userId, BooleanSupplier condition, long timeoutMillis) {
        if (condition.getAsBoolean()) {
            return CompletableFuture.completedFuture(null);
        }
        if (waitingCounts.getOrDefault(userId, 0) >= MAX_WAITING_REQUESTS_PER_USER) {
            return CompletableFuture.failedFuture(ClientErrors.createCatchingUpError("rooms", "retry later"));
        }
        waitingCounts.merge(userId, 1, Integer::sum);
        return recovery.awaitCondition(condition, timeoutMillis)
                .thenAcceptAsync(
                        ready -> {
                            waitingCounts.computeIfPresent(userId, (_, count) -> count == 1 ? null : count - 1);
                            if (!ready) {
                                throw ClientErrors.createCatchingUpError("rooms", "retry later");
                            }
                        },
                        context.eventLoop());
    }

    /** Returns whether {@code failure} is a 403, a 404 or a refused list of rooms that what another server may still return could prevent. */
    private boolean mayResultFromLoss(Request request, @Nullable RoomId roomId, String userId, Throwable failure) {
        String errorCode = ClientErrors.mapException(Objects.requireNonNullElse(failure.getCause(), failure))
                        instanceof MatrixException error
                ? error.getErrorCode()
                : "";
        if (errorCode.equals(ClientErrors.CATCHING_UP)
                && ROOM_LIST_ENDPOINTS.contains(getSegment(request, ENDPOINT_INDEX))) {
            return serverLog.hasOutdatedLists();
        }
        boolean forbidden = errorCode.equals("M_FORBIDDEN");
        if (!(forbidden || errorCode.equals("M_NOT_FOUND")) || !mayLackEvents(roomId)) {
            return false;
        }
        String endpoint = getSegment(request, ENDPOINT_INDEX);
        if (roomId == null) {
            return endpoint.equals("media") || (endpoint.equals("directory") && forbidden);
        }
        Room room = context.rooms().findRoom(roomId);
        if (endpoint.equals("join") || getSegment(request, ENDPOINT_INDEX + 2).equals("join")) {
            // Unless this server is in the room, another server has refused the join.
            return room != null && room.getServers().isJoined(context.serverName()) && recovery.isRecovering(roomId);
        }
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (room == null || member == null || (!forbidden && request.findPathParameter("eventId") != null)) {
            return true;
        }
        return member.getMembership() == Membership.JOIN
                ? recovery.isRecovering(roomId)
                : !recovery.isAuthoredSinceStart(room, member.getPosition());
    }

    private String identifyUser(Request request) {
        try {
            return routes.authenticateRequest(request).userId();
        } catch (MatrixException e) {
            if (PUBLIC_ENDPOINTS.contains(getSegment(request, ENDPOINT_INDEX))) {
                return ANONYMOUS_USER_ID;
            }
            throw e;
        }
    }

    /** Returns null also for an alias, and for a malformed ID, which the handler refuses. */
    private static @Nullable RoomId findRoomId(Request request) {
        String text = request.findPathParameter("roomId");
        try {
            return text == null ? null : RoomId.parse(text);
        } catch (MalformedDataException e) {
            return null;
        }
    }

    private static boolean isIndependent(Request request) {
        if (!getSegment(request, API_INDEX).equals("client")) {
            return true;
        }
        String endpoint = getSegment(request, ENDPOINT_INDEX);
        return switch (endpoint) {
            // The list of versions.
            case "" -> true;
            // An incremental sync reports each room when that returns.
            case "sync" ->
                !Objects.requireNonNullElse(request.findQueryParameter("since"), "")
                        .isEmpty();
            case "profile" -> request.getMethod().equals("GET");
            case "media" -> getSegment(request, ENDPOINT_INDEX + 1).equals("config");
            default -> INDEPENDENT_ENDPOINTS.contains(endpoint);
        };
    }

    /** Returns an empty string if the path has no segment at {@code index}. */
    private static String getSegment(Request request, int index) {
        String[] segments = request.getRawPath().split("/", -1);
        return index < segments.length ? segments[index] : "";
    }
}
