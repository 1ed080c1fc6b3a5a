package org.dunmore.weft.server.client.room;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Finds rooms for a request, and authors events in them. */
public final class RoomAccess {
    private final ServerContext context;
    private final Accounts accounts;
    private BiConsumer<Room, StoredEvent> ownMembershipListener = (_, _) -> {};

    public RoomAccess(ServerContext context, Accounts accounts) {
        this.context = context;
        this.accounts = accounts;
    }

    /** Sets the callback for each member event of its own sender that {@link #authorEvent} appends. */
    void setOwnMembershipListener(BiConsumer<Room, StoredEvent> listener) {
        ownMembershipListener = listener;
    }

    /** Passes a new room's first join to that callback, if it has a name that its user has chosen for the room. */
    public void reportInitialJoin(Room room) {
        ownMembershipListener.accept(room, room.getEvent(1));
    }

    public static RoomId parseRoomId(Request request) {
        return request.parsePathParameter("roomId", RoomId::parse);
    }

    /** Returns the room if {@code userId} is joined to it, and otherwise throws {@link MatrixException}. */
    public Room getJoinedRoom(RoomId roomId, String userId) {
        Room room = getRoom(roomId);
        if (!isJoined(room, userId)) {
            throw createNotJoinedError();
        }
        return room;
    }

    /** Like {@link #getJoinedRoom}, but also returns a world-readable room. */
    Room getReadableRoom(RoomId roomId, String userId) {
        Room room = getRoom(roomId);
        return isWorldReadable(room) ? room : getJoinedRoom(roomId, userId);
    }

    public List<Room> listJoinedRooms(String userId) {
        return context.rooms().getRooms().stream()
                .filter(room -> isJoined(room, userId))
                .toList();
    }

    /** Returns the accepted event {@code eventId} of {@code room}, or throws {@link MatrixException}. */
    public static StoredEvent getEvent(Room room, String eventId) {
        return getEvent(room, eventId, event -> !event.isMerge());
    }

    private static StoredEvent getEvent(Room room, String eventId, Predicate<StoredEvent> condition) {
        int position;
        try {
            position = room.findPosition(EventId.parse(eventId));
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError("event ID: " + e.getMessage());
        }
        StoredEvent event = position < 0 ? null : room.getEvent(position);
        if (event == null || !event.isAccepted() || !condition.test(event)) {
            throw createUnknownEventError(eventId);
        }
        return event;
    }

    /** Like {@link #getEvent}, but an event that {@code userId} may not see gives the same error as an unknown one. */
    public static StoredEvent getVisibleEvent(RoomView view, String userId, String eventId) {
        return getTimelineEvent(view, eventId, view.getAccess(userId)::canSee);
    }

    /** Like {@link #getVisibleEvent}, but also returns an expired event, which a client may still show. */
    public static StoredEvent getVisibleOrExpiredEvent(RoomView view, String userId, String eventId) {
        return getTimelineEvent(view, eventId, view.getAccess(userId)::canSeeIgnoringExpiry);
    }

    private static StoredEvent getTimelineEvent(RoomView view, String eventId, IntPredicate positionFilter) {
        return getEvent(
                view.getRoom(),
                eventId,
                event -> (!event.isMerge() || view.findDecline(event) != null)
                        && positionFilter.test(event.getPosition()));
    }

    private static MatrixException createUnknownEventError(String eventId) {
        return MatrixException.createNotFoundError("the room has no event " + eventId + ", or the user may not see it");
    }

    /** Returns the content of a current state event before any redaction, or an empty object. */
    public static ObjectNode getStateContent(Room room, String type, String stateKey) {
        StateEvent event = room.getCurrentState().get(type, stateKey);
        return event == null
                ? JsonFields.createObject()
                : Contents.parseContent(room.getEvent(event.getPosition()).getBody());
    }

    /** Completes with the room when this server may author events in it. */
    public CompletableFuture<Room> prepareRoom(RoomId roomId) {
        return context.gateway().prepareClientSend(roomId).thenApply(_ -> getRoom(roomId));
    }

