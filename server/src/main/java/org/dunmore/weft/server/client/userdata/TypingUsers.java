package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RateLimiter;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The local users who are typing in each room. No other server learns of them, so typing costs no link. Only the stream
 * position of each room's last change is stored, so that a restart ends what clients show.
 */
public final class TypingUsers {
    private static final int MAX_TIMEOUT_MILLIS = 60_000;
    private static final int DEFAULT_TIMEOUT_MILLIS = 30_000;
    private static final int MAX_LISTED_USERS = 20;
    private static final int BURST_COUNT = 30;
    private static final long INTERVAL_MILLIS = 500;

    private final ServerContext context;
    private final Counter stream;
    private final Consumer<Room> changeListener;
    private final Map<Room, Long> stampsByRoom = new HashMap<>();
    private final Map<Room, Map<String, Future<?>>> timersByRoom = new HashMap<>();

    public TypingUsers(ServerContext context, Counter stream, Consumer<Room> changeListener) {
        this.context = context;
        this.stream = stream;
        this.changeListener = changeListener;
        context.rooms().addDeletionListener(stampsByRoom::remove);
        context.feed().addStateListener(this::removeFormerMembers);
    }

    /** Ends the typing from before this start. Call it once, when {@code changeListener} can run. */
    public void loadStamps() {
        List<Room> interruptedRooms = new ArrayList<>();
        context.store().scanPrefix(Table.TYPING_STAMPS.createKey(), (key, value) -> {
            Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
            ByteReader reader = new ByteReader(value);
            if (room != null) {
                stampsByRoom.put(room, reader.readVarlong());
                if (reader.readBoolean()) {
                    interruptedRooms.add(room);
                }
            }
            return true;
        });
        interruptedRooms.forEach(this::recordChange);
    }

    public void addRoutes(SessionRouter routes, RoomAccess rooms) {
        RateLimiter limiter =
                new RateLimiter(context, "typing notifications by this user", BURST_COUNT, INTERVAL_MILLIS);
        routes.addRoute("PUT", "/rooms/{roomId}/typing/{userId}", (request, session) -> {
            String userId = SessionRouter.requireOwnUserId(request, session);
            Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), userId);
            JsonFields body = JsonFields.parseBody(request).requireProperty("typing");
            int timeoutMillis = Math.min(body.getCount("timeout", DEFAULT_TIMEOUT_MILLIS), MAX_TIMEOUT_MILLIS);
            ClientErrors.requireStorage(context);
            if (routes.isRateLimited(session)) {
                limiter.acquirePermit(userId);
            }
            setTyping(room, userId, body.getBoolean("typing", false) ? timeoutMillis : 0);
            return Response.EMPTY_OBJECT;
        });
    }

    /** Returns an {@code m.typing} event if the room's list changed after {@code sincePosition}. */
    public byte @Nullable [] renderEvent(Room room, long sincePosition) {
        if (stampsByRoom.getOrDefault(room, 0L) <= sincePosition) {
            return null;
        }
        ObjectNode event = JsonFields.createObject().put("type", "m.typing");
        timersByRoom.getOrDefault(room, Map.of()).keySet().stream()
                .limit(MAX_LISTED_USERS)
                .forEach(event.putObject("content").putArray("user_ids")::add);
        return JsonFields.serializeValue(event);
    }

    private void removeFormerMembers(Room room) {
        for (String userId :
                List.copyOf(timersByRoom.getOrDefault(room, Map.of()).keySet())) {
            if (room.getCurrentState().getMembership(userId) != Membership.JOIN) {
                setTyping(room, userId, 0);
            }
        }
    }

    private void setTyping(Room room, String userId, int timeoutMillis) {
        Map<String, Future<?>> timers = timersByRoom.computeIfAbsent(room, _ -> new LinkedHashMap<>());
        Future<?> oldTimer = timeoutMillis == 0
                ? timers.remove(userId)
                : timers.put(
                        userId,
                        context.eventLoop()
                                .schedule(() -> setTyping(room, userId, 0), timeoutMillis, TimeUnit.MILLISECONDS));
        if (oldTimer != null) {
            oldTimer.cancel(false);
        }
        timersByRoom.remove(room, Map.of());
        if ((oldTimer != null) != (timeoutMillis > 0) && !room.isDeleted()) {
            recordChange(room);
        }
    }

    private void recordChange(Room room) {
        long stamp = stream.incrementAndGet();
        stampsByRoom.put(room, stamp);
        context.store()
                .put(
                        Table.TYPING_STAMPS.createKey(room.getNumber()),
                        new ByteWriter(16)
                                .writeVarint(stamp)
                                .writeBoolean(timersByRoom.containsKey(room))
                                .toByteArray());
        changeListener.accept(room);
    }
}
