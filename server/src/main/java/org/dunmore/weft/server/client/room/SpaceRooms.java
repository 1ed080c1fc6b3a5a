package org.dunmore.weft.server.client.room;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.upgrade.UpgradeLinks;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ContainerNode;
import tools.jackson.databind.node.ObjectNode;

/** Describes the rooms of a space: from this server's copy if it has a member, and otherwise by a query to another server. */
public final class SpaceRooms {
    /** With their IDs, a query stays below its limit of 4 KiB. */
    static final int MAX_QUERY_ROOMS = 64;

    static final String CHILDREN = "children_state";

    private static final String QUERY_TYPE = "space_rooms";
    private static final String CHILD_TYPE = "m.space.child";
    private static final String ALLOWED_IDS = "allowed_room_ids";
    /** In the answer to a query, the asking server's users who are banned from a restricted room. Clients never get it. */
    private static final String BANNED_IDS = "banned_user_ids";

    private static final int MAX_BANNED_USERS = 256;
    private static final int MAX_RESTRICTED_ROOMS = 512;
    private static final int MAX_CHILDREN = 256;
    private static final int MAX_CHILD_EVENTS = 2048;
    private static final int MAX_CHILD_BYTES = 512;
    private static final int MAX_ANSWER_BYTES = 248 << 10;
    private static final int MAX_CACHE_BYTES = 1 << 20;
    private static final Duration CACHE_DURATION = Duration.ofMinutes(1);
    private static final Pattern ORDER_SYNTAX = Pattern.compile("[ -~]{1,50}");

    /** Sorts after every valid {@code order}. */
    private static final String NO_ORDER = "\u007f";

    private static final Comparator<ObjectNode> CHILD_ORDER = Comparator.comparing(SpaceRooms::getOrder)
            .thenComparingLong(child -> child.get("origin_server_ts").longValue())
            .thenComparing(child -> child.get("state_key").stringValue());

    /** By event type, a property of the content and its name in a description. */
    static final Map<String, Map.Entry<String, String>> DESCRIPTION_PROPERTIES = Map.of(
            EventTypes.CREATE,
            Map.entry("type", "room_type"),
            EventTypes.JOIN_RULES,
            Map.entry("join_rule", "join_rule"),
            "m.room.name",
            Map.entry("name", "name"),
            "m.room.topic",
            Map.entry("topic", "topic"),
            "m.room.avatar",
            Map.entry("url", "avatar_url"),
            Aliases.CANONICAL_ALIAS_TYPE,
            Map.entry("alias", "canonical_alias"));

    private final ServerContext context;
    private final RemoteQueries queries;
    private final RoomDirectory directory;
    private final Map<RoomId, Restriction> restrictionsByRoom = new LruMap<>(MAX_RESTRICTED_ROOMS);
    private final Function<Room, RoomView> views;
    private final UpgradeLinks links;

    /** Holds failures as empty answers, so that the pages of one hierarchy ask each server once. */
    private final AsyncCache<Query, List<ObjectNode>> answers;

    private record Restriction(String serverName, List<RoomId> allowedIds) {}

    record Query(String serverName, List<RoomId> roomIds) {}

    public SpaceRooms(
            ServerContext context, RemoteQueries queries, RoomDirectory directory, Function<Room, RoomView> views) {
        this.context = context;
        this.queries = queries;
        this.directory = directory;
        this.views = views;
        links = new UpgradeLinks(context, views);
        answers = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(() -> TimeUnit.MILLISECONDS.toNanos(context.time().getMonotonicMillis()))
                .expireAfterWrite(CACHE_DURATION)
                .maximumWeight(MAX_CACHE_BYTES)
                .weigher((Query query, List<ObjectNode> rooms) ->
                        query.toString().length() + rooms.toString().length())
                .buildAsync();
        queries.addHandler(QUERY_TYPE, this::answerQuery);
    }

    /** Returns the room if this server has a joined member, and so its current state. */
    @Nullable
    Room findFollowedRoom(RoomId roomId) {
        return AllowedRooms.findFollowedRoom(context, roomId);
    }

    /** Returns the server that has last described the room as restricted to a space that the user is in, or null. */
    @Nullable
    String findRestrictedRoomServer(RoomId roomId, String userId) {
        Restriction restriction = restrictionsByRoom.get(roomId);
        return restriction != null && isAllowed(restriction.allowedIds, userId) ? restriction.serverName : null;
    }

    /** Returns null unless the user is joined or invited, or is not banned and may join, read or knock. */
    @Nullable
    ObjectNode describeForUser(Room room, String userId) {
        Membership membership = room.isMemberHidden(userId)
                ? Membership.LEAVE
                : room.getCurrentState().getMembership(userId);
        return membership == Membership.JOIN
                        || (membership == Membership.INVITE
                                && !context.gateway().isInviteWithdrawn(userId, room.getId()))
                        || (membership != Membership.BAN
                                && (isOpen(room) || isAllowed(AllowedRooms.listRoomIds(room), userId)))
                ? describeRoom(room)
                : null;
    }

