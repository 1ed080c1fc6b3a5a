package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A user's settings are later than the backup, and the restored server's log has not returned. */
@Timeout(120)
class LostSettingsTest {
    private final ApiFixture lost = new ApiFixture("a.test");
    private final User amal = lost.registerUser("amal");
    private final String roomId = amal.createRoom("{}");
    private final MemoryStore backup = ApiFixture.submitToLoop(
                    () -> CompletableFuture.completedFuture(lost.store.copy()))
            .join();

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void newPushRuleKeepsTheLostRules() {
        String keywordPath = "/pushrules/global/content/cholera";
        requireSuccess(amal.put(keywordPath, "{'pattern':'cholera','actions':['notify']}"));
        ApiFixture restored = restoreBackup();

        var _ = getUser(restored).put("/pushrules/global/room/" + roomId, "{'actions':[]}");
        restored.gateway.returnRecords(restored, lost.store);

        assertThat(getUser(restored).get(keywordPath).status()).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void lostAccountDataIsNotDenied() {
        String path = "/user/" + amal.id + "/account_data/m.secret_storage.default_key";
        requireSuccess(amal.put(path, "{'key':'first'}"));

        assertThat(getUser(restoreBackup()).get(path).status()).isEqualTo(503);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void syncWithALostFilterIsNoClientError() {
        Reply reply = amal.post("/user/" + amal.id + "/filter", "{'room':{'timeline':{'limit':20}}}");
        requireSuccess(reply);

        assertThat(getUser(restoreBackup())
                        .get("/sync?filter=" + reply.getString("filter_id"))
                        .status())
                .isIn(200, 503);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void accessTokenAloneReplacesNoLostMasterKey() {
        requireSuccess(uploadMasterKey(amal, 1));

        assertThat(uploadMasterKey(getUser(restoreBackup()), 2).status()).isIn(401, 503);
    }

    private static Reply uploadMasterKey(User user, int firstByte) {
        byte[] key = new byte[32];
        key[0] = (byte) firstByte;
        String encodedKey = Base64.getEncoder().withoutPadding().encodeToString(key);
        return user.post(
                "/keys/device_signing/upload",
                "{'master_key':{'user_id':'%s','usage':['master'],'keys':{'ed25519:%s':'%s'}}}"
                        .formatted(user.id, encodedKey, encodedKey));
    }

    /** Throws no {@link AssertionError}, so that a failed set-up does not count as the expected failure. */
    private static void requireSuccess(Reply reply) {
        if (reply.status() != 200) {
            throw new IllegalStateException("the set-up request failed: " + reply);
        }
    }

    private User getUser(ApiFixture server) {
        return server.new User(amal.id, amal.accessToken);
    }

    private ApiFixture restoreBackup() {
        ApiFixture restored = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(lost, backup)))
                .join();
        ApiFixture.runOnLoop(() -> restored.gateway.mayLackRows = true);
        return restored;
    }
}
