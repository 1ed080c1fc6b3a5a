package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** In the replaced log the read message preceded a concurrent mention. In the new log it follows that mention. */
class SalvagedReceiptTest {
    private final JsonNode counts;

    SalvagedReceiptTest() {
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
        String readId = sender.sendText(roomId, "read").getString("event_id");
        north.pullFrom(south, roomId);
        ObjectNode receipt = JsonFields.createObject()
                .put("user_id", reader.id)
                .put("type", "m.read")
                .putNull("thread_id")
                .put("event_id", readId)
                .put("anchor_id", readId)
                .put("ts", 1)
                .put("position", 1);
        receipt.putArray("log_heads").add(readId);
        ApiFixture.runOnLoop(() -> {
            new JsonTable(north.store, Table.SALVAGED_RECEIPTS).put(receipt, roomId, reader.id, "m.read", "");
            north.restartServer();
        });
        JsonNode room = reader.get("/sync").assertOk().at("/rooms/join").path(roomId);
        assertThat(room.path("ephemeral").toString()).contains(readId);
        counts = room.path("unread_notifications");
    }

    @Test
    void mentionStaysUnread() {
        assertThat(counts.path("highlight_count").asInt()).isEqualTo(1);
    }

    @Test
    void readMessageStaysRead() {
        assertThat(counts.path("notification_count").asInt()).isEqualTo(1);
    }
}
