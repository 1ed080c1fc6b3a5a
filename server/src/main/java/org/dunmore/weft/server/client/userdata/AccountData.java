package org.dunmore.weft.server.client.userdata;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Private settings of users, global and for each room, and the room tags that are stored among them. */
public final class AccountData {
    static final String FULLY_READ_TYPE = "m.fully_read";

    private static final String TAG_TYPE = "m.tag";
    private static final String GLOBAL_SCOPE = "";
    private static final int MAX_ENTRIES_PER_USER = 4096;
    private static final int MAX_CONTENT_BYTES = 32 << 10;
    private static final int MAX_CACHED_USERS = 16_384;

    private final JsonTable entries;
    private final Counter stream;
    private final Consumer<String> changeListener;
    /** Lets a sync skip the store if the user changed nothing. */
    private final Map<String, Long> latestPositions = new LruMap<>(MAX_CACHED_USERS);

    /** {@code stream} stamps each change, and {@code changeListener} then receives the user ID. */
    public AccountData(KeyValueStore store, Counter stream, Consumer<String> changeListener) {
        entries = new JsonTable(store, Table.ACCOUNT_DATA);
        this.stream = stream;
        this.changeListener = changeListener;
    }

    public void addRoutes(SessionRouter routes) {
        for (String prefix : List.of("/user/{userId}", "/user/{userId}/rooms/{roomId}")) {
            routes.add("GET", prefix + "/account_data/{type}", this::getEntry);
            routes.addWrite("PUT", prefix + "/account_data/{type}", this::putEntry);
        }
        String tagsPattern = "/user/{userId}/rooms/{roomId}/tags";
        routes.add("GET", tagsPattern, (request, session) -> Response.json(readTags(request, session)));
        routes.addWrite(
                "PUT",
                tagsPattern + "/{tag}",
                (request, session) -> updateTag(
                        request, session, JsonFields.parseBody(request).object()));
        routes.addWrite("DELETE", tagsPattern + "/{tag}", (request, session) -> updateTag(request, session, null));
    }

    /** Returns the events that changed after {@code sincePosition}: the global ones if {@code room} is null. */
    public List<byte[]> renderEvents(String userId, @Nullable Room room, long sincePosition) {
        if (latestPositions.computeIfAbsent(userId, this::readLatestPosition) <= sincePosition) {
            return List.of();
        }
        return entries.list(userId, room == null ? GLOBAL_SCOPE : room.getId().toString()).stream()
                .filter(entry -> getPosition(entry) > sincePosition)
                .map(entry -> JsonFields.serialize(entry.retain("type", "content")))
                .toList();
    }

    void storeEntry(String userId, String scope, String type, ObjectNode content) {
        JsonFields.requireSize("the account data", JsonFields.serialize(content), MAX_CONTENT_BYTES);
        if (!entries.contains(userId, scope, type)) {
            entries.requireCountBelow(MAX_ENTRIES_PER_USER, "account data events for a user", userId);
        }
        long position = stream.incrementAndGet();
        entries.put(
                JsonFields.createObject()
                        .put("position", position)
                        .put("type", type)
                        .set("content", content),
                userId,
                scope,
                type);
        latestPositions.put(userId, position);
        changeListener.accept(userId);
    }

    private Response getEntry(Request request, Session session) {
        ObjectNode entry = entries.find(
                SessionRouter.requireOwnUserId(request, session),
                parseScope(request),
                request.getPathParameter("type"));
        if (entry == null) {
            throw MatrixException.notFound("the user has no account data of this type");
        }
        return Response.json(entry.get("content"));
    }

    private Response putEntry(Request request, Session session) {
        String userId = SessionRouter.requireOwnUserId(request, session);
        String type = JsonFields.requireMaxBytes("type", request.getPathParameter("type"), Identifiers.MAX_BYTES);
        if (type.equals(FULLY_READ_TYPE) || type.equals("m.push_rules")) {
            throw new MatrixException(405, "M_BAD_JSON", "the server controls account data of type " + type);
        }
        storeEntry(
                userId, parseScope(request), type, JsonFields.parseBody(request).object());
        return Response.EMPTY_OBJECT;
    }

    private ObjectNode readTags(Request request, Session session) {
        ObjectNode entry =
                entries.find(SessionRouter.requireOwnUserId(request, session), parseScope(request), TAG_TYPE);
        JsonNode tags = entry != null && entry.get("content").get("tags") instanceof ObjectNode storedTags
                ? storedTags
                : JsonFields.createObject();
        return JsonFields.createObject().set("tags", tags);
    }

    private Response updateTag(Request request, Session session, @Nullable ObjectNode value) {
        String tag = JsonFields.requireMaxBytes("tag", request.getPathParameter("tag"), Identifiers.MAX_BYTES);
        ObjectNode content = readTags(request, session);
        if (value == null) {
            content.withObjectProperty("tags").remove(tag);
        } else {
            content.withObjectProperty("tags").set(tag, value);
        }
        storeEntry(session.userId(), parseScope(request), TAG_TYPE, content);
        return Response.EMPTY_OBJECT;
    }

    private long readLatestPosition(String userId) {
        long[] latestPosition = {0};
        entries.forEach(entry -> latestPosition[0] = Math.max(latestPosition[0], getPosition(entry)), userId);
        return latestPosition[0];
    }

    private static long getPosition(ObjectNode entry) {
        return entry.get("position").longValue();
    }

    private static String parseScope(Request request) {
        return request.findPathParameter("roomId") == null
                ? GLOBAL_SCOPE
                : RoomAccess.parseRoomId(request).toString();
    }
}
