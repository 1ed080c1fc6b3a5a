package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.Map;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A user changes one profile field after a restore, while the only replica is stopped and has a later value of the other. */
@Tag("slow")
class RestoredProfileTest extends FederationFixture {
    private static final String PROFILE_PATH = "/profile/@alice:north";
    private static final String AVATAR_URL = "mxc://north/portrait";

    private JsonClient bob;

    @BeforeEach
    void createBackup() throws Exception {
        bob = addSouth();
        setField("displayname", "Old");
        awaitReplication();
        runOn("north", "backup", directory.resolve("first"));
    }

    @Test
    void mergedProfileOfTwoRestoresReachesTheRoom() throws Exception {
        setField("displayname", "New");
        awaitReplication();
        restoreOnEmptyDisk("first");
        setField("avatar_url", AVATAR_URL);
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("first"));
        federation.startServer("north");

        assertMergedProfile();
    }

    @Test
    void editsInABackupOverrideNoLaterChange() throws Exception {
        restoreOnEmptyDisk("first");
        setField("displayname", "Edited");
        runOn("north", "backup", directory.resolve("second"));
        federation.startServer("south");
        setField("displayname", "New");
        awaitReplication();
        restoreOnEmptyDisk("second");
        setField("avatar_url", AVATAR_URL);

        assertMergedProfile();
    }

    private void assertMergedProfile() throws InterruptedException {
        federation.startServer("south");
        awaitReplication();
        JsonNode profile = alice.get(PROFILE_PATH);
        assertThat(profile.path("displayname").asString()).isEqualTo("New");
        assertThat(profile.path("avatar_url").asString()).isEqualTo(AVATAR_URL);
        waitUntil(() -> bob.get("/rooms/" + roomId + "/state/m.room.member/@alice:north")
                .asObject()
                .retain("displayname", "avatar_url")
                .equals(profile));
    }

    private void setField(String field, String value) {
        alice.sendRequest("PUT", PROFILE_PATH + "/" + field, Map.of(field, value));
    }

    private void awaitReplication() throws InterruptedException {
        waitUntil(() -> {
            JsonNode status =
                    federation.createAdminClient("north").get("/status").path("server_log");
            return status.path("complete").asBoolean()
                    && status.at("/replicas/0/current").asBoolean(false);
        });
    }

    private void restoreOnEmptyDisk(String backupName) throws Exception {
        federation.stopServer("north");
        federation.stopServer("south");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", directory.resolve(backupName));
        federation.startServer("north");
    }
}
