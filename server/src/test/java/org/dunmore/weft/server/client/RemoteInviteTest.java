package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An invite to a room that this server does not hold. */
class RemoteInviteTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");
    private final RoomId roomId = new RoomId(new EventId(1, 2, 3, 4));
    private final EventId eventId = new EventId(5, 6, 7, 8);

    @BeforeEach
    void deliverInvite() {
        server.gateway.invitesByUser.put(
                amal.id,
                new ArrayList<>(List.of(new RoomGateway.RemoteInvite(
                        roomId,
                        eventId,
                        List.of(
                                new EventBody("@bo:b.test", "m.room.name", "", "{\"name\":\"Ward\"}".getBytes(UTF_8)),
                                new EventBody(
                                        "@bo:b.test",
                                        "m.room.member",
                                        amal.id,
                                        "{\"membership\":\"invite\"}".getBytes(UTF_8)))))));
    }

    @Test
    void onlyItsInviteeGetsTheEvent() {
        String path = "/rooms/" + roomId + "/event/" + eventId;
        assertThat(amal.get(path).getString("state_key")).isEqualTo(amal.id);
        server.registerUser("cy").get(path).assertError(404, "M_NOT_FOUND");
    }

    @Test
    void hierarchyListsItsRoom() {
        String spaceId = amal.createRoom("{'creation_content':{'type':'m.space'},'name':'Camp'}");
        amal.put("/rooms/" + spaceId + "/state/m.space.child/" + roomId, "{'via':['b.test']}")
                .assertOk();

        assertThat(amal.get("/_matrix/client/v1/rooms/" + spaceId + "/hierarchy")
                        .assertOk()
                        .findValuesAsString("name"))
                .containsExactly("Camp", "Ward");
    }
}
