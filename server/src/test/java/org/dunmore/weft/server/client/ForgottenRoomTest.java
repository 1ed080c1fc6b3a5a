package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForgottenRoomTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowOfFormat6HidesOnlyTheMembershipsBeforeIt(boolean hasRejoined) {
        ApiFixture server = new ApiFixture("a.test");
        String roomId = server.registerUser("amal").createRoom("{'preset':'public_chat'}");
        User bo = server.registerUser("bo");
        Runnable joinAndLeave = () -> {
            bo.joinRoom(roomId).assertOk();
            bo.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        };
        joinAndLeave.run();
        int roomLength = server.getRoom(roomId).getLength();
        if (hasRejoined) {
            joinAndLeave.run();
        }
        JsonTable table = new JsonTable(server.store, Table.FORGOTTEN_ROOMS);

        ApiFixture.runOnLoop(() -> {
            table.put(JsonFields.createObject().put("room_length", roomLength), bo.id, roomId);
            server.restartServer();
        });

        assertThat(bo.get("/rooms/" + roomId + "/messages?dir=b").status()).isEqualTo(hasRejoined ? 200 : 403);
        assertThat(table.find(bo.id, roomId).propertyNames()).containsExactly("event_id");
    }
}
