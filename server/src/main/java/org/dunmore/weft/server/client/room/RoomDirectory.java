package org.dunmore.weft.server.client.room;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.search.SearchTerms;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The rooms that this server publishes, and access to the directories of other servers. */
public final class RoomDirectory {
    private static final String QUERY_TYPE = "directory";
    private static final int MAX_PAGE_SIZE = 50;

    /** A page ends after this size. With one more entry it is still below a query's limit of 256 KiB. */
    private static final int MAX_PAGE_BYTES = 240 << 10;

    /** With the search term, this stays below the limit of 4 KiB on a query's request. */
    private static final int MAX_ROOM_TYPES_BYTES = 2048;

    private static final List<String> OPTIONAL_PROPERTIES =
            List.of("name", "topic", "canonical_alias", "avatar_url", "room_type");

    private final ServerContext context;
    private final RemoteQueries queries;
    private final PublishedRooms publishedRooms;

    public RoomDirectory(ServerContext context, RemoteQueries queries, Function<Room, RoomView> views) {
        this.context = context;
        this.queries = queries;
        publishedRooms = new PublishedRooms(context, views);
        queries.addHandler(QUERY_TYPE, query -> listLocalRooms(query, true));
    }

    public void addRoutes(SessionRouter routes) {
        routes.addRoute("GET", "/directory/list/room/{roomId}", (request, _) -> {
            boolean isPublished =
                    publishedRooms.isPublishedOrRetry(getRoom(request).getId());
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
                (request, session) -> listRooms(
                        request,
                        session.userId(),
                        request.getQueryInteger("limit", MAX_PAGE_SIZE, MAX_PAGE_SIZE),
                        request.findQueryParameter("since"),
                        JsonFields.createObject()));
        routes.addAsyncRoute("POST", "/publicRooms", (request, session) -> {
            JsonFields body = JsonFields.parseBody(request);
            JsonFields filter = body.getObjectOrEmpty("filter");
            if (body.getBoolean("include_all_networks", false) && body.findString("third_party_instance_id") != null) {
                throw MatrixException.createInvalidParameterError(
                        "third_party_instance_id requires include_all_networks to be false");
            }
            ObjectNode query = JsonFields.createObject()
                    .put("search_term", filter.findString("generic_search_term", PublishedRooms.MAX_TEXT_LENGTH))
                    .put("third_party", body.findString("third_party_instance_id") != null);
            parseRoomTypes(filter).forEach(query.putArray("room_types")::add);
            return listRooms(
                    request, session.userId(), body.getCount("limit", MAX_PAGE_SIZE), body.findString("since"), query);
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

    /** Lists {@code destinationId} in place of {@code roomId}. Returns false if that is not listed. */
    public boolean moveEntry(RoomId roomId, RoomId destinationId) {
        boolean isPublished = publishedRooms.isPublished(roomId);
        if (isPublished) {
            setPublished(roomId, false);
            setPublished(destinationId, true);
        }
        return isPublished;
    }

    boolean isPublished(RoomId roomId) {
        return publishedRooms.isPublished(roomId);
    }

    void setPublished(RoomId roomId, boolean isPublished) {
        publishedRooms.setPublished(roomId, isPublished);
    }

    /** A null element stands for rooms without a type. An empty set selects all rooms. */
    private static Set<@Nullable String> parseRoomTypes(JsonFields filter) {
        Set<@Nullable String> roomTypes = new HashSet<>();
        if (filter.object().hasNonNull("room_types")) {
            JsonNode array = filter.object().get("room_types");
            if (!array.isArray() || !array.valueStream().allMatch(type -> type.isNull() || type.isString())) {
                throw MatrixException.createBadJsonError("room_types must be an array of strings and nulls");
            }
            JsonFields.requireSize("room_types", JsonFields.serializeValue(array), MAX_ROOM_TYPES_BYTES);
            array.forEach(type -> roomTypes.add(type.isNull() ? null : type.stringValue()));
        }
        return roomTypes;
    }

    private CompletableFuture<Response> listRooms(
            Request request, String requesterId, int limit, @Nullable String since, ObjectNode query) {
        if (since != null && !since.matches("[0-9]{0,9}")) {
            throw MatrixException.createInvalidParameterError(
                    "since must be a next_batch or prev_batch of this directory");
        }
        int offset = since == null || since.isEmpty() ? 0 : Integer.parseInt(since);
        int pageSize = limit == 0 ? MAX_PAGE_SIZE : Math.min(limit, MAX_PAGE_SIZE);
        String server = request.findQueryParameter("server");
        String serverName = server == null || server.isEmpty() ? context.serverName() : server;
        query.put("offset", offset).put("limit", pageSize);
        Function<JsonFields, Response> renderer = result -> Response.fromJson(renderPage(result, offset, pageSize));
        return serverName.equals(context.serverName())
                ? publishedRooms
                        .refreshListings(request.getExecutor())
                        .thenApply(_ -> renderer.apply(new JsonFields(listLocalRooms(new JsonFields(query), false))))
                : queries.sendQuery(requesterId, serverName, QUERY_TYPE, query, renderer);
    }

    /** Returns what the directory shows or would show of {@code room}. */
    ObjectNode describeRoom(Room room) {
        return publishedRooms.createListing(room).json();
    }

    /** Returns the known properties of a result of {@link #describeRoom}, which may be from another server. */
    static ObjectNode parseEntry(JsonFields room) {
        ObjectNode entry = JsonFields.createObject()
                .put("room_id", RoomId.parse(room.getString("room_id")).toString())
                .put("num_joined_members", room.getCount("num_joined_members", 0))
                .put("join_rule", room.getString("join_rule"))
                .put("world_readable", room.getBoolean("world_readable", false))
                .put("guest_can_join", false);
        OPTIONAL_PROPERTIES.forEach(name -> entry.put(name, room.findString(name)));
        return entry.removeNulls();
    }

    private static ObjectNode renderPage(JsonFields result, int offset, int pageSize) {
        int totalCount = result.getCount("total", 0);
        ObjectNode page = JsonFields.createObject().put("total_room_count_estimate", totalCount);
        ArrayNode chunk = page.putArray("chunk");
        for (JsonFields room : result.getObjects("rooms")) {
            chunk.add(parseEntry(room));
        }
        if (!chunk.isEmpty() && offset + chunk.size() < totalCount) {
            page.put("next_batch", Integer.toString(offset + chunk.size()));
        }
        return offset > 0 ? page.put("prev_batch", Integer.toString(Math.max(0, offset - pageSize))) : page;
    }

    /** Returns whether anybody may join or read a room. No other room is described to strangers, whoever has published it. */
    static boolean isOpen(String joinRule, boolean isWorldReadable) {
        return joinRule.equals("public") || isWorldReadable;
    }

    private ObjectNode listLocalRooms(JsonFields query, boolean federatedOnly) {
        SearchTerms terms = new SearchTerms(query.getString("search_term", ""));
        Set<@Nullable String> roomTypes = parseRoomTypes(query);
        // No room belongs to a third-party network.
        List<PublishedRooms.Listing> matches = query.getBoolean("third_party", false)
                ? List.of()
                : publishedRooms.selectListings(listing -> (listing.federated() || !federatedOnly)
                        && isOpen(
                                listing.json().get("join_rule").stringValue(),
                                listing.json().get("world_readable").booleanValue())
                        && (terms.getWords().isEmpty() || terms.matchesText(listing.searchText()))
                        && (roomTypes.isEmpty() || roomTypes.contains(listing.roomType())));
        ObjectNode result = JsonFields.createObject().put("total", matches.size());
        ArrayNode rooms = result.putArray("rooms");
        int startIndex = Math.min(query.getCount("offset", 0), matches.size());
        int endIndex =
                Math.min(startIndex + Math.min(query.getCount("limit", MAX_PAGE_SIZE), MAX_PAGE_SIZE), matches.size());
        int byteCount = 0;
        for (int index = startIndex; index < endIndex && byteCount < MAX_PAGE_BYTES; index++) {
            rooms.add(matches.get(index).json());
            byteCount += JsonFields.serializeValue(matches.get(index).json()).length;
        }
        return result;
    }

    private Room getRoom(Request request) {
        Room room = context.rooms().findRoom(RoomAccess.parseRoomId(request));
        if (room == null) {
            throw MatrixException.createNotFoundError("this server does not know the room");
        }
        return room;
    }
}
