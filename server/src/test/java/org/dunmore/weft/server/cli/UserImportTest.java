package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UserImportTest extends FederationFixture {
    @Test
    void importSetsNamesJoinsRemoteRoomsAndRequiresANewPassword() throws Exception {
        federation.addServer("south");
        alice.sendRequest("PUT", "/directory/room/%23ward:north", Map.of("room_id", roomId));
        Path file = writeTable(
                "\uFEFFStaff, March;;\r\n\r\nUser name;Display name;Phone;Rooms\r\n Amina ;\"Diallo; Aminé\";12;#ward:north\r\n;;;\r\n");

        String output = runOn("south", "user", "import", "--require-new-password", file);

        assertThat(output).contains("ignoring the column \"phone\"");
        String password = output.substring(output.indexOf("@amina:south ") + 13).strip();
        federation.stopServer("south");
        federation.startServer("south");
        Map<String, ?> credentials = Map.of(
                "type",
                "m.login.password",
                "identifier",
                Map.of("type", "m.id.user", "user", "amina"),
                "password",
                password);
        JsonClient amina = federation.createClient(
                "south",
                federation
                        .createClient("south", "")
                        .post("/login", credentials)
                        .path("access_token")
                        .asString());
        assertThat(amina.get("/rooms/" + roomId + "/state/m.room.member/@amina:south")
                        .path("displayname")
                        .asString())
                .isEqualTo("Diallo; Aminé");
        assertThatThrownBy(() -> TrainingRun.sendMessages(amina, roomId, 1))
                .hasMessageContaining("password is temporary");
        assertThatThrownBy(() -> amina.post("/account/password", Map.of("new_password", password, "auth", credentials)))
                .hasMessageContaining("must differ");
        assertThatThrownBy(() -> amina.post("/createRoom", Map.of())).hasMessageContaining("password is temporary");
        amina.post("/account/password", Map.of("new_password", "chosen by herself", "auth", credentials));
        TrainingRun.sendMessages(amina, roomId, 1);
        awaitEqualRooms();
    }

    @Test
    void badRowsAreNamedAndChangeNoExistingAccount() throws IOException {
        Path file = writeTable("username,rooms\nalice,\nomar,#absent:north ward " + roomId);

        assertThatThrownBy(() -> runOn("north", "user", "import", file))
                .hasMessageContainingAll(
                        "row 2: cannot add \"alice\"",
                        "ward: room must be an alias",
                        "cannot join @omar:north to #absent:north");

        assertThat(alice.get("/rooms/" + roomId + "/joined_members")
                        .path("joined")
                        .propertyNames())
                .contains("@omar:north");
        String summary = getSummary("north").toString();
        runOn("north", "user", "join", "omar", roomId);
        assertThat(getSummary("north")).hasToString(summary);
        String privateRoomId =
                alice.post("/createRoom", Map.of()).path("room_id").asString();
        assertThatThrownBy(() -> runOn("north", "user", "join", "omar", privateRoomId))
                .hasMessageContaining("invite");
        runOn("north", "user", "deactivate", "omar");
        String otherRoomId = TrainingRun.createRoom(alice, "Other");
        assertThatThrownBy(() -> runOn("north", "user", "join", "omar", otherRoomId))
                .hasMessageContaining("cannot join");
    }

    @Test
    void malformedTableCreatesNoAccount() throws IOException {
        for (Map.Entry<String, String> entry : Map.of(
                        "name\nomar",
                        "no header row",
                        "username\nomar\nbo,x",
                        "row 3: 2 cells",
                        "username\nomar\n\"bo",
                        "not valid CSV",
                        "username,rooms,Rooms\nomar",
                        "two columns")
                .entrySet()) {
            Path file = writeTable(entry.getKey());
            assertThatThrownBy(() -> runOn("north", "user", "import", file)).hasMessageContaining(entry.getValue());
        }
        assertThat(runOn("north", "user", "list")).doesNotContain("omar");
    }

    @Test
    void repeatedHeaderIsNoAccount() throws IOException {
        Path file = writeTable(
                "Username,Password\ntamar,first-long-password\nUsername,Password\nidris,second-long-password\n");

        assertThat(runOn("north", "user", "import", file).lines()).containsExactly("@tamar:north", "@idris:north");
        assertThat(runOn("north", "user", "list")).doesNotContain("username");
    }

    @Test
    void oneDoubtfulRowPreventsEveryAccount() throws IOException {
        Map<String, String> errorsByRows = Map.of(
                "no spaces,", "row 3: cannot add \"no spaces\"",
                "bo,short", "row 3: cannot add \"bo\": password must",
                "Omar,other-long-password", "row 3 repeats the username \"omar\" of row 2",
                "Password,Username", "row 3 is a header with other columns",
                "Nurses,\nUsername,Password", "row 3 may be the title of the header in row 4",
                "Total,", "row 3 may be a summary",
                "2.54712E+11,", "row 3 has \"2.54712e+11\"",
                "bo,########", "row 3 has \"########\"");
        for (Map.Entry<String, String> entry : errorsByRows.entrySet()) {
            Path file = writeTable("Username,Password\nomar,first-long-password\n" + entry.getKey());
            assertThatThrownBy(() -> runOn("north", "user", "import", file))
                    .hasMessageContainingAll(entry.getValue(), "no account was created");
        }
        assertThat(runOn("north", "user", "list")).doesNotContain("omar");
    }

    @Test
    void correctedImportJoinsOnlyUsersWhoHaveNotLeft() throws IOException {
        Path file = writeTable("username,rooms\ntamar,#watr:north\nidris," + roomId);
        assertThatThrownBy(() -> runOn("north", "user", "import", file)).hasMessageContaining("#watr:north");
        alice.post("/rooms/" + roomId + "/kick", Map.of("user_id", "@idris:north"));
        writeTable("username,rooms\ntamar," + roomId + "\nidris," + roomId);

        assertThatThrownBy(() -> runOn("north", "user", "import", file))
                .hasMessageContainingAll("@tamar:north already exists", "@idris:north has left the room");

        assertThat(alice.get("/rooms/" + roomId + "/joined_members")
                        .path("joined")
                        .propertyNames())
                .contains("@tamar:north")
                .doesNotContain("@idris:north");
    }

    private Path writeTable(String text) throws IOException {
        return Files.writeString(directory.resolve("staff.csv"), text);
    }
}
