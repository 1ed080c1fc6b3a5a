package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A user's settings are later than the backup, and the restored server's log has not returned. */
@Timeout(120)
class LostSettingsTest {
    private final ApiFixture lost = new ApiFixture("a.test");
    private final User amal = lost.registerUser("amal");
    private final String roomId = amal.createRoom("{}");
    private final String ignoredPath = "/user/" + amal.id + "/account_data/m.ignored_user_list";
    private final MemoryStore backup = lost.copyStore();

    @Test
    void newPushRuleKeepsTheLostRules() {
        String keywordPath = "/pushrules/global/content/cholera";
        requireSuccess(amal.put(keywordPath, "{'pattern':'cholera','actions':['notify']}"));
        ApiFixture restored = restoreBackup();

        var _ = getUser(restored).put("/pushrules/global/room/" + roomId, "{'actions':[]}");
        restored.gateway.returnRecords(restored, lost.store);

        assertThat(getUser(restored).get(keywordPath).status()).isEqualTo(200);
    }

    @Test
    void changesOfSingleSettingsMergeWithLostChangesAndDeletions() {
        String tagsPath = "/user/" + amal.id + "/rooms/" + roomId + "/tags";
        String directPath = "/user/" + amal.id + "/account_data/m.direct";
        String profilePath = "/profile/" + amal.id;
        List.of("u.changed", "u.deleted")
                .forEach(tag -> amal.put(tagsPath + "/" + tag, "{}").assertOk());
        amal.put(profilePath + "/displayname", "{'displayname':'Amal'}").assertOk();
        ApiFixture restored = restoreBackup(lost.store);
        amal.put(tagsPath + "/u.changed", "{'order':1}").assertOk();
        amal.delete(tagsPath + "/u.deleted", "").assertOk();
        List.of("u.lost", "u.unwanted")
                .forEach(tag -> amal.put(tagsPath + "/" + tag, "{}").assertOk());
        amal.put(directPath, "{'@bo:a.test':['!a']}").assertOk();
        amal.put(profilePath + "/avatar_url", "{'avatar_url':'mxc://a.test/a'}").assertOk();
        amal.put(profilePath + "/displayname", "{'displayname':'Lost'}").assertOk();

        User user = getUser(restored);
        user.put(tagsPath + "/u.new", "{}").assertOk();
        user.delete(tagsPath + "/u.unwanted", "").assertOk();
        user.put(directPath, "{'@cy:a.test':['!b']}").assertOk();
        user.put(profilePath + "/displayname", "{'displayname':'Amal'}").assertOk();
        ApiFixture.runOnLoop(restored::restartServer);
        restored.gateway.returnRecords(restored, lost.store);

        user.get(tagsPath).assertBody("{'tags':{'u.changed':{'order':1},'u.lost':{},'u.new':{}}}");
        user.get(directPath).assertBody("{'@bo:a.test':['!a'],'@cy:a.test':['!b']}");
        user.get(profilePath).assertBody("{'displayname':'Amal','avatar_url':'mxc://a.test/a'}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'@bo:a.test':{}}", "{'@bo:a.test':{},'@di:a.test':{}}"})
    void removalOfALostEntrySurvivesTheMerge(String remainingUsers) {
        amal.put(ignoredPath, "{'ignored_users':{'@bo:a.test':{},'@cy:a.test':{}}}")
                .assertOk();
        ApiFixture restored = restoreBackup();
        String content = "{'ignored_users':" + remainingUsers + "}";

        getUser(restored).put(ignoredPath, content).assertOk();
        restored.gateway.returnRecords(restored, lost.store);

        getUser(restored).get(ignoredPath).assertBody(content);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'@bo:a.test':{}}"})
    void listOfALoginAfterTheLossKeepsTheLostEntries(String users) {
        ApiFixture.submitToLoop(() -> lost.api.getAccounts().createUser("nurse", "password"))
                .join();
        ApiFixture restored = restoreBackup(lost.copyStore());
        String path = ignoredPath.replace(amal.id, "@nurse:a.test");
        String lostContent = "{'ignored_users':{'@bo:a.test':{},'@cy:a.test':{}}}";
        lost.toUser(lost.logIn("nurse", "password")).put(path, lostContent).assertOk();
        User nurse = restored.toUser(restored.logIn("nurse", "password"));
        ApiFixture.runOnLoop(restored::restartServer);

        nurse.put(path, "{'ignored_users':" + users + "}").assertOk();
        restored.gateway.returnRecords(restored, lost.store);

        nurse.get(path).assertBody(lostContent);
    }

    @Test
    @ExpectedToFail(
            value = "a request does not say which version of a list its client has seen",
            withExceptions = AssertionError.class)
    void listOfAnOldLoginThatMissedTheLostVersionKeepsItsEntries() {
        ApiFixture.submitToLoop(() -> lost.api.getAccounts().createUser("nurse", "password"))
                .join();
        User idleDevice = lost.toUser(lost.logIn("nurse", "password"));
        ApiFixture restored = restoreBackup(lost.copyStore());
        String path = ignoredPath.replace(amal.id, idleDevice.id);
        String lostContent = "{'ignored_users':{'@bo:a.test':{},'@cy:a.test':{}}}";
        requireSuccess(lost.toUser(lost.logIn("nurse", "password")).put(path, lostContent));
        User nurse = restored.new User(idleDevice.id, idleDevice.accessToken);

        requireSuccess(nurse.put(path, "{'ignored_users':{'@bo:a.test':{}}}"));
        restored.gateway.returnRecords(restored, lost.store);

        nurse.get(path).assertBody(lostContent);
    }

    @Test
    void rollbackToAnUnfinishedRecoveryReturnsNoSettingToTheSnapshotsValue() {
        String tagsPath = "/user/" + amal.id + "/rooms/" + roomId + "/tags";
        ApiFixture recovering = restoreBackup();
        requireSuccess(getUser(recovering).put(tagsPath + "/u.first", "{'order':0}"));
        MemoryStore snapshot = recovering.copyStore();
        requireSuccess(getUser(recovering).put(tagsPath + "/u.first", "{'order':1}"));
        ApiFixture rolledBack = restoreBackup(snapshot);

        requireSuccess(getUser(rolledBack).put(tagsPath + "/u.second", "{}"));
        rolledBack.gateway.returnRecords(rolledBack, recovering.store);

        getUser(rolledBack).get(tagsPath).assertBody("{'tags':{'u.first':{'order':1},'u.second':{}}}");
    }

    @Test
    void lostAccountDataIsNotDenied() {
        String path = "/user/" + amal.id + "/account_data/m.secret_storage.default_key";
        requireSuccess(amal.put(path, "{'key':'first'}"));

        assertThat(getUser(restoreBackup()).get(path).status()).isEqualTo(503);
    }

    @Test
    void syncWithALostFilterIsNoClientError() {
        Reply reply = amal.post("/user/" + amal.id + "/filter", "{'room':{'timeline':{'limit':20}}}");
        requireSuccess(reply);

        assertThat(getUser(restoreBackup())
                        .get("/sync?filter=" + reply.getString("filter_id"))
                        .status())
                .isIn(200, 503);
    }

    @Test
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
        return restoreBackup(backup);
    }

    private ApiFixture restoreBackup(MemoryStore data) {
        ApiFixture restored = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(lost, data)))
                .join();
        ApiFixture.runOnLoop(() -> {
            restored.gateway.mayLackRows = true;
            restored.gateway.replicatedStore.setLossPredicate(() -> true);
        });
        return restored;
    }
}
