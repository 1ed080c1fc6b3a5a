package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class BundleCommandTest extends FederationFixture {
    private int bundleCount;

    @Test
    void bundlesHealASplitWithErasuresAndTheReturnTripIsMinimal() throws Exception {
        JsonClient bob = addSouth();
        disconnectSouth();
        TrainingRun.createRoom(alice, "without south");
        String secret = alice.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/1",
                        Map.of("msgtype", "m.text", "body", "secret"))
                .path("event_id")
                .asString();
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + secret + "/2", Map.of());
        runOn("north", "erase");
        TrainingRun.sendMessages(alice, roomId, 30);
        TrainingRun.sendMessages(bob, roomId, 7);

        Path outbound = exportBundle("north", "south");
        assertThat(Files.readString(outbound, ISO_8859_1)).doesNotContain("north", "south", "Message");
        assertThat(importBundle("south", outbound)).contains("33 new events (0 already held) of 1 rooms");
        assertThat(importBundle("south", outbound)).contains(" 0 new events (33 already held)");
        federation.stopServer("south");
        federation.startServer("south");
        assertThat(transferBundle("south", "north")).contains("7 new events (0 already held)");
        assertThat(getSummary("north")).isEqualTo(getSummary("south"));
        assertThat(transferBundle("north", "south")).contains(" 0 new events (0 already held)");
        assertThat(runOn("south", "erase")).doesNotContain("Still stored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneRoundTripErasesWhatAModeratorRedacted(boolean originIsBanned) throws Exception {
        JsonClient bob = addSouth();
        setErasureQuarantine("north", 0);
        setErasureQuarantine("south", 0);
        String secret = bob.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/1",
                        Map.of("body", "secret", "msgtype", "m.text"))
                .path("event_id")
                .asString();
        awaitEqualRooms();
        disconnectSouth();
        if (originIsBanned) {
            alice.post("/rooms/" + roomId + "/ban", Map.of("user_id", "@bob:south"));
        }
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + secret + "/2", Map.of());
        federation.stopServer("north");
        federation.startServer("north");

        transferBundle("north", "south");
        federation.stopServer("south");
        federation.startServer("south");
        transferBundle("south", "north");

        for (String serverName : List.of("north", "south")) {
            assertThat(runOn(serverName, "erase")).doesNotContain("Still stored");
        }
        for (JsonClient user : List.of(alice, bob)) {
            assertThat(user.get("/rooms/" + roomId + "/event/" + secret).path("content"))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasedTopicLeavesAnInviteThatABundleCarried(boolean receiptHasReturned) throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        disconnectSouth();
        String topic = alice.sendRequest("PUT", "/rooms/" + roomId + "/state/m.room.topic", Map.of("topic", "secret"))
                .path("event_id")
                .asString();
        String invite = alice.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/state/m.room.member/@bob:south",
                        Map.of("membership", "invite", "reason", "other"))
                .path("event_id")
                .asString();
        transferBundle("north", "south");
        assertThat(bob.get("/sync").toString()).contains("secret");
        if (receiptHasReturned) {
            transferBundle("south", "north");
        }
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + topic + "/1", Map.of());
        Path delayed = exportBundle("north", "south");
        if (!receiptHasReturned) {
            alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + invite + "/2", Map.of());
            transferBundle("north", "south");
        }

        importBundle("south", delayed);

        String inviteState = bob.get("/sync").at("/rooms/invite").toString();
        assertThat(inviteState).contains(roomId).doesNotContain("secret");
        assertThat(inviteState.contains("\"other\"")).isEqualTo(receiptHasReturned);
    }

    @Test
    void aDamagedBundleIsImportedUpToTheDamage() throws Exception {
        addSouth();
        disconnectSouth();
        TrainingRun.sendMessages(alice, roomId, 5);
        Path older = exportBundle("north", "south");
        TrainingRun.sendMessages(alice, roomId, 5);
        Path newer = exportBundle("north", "south");
        byte[] bytes = Files.readAllBytes(newer);

        assertThatThrownBy(() -> importBundle("north", newer)).hasMessageContaining("written for another server");
        assertThatThrownBy(() -> runOn("north", "bundle", "export", "south", newer))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> exportBundle("north", "west")).hasMessageContaining("no certificate of west");
        assertThatThrownBy(() -> importBytes(new byte[0])).hasMessageContaining("too short");
        assertThatThrownBy(() -> importBytes(new byte[100])).hasMessageContaining("not a bundle");
        assertThatThrownBy(() -> importBytes(Arrays.copyOf(bytes, bytes.length - 40)))
                .hasMessageContainingAll("truncated", roomId + ": at least 10 events are missing");
        for (int offset = 0; offset < bytes.length; offset += 23) {
            byte[] altered = bytes.clone();
            altered[offset] ^= 1;
            assertThatThrownBy(() -> importBytes(altered))
                    .message()
                    .containsAnyOf("damaged", "truncated", "too short", "not a bundle");
        }
        importBundle("south", newer);
        assertThat(importBundle("south", older)).contains(" 0 new events (5 already held)");
        assertThat(getSummary("north")).isEqualTo(getSummary("south"));
    }

    @Test
    void aUserIsInvitedJoinsAndIsRemovedWithoutALink() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        disconnectSouth();
        String declinedRoomId = TrainingRun.createRoom(alice, "declined");
        for (String id : List.of(roomId, declinedRoomId)) {
            alice.post("/rooms/" + id + "/invite", Map.of("user_id", "@bob:south"));
        }
        Path invites = exportBundle("north", "south", "--certificate", directory.resolve("south/server.crt"));
        assertThat(importBundle("south", invites)).contains("2 invites");
        assertThat(bob.get("/sync").at("/rooms/invite").propertyNames()).containsOnly(roomId, declinedRoomId);

        transferBundle("south", "north");
        assertThat(runOn("north", "bundle", "export", "south", directory.resolve("confirmed")))
                .contains(" 0 invites");

        TrainingRun.joinRoom(bob, roomId, "north");
        bob.post("/rooms/" + declinedRoomId + "/leave", Map.of());
        assertThat(importBundle("south", invites)).contains(" 0 invites");
        assertThat(bob.get("/sync").at("/rooms/invite")).isEmpty();
        assertThat(transferBundle("south", "north")).contains("1 new events (0 already held)");
        LocalFederation.waitUntil(() -> alice.get("/rooms/" + declinedRoomId + "/state/m.room.member/@bob:south")
                .path("membership")
                .asString()
                .equals("leave"));
        assertThat(alice.get("/rooms/" + roomId + "/joined_members")
                        .path("joined")
                        .propertyNames())
                .contains("@bob:south");

        alice.post("/rooms/" + roomId + "/kick", Map.of("user_id", "@bob:south"));
        TrainingRun.sendMessages(alice, roomId, 3);
        Path removal = directory.resolve("removal");
        assertThat(runOn("north", "bundle", "export", "south", removal)).contains(": 1 events");
        importBundle("south", removal);
        assertThat(bob.get("/joined_rooms").path("joined_rooms")).isEmpty();
    }

    @Test
    void aWipedServerGetsItsRoomsBackAfterAReturnTrip() throws Exception {
        addSouth();
        disconnectSouth();
        federation.stopServer("south");
        Files.move(directory.resolve("south/data"), directory.resolve("lost-data"));
        federation.startServer("south");
        TrainingRun.sendMessages(alice, roomId, 1);

        assertThatThrownBy(() -> transferBundle("north", "south"))
                .hasMessageContaining("cite events that this server lacks");
        transferBundle("south", "north");
        transferBundle("north", "south");
        assertThat(getSummary("north")).isEqualTo(getSummary("south"));
        assertThat(importBundle("south", exportBundle("north", "south", "--all")))
                .contains("(" + getSummary("north").path("event_count") + " already held)");
    }

    @Test
    void aBundleCarriesARevocationAndTheRevokedKeyCanNeitherWriteNorRead() throws Exception {
        addSouth();
        disconnectSouth();
        federation.stopServer("south");
        federation.addServer("west");
        Path revoked = exportBundle("west", "south", "--certificate", directory.resolve("south/server.crt"));
        federation.stopServer("west");
        federation.startServer("south");
        Path revocation = directory.resolve("west.revocation");
        LocalFederation.runCommand(
                "federation",
                "revoke",
                "west",
                "--generation",
                1,
                "--output",
                revocation,
                "--dir",
                federation.getRootDirectory());
        runOn("north", "key", "announce-revocation", revocation);

        transferBundle("north", "south");
        assertThatThrownBy(() -> importBundle("south", revoked))
                .hasMessageContainingAll("revoked", "nothing was imported");
        assertThatThrownBy(() -> exportBundle("south", "west", "--certificate", directory.resolve("west/server.crt")))
                .hasMessageContaining("revoked");
    }

    @Test
    void onlyAReturnBundleEndsARecoveryAndItHoldsALeftRoom() throws Exception {
        JsonClient bob = addSouth();
        runOn("south", "backup", directory.resolve("backup"));
        String leftRoomId = TrainingRun.createRoom(alice, "Left");
        TrainingRun.joinRoom(bob, leftRoomId, "north");
        bob.post("/rooms/" + leftRoomId + "/leave", Map.of());
        LocalFederation.waitUntil(() -> alice.get("/rooms/" + leftRoomId + "/state/m.room.member/@bob:south")
                .path("membership")
                .asString()
                .equals("leave"));
        disconnectSouth();
        Path beforeLoss = exportBundle("north", "south");
        federation.stopServer("south");
        DataDirectories.deleteDirectory(directory.resolve("south/data"));
        runOn("south", "restore", directory.resolve("backup"));
        federation.startServer("south");
        JsonClient admin = federation.createAdminClient("south");

        assertThatThrownBy(() -> importBundle("south", beforeLoss)).hasMessageContaining(leftRoomId);
        assertThat(admin.get("/status").at("/recovery/uncompared_servers")).hasToString("[\"north\"]");
        transferBundle("south", "north");
        transferBundle("north", "south");

        LocalFederation.waitUntil(
                () -> !admin.get("/status").at("/recovery/recovering").asBoolean());
        assertThat(bob.get("/rooms/" + leftRoomId + "/messages?dir=b").path("chunk"))
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteeJoinsByAliasWithoutALink(boolean upgrades) throws Exception {
        JsonClient bob = addDisconnectedUser();
        String roomId = alice.post("/createRoom", Map.of("room_alias_name", "ward", "invite", List.of("@bob:south")))
                .get("room_id")
                .stringValue();
        String expectedId = upgrades ? upgradeRoom(roomId) : roomId;
        importAliasInvite(bob, expectedId);

        assertThat(bob.post("/join/%23ward:north", Map.of()).get("room_id").stringValue())
                .isEqualTo(expectedId);
    }

    @Test
    @ExpectedToFail(value = "an alias that an upgrade has copied is unconfirmed", withExceptions = AssertionError.class)
    void inviteeOfOnlyTheReplacementJoinsByAliasWithoutALink() throws Exception {
        JsonClient bob = addDisconnectedUser();
        String roomId = upgradeRoom(alice.post("/createRoom", Map.of("room_alias_name", "ward"))
                .get("room_id")
                .stringValue());
        alice.post("/rooms/" + roomId + "/invite", Map.of("user_id", "@bob:south"));
        importAliasInvite(bob, roomId);

        assertThatCode(() -> bob.post("/join/%23ward:north", Map.of())).doesNotThrowAnyException();
    }

    private JsonClient addDisconnectedUser() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        disconnectSouth();
        return bob;
    }

    private String upgradeRoom(String roomId) {
        return alice.post("/rooms/" + roomId + "/upgrade", Map.of("new_version", "org.dunmore.weft.3"))
                .get("replacement_room")
                .stringValue();
    }

    private void importAliasInvite(JsonClient bob, String roomId) throws InterruptedException {
        LocalFederation.waitUntil(
                () -> alice.get("/rooms/" + roomId + "/members").toString().contains("@bob:south"));
        importBundle("south", exportBundle("north", "south", "--certificate", directory.resolve("south/server.crt")));
        if (!bob.get("/sync").at("/rooms/invite").path(roomId).toString().contains("#ward:north")) {
            throw new IllegalStateException("bob has no invite that names #ward:north");
        }
    }

    /** No server has an address, so only its seeds let south reach another. */
    private void disconnectSouth() throws IOException, InterruptedException {
        // An export needs the recipient's certificate, which arrives after the connection opens.
        LocalFederation.waitUntil(() -> federation
                .createAdminClient("north")
                .get("/federation")
                .path("servers")
                .findValuesAsString("name")
                .contains("south"));
        federation.stopServer("south");
        Path file = federation.getConfigFile("south");
        Files.writeString(file, Files.readString(file).replaceAll("(?m)^seeds = .*", ""));
        federation.startServer("south");
    }

    private Path exportBundle(String writer, String recipient, Object... options) {
        Path file = directory.resolve("bundle-" + bundleCount++);
        runOn(
                writer,
                Stream.concat(Stream.of("bundle", "export", recipient, file), Stream.of(options))
                        .toArray());
        return file;
    }

    private String importBundle(String recipient, Path file) {
        return runOn(recipient, "bundle", "import", file);
    }

    private void importBytes(byte[] bytes) throws IOException {
        importBundle("south", Files.write(directory.resolve("damaged"), bytes));
    }

    private String transferBundle(String writer, String recipient) {
        return importBundle(recipient, exportBundle(writer, recipient));
    }
}