    /** Describes the rooms among {@code roomIds} to which another server has invited the user. An invite names no children. */
    Stream<ObjectNode> describeInvites(String userId, Set<RoomId> roomIds) {
        return context.gateway().getInvites(userId).stream()
                .filter(invite -> roomIds.contains(invite.roomId()))
                .map(invite -> {
                    ObjectNode description = JsonFields.createObject()
                            .put("room_id", invite.roomId().toString())
                            .put("join_rule", "invite");
                    for (EventBody body : invite.strippedState()) {
                        Map.Entry<String, String> names = DESCRIPTION_PROPERTIES.get(body.type());
                        JsonNode value = names == null
                                ? null
                                : Contents.parseContent(body).get(names.getKey());
                        if (names != null && value != null && value.isString()) {
                            description.set(names.getValue(), value);
                        }
                    }
                    return parseRoom(new JsonFields(description));
                });
    }

    boolean isOtherServer(String serverName) {
        return Identifiers.isServerName(serverName) && !serverName.equals(context.serverName());
    }

    /** Completes with the rooms that the server knows and the user may preview, or with none if it does not answer. */
    CompletableFuture<List<ObjectNode>> fetchRooms(Query query, String userId) {
        return queryServer(query, userId)
                .thenApply(rooms -> rooms.stream()
                        .filter(room -> admitDescription(new JsonFields(room), query.serverName, userId))
                        .map(room -> room.deepCopy().without(BANNED_IDS))
                        .toList());
    }

    /** The answer is the same for all users of this server, so it has the restricted rooms of any of them. */
    private boolean admitDescription(JsonFields room, String serverName, String userId) {
        List<RoomId> allowedIds =
                room.getStrings(ALLOWED_IDS).stream().map(RoomId::parse).toList();
        if (!allowedIds.isEmpty()) {
            restrictionsByRoom.put(RoomId.parse(room.getString("room_id")), new Restriction(serverName, allowedIds));
        }
        return !room.getString("join_rule").equals("restricted")
                || room.getBoolean("world_readable", false)
                || (isAllowed(allowedIds, userId)
                        && !room.getStrings(BANNED_IDS).contains(userId));
    }

    private boolean isAllowed(List<RoomId> allowedIds, String userId) {
        return findAllowedRoom(allowedIds, space -> RoomAccess.isJoined(space, userId)) != null;
    }

    /** An upgraded room counts as its newest replacement, because a kick or a leave there is not repeated in the old room. */
    @Nullable
    Room findAllowedRoom(List<RoomId> allowedIds, Predicate<Room> condition) {
        return AllowedRooms.findRoom(
                context, allowedIds.stream().map(links::findNewestId).toList(), condition);
    }

    private CompletableFuture<List<ObjectNode>> queryServer(Query query, String requesterId) {
        return answers.get(query, (_, _) -> {
            ObjectNode arguments = JsonFields.createObject().put("restricted", true);
            query.roomIds.stream().map(RoomId::toString).forEach(arguments.putArray("room_ids")::add);
            CompletableFuture<List<ObjectNode>> rooms = queries.sendQuery(
                    requesterId,
                    query.serverName,
                    QUERY_TYPE,
                    arguments,
                    answer -> answer.getObjects("rooms").stream()
                            .filter(room -> query.roomIds.contains(RoomId.parse(room.getString("room_id"))))
                            .map(room -> addBannedIds(parseRoom(room), room.getStrings(BANNED_IDS)))
                            .toList());
            return queries.limitWaitInSplit(query.serverName, rooms).exceptionally(_ -> List.of());
        });
    }

    private ObjectNode answerQuery(JsonFields query) {
        ObjectNode answer = JsonFields.createObject();
        ArrayNode rooms = answer.putArray("rooms");
        int byteCount = 0;
        for (String text : query.getStrings("room_ids").stream()
                .distinct()
                .limit(MAX_QUERY_ROOMS)
                .toList()) {
            RoomId roomId = AllowedRooms.findRoomId(text);
            Room room = roomId == null ? null : findFollowedRoom(roomId);
            if (room != null
                    && (isOpen(room) || admitsOrigin(room, query))
                    && room.getServers().isFederated()) {
                List<String> bannedIds = isOpen(room) ? List.of() : listBannedIds(room, query.getString("origin"));
                if (bannedIds.size() > MAX_BANNED_USERS) {
                    continue;
                }
                ObjectNode description = addBannedIds(describeRoom(room), bannedIds);
                byteCount += JsonFields.serializeValue(description).length;
                if (byteCount > MAX_ANSWER_BYTES) {
                    break;
                }
                rooms.add(description);
            }
        }
        return answer;
    }

