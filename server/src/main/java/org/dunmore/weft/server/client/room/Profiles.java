package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.core.serverlog.Conflict;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.EditedFields;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Display names and avatars. A change is copied into the user's member event in each joined room. */
public final class Profiles {
    private static final String QUERY_TYPE = "profile";
    private static final String DISPLAY_NAME = "displayname";
    private static final String AVATAR_URL = "avatar_url";
    private static final List<String> FIELDS = List.of(DISPLAY_NAME, AVATAR_URL);
    private static final int MAX_DISPLAY_NAME_BYTES = 256;
    private static final Pattern MEDIA_URI = Pattern.compile("mxc://[\\w.:\\[\\]-]{1,255}/[\\w-]{1,255}");

    private final ServerContext context;
    private final RoomAccess rooms;
    private final Accounts accounts;
    private final RemoteQueries queries;
    private final ReplicatedTable profiles;
    private final EditedFields edits;
    private final ProfileUpdates updates;
    private final Map<String, Propagation> propagationsByUser = new HashMap<>();

    /** Passes both versions of a profile from the resolver, which must not write to the store, to the listener of the same merge. */
    private final Map<String, List<ObjectNode>> unmergedProfilesByUser = new HashMap<>();

    public Profiles(ServerContext context, RoomAccess rooms, Accounts accounts, RemoteQueries queries) {
        this.context = context;
        this.rooms = rooms;
        this.accounts = accounts;
        this.queries = queries;
        profiles = new ReplicatedTable(context, Table.PROFILES);
        edits = new EditedFields(context, Table.PROFILES);
        context.gateway().getReplicatedStore().setResolver(Table.PROFILES, this::mergeProfiles);
        updates = new ProfileUpdates(context, this::updateMemberEvent);
        rooms.setOwnMembershipListener(updates::recordAuthoredEvent);
        profiles.addReturnListener(key -> propagateMergedProfile(key[0]));
        queries.addHandler(QUERY_TYPE, query -> {
            String userId = query.getString("user_id");
            if (!accounts.hasUser(userId) && !accounts.canBeInvited(userId)) {
                accounts.requireKnownUser(userId);
                throw MatrixException.createNotFoundError("the user does not exist");
            }
            if (accounts.hasUser(userId) && !profiles.containsLocal(userId)) {
                profiles.requireCurrentLists();
            }
            return getLocalProfile(userId);
        });
    }

    private byte @Nullable [] mergeProfiles(Conflict conflict) {
        byte[] preferred = conflict.preferred();
        byte[] other = conflict.other();
        if (preferred == null || other == null || !conflict.authored()) {
            return preferred;
        }
        String userId = AccountRows.getUserId(AccountRows.readOwner(conflict.key()));
        ObjectNode profile = JsonTable.decodeValue(preferred);
        ObjectNode otherProfile = JsonTable.decodeValue(other);
        ObjectNode merged = edits.mergeFields(profile, otherProfile, conflict);
        if (!merged.equals(profile)) {
            unmergedProfilesByUser.put(userId, List.of(profile, otherProfile));
        }
        return JsonFields.serializeValue(merged);
    }

    /** Updates the member events that have a version from before a merge. The others may hold a name for their room. */
    private void propagateMergedProfile(String userId) {
        List<ObjectNode> unmerged = unmergedProfilesByUser.remove(userId);
        if (unmerged != null) {
            updates.recordChange(
                    userId,
                    rooms.listJoinedRooms(userId).stream()
                            .filter(room -> unmerged.stream().anyMatch(profile -> !isOutdated(room, userId, profile)))
                            .toList());
        }
    }

    public void addRoutes(SessionRouter routes) {
        routes.addAsyncRoute(
                "GET",
                "/profile/{userId}",
                (request, session) -> fetchProfile(request, session).thenApply(Response::fromJson));
        routes.addAsyncRoute("GET", "/profile/{userId}/{field}", this::fetchField);
        routes.addAsyncWriteRoute(
                "PUT",
                "/profile/{userId}/{field}",
                (request, session) -> setProfile(
                        routes,
                        request,
                        requireOwnField(request, session),
                        parseProfile(
                                JsonFields.parseBody(request).requireProperty(request.getPathParameter("field")))));
        routes.addAsyncWriteRoute(
                "DELETE",
                "/profile/{userId}/{field}",
                (request, session) ->
                        setProfile(routes, request, requireOwnField(request, session), JsonFields.createObject()));
    }

    /** Returns an empty object unless {@code userId} is a local user with a display name or an avatar. */
    public ObjectNode getLocalProfile(String userId) {
        return Objects.requireNonNullElseGet(profiles.findLocal(userId), JsonFields::createObject);
    }

    /** Stores the {@code profile} of a new account. While rows can return, an empty one is stored too, so that it is not unknown. */
    public void initializeProfile(String userId, ObjectNode profile) {
        if (!profile.isEmpty() || accounts.mayLackUsers()) {
            edits.recordEdits(profile.propertyNames(), userId);
            profiles.put(profile, userId);
        }
    }

    private CompletableFuture<Response> fetchField(Request request, Session session) {
        String field = request.getPathParameter("field");
        return fetchProfile(request, session).thenApply(profile -> {
            if (!profile.has(field)) {
                if (FIELDS.contains(field) && accounts.hasUser(request.getPathParameter("userId"))) {
                    profiles.requireAllRows();
                }
                throw MatrixException.createNotFoundError("the profile has no such field");
            }
            return Response.fromJson(profile.retain(field));
        });
    }

