package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.util.Map;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A user sets a display name for one room while a restored server cannot reach the room's other server. */
@Tag("slow")
class RoomDisplayNameRecoveryTest extends FederationFixture {
    @Test
    void displayNameOfARoomSurvivesARestartDuringARecovery() throws Exception {
        String memberPath = "/rooms/" + roomId + "/state/m.room.member/@alice:north";
        addSouth();
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("north");
        federation.stopServer("south");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        alice.sendRequest("PUT", "/profile/@alice:north/displayname", Map.of("displayname", "Alice"));
        alice.sendRequest("PUT", memberPath, Map.of("membership", "join", "displayname", "Pseudonym"));

        federation.stopServer("north");
        federation.startServer("north");
        String localId = TrainingRun.createRoom(alice, ROOM_NAME);
        alice.sendRequest(
                "PUT", memberPath.replace(roomId, localId), Map.of("membership", "join", "displayname", "Upgrader"));
        String successorId = alice.sendRequest(
                        "POST", "/rooms/" + localId + "/upgrade", Map.of("new_version", "org.dunmore.weft.3"))
                .path("replacement_room")
                .asString();
        federation.startServer("south");
        waitUntil(() -> !federation
                .createAdminClient("north")
                .get("/status")
                .at("/recovery/recovering")
                .asBoolean());
        // Member events are updated by a poll every 500 ms.
        Thread.sleep(3000);

        assertThat(alice.get(memberPath).path("displayname").asString()).isEqualTo("Pseudonym");
        assertThat(alice.get(memberPath.replace(roomId, successorId))
                        .path("displayname")
                        .asString())
                .isEqualTo("Upgrader");
    }
}
