package org.dunmore.weft.server.client.room;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Queries by which the server of a user outside a room asks a member's server to write an event for that user. A refusal is
 * the same as for an unknown room. A server that would comply, but has no member with the right, refers to those that have.
 */
final class MemberQueries {
    static final String REFERRALS = "servers";
    /** The property of a final refusal that names its cause, for a user who may know of the room. */
    static final String ERROR = "error";

    private static final int MAX_ERROR_LENGTH = 500;
    private static final int MAX_ASKED_SERVERS = 8;
    private static final int MAX_REFERRALS = 4;
    private static final int MAX_RUNNING_HANDLERS = 256;

    /** {@code serverName} gave the answer {@code fields}. It has {@link #REFERRALS} if none of those servers complied. */
    record Answer(String serverName, JsonFields fields) {
        boolean isReferral() {
            return fields.object().has(REFERRALS);
        }
    }

    private final ServerContext context;
    private final RemoteQueries queries;
    private final Map<ObjectNode, CompletableFuture<ObjectNode>> resultsByQuery = new LruMap<>(MAX_RUNNING_HANDLERS);

    MemberQueries(ServerContext context, RemoteQueries queries) {
        this.context = context;
        this.queries = queries;
    }

    /** {@code handler} gets a followed room that the query's {@code user_id} could reach, once this server may write in it. */
    void addHandler(
            String type, RoomAccess rooms, BiFunction<Room, JsonFields, CompletableFuture<ObjectNode>> handler) {
        queries.addHandler(type, query -> {
            CompletableFuture<ObjectNode> result = resultsByQuery.remove(query.object());
            if (result == null) {
                result = startHandler(rooms, query, handler);
            }
            if (!result.isDone()) {
                resultsByQuery.put(query.object(), result);
                throw RemoteQueries.createPendingError();
            }
            if (result.isCompletedExceptionally()) {
                throw ClientErrors.mapException(result.exceptionNow()) instanceof MatrixException error
                        ? error
                        : new CompletionException(result.exceptionNow());
            }
            context.gateway().syncBeforeResponse();
            return result.resultNow();
        });
    }

    private CompletableFuture<ObjectNode> startHandler(
            RoomAccess rooms, JsonFields query, BiFunction<Room, JsonFields, CompletableFuture<ObjectNode>> handler) {
        RoomId roomId = AllowedRooms.findRoomId(query.getString("room_id"));
        String origin = query.getString("origin");
        if (roomId == null
                || !Identifiers.isUserOfServer(
                        JsonFields.requireUserId("user_id", query.getString("user_id")), origin)) {
            throw createRefusal();
        }
        if (!context.gateway().getRecovery().isReady(null)
                || !context.commitGate().isStorageAvailable()) {
            throw ClientErrors.createCatchingUpError("rooms", "retry later");
        }
        Room room = AllowedRooms.findFollowedRoom(context, roomId);
        if (room == null || !(room.getServers().isFederated() || origin.equals(context.serverName()))) {
            throw createRefusal();
        }
        return rooms.prepareRoom(roomId).thenCompose(prepared -> handler.apply(prepared, query));
    }

    static MatrixException createRefusal() {
        return MatrixException.createNotFoundError("the room is unknown, or does not admit the user");
    }

    /** Completes with the result of {@code writer} for the highest local member with {@code level}, or else with referrals. */
    CompletableFuture<ObjectNode> writeOrRefer(
            Room room,
            long level,
            Predicate<String> serverFilter,
            Function<String, CompletableFuture<ObjectNode>> writer) {
        List<String> memberIds = RoomAccess.streamMembers(room, level).toList();
        Optional<String> localId = memberIds.stream()
                .filter(userId -> Identifiers.isUserOfServer(userId, context.serverName()))
                .findFirst();
        if (localId.isPresent()) {
            return writer.apply(localId.get());
        }
        Set<String> unreachableNames =
                context.gateway().getRoomStatus(room.getId()).unreachableSince().keySet();
        ObjectNode answer = JsonFields.createObject();
        memberIds.stream()
                .map(Identifiers::getServerName)
                .distinct()
                .filter(serverFilter)
                .sorted(Comparator.comparing(unreachableNames::contains))
                .limit(MAX_REFERRALS)
                .forEach(answer.putArray(REFERRALS)::add);
        return CompletableFuture.completedFuture(answer);
    }

