package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

/** A room with {@code m.federate: false} is described to no other server. */
class UnfederatedRoomTest {
    private static final String CREATION_CONTENT = "'creation_content':{'m.federate':false}";

    private final ApiFixture server = new ApiFixture("a.test");
    private final User amal = server.registerUser("amal");

    @Test
    void directoryListsTheRoomOnlyToLocalUsers() {
        ApiFixture remoteServer = new ApiFixture("b.test");
        remoteServer.gateway.reachablePeers.put("a.test", server.gateway);
        amal.createRoom("{'visibility':'public','name':'Patients'," + CREATION_CONTENT + "}");
        amal.createRoom("{'visibility':'public','name':'Water'}");

        assertThat(amal.get("/publicRooms").assertOk().findValuesAsString("name"))
                .containsExactlyInAnyOrder("Patients", "Water");
        assertThat(remoteServer
                        .registerUser("bo")
                        .get("/publicRooms?server=a.test")
                        .assertOk()
                        .findValuesAsString("name"))
                .containsExactly("Water");
    }

    @Test
    void onlyLocalUsersCanBeInvited() {
        server.registerUser("cy");
        String roomId = amal.createRoom("{'invite':['@cy:a.test']," + CREATION_CONTENT + "}");

        amal.post("/rooms/" + roomId + "/invite", "{'user_id':'@bo:b.test'}").assertError(403, "M_FORBIDDEN");
        amal.put("/rooms/" + roomId + "/state/m.room.member/@bo:b.test", "{'membership':'invite'}")
                .assertError(403, "M_FORBIDDEN");
        amal.post("/createRoom", "{'invite':['@bo:b.test']," + CREATION_CONTENT + "}")
                .assertError(403, "M_FORBIDDEN");
    }
}
