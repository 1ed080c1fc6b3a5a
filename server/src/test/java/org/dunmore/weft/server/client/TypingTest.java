package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class TypingTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture.User amal = server.registerUser("amal");
    private final String roomId = amal.createRoom("{}");
    private final String path = "/rooms/" + roomId + "/typing/@amal:a.test";
    private String token = "";

    @Test
    void syncReportsEachChangeOnce() {
        amal.put(path, "{'typing':true,'timeout':60000}").assertOk();
        assertThat(syncTyping(0)).isEqualTo("[\"@amal:a.test\"]");
        amal.put(path, "{'typing':true,'timeout':60000}").assertOk();
        assertThat(syncTyping(0)).isEmpty();
        amal.put(path, "{'typing':false}").assertOk();
        assertThat(syncTyping(0)).isEqualTo("[]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timeoutOrRestartEndsTyping(boolean restarts) {
        amal.put(path, "{'typing':true,'timeout':60000}").assertOk();
        assertThat(syncTyping(0)).contains("amal");
        if (restarts) {
            server.restartServer();
        } else {
            amal.put(path, "{'typing':true,'timeout':1}").assertOk();
        }
        assertThat(syncTyping(30_000)).isEqualTo("[]");
    }

    @Test
    void slidingSyncHasTypingOnlyWithItsExtension() {
        amal.put(path, "{'typing':true,'timeout':60000}").assertOk();
        for (boolean isEnabled : List.of(true, false)) {
            JsonNode response = amal.post(
                            "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync",
                            "{'lists':{'a':{}},'extensions':{'typing':{'enabled':" + isEnabled + "}}}")
                    .assertOk();
            assertThat(response.at("/extensions/typing/rooms").has(roomId)).isEqualTo(isEnabled);
        }
    }

    @Test
    void onlyAMemberSetsItsOwnTyping() {
        ApiFixture.User other = server.registerUser("other");
        other.put(path, "{'typing':true}").assertError(403, "M_FORBIDDEN");
        other.put(path.replace("amal", "other"), "{'typing':true}").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void banEndsTyping() {
        ApiFixture.User other = server.registerUser("other");
        amal.changeMembership(roomId, "invite", other.id).assertOk();
        other.joinRoom(roomId).assertOk();
        other.put("/rooms/" + roomId + "/typing/" + other.id, "{'typing':true,'timeout':60000}")
                .assertOk();
        assertThat(syncTyping(0)).contains(other.id);
        amal.changeMembership(roomId, "ban", other.id).assertOk();
        assertThat(syncTyping(0)).isEqualTo("[]");
    }

    @Test
    void restoreEndsTypingThatTheBackupLacks() {
        MemoryStore backup = server.copyStore();
        amal.put(path, "{'typing':true,'timeout':60000}").assertOk();
        assertThat(syncTyping(0)).contains("amal");
        ApiFixture.User restored = new ApiFixture(server, backup).new User(amal.id, amal.accessToken);
        assertThat(restored.get("/sync?since=" + token).assertOk().findPath("user_ids"))
                .hasToString("[]");
    }

    private String syncTyping(int timeoutMillis) {
        ApiFixture.Reply reply = amal.get("/sync?since=" + token + "&timeout=" + timeoutMillis);
        token = reply.getString("next_batch");
        return reply.body().findPath("user_ids").toString();
    }
}