    /** Like {@link #prepareRoom}, for events without a state key. */
    public CompletableFuture<Room> prepareMessage(RoomId roomId) {
        return context.gateway().prepareMessage(roomId).thenApply(_ -> getRoom(roomId));
    }

    /** Appends an event to a room from {@link #prepareRoom}. */
    public StoredEvent authorEvent(
            Room room, String sender, String type, @Nullable String stateKey, ObjectNode content) {
        boolean isOwnMembership = type.equals(EventTypes.MEMBER) && sender.equals(stateKey);
        if (room.hasEndedMembership(sender) && !(isOwnMembership && isOpenToNonMembers(room, content))) {
            throw createNotJoinedError();
        }
        try {
            StoredEvent event = appendEvent(room, createBody(sender, type, stateKey, content));
            context.gateway().getRecovery().recordAuthoredEvent(room, event);
            if (isOwnMembership) {
                ownMembershipListener.accept(room, event);
            }
            return event;
        } catch (UnauthorizedException e) {
            // The broken rule may describe the room, such as by naming a creator.
            throw isOwnMembership || isJoined(room, sender) ? e : createNotJoinedError();
        }
    }

    StoredEvent appendEvent(Room room, EventBody body) {
        if (room.awaitsOwnEvents()) {
            throw new RemoteFailureException(
                    RemoteFailureException.Reason.UNREACHABLE,
                    "this server's earlier events of room " + room.getId() + " have not returned yet");
        }
        room.getRestrictions().requirePermitted(room, body);
        String banSender = context.gateway().findAdvanceBanSender(room, body.sender());
        boolean isLeaving =
                body.sender().equals(body.stateKey()) && PendingRestrictions.parseMembership(body) == Membership.LEAVE;
        if (banSender != null && !isLeaving) {
            throw new UnauthorizedException(
                    "the user was banned by " + banSender + " in an event that this server is still receiving");
        }
        return accounts.authorMarkedEvent(room, body);
    }

    /** Returns whether a user's own member event with {@code content} needs no right from an earlier membership. */
    private static boolean isOpenToNonMembers(Room room, ObjectNode content) {
        return Membership.parse(content.path("membership").stringValue("")) == Membership.LEAVE
                || room.getCurrentState().getJoinRule().equals("public");
    }

    public static EventBody createBody(String sender, String type, @Nullable String stateKey, ObjectNode content) {
        if (type.isEmpty()) {
            throw MatrixException.createInvalidParameterError("the event type must not be empty");
        }
        byte[] encodedContent = JsonFields.serializeValue(content);
        JsonFields.requireSize("the event's content", encodedContent, EventBody.MAX_CONTENT_BYTES);
        JsonFields.requireSize("the event type", type.getBytes(UTF_8), Identifiers.MAX_BYTES);
        if (stateKey != null) {
            JsonFields.requireSize("the state key", stateKey.getBytes(UTF_8), Identifiers.MAX_BYTES);
        }
        return new EventBody(sender, type, stateKey, encodedContent);
    }

    static boolean isWorldReadable(Room room) {
        return !room.getRestrictions().requiresMembership()
                && getStateContent(room, EventTypes.HISTORY_VISIBILITY, "")
                        .path("history_visibility")
                        .stringValue("")
                        .equals("world_readable");
    }

    public static boolean isJoined(Room room, String userId) {
        return room.getCurrentState().getMembership(userId) == Membership.JOIN && !room.isMemberHidden(userId);
    }

    /** Returns the joined users with at least {@code level}, the highest first. */
    public static Stream<String> streamMembers(Room room, long level) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        Stream<String> candidates = levels.getDefaultUserLevel() < level
                ? levels.listUsersAbove(level - 1).stream()
                : room.getCurrentState().selectEvents(StateCategory.JOIN).stream()
                        .map(StateEvent::getStateKey);
        return candidates
                .filter(userId -> levels.getUserLevel(userId) >= level && isJoined(room, userId))
                .sorted(Comparator.comparingLong((String userId) -> levels.getUserLevel(userId))
                        .reversed());
    }

    private Room getRoom(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        if (room == null) {
            throw createNotJoinedError();
        }
        return room;
    }

    private static MatrixException createNotJoinedError() {
        return MatrixException.createForbiddenError("the user is not joined to the room");
    }
}
