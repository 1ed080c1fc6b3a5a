package org.dunmore.weft.server.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.AccountState;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.OperatorRooms;
import org.dunmore.weft.server.client.room.Profiles;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The requests for rooms and users that have the paths and properties of Synapse's admin API. {@code weft room} uses them too. */
record SynapseEndpoints(
        ServerContext context, RoomEndpoints rooms, OperatorRooms operator, Accounts accounts, Profiles profiles) {
    private static final int DEFAULT_PAGE_SIZE = 100;

    /** Synapse sorts these from the greatest value, and the other properties from the least. */
    private static final Set<String> DESCENDING_PROPERTIES =
            Set.of("joined_members", "joined_local_members", "state_events", "version");

    CompletableFuture<Response> listRooms(Request request) {
        String property = Objects.requireNonNullElse(request.findQueryParameter("order_by"), "name");
        Comparator<ObjectNode> ascending = Comparator.comparingLong(
                        (ObjectNode room) -> room.path(property).longValue(0))
                .thenComparing(room -> room.path(property).asString(""))
                .thenComparing(room -> room.path("room_id").asString());
        boolean isReversed = "b".equals(request.findQueryParameter("dir")) != DESCENDING_PROPERTIES.contains(property);
        List<ObjectNode> matches = new ArrayList<>();
        return SlicedLoop.runActions(context, context.rooms().getRooms(), room -> {
                    ObjectNode description = room.isDeleted() ? null : describeRoom(room);
                    if (description != null && !description.has(property)) {
                        throw MatrixException.createInvalidParameterError("order_by names no property of a room");
                    }
                    if (description != null
                            && matchesTerm(request, "search_term", description, "name", "canonical_alias", "room_id")) {
                        matches.add(description.remove(List.of("topic", "avatar")));
                    }
                })
                .thenApply(_ -> {
                    matches.sort(isReversed ? ascending.reversed() : ascending);
                    ObjectNode page = JsonFields.createObject()
                            .put("total_rooms", matches.size())
                            .put("offset", request.getQueryInteger("from", 0, matches.size()))
                            .put("complete", !context.gateway().getRecovery().mayLackRooms());
                    int endIndex = fillPage(request, matches, page, "rooms");
                    return Response.fromJson(endIndex < matches.size() ? page.put("next_batch", endIndex) : page);
                });
    }

    Response getRoom(Request request) {
        return Response.fromJson(describeRoom(rooms.findRoom(request)));
    }

    private ObjectNode describeRoom(Room room) {
        ObjectNode listing = operator.describeRoom(room);
        ObjectNode description = JsonFields.createObject();
        Stream.of("room_id", "name", "canonical_alias", "topic", "public", "room_type")
                .forEach(name -> description.set(name, listing.get(name)));
        return description
                .put("avatar", listing.path("avatar_url").stringValue(null))
                .put("joined_members", room.getServers().countJoinedUsers())
                .put("joined_local_members", room.getServers().countJoinedUsers(context.serverName()))
                .put("version", room.getStateGraph().getRoomVersion().getIdentifier())
                .put("creator", room.getEvent(0).getSender())
                .put("federatable", room.getServers().isFederated())
                .put("join_rules", listing.path("join_rule").stringValue())
                .put("encryption", readSetting(room, "m.room.encryption", "algorithm"))
                .put("guest_access", readSetting(room, "m.room.guest_access", "guest_access"))
                .put("history_visibility", readSetting(room, EventTypes.HISTORY_VISIBILITY, "history_visibility"))
                .put("state_events", room.getCurrentState().size())
                .put("event_count", room.getLength())
                .put("blocked", operator.isBlocked(room.getId()));
    }

    private static @Nullable String readSetting(Room room, String type, String property) {
        return RoomAccess.getStateContent(room, type, "").path(property).stringValue(null);
    }

    Response listMembers(Request request) {
        Room room = rooms.findRoom(request);
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        ObjectNode response =
                JsonFields.createObject().put("total", room.getServers().countJoinedUsers());
        RoomAccess.streamMembers(room, Long.MIN_VALUE).forEach(userId -> {
            response.withArrayProperty("members").add(userId);
            if (levels.getUserLevel(userId) != 0) {
                response.withObjectProperty("levels")
                        .put(userId, levels.isCreator(userId) ? null : (Long) levels.getUserLevel(userId));
            }
        });
        response.withArrayProperty("members");
        return Response.fromJson(response);
    }

    CompletableFuture<Response> makeAdministrator(Request request) {
        String userId = JsonFields.requireUserId(
                "user_id", JsonFields.parseBody(request).getString("user_id"));
        return operator.rooms()
                .prepareRoom(rooms.findRoom(request).getId())
                .thenApply(room -> Response.fromJson(Map.of("sender", operator.makeAdministrator(room, userId))));
    }

    CompletableFuture<Response> closeRoom(Request request) {
        JsonFields body = JsonFields.parseOptionalBody(request).requireOnlyProperties("block", "purge", "force_purge");
        boolean blocks = body.getBoolean("block", false);
        boolean purges = body.getBoolean("purge", true);
        return operator.rooms().prepareRoom(rooms.findRoom(request).getId()).thenCompose(room -> {
            ClientErrors.requireCleanupStorage(context);
            if (blocks) {
                operator.setBlocked(room.getId(), true);
            }
            List<String> aliases = operator.deleteAddresses(room);
            return operator.removeLocalUsers(room, purges)
                    .thenApply(userIds -> Response.fromJson(JsonFields.createObject()
                            .putPOJO("kicked_users", userIds)
                            .putPOJO("failed_to_kick_users", List.of())
                            .putPOJO("local_aliases", aliases)
                            .putNull("new_room_id")));
        });
    }

    Response setBlocked(Request request) {
        boolean isBlocked =
                JsonFields.parseBody(request).requireProperty("block").getBoolean("block", false);
        operator.setBlocked(request.parsePathParameter("roomId", RoomId::parse), isBlocked);
        return Response.fromJson(Map.of("block", isBlocked));
    }

    Response listUsers(Request request) {
        if (accounts.mayLackUsers()) {
            throw ClientErrors.createCatchingUpError("accounts", "retry later");
        }
        Set<String> suspendedIds = Set.copyOf(accounts.listUserIds(AccountState.SUSPENDED));
        List<ObjectNode> matches = accounts.listUserIds().stream()
                .filter(userId -> accounts.canBeMember(userId) || request.getQueryBoolean("deactivated"))
                .map(userId -> JsonFields.createObject()
                        .put("name", userId)
                        .put(
                                "displayname",
                                profiles.getLocalProfile(userId)
                                        .path("displayname")
                                        .stringValue(null))
                        .put("admin", false)
                        .put("is_guest", false)
                        .put("deactivated", !accounts.canBeMember(userId))
                        .put("locked", suspendedIds.contains(userId) || accounts.isLocked(userId)))
                .filter(user -> matchesTerm(request, "name", user, "name", "displayname")
                        && matchesTerm(request, "user_id", user, "name"))
                .toList();
        ObjectNode page = JsonFields.createObject().put("total", matches.size());
        int endIndex = fillPage(request, matches, page, "users");
        return Response.fromJson(endIndex < matches.size() ? page.put("next_token", Integer.toString(endIndex)) : page);
    }

    /** Returns whether the query lacks {@code parameterName}, or one of {@code properties} contains its value in any case. */
    private static boolean matchesTerm(Request request, String parameterName, JsonNode item, String... properties) {
        String term = request.findQueryParameter(parameterName);
        return term == null
                || Stream.of(properties)
                        .anyMatch(property -> item.path(property)
                                .stringValue("")
                                .toLowerCase(Locale.ROOT)
                                .contains(term.toLowerCase(Locale.ROOT)));
    }

    /** Sets {@code listName} to the items that {@code from} and {@code limit} select, and returns the index after them. */
    private static int fillPage(Request request, List<ObjectNode> items, ObjectNode page, String listName) {
        int startIndex = request.getQueryInteger("from", 0, items.size());
        int limit = Math.max(1, request.getQueryInteger("limit", DEFAULT_PAGE_SIZE, items.size()));
        int endIndex = Math.min(startIndex + limit, items.size());
        page.putArray(listName).addAll(items.subList(startIndex, endIndex));
        return endIndex;
    }
}
