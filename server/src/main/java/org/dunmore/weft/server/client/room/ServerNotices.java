package org.dunmore.weft.server.client.room;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import tools.jackson.databind.node.ObjectNode;

/** Messages from the server to one user, in a room as Matrix's server notices module describes it. */
public final class ServerNotices {
    /** No account can have an upper-case letter in its ID. */
    private static final String SENDER_PREFIX = "@Weft:";

    private static final byte[] ROOM_REQUEST = """
            {"name":"Server notices","creation_content":{"m.federate":false},
            "power_level_content_override":{"events_default":100,"invite":100}}""".getBytes(UTF_8);

    private final ServerContext context;
    private final RoomAccess rooms;
    private final Memberships memberships;
    private final BiConsumer<String, RoomId> roomTagger;
    private final Predicate<String> isRecipient;
    private final ReplicatedTable roomsByUser;
    private final String senderId;

    /** {@code roomTagger} gives a user's new room the tag {@code m.server_notice}. */
    public ServerNotices(
            ServerContext context,
            RoomAccess rooms,
            Memberships memberships,
            Predicate<String> isRecipient,
            BiConsumer<String, RoomId> roomTagger) {
        this.context = context;
        this.rooms = rooms;
        this.memberships = memberships;
        this.isRecipient = isRecipient;
        this.roomTagger = roomTagger;
        roomsByUser = new ReplicatedTable(context, Table.NOTICE_ROOMS);
        senderId = SENDER_PREFIX + context.serverName();
    }

    public CompletableFuture<Void> sendNotice(String userId, ObjectNode content) {
        return sendNotice(userId, content, (_, _) -> {});
    }

    /** Calls {@code sentListener} in the task that stores the notice, unless {@code userId} is no recipient. */
    public CompletableFuture<Void> sendNotice(
            String userId, ObjectNode content, BiConsumer<RoomId, EventId> sentListener) {
        if (!isRecipient.test(userId)) {
            return CompletableFuture.completedFuture(null);
        }
        return rooms.prepareMessage(openRoom(userId).getId())
                .thenAccept(room -> sentListener.accept(
                        room.getId(),
                        rooms.authorEvent(room, senderId, EventTypes.MESSAGE, null, content)
                                .getId()));
    }

    /** A user who has left the room gets a new one. */
    private Room openRoom(String userId) {
        ObjectNode row = roomsByUser.findLocal(userId);
        Room room = row == null
                ? null
                : context.rooms().findRoom(RoomId.parse(row.get("room_id").stringValue()));
        if (room != null && RoomAccess.isJoined(room, userId)) {
            return room;
        }
        ObjectNode request = requireNonNull(Json.parseObject(ROOM_REQUEST));
        request.putArray("invite").add(userId);
        room = CreateRoomEndpoint.storeExemptRoom(
                context,
                memberships,
                RoomPlan.planEvents(
                        senderId,
                        new JsonFields(request),
                        null,
                        _ -> context.config().client().defaultRoomVersion(),
                        memberships));
        memberships.joinRoom(room, userId);
        roomsByUser.put(JsonFields.createObject().put("room_id", room.getId().toString()), userId);
        roomTagger.accept(userId, room.getId());
        return room;
    }
}
