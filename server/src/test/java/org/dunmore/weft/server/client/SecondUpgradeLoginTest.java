package org.dunmore.weft.server.client;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** An operator upgrades from data format 6, returns to it with the backup, and upgrades again. */
class SecondUpgradeLoginTest {
    private final ApiFixture server = new ApiFixture("camp.test");

    @Test
    void passwordResetOfTheEarlierReleaseEndsALoginOfTheFirstUpgrade() {
        server.getAnonymousUser()
                .post("/register", "{'username':'nurse','password':'old password','auth':{'type':'m.login.dummy'}}")
                .assertOk();
        MemoryStore backup = convertToFormat6(server);
        ApiFixture firstUpgrade = new ApiFixture(server, backup);
        User phone = firstUpgrade.toUser(firstUpgrade.logIn("nurse", "old password"));
        ApiFixture earlierRelease = new ApiFixture(server, backup);
        ApiFixture.submitToLoop(() -> earlierRelease.api.getAccounts().resetPassword("nurse", "new password"))
                .join();

        ApiFixture secondUpgrade = new ApiFixture(server, convertToFormat6(earlierRelease));
        ApiFixture.runOnLoop(() -> {
            secondUpgrade.addReplacedLog(firstUpgrade.store, secondUpgrade.store);
            LogInbox.mergeRecords(secondUpgrade.gateway.replicatedStore);
        });

        secondUpgrade.new User(phone.id, phone.accessToken)
                .get("/account/whoami")
                .assertError(401, "M_UNKNOWN_TOKEN");
    }

    @Test
    void firstPasswordChangeAfterAnUpgradeKeepsItsOwnLogin() {
        server.getAnonymousUser()
                .post("/register", "{'username':'nurse','password':'old password','auth':{'type':'m.login.dummy'}}")
                .assertOk();
        ApiFixture upgraded = new ApiFixture(server, convertToFormat6(server));
        User phone = upgraded.toUser(upgraded.logIn("nurse", "old password"));

        phone.post(
                        "/account/password",
                        "{'new_password':'new password','auth':{'type':'m.login.password','password':'old password'}}")
                .assertOk();

        phone.get("/account/whoami").assertOk();
    }

    /** Returns a copy of the data without the server log and the accounts' login epochs. */
    private static MemoryStore convertToFormat6(ApiFixture source) {
        MemoryStore copy = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(ApiFixture.removeLog(source.store)))
                .join();
        for (byte[] key : copy.listKeys(Table.ACCOUNTS.createKey())) {
            ObjectNode account = (ObjectNode) Json.MAPPER.readTree(copy.get(key));
            copy.put(key, Json.MAPPER.writeValueAsBytes(account.without("login_epoch")));
        }
        return copy;
    }
}
