package org.dunmore.weft.server.client.room;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The rooms that this server publishes, and access to the directories of other servers. */
public final class RoomDirectory {
    private static final String QUERY_TYPE = "directory";
    /** 50 entries of 3 texts of 255 characters, at 6 bytes a character, stay below a query's limit of 256 KiB. */
    private static final int MAX_PAGE_SIZE = 50;

    private static final int MAX_TEXT_LENGTH = 255;
    private static final List<String> TEXT_PROPERTIES = List.of("name", "topic", "canonical_alias");

    private final ServerContext context;
    private final RemoteQueries queries;
    private final Function<Room, RoomView> views;
    private final JsonTable publishedRooms;

    public RoomDirectory(ServerContext context, RemoteQueries queries, Function<Room, RoomView> views) {
        this.context = context;
        this.views = views;
        this.queries = queries;
        publishedRooms = new JsonTable(context.store(), Table.PUBLISHED_ROOMS);
        queries.addHandler(QUERY_TYPE, this::listLocalRooms);
    }

    public void addRoutes(SessionRouter routes) {
        routes.addRoute("GET", "/directory/list/room/{roomId}", (request, _) -> {
            boolean isPublished =
                    publishedRooms.contains(getRoom(request).getId().toString());
            return Response.fromJson(JsonFields.createObject().put("visibility", isPublished ? "public" : "private"));
        });
        routes.addWriteRoute("PUT", "/directory/list/room/{roomId}", (request, session) -> {
            Room room = getRoom(request);
            if (!Aliases.canManageAddresses(room, session.userId())) {
                throw MatrixException.createForbiddenError("only a moderator of the room can change its visibility");
            }
            setPublished(room.getId(), isPublic(JsonFields.parseBody(request), true));
            return Response.EMPTY_OBJECT;
        });
        routes.addAsyncRoute(
                "GET",
                "/publicRooms",
                (request, _) -> listRooms(
                        request,
                        request.getQueryInteger("limit", MAX_PAGE_SIZE, MAX_PAGE_SIZE),
                        request.findQueryParameter("since"),
                        null));
        routes.addAsyncRoute("POST", "/publicRooms", (request, _) -> {
            JsonFields body = JsonFields.parseBody(request);
            String searchTerm = body.getObjectOrEmpty("filter").findString("generic_search_term", MAX_TEXT_LENGTH);
            return listRooms(request, body.getCount("limit", MAX_PAGE_SIZE), body.findString("since"), searchTerm);
        });
    }

    /** Parses the property {@code visibility}. */
    static boolean isPublic(JsonFields body, boolean defaultValue) {
        return switch (body.getString("visibility", defaultValue ? "public" : "private")) {
            case "public" -> true;
            case "private" -> false;
            default -> throw MatrixException.createInvalidParameterError("visibility must be public or private");
        };
    }

    void setPublished(RoomId roomId, boolean isPublished) {
        if (isPublished) {
            publishedRooms.put(JsonFields.createObject().put("room_id", roomId.toString()), roomId.toString());
        } else {
            publishedRooms.delete(roomId.toString());
        }
    }

    private CompletableFuture<Response> listRooms(
            Request request, int limit, @Nullable String since, @Nullable String searchTerm) {
        if (since != null && !since.matches("[0-9]{0,9}")) {
            throw MatrixException.createInvalidParameterError(
                    "since must be a next_batch or prev_batch of this directory");
        }
        int offset = since == null || since.isEmpty() ? 0 : Integer.parseInt(since);
        int pageSize = limit == 0 ? MAX_PAGE_SIZE : Math.min(limit, MAX_PAGE_SIZE);
        String server = request.findQueryParameter("server");
        return queries.sendQuery(
                server == null || server.isEmpty() ? context.serverName() : server,
                QUERY_TYPE,
                JsonFields.createObject()
                        .put("offset", offset)
                        .put("limit", pageSize)
                        .put("search_term", searchTerm),
                result -> Response.fromJson(renderPage(result, offset, pageSize)));
    }

