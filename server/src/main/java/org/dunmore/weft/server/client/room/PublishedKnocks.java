package org.dunmore.weft.server.client.room;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.Knock;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The knocks of users whose server is not in the room, and so cannot write a member event. A moderator's server publishes
 * each as a state event, which is pending until a member event of its user, such as an invite or a kick, answers it.
 */
public final class PublishedKnocks {
    static final String QUERY_TYPE = "knock";
    private static final String EVENT_TYPE = "org.dunmore.weft.knock";
    private static final String KEY_PREFIX = "user:";
    /** A server can invent users, and each takes a state key for good. Withdrawn knocks count too. */
    private static final int MAX_UNANSWERED_PER_SERVER = 32;
    /** Each costs a signature check when it is listed. */
    private static final int MAX_LISTED_COUNT = 100;

    private static final long WRITE_INTERVAL_MILLIS = 60_000;

    private final ServerContext context;
    private final RoomAccess rooms;
    private final MemberQueries queries;
    private final RoomDirectory directory;
    private final Function<Room, RoomView> views;
    private final RateLimiter writeLimiter;

    PublishedKnocks(
            ServerContext context,
            RoomAccess rooms,
            MemberQueries queries,
            RoomDirectory directory,
            Function<Room, RoomView> views) {
        this.context = context;
        this.rooms = rooms;
        this.queries = queries;
        this.directory = directory;
        this.views = views;
        writeLimiter =
                new RateLimiter(context, "knocks from this server", MAX_UNANSWERED_PER_SERVER, WRITE_INTERVAL_MILLIS);
        queries.addHandler(QUERY_TYPE, rooms, this::answerQuery);
    }

    static boolean permitsKnocks(Room room) {
        String joinRule = room.getCurrentState().getJoinRule();
        return joinRule.equals("knock") || joinRule.equals("knock_restricted");
    }

    /** Returns the oldest pending knocks as member events. */
    public List<ObjectNode> listMemberEvents(Room room) {
        return streamUnanswered(room)
                .filter(event -> readContent(room, event).has("signature"))
                .sorted(Comparator.comparingInt(StateEvent::getPosition))
                .limit(MAX_LISTED_COUNT)
                .map(event -> findMemberEvent(room, getUserId(event)))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the pending knock of {@code userId} as a member event, or null. */
    public @Nullable ObjectNode findMemberEvent(Room room, String userId) {
        StateEvent event = room.getCurrentState().get(EVENT_TYPE, KEY_PREFIX + userId);
        if (event == null || !isUnanswered(room, event) || !views.apply(room).isShownInFull(event.getPosition())) {
            return null;
        }
        Knock knock = verifyKnock(room, userId, readContent(room, event));
        return knock == null
                ? null
                : JsonFields.createObject()
                        .put("type", EventTypes.MEMBER)
                        .put("room_id", room.getId().toString())
                        .put("event_id", event.getId().toString())
                        .put("sender", userId)
                        .put("state_key", userId)
                        .put("origin_server_ts", event.getTimestamp())
                        .set("content", knock.createMemberContent());
    }

    private Stream<StateEvent> streamUnanswered(Room room) {
        return room.getCurrentState().selectEvents(StateCategory.OTHER).stream()
                .filter(event -> event.getType().equals(EVENT_TYPE)
                        && event.getStateKey().startsWith(KEY_PREFIX)
                        && isUnanswered(room, event));
    }

    /** A member event that is concurrent with the knock answers it too. */
    private boolean isUnanswered(Room room, StateEvent knock) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, getUserId(knock));
        return member == null
                || (isOutside(member) && room.getStateGraph().includesEvent(knock.getFrontierBefore(), member));
    }

    private boolean isOutside(StateEvent member) {
        return member.getMembership() == Membership.LEAVE || Declines.isDeclined(context.store(), member);
    }

    /** The same query is repeated for as long as the knock is pending, which also returns it after a data loss. */
    private CompletableFuture<ObjectNode> answerQuery(Room room, JsonFields query) {
        String userId = query.getString("user_id");
        ObjectNode content = query.getObject("content").object().deepCopy();
        content.retain("ts", "displayname", "reason", "signature", "certificate");
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        boolean isWithdrawal = query.getBoolean("withdrawn", false);
        Knock knock = permitsKnocks(room) || isWithdrawal ? verifyKnock(room, userId, content) : null;
        if (knock == null || (member != null && member.getMembership() == Membership.BAN)) {
            throw MemberQueries.createRefusal();
        }
        StateEvent current = room.getCurrentState().get(EVENT_TYPE, KEY_PREFIX + userId);
        boolean isPending = findMemberEvent(room, userId) != null;
        boolean isKnown =
                current != null && readContent(room, current).path("ts").longValue(0) == knock.timestamp();
        if (isWithdrawal ? !isPending : isKnown || (member != null && !isOutside(member))) {
            return CompletableFuture.completedFuture(
                    describeRoom(room, isWithdrawal).put("pending", isPending));
        }
        String serverName = Identifiers.getServerName(userId);
        if ((current == null || !isUnanswered(room, current))
                && streamUnanswered(room)
                                .filter(event -> Identifiers.isUserOfServer(getUserId(event), serverName))
                                .count()
                        >= MAX_UNANSWERED_PER_SERVER) {
            return CompletableFuture.completedFuture(JsonFields.createObject()
                    .put(
                            MemberQueries.ERROR,
                            "the room has " + MAX_UNANSWERED_PER_SERVER + " unanswered knocks from " + serverName));
        }
        long level = room.getCurrentState().getPowerLevels().getRequiredLevel(EVENT_TYPE, true);
        return queries.writeOrRefer(room, level, _ -> true, senderId -> {
                    writeLimiter.acquirePermit(serverName);
                    rooms.authorEvent(
                            room,
                            senderId,
                            EVENT_TYPE,
                            KEY_PREFIX + userId,
                            isWithdrawal ? content.retain("ts") : content);
                    return CompletableFuture.completedFuture(JsonFields.createObject());
                })
                .thenApply(answer -> answer.put("pending", !isWithdrawal).setAll(describeRoom(room, isWithdrawal)));
    }

    private ObjectNode describeRoom(Room room, boolean isWithdrawal) {
        ObjectNode answer = JsonFields.createObject();
        return isWithdrawal ? answer : answer.set("room", directory.describeRoom(room));
    }

    private @Nullable Knock verifyKnock(Room room, String userId, JsonNode content) {
        return Knock.verifyContent(
                room.getId(), userId, content, context.gateway().getTrustRoot());
    }

    private static ObjectNode readContent(Room room, StateEvent event) {
        return Contents.parseContent(room.getEvent(event.getPosition()).getLocalBody());
    }

    private static String getUserId(StateEvent knock) {
        return knock.getStateKey().substring(KEY_PREFIX.length());
    }
}