    private static List<String> listBannedIds(Room room, String serverName) {
        return room.getCurrentState().selectEvents(StateCategory.REMOVAL).stream()
                .filter(event -> event.getMembership() == Membership.BAN)
                .map(StateEvent::getStateKey)
                .filter(userId -> Identifiers.isUserOfServer(userId, serverName))
                .toList();
    }

    private static ObjectNode addBannedIds(ObjectNode description, List<String> userIds) {
        userIds.forEach(userId -> description.withArrayProperty(BANNED_IDS).add(userId));
        return description;
    }

    /** Release 0.5.0 does not set {@code restricted}, and would show the room to all its users. */
    private boolean admitsOrigin(Room room, JsonFields query) {
        String origin = query.getString("origin");
        return query.getBoolean("restricted", false)
                && findAllowedRoom(AllowedRooms.listRoomIds(room), space -> mayEnterSpace(space, origin)) != null;
    }

    /** A client reads the hierarchy at once after its join of the space, which may not have arrived. The answer is cached. */
    private boolean mayEnterSpace(Room space, String serverName) {
        return space.getServers().isJoined(serverName)
                || space.getCurrentState().getJoinRule().equals("public")
                || space.getCurrentState().selectEvents(StateCategory.INVITE).stream()
                        .anyMatch(invite -> Identifiers.isUserOfServer(invite.getStateKey(), serverName)
                                && !Declines.isDeclined(context.store(), invite));
    }

    private static boolean isOpen(Room room) {
        return PublishedKnocks.permitsKnocks(room)
                || RoomDirectory.isOpen(room.getCurrentState().getJoinRule(), RoomAccess.isWorldReadable(room));
    }

    private ObjectNode describeRoom(Room room) {
        ObjectNode description = directory.describeRoom(room);
        AllowedRooms.listRoomIds(room)
                .forEach(roomId -> description
                        .withArrayProperty(ALLOWED_IDS)
                        .add(links.findNewestId(roomId).toString()));
        ArrayNode children = description.putArray(CHILDREN);
        if ("m.space".equals(description.path("room_type").stringValue(""))) {
            RoomView view = views.apply(room);
            room.getCurrentState().selectEvents(StateCategory.OTHER).stream()
                    .filter(event -> event.getType().equals(CHILD_TYPE))
                    .limit(MAX_CHILD_EVENTS)
                    .forEach(event -> {
                        EventBody body = view.showContent(event.getPosition(), view.createDependencies())
                                .getVisibleBody();
                        if (body.content().length <= MAX_CHILD_BYTES) {
                            children.addObject()
                                    .put("state_key", event.getStateKey())
                                    .put("sender", event.getSender())
                                    .put("origin_server_ts", event.getTimestamp())
                                    .set("content", Contents.parseContent(body));
                        }
                    });
        }
        return parseRoom(new JsonFields(description));
    }

    /** Keeps the children that name a room and a server, in the order of the specification. */
    private static ObjectNode parseRoom(JsonFields room) {
        ObjectNode description = RoomDirectory.parseEntry(room);
        room.getStrings(ALLOWED_IDS).stream()
                .limit(AllowedRooms.MAX_COUNT)
                .forEach(text -> description
                        .withArrayProperty(ALLOWED_IDS)
                        .add(RoomId.parse(text).toString()));
        room.getObjects(CHILDREN).stream()
                .filter(child -> AllowedRooms.findRoomId(child.getString("state_key")) != null
                        && child.object().path("content").path("via").path(0).isString())
                .map(child -> JsonFields.createObject()
                        .put("type", CHILD_TYPE)
                        .put("state_key", child.getString("state_key"))
                        .put("sender", child.getString("sender"))
                        .put(
                                "origin_server_ts",
                                child.object().path("origin_server_ts").longValue(0))
                        .set(
                                "content",
                                removeNestedValues(child.getObject("content").object())))
                .sorted(CHILD_ORDER)
                .limit(MAX_CHILDREN)
                .forEach(description.putArray(CHILDREN)::add);
        return description;
    }

    /** A deeply nested value would make the whole answer to a query exceed the depth limit of JSON. */
    private static ObjectNode removeNestedValues(ObjectNode content) {
        content.forEach(value -> {
            if (value instanceof ContainerNode<?> container) {
                container.removeIf(JsonNode::isContainer);
            }
        });
        return content;
    }

    private static String getOrder(ObjectNode child) {
        JsonNode order = child.get("content").path("order");
        return order.isString() && ORDER_SYNTAX.matcher(order.stringValue()).matches() ? order.stringValue() : NO_ORDER;
    }
}
