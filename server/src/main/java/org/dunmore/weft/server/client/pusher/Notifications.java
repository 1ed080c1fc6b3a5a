package org.dunmore.weft.server.client.pusher;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.push.PushActions;
import org.dunmore.weft.server.client.push.PushEvent;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.dunmore.weft.server.client.unread.ReadCheck;
import org.dunmore.weft.server.client.upgrade.PendingMoves;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Renders the requests of the Push Gateway API. It reads the event anew, so that no queue holds a redacted text. */
record Notifications(ServerContext context, TimelineServices timeline, Function<Room, MessageIndex> messageIndexes) {
    static final String ID_ONLY_FORMAT = "event_id_only";

    /** ntfy and the platforms' services refuse a message of over 4,096 bytes. */
    private static final int MAX_BYTES_WITH_CONTENT = 3584;

    /** Returns null unless the user is joined to a room that has the event. */
    @Nullable
    ReadCheck createReadCheck(String userId, RoomId roomId, EventId eventId) {
        Room room = context.rooms().findRoom(roomId);
        int position = room == null ? -1 : room.findPosition(eventId);
        return room == null || position < 0 || room.getCurrentState().getMembership(userId) != Membership.JOIN
                ? null
                : new ReadCheck(
                        timeline.userData(),
                        timeline.views().getView(room),
                        messageIndexes.apply(room),
                        userId,
                        position);
    }

    /**
     * Returns null if the event is now redacted or muted, or the user has left. With {@code fetchesContent}, it throws {@link
     * EvictedContentException} while an evicted content is being fetched.
     */
    @Nullable
    ObjectNode renderRequest(Pusher pusher, RoomId roomId, EventId eventId, boolean fetchesContent) {
        PushEvent event =
                findEvent(pusher.userId(), roomId, eventId, fetchesContent ? ShownEvent::body : ShownEvent::localBody);
        // The server accepts such an invite itself, and only then copies the user's rules for the room.
        if (event == null || PendingMoves.isMoveInvite(event.json().path("content"))) {
            return null;
        }
        PushActions actions = timeline.userData()
                .getPushRules(pusher.userId())
                .selectForRoom(roomId)
                .evaluateRules(event, pusher.userId());
        // A stub lacks the text that a rule has matched.
        if (actions.outcome() == PushRules.Outcome.NONE && fetchesContent) {
            return null;
        }
        // Only the client can tell whether an encrypted message is urgent.
        boolean isUrgent = actions.outcome() == PushRules.Outcome.HIGHLIGHT
                || actions.tweaks().has("sound")
                || event.json().get("type").stringValue().equals("m.room.encrypted");
        ObjectNode notification = JsonFields.createObject()
                .put("event_id", eventId.toString())
                .put("room_id", roomId.toString())
                .put("prio", isUrgent ? "high" : "low");
        ObjectNode device = pusher.settings()
                .deepCopy()
                .retain(Pusher.APP_ID, Pusher.PUSH_KEY, "data")
                .set("tweaks", actions.tweaks());
        device.withObjectProperty("data").remove("url");
        notification.putArray("devices").add(device);
        if (!device.get("data").hasNonNull("format")) {
            addDetails(notification, event, pusher.userId());
        }
        return JsonFields.createObject().set("notification", notification);
    }

    private static void addDetails(ObjectNode notification, PushEvent event, String userId) {
        notification.setAll(event.json());
        JsonNode stateKey = notification.remove("state_key");
        if (stateKey != null) {
            notification.put("user_is_target", stateKey.stringValue().equals(userId));
        }
        Map.of("sender_display_name", event.getDisplayName(event.getSender()), "room_name", event.getRoomName())
                .forEach((property, name) -> {
                    if (!name.isEmpty() && name.length() <= Identifiers.MAX_BYTES) {
                        notification.put(property, name);
                    }
                });
        if (JsonFields.serializeValue(notification).length > MAX_BYTES_WITH_CONTENT) {
            notification.remove("content");
        }
    }

    private @Nullable PushEvent findEvent(
            String userId, RoomId roomId, EventId eventId, Function<ShownEvent, EventBody> bodyReader) {
        if (timeline.userData().isInviteWithheld(userId, roomId)) {
            return null;
        }
        Room room = context.rooms().findRoom(roomId);
        int position = room == null ? -1 : room.findPosition(eventId);
        if (room == null || position < 0) {
            return context.gateway().getInvites(userId).stream()
                    .filter(invite -> invite.eventId().equals(eventId))
                    .findAny()
                    .map(invite -> PushEvent.fromInvite(invite.strippedState()))
                    .orElse(null);
        }
        RoomView view = timeline.views().getView(room);
        ReadAccess access = view.getAccess(userId);
        StateEvent member = access.getMemberEvent();
        boolean isDue = (member != null && member.getPosition() == position)
                ? !timeline.userData().isInviteDeclined(userId, room)
                : access.isJoined()
                        && position > Memberships.findUnreadStartPosition(view, requireNonNull(access.findLatestJoin()))
                        && access.canSee(position);
        return isDue ? PushEvent.readEvent(view, position, bodyReader) : null;
    }
}
