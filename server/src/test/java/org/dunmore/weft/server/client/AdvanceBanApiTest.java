package org.dunmore.weft.server.client;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

class AdvanceBanApiTest {
    @Test
    void targetOfAnAdvanceBanCanOnlyLeave() {
        ApiFixture server = new ApiFixture("a.test");
        User amal = server.registerUser("amal");
        User bo = server.registerUser("bo");
        String path = "/rooms/" + amal.createRoom("{'preset':'public_chat'}");
        bo.post(path + "/join", "{}").assertOk();

        server.gateway.advanceBanSenders.put(bo.id, "@moderator:b.test");

        bo.put(path + "/send/m.room.message/1", "{'msgtype':'m.text','body':'text'}")
                .assertError(403, "M_FORBIDDEN");
        bo.post(path + "/invite", "{'user_id':'@guest:b.test'}").assertError(403, "M_FORBIDDEN");
        amal.put(path + "/send/m.room.message/1", "{'msgtype':'m.text','body':'text'}")
                .assertOk();
        bo.post(path + "/leave", "{}").assertOk();
    }
}
