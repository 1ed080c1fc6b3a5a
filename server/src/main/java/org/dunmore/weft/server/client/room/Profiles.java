package org.dunmore.weft.server.client.room;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Display names. A change is copied into the user's member event in each joined room. */
public final class Profiles {
    private static final String QUERY_TYPE = "profile";
    private static final String DISPLAY_NAME = "displayname";
    private static final int MAX_DISPLAY_NAME_BYTES = 256;

    private final RoomAccess rooms;
    private final RemoteQueries queries;
    private final JsonTable profiles;

    public Profiles(ServerContext context, RoomAccess rooms, Accounts accounts, RemoteQueries queries) {
        this.rooms = rooms;
        this.queries = queries;
        profiles = new JsonTable(context.store(), Table.PROFILES);
        queries.addHandler(QUERY_TYPE, query -> {
            String userId = query.getString("user_id");
            if (!accounts.hasUser(userId)) {
                throw MatrixException.createNotFoundError("the user does not exist");
            }
            return getLocalProfile(userId);
        });
    }

    public void addRoutes(SessionRouter routes) {
        routes.addAsyncRoute(
                "GET",
                "/profile/{userId}",
                (request, _) -> fetchProfile(request).thenApply(Response::fromJson));
        routes.addAsyncRoute(
                "GET",
                "/profile/{userId}/{field}",
                (request, _) -> fetchProfile(request).thenApply(profile -> {
                    if (!profile.has(request.getPathParameter("field"))) {
                        throw MatrixException.createNotFoundError("the profile has no such field");
                    }
                    return Response.fromJson(profile);
                }));
        routes.addAsyncWriteRoute(
                "PUT",
                "/profile/{userId}/{field}",
                (request, session) -> setProfile(
                        requireOwnDisplayName(request, session),
                        parseProfile(JsonFields.parseBody(request).requireProperty(DISPLAY_NAME))));
        routes.addAsyncWriteRoute(
                "DELETE",
                "/profile/{userId}/{field}",
                (request, session) -> setProfile(requireOwnDisplayName(request, session), JsonFields.createObject()));
    }

    /** Returns an empty object unless {@code userId} is a local user with a display name. */
    ObjectNode getLocalProfile(String userId) {
        return Objects.requireNonNullElseGet(profiles.find(userId), JsonFields::createObject);
    }

    private CompletableFuture<ObjectNode> fetchProfile(Request request) {
        String userId = JsonFields.requireUserId("userId", request.getPathParameter("userId"));
        return queries.sendQuery(
                Identifiers.getServerName(userId),
                QUERY_TYPE,
                JsonFields.createObject().put("user_id", userId),
                Profiles::parseProfile);
    }

    /** Returns the user ID if the path names the display name of the session's user. */
    private static String requireOwnDisplayName(Request request, Session session) {
        String userId = SessionRouter.requireOwnUserId(request, session);
        if (!request.getPathParameter("field").equals(DISPLAY_NAME)) {
            throw MatrixException.createForbiddenError("the only profile field of this server is " + DISPLAY_NAME);
        }
        return userId;
    }

    private CompletableFuture<Response> setProfile(String userId, ObjectNode profile) {
        profiles.put(profile, userId);
        return CompletableFuture.allOf(rooms.listJoinedRooms(userId).stream()
                        .map(room -> rooms.prepareRoom(room.getId()).thenRun(() -> updateMemberEvent(room, userId)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> Response.EMPTY_OBJECT);
    }

    private void updateMemberEvent(Room room, String userId) {
        ObjectNode profile = getLocalProfile(userId);
        ObjectNode current = RoomAccess.getStateContent(room, EventTypes.MEMBER, userId);
        if (RoomAccess.isJoined(room, userId) && !current.path(DISPLAY_NAME).equals(profile.path(DISPLAY_NAME))) {
            try {
                rooms.authorEvent(
                        room,
                        userId,
                        EventTypes.MEMBER,
                        userId,
                        current.retain("membership").setAll(profile));
            } catch (UnauthorizedException _) {
                // The room's join rule permits no join event, so the old name stays in this room.
            }
        }
    }

    private static ObjectNode parseProfile(JsonFields fields) {
        String displayName = fields.findString(DISPLAY_NAME, MAX_DISPLAY_NAME_BYTES);
        ObjectNode profile = JsonFields.createObject();
        return displayName == null || displayName.isEmpty() ? profile : profile.put(DISPLAY_NAME, displayName);
    }
}
