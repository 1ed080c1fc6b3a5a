package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A peer returns the public receipt of a local user after a data loss. */
class ReturnedReceiptTest {
    @Test
    void receiptCoversItsHeadButNoConcurrentMentionThatPrecedesItInTheLog() {
        ApiFixture north = new ApiFixture("north.test");
        ApiFixture south = new ApiFixture("south.test");
        User reader = north.registerUser("reader");
        User colleague = north.registerUser("colleague");
        User sender = south.registerUser("sender");
        String roomId = reader.createRoom("{'preset':'public_chat'}");
        colleague.joinRoom(roomId).assertOk();
        south.pullFrom(north, roomId);
        sender.joinRoom(roomId).assertOk();
        north.pullFrom(south, roomId);
        colleague
                .put(
                        "/rooms/" + roomId + "/send/m.room.message/1",
                        "{'body':'late','m.mentions':{'user_ids':['" + reader.id + "']}}")
                .assertOk();
        sender.sendText(roomId, "ancestor").assertOk();
        EventId headId = EventId.parse(sender.sendText(roomId, "head").getString("event_id"));
        north.pullFrom(south, roomId);
        ReadReceipt receipt = new ReadReceipt(
                reader.id, 1, 1, List.of(new ReadReceipt.ReadRange(1, true, List.of(headId))), new byte[64]);

        ApiFixture.runOnLoop(() -> north.gateway.deliverReceipt(north.rooms.findRoom(RoomId.parse(roomId)), receipt));
        ApiFixture.awaitScheduledTasks(1);

        JsonNode counts = reader.get("/sync").assertOk().at("/rooms/join/" + roomId + "/unread_notifications");
        assertThat(counts.path("notification_count").asInt()).isEqualTo(1);
        assertThat(counts.path("highlight_count").asInt()).isEqualTo(1);
    }
}
