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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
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
    private static final Map<String, Map.Entry<String, String>> INVITE_PROPERTIES = Map.of(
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
    private final Function<Room, RoomView> views;

    /** Holds failures as empty answers, so that the pages of one hierarchy ask each server once. */
    private final AsyncCache<Query, List<ObjectNode>> answers;

    record Query(String serverName, List<RoomId> roomIds) {}

    public SpaceRooms(
            ServerContext context, RemoteQueries queries, RoomDirectory directory, Function<Room, RoomView> views) {
        this.context = context;
        this.queries = queries;
        this.directory = directory;
        this.views = views;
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
        Room room = context.rooms().findRoom(roomId);
        return room != null && room.getServers().isJoined(context.serverName()) ? room : null;
    }

    /** Returns null unless the user is joined or invited, or the room is open and the user is not banned. */
    @Nullable
    ObjectNode describeForUser(Room room, String userId) {
        Membership membership = room.isMemberHidden(userId)
                ? Membership.LEAVE
                : room.getCurrentState().getMembership(userId);
        return membership == Membership.JOIN
                        || (membership == Membership.INVITE
                                && !context.gateway().isInviteWithdrawn(userId, room.getId()))
                        || (membership != Membership.BAN && isOpen(room))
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
                        Map.Entry<String, String> names = INVITE_PROPERTIES.get(body.type());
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

    /** Completes with the open rooms that the server knows, or with none if it does not answer. */
    CompletableFuture<List<ObjectNode>> fetchRooms(Query query, String requesterId) {
        return answers.get(query, (_, _) -> {
            ObjectNode arguments = JsonFields.createObject();
            query.roomIds.stream().map(RoomId::toString).forEach(arguments.putArray("room_ids")::add);
            return queries.sendQuery(
                            requesterId,
                            query.serverName,
                            QUERY_TYPE,
                            arguments,
                            answer -> answer.getObjects("rooms").stream()
                                    .filter(room -> query.roomIds.contains(RoomId.parse(room.getString("room_id"))))
                                    .map(SpaceRooms::parseRoom)
                                    .toList())
                    .exceptionally(_ -> List.of());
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
            Room room = isRoomId(text) ? findFollowedRoom(RoomId.parse(text)) : null;
            if (room != null && isOpen(room) && room.getServers().isFederated()) {
                ObjectNode description = describeRoom(room);
                byteCount += JsonFields.serializeValue(description).length;
                if (byteCount > MAX_ANSWER_BYTES) {
                    break;
                }
                rooms.add(description);
            }
        }
        return answer;
    }

    private static boolean isOpen(Room room) {
        return RoomDirectory.isOpen(room.getCurrentState().getJoinRule(), RoomAccess.isWorldReadable(room));
    }

    private ObjectNode describeRoom(Room room) {
        ObjectNode description = directory.describeRoom(room);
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
        room.getObjects(CHILDREN).stream()
                .filter(child -> isRoomId(child.getString("state_key"))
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

    private static boolean isRoomId(String text) {
        try {
            return RoomId.parse(text).toString().equals(text);
        } catch (MalformedDataException _) {
            return false;
        }
    }
}
