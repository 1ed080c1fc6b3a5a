package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code /hierarchy}: reads a space level by level, so that the queries of a level run together, and lists it depth first. */
public final class SpaceHierarchy {
    private static final int MAX_ROOMS = 512;
    private static final int MAX_DEPTH = 8;
    private static final int MAX_PAGE_SIZE = 50;
    private static final int MAX_QUERIES = 64;
    private static final int MAX_SERVERS_PER_ROOM = 2;
    private static final int MAX_TRAVERSAL_BYTES = 512 << 10;

    private final SpaceRooms rooms;

    public SpaceHierarchy(SpaceRooms rooms) {
        this.rooms = rooms;
    }

    public void addRoutes(SessionRouter routes) {
        routes.getRouter()
                .addAsyncRoute(
                        "GET", "/_matrix/client/v1/rooms/{roomId}/hierarchy", routes.wrapHandler(this::getHierarchy));
    }

    private CompletableFuture<Response> getHierarchy(Request request, Session session) {
        RoomId rootId = RoomAccess.parseRoomId(request);
        int offset = request.getQueryInteger("from", 0, MAX_ROOMS);
        int limit = Math.max(1, request.getQueryInteger("limit", MAX_PAGE_SIZE, MAX_PAGE_SIZE));
        Traversal traversal =
                new Traversal(session.userId(), request.getQueryBoolean("suggested_only"), request.getExecutor());
        return traversal
                .readLevel(Map.of(rootId, List.of()), request.getQueryInteger("max_depth", MAX_DEPTH, MAX_DEPTH))
                .thenApply(_ -> {
                    List<ObjectNode> descriptions = new ArrayList<>();
                    traversal.drainRooms(rootId, descriptions);
                    if (descriptions.isEmpty()) {
                        throw MatrixException.createForbiddenError(
                                "the room is unknown, or the user may not preview it");
                    }
                    ObjectNode page = JsonFields.createObject();
                    descriptions.stream().skip(offset).limit(limit).forEach(page.putArray("rooms")::add);
                    return Response.fromJson(
                            offset + limit < descriptions.size()
                                    ? page.put("next_batch", Integer.toString(offset + limit))
                                    : page);
                });
    }

    private final class Traversal {
        private final String userId;
        private final boolean isSuggestedOnly;
        private final Executor executor;
        private final Set<RoomId> visitedIds = new HashSet<>();
        private final Map<RoomId, ObjectNode> descriptionsById = new HashMap<>();
        private int queryCount;
        private int byteCount;

        Traversal(String userId, boolean isSuggestedOnly, Executor executor) {
            this.userId = userId;
            this.isSuggestedOnly = isSuggestedOnly;
            this.executor = executor;
        }

        CompletableFuture<Void> readLevel(Map<RoomId, List<String>> serversByRoom, int remainingDepth) {
            visitedIds.addAll(serversByRoom.keySet());
            List<CompletableFuture<Void>> reads = new ArrayList<>();
            Map<String, List<RoomId>> roomsByServer = new LinkedHashMap<>();
            serversByRoom.forEach((roomId, servers) -> {
                Room room = rooms.findFollowedRoom(roomId);
                if (room == null) {
                    servers.forEach(server -> roomsByServer
                            .computeIfAbsent(server, _ -> new ArrayList<>())
                            .add(roomId));
                } else {
                    reads.add(CompletableFuture.runAsync(
                            () -> addRoom(room.isDeleted() ? null : rooms.describeForUser(room, userId)), executor));
                }
            });
            roomsByServer.forEach((server, roomIds) -> {
                for (int index = 0;
                        index < roomIds.size() && queryCount < MAX_QUERIES;
                        index += SpaceRooms.MAX_QUERY_ROOMS) {
                    queryCount++;
                    List<RoomId> batch = roomIds.stream()
                            .skip(index)
                            .limit(SpaceRooms.MAX_QUERY_ROOMS)
                            .toList();
                    reads.add(rooms.fetchRooms(new SpaceRooms.Query(server, batch), userId)
                            .thenAccept(answer -> answer.forEach(this::addRoom)));
                }
            });
            return awaitLevel(serversByRoom.keySet(), reads).thenCompose(_ -> {
                rooms.describeInvites(userId, serversByRoom.keySet()).forEach(this::addRoom);
                Map<RoomId, List<String>> nextLevel =
                        remainingDepth == 0 ? Map.of() : listNextLevel(serversByRoom.keySet());
                return nextLevel.isEmpty() ? CompletableFuture.allOf() : readLevel(nextLevel, remainingDepth - 1);
            });
        }

        /** Completes once each of {@code roomIds} is described or all {@code reads} have ended, so that a dead server delays no room that another knows. */
        private CompletableFuture<?> awaitLevel(Set<RoomId> roomIds, List<CompletableFuture<Void>> reads) {
            CompletableFuture<Void> described = new CompletableFuture<>();
            for (CompletableFuture<Void> read : reads) {
                var _ = read.thenRun(() -> {
                    if (descriptionsById.keySet().containsAll(roomIds)) {
                        described.complete(null);
                    }
                });
            }
            return CompletableFuture.anyOf(
                    described, CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)));
        }

        /** Moves each room that was read to {@code result} once, after its first parent. */
        void drainRooms(RoomId roomId, List<ObjectNode> result) {
            ObjectNode description = descriptionsById.remove(roomId);
            if (description != null) {
                result.add(description);
                description
                        .get(SpaceRooms.CHILDREN)
                        .forEach(child ->
                                drainRooms(RoomId.parse(child.get("state_key").stringValue()), result));
            }
        }

        private Map<RoomId, List<String>> listNextLevel(Set<RoomId> parentIds) {
            Map<RoomId, List<String>> serversByRoom = new LinkedHashMap<>();
            parentIds.stream()
                    .map(descriptionsById::get)
                    .filter(Objects::nonNull)
                    .flatMap(parent -> parent.get(SpaceRooms.CHILDREN).valueStream())
                    .forEach(child -> {
                        RoomId childId = RoomId.parse(child.get("state_key").stringValue());
                        if (visitedIds.size() < MAX_ROOMS && visitedIds.add(childId)) {
                            serversByRoom.put(
                                    childId,
                                    child.at("/content/via")
                                            .valueStream()
                                            .filter(JsonNode::isString)
                                            .map(JsonNode::stringValue)
                                            .filter(rooms::isOtherServer)
                                            .distinct()
                                            .limit(MAX_SERVERS_PER_ROOM)
                                            .toList());
                        }
                    });
            return serversByRoom;
        }

        private void addRoom(@Nullable ObjectNode description) {
            if (description != null && byteCount < MAX_TRAVERSAL_BYTES) {
                descriptionsById.computeIfAbsent(
                        RoomId.parse(description.get("room_id").stringValue()), _ -> {
                            ObjectNode copy = description.deepCopy();
                            copy.withArrayProperty(SpaceRooms.CHILDREN)
                                    .removeIf(child -> isSuggestedOnly
                                            && !child.at("/content/suggested").booleanValue(false));
                            byteCount += JsonFields.serializeValue(copy).length;
                            return copy;
                        });
            }
        }
    }
}
