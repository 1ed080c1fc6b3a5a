package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

/** A restored server that no replica has answered must not report lost data as absent. */
class LostUserDataTest {
    private final ApiFixture lost = new ApiFixture("a.test");
    private final User amal = lost.registerUser("amal");
    private final MemoryStore backup = lost.copyStore();

    @Test
    void lostAccountDataIsNotReportedAsAbsent() {
        String path = "/user/" + amal.id + "/account_data/org.example.settings";
        amal.put(path, "{'theme':'dark'}").assertOk();

        assertThat(restoreBackup().get(path).status()).isIn(200, 503);
    }

    private User restoreBackup() {
        ApiFixture restored = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(lost, backup)))
                .join();
        ApiFixture.runOnLoop(() -> restored.gateway.mayLackRows = true);
        return restored.new User(amal.id, amal.accessToken);
    }
}
