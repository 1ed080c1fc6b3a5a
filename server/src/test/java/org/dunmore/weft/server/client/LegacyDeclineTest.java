package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.junit.jupiter.api.Test;

/** The query with which a server of an earlier release declines an invite to a large room. */
class LegacyDeclineTest {
    private static final String INVITEE_ID = "@invitee:peer.test";

    private final ApiFixture north = new ApiFixture("north.test");
    private final ApiFixture.User owner = north.registerUser("owner");
    private final String roomId = owner.createRoom("{'invite':['" + INVITEE_ID + "']}");
    private final EventId inviteId = getMemberEvent().getId();

    @Test
    void inviterWithdrawsADeclinedInvite() {
        sendQuery("peer.test");

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.LEAVE);
        assertThat(sendQuery("peer.test")).contains(getMemberEvent().getId().toString());
    }

    @Test
    void declineEndsNoLaterInvite() {
        owner.changeMembership(roomId, "kick", INVITEE_ID).assertOk();
        owner.changeMembership(roomId, "invite", INVITEE_ID).assertOk();

        sendQuery("peer.test");

        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.INVITE);
    }

    @Test
    void otherServerCannotDeclineAnInvite() {
        assertThat(sendQuery("other.test")).contains("M_FORBIDDEN");
        assertThat(getMemberEvent().getMembership()).isEqualTo(Membership.INVITE);
    }

    private String sendQuery(String origin) {
        byte[] query = Json.MAPPER.writeValueAsBytes(Map.of(
                "type",
                "decline",
                "confirmed",
                true,
                "room_id",
                roomId,
                "user_id",
                INVITEE_ID,
                "event_id",
                inviteId.toString()));
        StringBuilder answer = new StringBuilder();
        ApiFixture.runOnLoop(() -> answer.append(new String(north.gateway.queryHandler.apply(origin, query), UTF_8)));
        // The withdrawal takes a task of its own.
        ApiFixture.runOnLoop(() -> {});
        return answer.toString();
    }

    private StateEvent getMemberEvent() {
        return north.getRoom(roomId).getCurrentState().get(EventTypes.MEMBER, INVITEE_ID);
    }
}
