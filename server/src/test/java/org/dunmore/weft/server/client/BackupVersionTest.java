package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;

class BackupVersionTest {
    @Test
    void repeatedDeletionSucceeds() {
        User amal = new ApiFixture("a.test").registerUser("amal");
        String path = "/room_keys/version/"
                + amal.post("/room_keys/version", "{'algorithm':'a','auth_data':{}}")
                        .getString("version");
        amal.delete(path, "").assertOk();

        amal.delete(path, "").assertOk();

        amal.get(path).assertError(404, "M_NOT_FOUND");
        amal.delete(path + "0", "").assertError(404, "M_NOT_FOUND");
    }

    @Test
    void uploadThatIsConcurrentWithTheDeletionLeavesNoKeys() {
        ApiFixture server = new ApiFixture("a.test");
        User amal = server.registerUser("amal");
        String version = amal.post("/room_keys/version", "{'algorithm':'a','auth_data':{}}")
                .getString("version");

        CompletableFuture<Reply> upload =
                amal.startRequest("PUT", "/room_keys/keys/!room?version=" + version, TaskBudgetTest.createSessions());
        amal.delete("/room_keys/version/" + version, "").assertOk();

        assertThat(upload.join().status()).isIn(200, 404);
        assertThat(server.copyStore().listKeys(Table.BACKUP_KEYS.createKey())).isEmpty();
    }

    @Test
    void newBackupIsCurrentAfterTheCounterIsLostAndTheClockIsBehind() {
        ApiFixture server = new ApiFixture("a.test");
        User amal = server.registerUser("amal");
        String body = "{'algorithm':'a','auth_data':{}}";
        amal.post("/room_keys/version", body).assertOk();
        ApiFixture.runOnLoop(() -> {
            server.store.delete(Table.COUNTERS.startKey().writeString("serial").toByteArray());
            server.wallClockOffsetMillis = -3_600_000;
        });

        String version = amal.post("/room_keys/version", body).getString("version");

        assertThat(amal.get("/room_keys/version").getString("version")).isEqualTo(version);
    }
}
