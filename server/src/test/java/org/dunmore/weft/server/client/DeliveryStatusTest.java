package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.federation.RoomGateway.BatchProgress;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The property {@code delivery} of a room's status. The room has three servers, and ends with four local messages. */
class DeliveryStatusTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User sender = server.registerUser("sender");
    private final String roomId = sender.createRoom("{'preset':'public_chat'}");
    private int lastIndex;

    @BeforeEach
    void fillRoom() {
        for (String name : List.of("b.test", "c.test")) {
            ApiFixture remoteServer = new ApiFixture(name);
            remoteServer.pullFrom(server, roomId);
            remoteServer.registerUser("member").post("/join/" + roomId, "{}").assertOk();
            server.pullFrom(remoteServer, roomId);
        }
        for (int index = 0; index < 4; index++) {
            sender.put("/rooms/" + roomId + "/send/m.room.message/" + index, "{'msgtype':'m.text','body':'text'}")
                    .assertOk();
        }
        lastIndex = getStatus().get("event_count").asInt() - 1;
    }

    @Test
    void rangesFollowTheSlowestServer() {
        server.gateway.batchProgress = (position, name) -> name.equals("b.test") || position < lastIndex - 2
                ? BatchProgress.DELIVERED
                : position < lastIndex ? BatchProgress.AT_HOME : BatchProgress.WAITING;

        assertThat(listRanges())
                .containsExactly(
                        List.of("waiting", lastIndex, lastIndex),
                        List.of("at_home", lastIndex - 2, lastIndex - 1),
                        List.of("delivered", 0, lastIndex - 3));
    }

    @Test
    void nothingIsDeliveredWhileOneServerTakesNoBatches() {
        server.gateway.batchProgress = (position, name) -> name.equals("b.test")
                ? BatchProgress.NONE
                : position < lastIndex ? BatchProgress.DELIVERED : BatchProgress.AT_HOME;

        assertThat(listRanges()).containsExactly(List.of("at_home", lastIndex, lastIndex));
    }

    private List<List<Object>> listRanges() {
        return getStatus()
                .get("delivery")
                .valueStream()
                .map(range -> List.<Object>of(
                        range.get("state").asString(),
                        range.get("first_index").asInt(),
                        range.get("last_index").asInt()))
                .toList();
    }

    private JsonNode getStatus() {
        return sender.get("/_weft/client/v1/rooms/" + roomId + "/status").assertOk();
    }
}
