package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.EditedFields;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** A user changes a setting on a restored server, and the lost version of its row returns afterwards. */
@Timeout(120)
class SettingsMergeTest {
    private final ApiFixture lost = new ApiFixture("a.test");
    private final User amal = lost.registerUser("amal");
    private final String ignoredPath = "/user/" + amal.id + "/account_data/m.ignored_user_list";
    private final String profilePath = "/profile/" + amal.id;

    @Test
    void repeatedWriteKeepsTheLostSettings() {
        ApiFixture restored = restoreBackup();
        requireSuccess(amal.put(ignoredPath, "{'ignored_users':{'@bo:b.test':{}}}"));

        for (int attempt = 0; attempt < 2; attempt++) {
            requireSuccess(getUser(restored).put(ignoredPath, "{'ignored_users':{'@cy:b.test':{}}}"));
        }
        restored.gateway.returnRecords(restored, lost.store);

        assertThat(listIgnoredUserIds(restored)).containsExactlyInAnyOrder("@bo:b.test", "@cy:b.test");
    }

    @Test
    void removalByAClientWithTheLostVersionHolds() {
        ApiFixture restored = restoreBackup();
        requireSuccess(amal.put(ignoredPath, "{'ignored_users':{'@bo:b.test':{},'@cy:b.test':{}}}"));

        requireSuccess(getUser(restored).put(ignoredPath, "{'ignored_users':{'@bo:b.test':{}}}"));
        restored.gateway.returnRecords(restored, lost.store);

        assertThat(listIgnoredUserIds(restored)).containsExactly("@bo:b.test");
    }

    @Test
    void memberEventHasTheMergedProfile() {
        String roomId = amal.createRoom("{}");
        ApiFixture restored = restoreBackup();
        requireSuccess(amal.put(profilePath + "/avatar_url", "{'avatar_url':'mxc://a.test/a'}"));

        requireSuccess(getUser(restored).put(profilePath + "/displayname", "{'displayname':'Amal'}"));
        restored.pullFrom(lost, roomId);
        restored.gateway.returnRecords(restored, lost.store);

        // Member events are updated by a poll every 500 ms.
        ApiFixture.awaitScheduledTasks(1000);
        JsonNode member = requireSuccess(getUser(restored).get("/rooms/" + roomId + "/state/m.room.member/" + amal.id));
        assertThat(member.propertyNames()).contains("displayname", "avatar_url");
    }

    @Test
    void editDuringAnEarlierRecoveryUndoesNoLaterChange() {
        ApiFixture.runOnLoop(() -> lost.gateway.mayLackRows = true);
        requireSuccess(amal.put(profilePath + "/displayname", "{'displayname':'Old'}"));
        ApiFixture restored = restoreBackup();
        requireSuccess(amal.put(profilePath + "/displayname", "{'displayname':'New'}"));

        requireSuccess(getUser(restored).put(profilePath + "/avatar_url", "{'avatar_url':'mxc://a.test/a'}"));
        restored.gateway.returnRecords(restored, lost.store);

        assertThat(requireSuccess(getUser(restored).get(profilePath))
                        .path("displayname")
                        .asString())
                .isEqualTo("New");
    }

    private Iterable<String> listIgnoredUserIds(ApiFixture server) {
        return requireSuccess(getUser(server).get(ignoredPath))
                .path("ignored_users")
                .propertyNames();
    }

    /** Throws no {@link AssertionError}, so that a failed request does not count as the expected failure. */
    private static JsonNode requireSuccess(Reply reply) {
        if (reply.status() != 200) {
            throw new IllegalStateException("the request failed: " + reply);
        }
        return reply.body();
    }

    private User getUser(ApiFixture server) {
        return server.new User(amal.id, amal.accessToken);
    }

    /** Returns a server with a copy of the present data of {@link #lost}, whose server log is incomplete. */
    private ApiFixture restoreBackup() {
        return ApiFixture.submitToLoop(() -> {
                    MemoryStore backup = lost.copyStore();
                    new DataLoss(DataLoss.Cause.RESTORED_BACKUP, 0).writeTo(backup);
                    EditedFields.deleteEdits(backup);
                    ApiFixture restored = new ApiFixture(lost, backup);
                    restored.gateway.mayLackRows = true;
                    restored.gateway.replicatedStore.setLossPredicate(() -> true);
                    return CompletableFuture.completedFuture(restored);
                })
                .join();
    }
}