    /**
     * Asks one server after another, reachable ones first, until one complies. Otherwise it completes with a referral if
     * there was one, and fails as unreachable if a server did not answer, and as forbidden if all refused.
     */
    CompletableFuture<Answer> askServers(String type, ObjectNode arguments, List<String> serverNames) {
        Search search = new Search(type, arguments);
        search.addServers(serverNames);
        return search.askNextServer();
    }

    /** Appends connected servers, as a join does: a request may name none, or only those beyond a split. */
    List<String> selectServers(List<String> namedServers) {
        Stream<String> connectedNames = context.gateway().getPeerStatuses().stream()
                .filter(PeerStatus::connected)
                .map(PeerStatus::name);
        return Stream.concat(namedServers.stream(), connectedNames.limit(MAX_ASKED_SERVERS))
                .distinct()
                .toList();
    }

    private final class Search {
        private final String type;
        private final ObjectNode arguments;
        private final Set<String> knownNames = new HashSet<>();
        private final ArrayDeque<String> queue = new ArrayDeque<>();
        private CompletableFuture<Answer> fallback;
        private int askedCount;

        Search(String type, ObjectNode arguments) {
            this.type = type;
            this.arguments = arguments;
            fallback = createFailure(RemoteFailureException.Reason.FORBIDDEN, "no server of room %s admits the user");
        }

        void addServers(List<String> serverNames) {
            serverNames.reversed().stream()
                    .filter(name -> Identifiers.isServerName(name) && knownNames.add(name))
                    .forEach(name -> {
                        if (queries.isUnreachable(name)) {
                            queue.addLast(name);
                        } else {
                            queue.addFirst(name);
                        }
                    });
        }

        CompletableFuture<Answer> askNextServer() {
            String serverName = askedCount++ < MAX_ASKED_SERVERS ? queue.poll() : null;
            if (serverName == null) {
                return fallback;
            }
            CompletableFuture<JsonFields> query = queries.limitWaitInSplit(serverName, sendQuery(serverName));
            return query.handle((_, failure) -> failure).thenCompose(failure -> {
                if (failure == null) {
                    return handleAnswer(new Answer(serverName, query.resultNow()));
                }
                recordFailure(failure);
                return askNextServer();
            });
        }

        private CompletableFuture<Answer> handleAnswer(Answer answer) {
            String error = answer.fields.object().path(ERROR).stringValue(null);
            if (error != null) {
                throw MatrixException.createForbiddenError(
                        error.length() <= MAX_ERROR_LENGTH ? error : answer.serverName + " has refused the user");
            }
            fallback = CompletableFuture.completedFuture(answer);
            if (!answer.isReferral()) {
                return fallback;
            }
            addServers(answer.fields.getStrings(REFERRALS).stream()
                    .limit(MAX_REFERRALS)
                    .toList());
            return askNextServer();
        }

        private CompletableFuture<JsonFields> sendQuery(String serverName) {
            return CompletableFuture.completedFuture(arguments.deepCopy())
                    .thenCompose(copy ->
                            queries.sendQuery(copy.get("user_id").stringValue(), serverName, type, copy, fields -> {
                                var _ = fields.getStrings(REFERRALS);
                                return fields;
                            }));
        }

        private void recordFailure(Throwable failure) {
            if (fallback.isCompletedExceptionally() && !ClientErrors.hasErrorCode(failure, "M_NOT_FOUND")) {
                fallback = createFailure(
                        RemoteFailureException.Reason.UNREACHABLE,
                        "no server of room %s that could admit the user is reachable");
            }
        }

        private CompletableFuture<Answer> createFailure(RemoteFailureException.Reason reason, String format) {
            return CompletableFuture.failedFuture(new RemoteFailureException(
                    reason, format.replace("%s", arguments.get("room_id").stringValue())));
        }
    }
}
