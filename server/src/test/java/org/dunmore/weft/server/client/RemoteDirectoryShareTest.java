package org.dunmore.weft.server.client;

import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One user's requests for another server's room directory must not fail those of other users. */
@Tag("slow")
class RemoteDirectoryShareTest {
    @Test
    void unansweredRequestsOfOneUserDoNotFailTheRequestOfAnother() {
        ApiFixture server = new ApiFixture("a.test");
        server.gateway.reachablePeers.put("b.test", new ApiFixture("b.test").gateway);
        User amal = server.registerUser("amal");
        User bo = server.registerUser("bo");
        String path = "/publicRooms?server=b.test";
        bo.get(path).assertOk();
        ApiFixture.runOnLoop(() -> server.gateway.hasSilentPeers = true);
        for (int count = 0; count < 40; count++) {
            var _ = amal.startRequest("GET", path, "");
        }
        ApiFixture.awaitScheduledTasks(100);
        ApiFixture.runOnLoop(() -> server.gateway.hasSilentPeers = false);

        bo.get(path).assertOk();
    }
}
