package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

/** The pushes of an account that the operator has added while a lost account with its ID can return. */
class WithheldInvitePushTest extends PushGatewayFixture {
    @Test
    void inviteOfALostAccountIsNotPushed() throws InterruptedException {
        ApiFixture.runOnLoop(() -> {
            server.gateway.logVerified = false;
            server.gateway.mayRowsReturn = true;
        });
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("nurse", "password"))
                .join();
        User nurse = server.toUser(server.logIn("nurse", "password"));
        nurse.joinRoom(roomId).assertOk();
        String remoteRoomId = new ApiFixture("hq.test").registerUser("chief").createRoom("{}");
        EventBody invite = new EventBody(
                "@chief:hq.test", EventTypes.MEMBER, nurse.id, "{\"membership\":\"invite\"}".getBytes(UTF_8));
        ApiFixture.runOnLoop(
                () -> server.gateway.addInvite(nurse.id, RoomId.parse(remoteRoomId), EventId.ZERO, invite));

        setPusher(nurse);

        // The first message could overtake the invite.
        for (int index = 0; index < 3; index++) {
            String eventId = sendMention(amal, "message" + index);
            assertThat(pushedEventIds.poll(30, TimeUnit.SECONDS)).isEqualTo(eventId);
        }
    }
}
