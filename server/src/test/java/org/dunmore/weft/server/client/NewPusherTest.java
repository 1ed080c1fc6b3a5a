package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The first event that a new pusher gets. */
class NewPusherTest extends PushGatewayFixture {
    @Test
    void getsNoMentionFromBetweenARejoinAndItsCreation() throws InterruptedException {
        bo.joinRoom(roomId).assertOk();
        setPusher();
        bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        ApiFixture.awaitScheduledTasks(500);
        bo.post("/pushers/set", "{'kind':null,'app_id':'app','pushkey':'key'}").assertOk();
        bo.joinRoom(roomId).assertOk();
        sendMention(amal, "old");
        ApiFixture.awaitScheduledTasks(500);

        setPusher();
        String eventId = sendMention(amal, "new");

        assertThat(pushedEventIds.poll(30, TimeUnit.SECONDS)).isEqualTo(eventId);
    }
}