    private CompletableFuture<ObjectNode> fetchProfile(Request request, Session session) {
        String userId = JsonFields.requireUserId("userId", request.getPathParameter("userId"));
        String serverName = Identifiers.getServerName(userId);
        // Element offers a typed user ID for an invite only after this request has ended.
        return queries.limitWaitInSplit(
                serverName,
                queries.sendQuery(
                        session.userId(),
                        serverName,
                        QUERY_TYPE,
                        JsonFields.createObject().put("user_id", userId),
                        Profiles::parseProfile));
    }

    /** Returns {@code session} if the path names a profile field of its user. */
    private static Session requireOwnField(Request request, Session session) {
        SessionRouter.requireOwnUserId(request, session);
        if (!FIELDS.contains(request.getPathParameter("field"))) {
            throw MatrixException.createForbiddenError("the profile fields of this server are " + FIELDS);
        }
        return session;
    }

    /** Takes the field in the path from {@code values}, and updates one room a task. A room that still waits for an earlier change gets only the latest profile. */
    private CompletableFuture<Response> setProfile(
            SessionRouter routes, Request request, Session session, ObjectNode values) {
        String userId = session.userId();
        String field = request.getPathParameter("field");
        ObjectNode profile = getLocalProfile(userId).deepCopy().without(field).setAll(values.retain(field));
        List<Room> joinedRooms = rooms.listJoinedRooms(userId);
        boolean isChanged = !profile.equals(getLocalProfile(userId));
        if (isChanged) {
            routes.admitBulkEvents(session, joinedRooms.size());
            updates.recordChangeForFormerRooms(userId);
        }
        edits.recordEdits(List.of(field), userId);
        profiles.put(profile, userId);
        if (isChanged) {
            return propagateProfile(userId, joinedRooms, request.getExecutor());
        }
        List<Room> outdatedRooms = new ArrayList<>();
        return SlicedLoop.runActions(context, joinedRooms, room -> {
                    if (room.equals(context.rooms().findRoom(room.getId())) && isOutdated(room, userId, profile)) {
                        outdatedRooms.add(room);
                    }
                })
                .thenCompose(_ -> propagateProfile(userId, outdatedRooms, request.getExecutor()));
    }

    private CompletableFuture<Response> propagateProfile(String userId, List<Room> outdatedRooms, Executor executor) {
        updates.recordChange(userId, outdatedRooms);
        if (outdatedRooms.isEmpty()) {
            return CompletableFuture.completedFuture(Response.EMPTY_OBJECT);
        }
        Propagation propagation = propagationsByUser.computeIfAbsent(userId, Propagation::new);
        propagation.addRooms(outdatedRooms, executor);
        return propagation.response;
    }

    private static boolean isOutdated(Room room, String userId, ObjectNode profile) {
        ObjectNode member = RoomAccess.getStateContent(room, EventTypes.MEMBER, userId);
        return FIELDS.stream().anyMatch(field -> !member.path(field).equals(profile.path(field)));
    }

    private void updateMemberEvent(Room room, String userId) {
        ObjectNode profile = getLocalProfile(userId);

        if (RoomAccess.isJoined(room, userId)
                && isOutdated(room, userId, profile)
                && !accounts.isHolderInDoubt(userId)) {
            try {
                rooms.authorEvent(
                        room,
                        userId,
                        EventTypes.MEMBER,
                        userId,
                        JsonFields.createObject()
                                .put("membership", Membership.JOIN.getJsonValue())
                                .setAll(profile));
            } catch (UnauthorizedException _) {
                // The room's join rule permits no join event, so the old name stays in this room.
            }
        }
    }

    public static ObjectNode parseProfile(JsonFields fields) {
        String displayName = fields.findString(DISPLAY_NAME, MAX_DISPLAY_NAME_BYTES);
        String avatarUrl = fields.getString(AVATAR_URL, "");
        ObjectNode profile = JsonFields.createObject();
        if (MEDIA_URI.matcher(avatarUrl).matches()) {
            profile.put(AVATAR_URL, avatarUrl);
        } else if (!avatarUrl.isEmpty()) {
            throw MatrixException.createInvalidParameterError(AVATAR_URL + " must be an mxc URI");
        }
        return displayName == null || displayName.isEmpty() ? profile : profile.put(DISPLAY_NAME, displayName);
    }

    /** The rooms that await a user's current profile. All concurrent changes get their response when none is left. */
    private final class Propagation {
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private final String userId;
        private final Set<Room> pendingRooms = new HashSet<>();
        private @Nullable Throwable firstFailure;

        Propagation(String userId) {
            this.userId = userId;
        }

        void addRooms(List<Room> outdatedRooms, Executor executor) {
            for (Room room : outdatedRooms.stream().filter(pendingRooms::add).toList()) {
                executor.execute(() -> {
                    var _ = CompletableFuture.completedFuture(room.getId())
                            .thenCompose(roomId -> updates.updateMember(userId, roomId))
                            .whenComplete((_, failure) -> finishRoom(room, failure));
                });
            }
        }

        private void finishRoom(Room room, @Nullable Throwable failure) {
            pendingRooms.remove(room);
            firstFailure = firstFailure == null ? failure : firstFailure;
            if (pendingRooms.isEmpty()) {
                propagationsByUser.remove(userId);
                if (firstFailure == null) {
                    response.complete(Response.EMPTY_OBJECT);
                } else {
                    response.completeExceptionally(firstFailure);
                }
            }
        }
    }
}
