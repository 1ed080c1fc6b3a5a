package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RepeatedImportTest extends FederationFixture {
    private static final String ALIAS_PATH = "/directory/room/%23ward:north";

    @Test
    void kickedUserIsNotJoinedToTheReplacementRoom() throws Exception {
        alice.sendRequest("PUT", ALIAS_PATH, Map.of("room_id", roomId));
        Path file = writeTable("username,rooms\nidris,#ward:north");
        runOn("north", "user", "import", file);
        alice.post("/rooms/" + roomId + "/kick", Map.of("user_id", "@idris:north"));
        String replacementId = alice.post("/rooms/" + roomId + "/upgrade", Map.of("new_version", "org.dunmore.weft.2"))
                .path("replacement_room")
                .asString();
        waitUntil(() -> alice.get(ALIAS_PATH).path("room_id").asString().equals(replacementId));

        var _ = catchThrowable(() -> runOn("north", "user", "import", file));

        assertThat(alice.get("/rooms/" + replacementId + "/joined_members")
                        .path("joined")
                        .propertyNames())
                .doesNotContain("@idris:north");
    }

    @Test
    void userIdThatRepeatsAUsernamePreventsEveryAccount() throws IOException {
        Path file = writeTable("username,displayname\nomar,Omar Ali\n@omar:north,Omar Bello");

        var _ = catchThrowable(() -> runOn("north", "user", "import", file));

        assertThat(runOn("north", "user", "list")).doesNotContain("omar");
    }

    private Path writeTable(String text) throws IOException {
        return Files.writeString(directory.resolve("staff.csv"), text);
    }
}
