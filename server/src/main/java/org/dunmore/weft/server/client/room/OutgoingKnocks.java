package org.dunmore.weft.server.client.room;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Knock;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.invite.StrippedState;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/**
 * The knocks of local users on rooms that this server is not in. Each is stored and repeated until a member's server answers
 * that it is no longer pending, so it reaches a moderator beyond a split, and a refusal comes back.
 */
public final class OutgoingKnocks {
    private static final int MAX_KNOCKS_PER_USER = 20;
    private static final int MAX_STORED_SERVERS = 8;
    private static final long MIN_REPEAT_MILLIS = 1000;
    private static final long MAX_REPEAT_MILLIS = 600_000;
    private static final long EXPIRY_MILLIS = Duration.ofDays(30).toMillis();
    private static final String WITHDRAWN = "withdrawn";

    private final ServerContext context;
    private final MemberQueries queries;
    private final Consumer<String> changeListener;
    private final ReplicatedTable table;
    /** A copy of the table, because each sync reads it. A repetition ends when its row is no longer here. */
    private final Map<String, Map<RoomId, ObjectNode>> rowsByUser = new HashMap<>();

    /** {@code changeListener} gets the user whose {@link #listKnocks} has changed. */
    OutgoingKnocks(ServerContext context, MemberQueries queries, Consumer<String> changeListener) {
        this.context = context;
        this.queries = queries;
        this.changeListener = changeListener;
        table = new ReplicatedTable(context, Table.KNOCKS);
        table.listLocal().forEach(this::trackRow);
        table.addReturnListener(key -> reloadRow(key[0], RoomId.parse(key[1])));
        context.gateway().addInviteListener(userId -> {
            if (rowsByUser.containsKey(userId)) {
                context.gateway().getInvites(userId).forEach(invite -> removeKnock(userId, invite.roomId()));
            }
        });
    }

    /** Returns the user's pending knocks in the form of invites, whose last event is the knock. */
    public List<RoomGateway.RemoteInvite> listKnocks(String userId) {
        Map<RoomId, ObjectNode> rows = rowsByUser.get(userId);
        return rows == null
                ? List.of()
                : rows.values().stream()
                        .filter(row -> !row.has(WITHDRAWN))
                        .map(OutgoingKnocks::describeKnock)
                        .toList();
    }

    /** Completes once a member's server has confirmed that the room takes knocks, whether or not it could publish this one. */
    CompletableFuture<Void> sendKnock(
            RoomId roomId, String userId, String displayName, String reason, List<String> serverNames) {
        if (!table.containsLocal(userId, roomId.toString())) {
            table.requireCountBelow(MAX_KNOCKS_PER_USER, "pending knocks", userId);
        }
        Knock knock = new Knock(roomId, userId, context.time().getWallMillis(), displayName, reason);
        ObjectNode row =
                JsonFields.createObject().put("room_id", roomId.toString()).put("user_id", userId);
        row.set("content", knock.signContent(context.gateway().getIdentity()));
        return queries.askServers(PublishedKnocks.QUERY_TYPE, row, serverNames).thenAccept(answer -> {
            if (!answer.fields().object().path("pending").booleanValue(false)) {
                throw MatrixException.createForbiddenError("the user is already invited or joined");
            }
            ClientErrors.requireStorage(context);
            row.set("room", RoomDirectory.parseEntry(answer.fields().getObject("room")));
            Stream.concat(Stream.of(answer.serverName()), serverNames.stream())
                    .distinct()
                    .limit(MAX_STORED_SERVERS)
                    .forEach(row.putArray("servers")::add);
            storeRow(row);
        });
    }

    /** Returns false if the user has no such knock. */
    boolean withdrawKnock(String userId, RoomId roomId) {
        ObjectNode row = table.findLocal(userId, roomId.toString());
        if (row != null) {
            storeRow(row.put(WITHDRAWN, true));
        }
        return row != null;
    }

    void removeKnock(String userId, RoomId roomId) {
        if (rowsByUser.getOrDefault(userId, Map.of()).containsKey(roomId)) {
            table.delete(userId, roomId.toString());
            reloadRow(userId, roomId);
        }
    }

    private void storeRow(ObjectNode row) {
        table.put(row, getUserId(row), getRoomId(row).toString());
        reloadRow(getUserId(row), getRoomId(row));
    }

    private void reloadRow(String userId, RoomId roomId) {
        ObjectNode row = table.findLocal(userId, roomId.toString());
        if (row != null) {
            trackRow(row);
        } else {
            rowsByUser.computeIfPresent(
                    userId, (_, rows) -> rows.remove(roomId) != null && rows.isEmpty() ? null : rows);
        }
        changeListener.accept(userId);
    }

    private void trackRow(ObjectNode row) {
        rowsByUser.computeIfAbsent(getUserId(row), _ -> new HashMap<>()).put(getRoomId(row), row);
        scheduleQuery(row, MIN_REPEAT_MILLIS);
    }

    private void scheduleQuery(ObjectNode row, long delayMillis) {
        var _ = context.eventLoop().schedule(() -> repeatQuery(row, delayMillis), delayMillis, TimeUnit.MILLISECONDS);
    }

    private void repeatQuery(ObjectNode row, long delayMillis) {
        if (!isTracked(row)) {
            return;
        }
        ObjectNode arguments = row.deepCopy().retain("room_id", "user_id", "content", WITHDRAWN);
        var _ = queries.askServers(PublishedKnocks.QUERY_TYPE, arguments, new JsonFields(row).getStrings("servers"))
                .whenComplete((answer, failure) -> {
                    boolean hasEnded = failure != null
                            ? ClientErrors.hasErrorCode(failure, "M_FORBIDDEN")
                            : !answer.isReferral()
                                    && !answer.fields().object().path("pending").booleanValue(false);
                    boolean isExpired = context.time().getWallMillis()
                                    - row.at("/content/ts").longValue()
                            > EXPIRY_MILLIS;
                    if ((hasEnded || isExpired)
                            && isTracked(row)
                            && context.commitGate().isStorageAvailable()) {
                        removeKnock(getUserId(row), getRoomId(row));
                    } else {
                        scheduleQuery(row, Math.min(delayMillis * 3 / 2, MAX_REPEAT_MILLIS));
                    }
                });
    }

    @SuppressWarnings("ReferenceEquality") // An equal row that has returned from the server log has a timer of its own.
    private boolean isTracked(ObjectNode row) {
        return rowsByUser.getOrDefault(getUserId(row), Map.of()).get(getRoomId(row)) == row;
    }

    private static RoomGateway.RemoteInvite describeKnock(ObjectNode row) {
        String userId = getUserId(row);
        List<EventBody> bodies = new ArrayList<>();
        SpaceRooms.DESCRIPTION_PROPERTIES.forEach((type, names) -> {
            if (row.get("room").has(names.getValue())) {
                ObjectNode content = JsonFields.createObject()
                        .set(names.getKey(), row.get("room").get(names.getValue()));
                bodies.add(new EventBody(userId, type, "", JsonFields.serializeValue(content)));
            }
        });
        bodies.add(StrippedState.createMemberBody(userId, userId, Membership.KNOCK));
        byte[] hash = Sha256.hash(JsonFields.serializeValue(row.get("content")));
        return new RoomGateway.RemoteInvite(getRoomId(row), EventId.read(new ByteReader(hash)), bodies);
    }

    private static String getUserId(ObjectNode row) {
        return row.get("user_id").stringValue();
    }

    private static RoomId getRoomId(ObjectNode row) {
        return RoomId.parse(row.get("room_id").stringValue());
    }
}