    private static ObjectNode renderPage(JsonFields result, int offset, int pageSize) {
        int totalCount = result.getCount("total", 0);
        ObjectNode page = JsonFields.createObject().put("total_room_count_estimate", totalCount);
        ArrayNode chunk = page.putArray("chunk");
        for (JsonFields room : result.getObjects("rooms")) {
            ObjectNode entry = chunk.addObject()
                    .put("room_id", RoomId.parse(room.getString("room_id")).toString())
                    .put("num_joined_members", room.getCount("num_joined_members", 0))
                    .put("join_rule", room.getString("join_rule"))
                    .put("world_readable", room.getBoolean("world_readable", false))
                    .put("guest_can_join", false);
            TEXT_PROPERTIES.forEach(name -> entry.put(name, room.findString(name)));
            entry.removeNulls();
        }
        if (offset + pageSize < totalCount) {
            page.put("next_batch", Integer.toString(offset + pageSize));
        }
        return offset > 0 ? page.put("prev_batch", Integer.toString(Math.max(0, offset - pageSize))) : page;
    }

    private ObjectNode listLocalRooms(JsonFields query) {
        String searchTerm = query.getString("search_term", "").toLowerCase(Locale.ROOT);
        List<ObjectNode> matches = publishedRooms.list().stream()
                .map(entry -> context.rooms()
                        .findRoom(RoomId.parse(entry.get("room_id").stringValue())))
                .filter(room -> room != null && room.getServers().isJoined(context.serverName()))
                .map(room -> describeRoom(requireNonNull(room)))
                .filter(room -> TEXT_PROPERTIES.stream()
                        .anyMatch(name -> room.path(name)
                                .stringValue("")
                                .toLowerCase(Locale.ROOT)
                                .contains(searchTerm)))
                .sorted(Comparator.comparingInt(
                        room -> -room.get("num_joined_members").intValue()))
                .toList();
        ObjectNode result = JsonFields.createObject().put("total", matches.size());
        result.putArray("rooms")
                .addAll(matches.stream()
                        .skip(query.getCount("offset", 0))
                        .limit(Math.min(query.getCount("limit", MAX_PAGE_SIZE), MAX_PAGE_SIZE))
                        .toList());
        return result;
    }

    private ObjectNode describeRoom(Room room) {
        int[] joinedCount = {0};
        room.getCurrentState().forEach(event -> joinedCount[0] += event.getMembership() == Membership.JOIN ? 1 : 0);
        return JsonFields.createObject()
                .put("room_id", room.getId().toString())
                .put("num_joined_members", joinedCount[0])
                .put("join_rule", room.getCurrentState().getJoinRule())
                .put("world_readable", RoomAccess.isWorldReadable(room))
                .put("name", findText(room, "m.room.name", "name"))
                .put("topic", findText(room, "m.room.topic", "topic"))
                .put("canonical_alias", findText(room, Aliases.CANONICAL_ALIAS_TYPE, "alias"));
    }

    private @Nullable String findText(Room room, String type, String property) {
        StateEvent event = room.getCurrentState().get(type, "");
        if (event == null) {
            return null;
        }
        RoomView view = views.apply(room);
        ShownEvent shown = view.showContent(event.getPosition(), view.createDependencies());
        String text = shown.redaction() != null
                ? ""
                : Contents.parseContent(shown.body()).path(property).stringValue("");
        if (text.length() > MAX_TEXT_LENGTH) {
            return text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH + 1, -1));
        }
        return text.isEmpty() ? null : text;
    }

    private Room getRoom(Request request) {
        Room room = context.rooms().findRoom(RoomAccess.parseRoomId(request));
        if (room == null) {
            throw MatrixException.createNotFoundError("this server does not know the room");
        }
        return room;
    }
}
