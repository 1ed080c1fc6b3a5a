package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Follows one room as a Matrix client does: it applies state, the timeline and redactions in the order received. */
final class SyncClient {
    final List<JsonNode> timeline = new ArrayList<>();
    final Map<String, JsonNode> stateByKey = new TreeMap<>();
    String section = "none";
    String token = "";
    int limitedCount;
    int compressedCount;

    /** Like matrix-js-sdk, which drops a timeline event whose ID it holds, but applies every redaction. */
    boolean ignoresKnownEvents;

    /** Whether the client reads /messages from the {@code prev_batch} of a limited timeline back to its previous token. */
    boolean fillsGaps;

    final List<JsonNode> gapEvents = new ArrayList<>();

    /** The room's part of the last response that had one. */
    JsonNode lastRoom;

    private final Set<JsonNode> knownIds = new HashSet<>();
    private final TestUser user;
    private final RoomId roomId;
    private final String query;

    /** Makes an initial sync with {@code query} appended, and catches up. */
    SyncClient(TestUser user, RoomId roomId, String query) {
        this.user = user;
        this.roomId = roomId;
        this.query = query;
        catchUp();
    }

    SyncClient(TestUser user, RoomId roomId) {
        this(user, roomId, "");
    }

    /** Syncs until a response has nothing for the room, and returns the number of those that had. */
    int catchUp() {
        int responseCount = 0;
        while (syncOnce()) {
            responseCount++;
        }
        return responseCount;
    }

    boolean syncOnce() {
        TestUser.Reply reply = user.get("/sync?since=" + token + query);
        String since = token;
        token = reply.assertOk().get("next_batch").stringValue();
        compressedCount += reply.compressed() ? 1 : 0;
        for (Map.Entry<String, JsonNode> rooms : reply.body().get("rooms").properties()) {
            if (rooms.getValue().has(roomId.toString())) {
                section = rooms.getKey();
                applyRoom(rooms.getValue().get(roomId.toString()));
                if (fillsGaps && lastRoom.at("/timeline/limited").booleanValue(false)) {
                    gapEvents.addAll(user.readPages(
                            roomId, lastRoom.at("/timeline/prev_batch").stringValue(), "dir=b&limit=100&to=" + since));
                }
                return true;
            }
        }
        return false;
    }

    int getUnreadCount() {
        return lastRoom.at("/unread_notifications/notification_count").intValue();
    }

    List<String> getTexts() {
        return TestUser.listTexts(timeline);
    }

    /** Asserts that the client's state is what /state serves, apart from the keys that the server emptied. */
    void assertStateIsCurrent() {
        List<JsonNode> events = stateByKey.values().stream()
                .filter(event -> !event.get("unsigned").has("org.dunmore.weft.synthetic")
                        || event.get("type").stringValue().equals(EventTypes.POWER_LEVELS))
                .toList();
        assertThat(TestUser.listIds(events))
                .containsExactlyInAnyOrderElementsOf(
                        TestUser.listIds(user.get(roomId, "/state").assertOk()));
    }

    private void applyRoom(JsonNode room) {
        lastRoom = room;
        limitedCount += room.at("/timeline/limited").booleanValue(false) ? 1 : 0;
        room.at("/state/events").forEach(this::applyState);
        room.at("/state_after/events").forEach(this::applyState);
        for (JsonNode event : room.at("/timeline/events")) {
            if (!knownIds.add(event.get("event_id")) && ignoresKnownEvents && !event.has("redacts")) {
                continue;
            }
            timeline.add(event);
            if (event.has("state_key") && !room.has("state_after")) {
                applyState(event);
            }
            if (event.has("redacts")) {
                timeline.stream()
                        .filter(target -> target.get("event_id").equals(event.get("redacts")))
                        .forEach(target -> ((ObjectNode) target).putObject("content"));
            }
        }
    }

    private void applyState(JsonNode event) {
        stateByKey.put(
                event.get("type").stringValue() + "/" + event.get("state_key").stringValue(), event);
    }
}
