package org.dunmore.weft.server.client.push;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** An event, as push rules see it. {@code room} is null for an invite to a room that this server lacks. */
public record PushEvent(ObjectNode json, @Nullable Room room, int frontierBefore, StateReader state) {
    /** The current state of the event's room, after any redaction. */
    @FunctionalInterface
    public interface StateReader {
        @Nullable
        EventBody findBody(String type, String stateKey);
    }

    public static PushEvent fromEvent(RoomView view, StoredEvent event, EventBody body) {
        Room room = view.getRoom();
        return new PushEvent(renderBody(body), room, event.getFrontierBefore(), (type, stateKey) -> {
            StateEvent current = room.getCurrentState().get(type, stateKey);
            return current == null
                    ? null
                    : view.showContent(current.getPosition(), view.createDependencies())
                            .getVisibleBody();
        });
    }

    /** Returns null unless clients get the event at {@code position} unredacted. */
    public static @Nullable PushEvent readEvent(RoomView view, int position) {
        return readEvent(view, position, ShownEvent::localBody);
    }

    /** With {@link ShownEvent#body} as {@code bodyReader}, it fetches an evicted content. */
    public static @Nullable PushEvent readEvent(
            RoomView view, int position, Function<ShownEvent, EventBody> bodyReader) {
        ShownEvent shown = findShownEvent(view, position);
        return shown == null ? null : fromEvent(view, view.getRoom().getEvent(position), bodyReader.apply(shown));
    }

    /** Returns null unless clients get the event at {@code position} unredacted. */
    static @Nullable ShownEvent findShownEvent(RoomView view, int position) {
        StoredEvent event = view.getRoom().getEvent(position);
        ShownEvent shown =
                event.isAccepted() && !event.isMerge() ? view.showEvent(position, view.createDependencies()) : null;
        return shown == null || shown.redaction() != null ? null : shown;
    }

    /** {@code strippedState} ends with the invite. */
    public static PushEvent fromInvite(List<EventBody> strippedState) {
        return new PushEvent(
                renderBody(strippedState.getLast()),
                null,
                StateGraph.EMPTY_FRONTIER,
                (type, stateKey) -> strippedState.stream()
                        .filter(body -> type.equals(body.type()) && stateKey.equals(body.stateKey()))
                        .findFirst()
                        .orElse(null));
    }

    public String getSender() {
        return json.get("sender").stringValue();
    }

    /** Returns an empty string if {@code userId} has no name in the room. */
    public String getDisplayName(String userId) {
        return readState(EventTypes.MEMBER, userId, "displayname");
    }

    /** Returns the name before this event, so that a later change of it moves no highlight. */
    String getDisplayNameAtEvent(String userId) {
        StateEvent member = room == null || frontierBefore == StateGraph.EMPTY_FRONTIER
                ? null
                : room.getStateGraph().getStateEvent(frontierBefore, EventTypes.MEMBER, userId);
        return room == null || member == null ? "" : readDisplayName(room, member);
    }

    static String readDisplayName(Room room, StateEvent member) {
        return Contents.parseContent(room.getEvent(member.getPosition()).getLocalBody())
                .path("displayname")
                .stringValue("");
    }

    static String getLocalpart(String userId) {
        return userId.substring(1, Math.max(1, userId.indexOf(':')));
    }

    String getLowerCaseBody() {
        return json.path("content").path("body").stringValue("").toLowerCase(Locale.ROOT);
    }

    boolean hasMentions() {
        return json.path("content").has("m.mentions");
    }

    public String getRoomName() {
        return readState("m.room.name", "", "name");
    }

    int countMembers() {
        return room == null ? 0 : room.getServers().countJoinedUsers();
    }

    /** Returns whether the sender has the level {@code notifications.room}. */
    boolean mayNotifyRoom() {
        if (room == null) {
            return false;
        }
        StateGraph graph = room.getStateGraph();
        PowerLevels levels = LevelDocument.storesDeltas(room)
                ? room.getState(frontierBefore).getPowerLevels()
                : graph.getPowerLevels(graph.getStateEvent(frontierBefore, EventTypes.POWER_LEVELS, ""));
        return levels.getUserLevel(getSender()) >= levels.getTable().getRoomMentionLevel();
    }

    private String readState(String type, String stateKey, String property) {
        EventBody body = state.findBody(type, stateKey);
        return body == null ? "" : Contents.parseContent(body).path(property).stringValue("");
    }

    private static ObjectNode renderBody(EventBody body) {
        ObjectNode json = JsonFields.createObject().put("type", body.type()).put("sender", body.sender());
        if (body.stateKey() != null) {
            json.put("state_key", body.stateKey());
        }
        return json.set("content", Contents.parseContent(body));
    }
}
