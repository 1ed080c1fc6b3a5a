package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class MediaTest extends FederationFixture {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final byte[] CONTENT = createContent(700_000);

    @Test
    void onlyReadersOfAVerifiedCitationGetTheFile() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
        citeFile(alice, TrainingRun.createRoom(alice, "private"), uri);
        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(404);
        assertThat(downloadFile(federation.createClient("north", "invalid"), uri)
                        .statusCode())
                .isEqualTo(401);
        citeFile(alice, roomId, uri);
        awaitEqualRooms();
        assertThat(listFiles("south")).isEmpty();
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);

        // Both servers hold the file, and two outsiders who know its ID cite it in a room of their own.
        JsonClient carol = federation.registerUser("north", "carol");
        JsonClient dave = federation.registerUser("south", "dave");
        String otherRoomId = TrainingRun.createRoom(carol, "other");
        citeFile(carol, otherRoomId, uri);
        TrainingRun.joinRoom(dave, otherRoomId, "north");
        citeFile(dave, otherRoomId, uri);
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
        assertThat(downloadFile(dave, uri + "?timeout_ms=1000").statusCode()).isEqualTo(504);
    }

    @Test
    void downloadsThatWaitForADeadServerRefuseNoStoredFile() throws Exception {
        JsonClient bob = addSouth();
        String cachedUri = uploadFile(bob, CONTENT);
        String missingUri = uploadFile(bob, createContent(100));
        citeFile(bob, roomId, cachedUri);
        citeFile(bob, roomId, missingUri);
        awaitEqualRooms();
        assertThat(downloadFile(alice, cachedUri).body()).isEqualTo(CONTENT);
        String ownUri = uploadFile(alice, CONTENT);
        federation.stopServer("south");
        federation.stopServer("north");
        federation.editConfig("north", "rate_limit = false", "rate_limit = true");
        federation.startServer("north");
        // After a start, requests wait until the server has compared its rooms.
        assertThat(downloadFile(alice, ownUri).statusCode()).isEqualTo(200);

        List<CompletableFuture<HttpResponse<Void>>> waiting = Stream.generate(() -> HTTP.sendAsync(
                        createDownload(alice, missingUri).build(), HttpResponse.BodyHandlers.discarding()))
                .limit(40)
                .toList();
        waitUntil(() -> waiting.stream().filter(CompletableFuture::isDone).count() >= 40 - 32);

        assertThat(downloadFile(alice, ownUri).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(alice, cachedUri).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(alice, missingUri).statusCode()).isEqualTo(429);
    }

    @Test
    void inlineImageIsReadableUntilItsMessageIsRedacted() throws Exception {
        JsonClient bob = addSouth();
        JsonClient carol = federation.registerUser("south", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        String uri = uploadFile(bob, CONTENT);
        // In this order of the properties, the content is stored in a plain form.
        Map<String, String> content = new LinkedHashMap<>();
        content.put("msgtype", "m.text");
        content.put("body", "route: map");
        content.put("format", "org.matrix.custom.html");
        content.put("formatted_body", "route: <img src=\"" + uri + "\" alt=\"map\">");
        String eventId = bob.sendRequest("PUT", "/rooms/" + roomId + "/send/m.room.message/1", content)
                .path("event_id")
                .asString();
        awaitEqualRooms();
        for (JsonClient reader : List.of(alice, carol)) {
            assertThat(downloadFile(reader, uri).body()).isEqualTo(CONTENT);
        }

        redactEvent(eventId);
        awaitEqualRooms();

        for (JsonClient reader : List.of(alice, carol)) {
            assertThat(downloadFile(reader, uri).statusCode()).isEqualTo(404);
        }
        runOn("south", "erase", roomId, eventId);
        waitUntil(() -> !Files.exists(getUploadPath("south", uri)));
    }

    @Test
    void uriThatAReaderRepeatsFromAnOutsiderGivesNoRight() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, TrainingRun.createRoom(alice, "private"), uri);
        JsonClient carol = federation.registerUser("north", "carol");
        String carolId = carol.sendRequest("GET", "/account/whoami", null)
                .path("user_id")
                .asString();
        carol.sendRequest("PUT", "/profile/" + carolId + "/displayname", Map.of("displayname", uri));
        alice.sendRequest("POST", "/rooms/" + roomId + "/invite", Map.of("user_id", carolId));
        TrainingRun.joinRoom(carol, roomId, "north");
        String eventId = citeFile(carol, roomId, "");
        for (JsonClient user : List.of(carol, alice)) {
            user.sendRequest(
                    "PUT",
                    "/rooms/" + roomId + "/send/m.reaction/1",
                    Map.of("m.relates_to", Map.of("rel_type", "m.annotation", "event_id", eventId, "key", uri)));
        }
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void inviteGivesNoRightToTheFileThatTheInviteeNamesAsAvatar() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, TrainingRun.createRoom(alice, "private"), uri);
        JsonClient carol = federation.registerUser("north", "carol");
        carol.sendRequest("PUT", "/profile/@carol:north/avatar_url", Map.of("avatar_url", uri));
        alice.post("/rooms/" + roomId + "/invite", Map.of("user_id", "@carol:north"));
        TrainingRun.joinRoom(carol, roomId, "north");
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void forgottenRoomGivesNoRightToItsFiles() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        JsonClient carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        carol.post("/rooms/" + roomId + "/leave", Map.of());
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
        carol.post("/rooms/" + roomId + "/forget", Map.of());
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void laterMemberGetsTheCurrentAvatarAndNoEarlierOne() throws Exception {
        restrictHistory();
        List<String> uris = List.of(uploadFile(alice, createContent(100)), uploadFile(alice, CONTENT));
        uris.forEach(uri -> alice.sendRequest("PUT", "/rooms/" + roomId + "/state/m.room.avatar", Map.of("url", uri)));

        JsonClient bob = addSouth();

        assertThat(downloadFile(bob, uris.getLast()).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(bob, uris.getFirst()).statusCode()).isEqualTo(404);
    }

    @Test
    void localInviteeGetsTheAvatarBeforeJoining() throws Exception {
        assertInviteeGetsAvatar("north");
    }

    @Test
    void remoteInviteeGetsTheAvatarBeforeJoining() throws Exception {
        federation.addServer("south");
        assertInviteeGetsAvatar("south");
    }

    @Test
    void declinedInviteGivesNoRightToTheAvatar() throws Exception {
        String roomPath = "/rooms/" + roomId;
        federation.addServer("south");
        JsonClient carol = federation.registerUser("south", "carol");
        alice.post(roomPath + "/invite", Map.of("user_id", "@carol:south"));
        waitUntil(() -> carol.get("/sync").at("/rooms/invite").has(roomId));
        carol.post(roomPath + "/leave", Map.of());
        waitUntil(() ->
                alice.get(roomPath + "/members?membership=invite").path("chunk").isEmpty());
        String uri = uploadFile(alice, CONTENT);
        alice.sendRequest("PUT", roomPath + "/state/m.room.avatar", Map.of("url", uri));

        JsonClient bob = federation.registerUser("south", "bob");
        TrainingRun.joinRoom(bob, roomId, "north");

        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    private void assertInviteeGetsAvatar(String serverName) throws Exception {
        String uri = uploadFile(alice, CONTENT);
        alice.sendRequest("PUT", "/rooms/" + roomId + "/state/m.room.avatar", Map.of("url", uri));
        String otherUri = uploadFile(alice, new byte[] {1});
        citeFile(alice, roomId, otherUri);
        JsonClient carol = federation.registerUser(serverName, "carol");
        alice.post("/rooms/" + roomId + "/invite", Map.of("user_id", "@carol:" + serverName));
        waitUntil(() -> carol.get("/sync").at("/rooms/invite").toString().contains(uri));

        assertThat(downloadFile(carol, uri).statusCode())
                .as("avatar download status")
                .isEqualTo(200);
        assertThat(downloadFile(carol, otherUri).statusCode()).isEqualTo(404);
        carol.sendRequest("POST", "/rooms/" + roomId + "/leave", Map.of());
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void formerMemberGetsAFileThatIsOftenCitedOutsideTheMembership() throws Exception {
        restrictHistory();
        String uri = uploadFile(alice, CONTENT);
        JsonClient carol = federation.registerUser("north", "carol");
        for (int index = 0; index < 40; index++) {
            if (index == 20) {
                TrainingRun.joinRoom(carol, roomId, "north");
                assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(404);
            } else if (index == 21) {
                carol.sendRequest("POST", "/rooms/" + roomId + "/leave", Map.of());
            }
            citeFile(alice, roomId, uri);
        }

        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(200);
    }

    @Test
    void serverThatHasLeftSuppliesItsFiles() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(bob, CONTENT);
        citeFile(bob, roomId, uri);
        awaitEqualRooms();
        bob.sendRequest("POST", "/rooms/" + roomId + "/leave", Map.of());
        waitUntil(() -> alice.sendRequest("GET", "/rooms/" + roomId + "/joined_members", null)
                        .path("joined")
                        .size()
                == 1);
        federation.stopServer("south");
        federation.startServer("south");
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void forwardedFileReachesARoomWithoutItsOriginAndOutlastsTheOriginal() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        String eventId = citeFile(alice, roomId, uri);
        awaitEqualRooms();
        String otherRoomId = TrainingRun.createRoom(bob, "other");
        citeFile(bob, otherRoomId, uri);
        federation.addServer("west");
        JsonClient carol = federation.registerUser("west", "carol");
        TrainingRun.joinRoom(carol, otherRoomId, "south");
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);

        redactEvent(eventId);
        waitUntil(() -> listFiles("north").isEmpty());
        awaitEqualRooms();
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
    }

    /** Nobody opens the file before the original is erased. With {@code restarts}, a stop interrupts the fetch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unopenedForwardsOutlastTheOriginal(boolean restarts) throws Exception {
        JsonClient bob = addSouth();
        JsonClient carol = federation.registerUser("south", "carol");
        String bobRoomId = TrainingRun.createRoom(bob, "first forward");
        TrainingRun.joinRoom(carol, bobRoomId, "south");
        String uri = uploadFile(alice, CONTENT);
        String eventId = citeFile(alice, roomId, uri);
        awaitEqualRooms();
        if (restarts) {
            federation.stopServer("north");
        }
        String forwardId = citeFile(bob, bobRoomId, uri);
        citeFile(carol, TrainingRun.createRoom(carol, "second forward"), uri);
        if (restarts) {
            federation.stopServer("south");
            federation.startServer("north");
            federation.startServer("south");
        }
        waitUntil(() -> Files.exists(getUploadPath("south", uri)));

        redactEvent(eventId);
        waitUntil(() -> listFiles("north").isEmpty());
        awaitEqualRooms();
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
        bob.sendRequest("PUT", "/rooms/" + bobRoomId + "/redact/" + forwardId + "/1", Map.of());
        runOn("south", "erase");
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void erasedForwardFreesItsQuotaAndLeavesTheFileToOtherForwarders() throws Exception {
        JsonClient bob = addSouth();
        restartWithSettings("south", "user_quota_mib = 1");
        JsonClient carol = federation.registerUser("south", "carol");
        TrainingRun.joinRoom(carol, roomId, "south");
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        awaitEqualRooms();
        List<String> bobForwardIds = List.of(citeFile(bob, roomId, uri), citeFile(bob, roomId, uri));
        waitUntil(() -> Files.exists(getUploadPath("south", uri)));
        String carolForwardId = citeFile(carol, roomId, uri);
        assertThat(downloadFile(carol, uri).statusCode()).isEqualTo(200);
        awaitEqualRooms();

        eraseOnSouth(bob, bobForwardIds.getFirst());
        assertThat(requestUpload(bob)).isEqualTo(403);
        eraseOnSouth(bob, bobForwardIds.getLast());
        assertThat(requestUpload(bob)).isEqualTo(200);
        assertThat(requestUpload(carol)).isEqualTo(403);
        assertThat(getUploadPath("south", uri)).exists();

        eraseOnSouth(carol, carolForwardId);
        assertThat(requestUpload(carol)).isEqualTo(200);
        waitUntil(() -> !Files.exists(getUploadPath("south", uri)));
        federation.stopServer("north");
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
    }

    private void eraseOnSouth(JsonClient user, String eventId) {
        user.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
        runOn("south", "erase");
    }

    private static int requestUpload(JsonClient user) throws Exception {
        return sendRequest(createUpload(user).POST(BodyPublishers.ofByteArray(CONTENT)))
                .statusCode();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadOutlastsTheLossOfItsLedgerEntry(boolean restores) throws Exception {
        JsonClient bob = addSouth();
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("north");
        Path dataDirectory = directory.resolve("north/data");
        DataDirectories.copyFiles(dataDirectory, directory.resolve("snapshot"));
        federation.startServer("north");
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        awaitEqualRooms();
        federation.stopServer("north");
        Files.move(getMediaDirectory("north"), directory.resolve("snapshot/media"));
        DataDirectories.deleteDirectory(dataDirectory);
        Files.move(directory.resolve("snapshot"), dataDirectory);
        if (restores) {
            runOn("north", "restore", directory.resolve("backup"));
        }

        federation.startServer("north");
        awaitEqualRooms();
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uploadOutlastsTheLossOfTheDatabase(boolean isCopiedBack) throws Exception {
        JsonClient bob = addSouth();
        runOn("north", "backup", directory.resolve("backup"));
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        awaitEqualRooms();
        federation.stopServer("north");
        deleteDatabase("north");
        if (isCopiedBack) {
            Files.move(getUploadPath("north", uri), directory.resolve("upload"));
        }
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        awaitEqualRooms();
        if (isCopiedBack) {
            federation.stopServer("north");
            Files.createDirectories(getMediaDirectory("north").resolve("uploads"));
            Files.move(directory.resolve("upload"), getUploadPath("north", uri));
            federation.startServer("north");
            TrainingRun.sendMessages(alice, roomId, 1);
            awaitEqualRooms();
        }

        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreOverOlderDataRevivesNoErasedUpload(boolean isDiverged) throws Exception {
        String erasedUri = uploadFile(alice, CONTENT);
        String citedAgainUri = uploadFile(alice, CONTENT);
        List<String> eventIds = List.of(citeFile(alice, roomId, erasedUri), citeFile(alice, roomId, citedAgainUri));
        runOn("north", "backup", directory.resolve("older"));
        eventIds.forEach(this::redactEvent);
        waitUntil(
                () -> Stream.of(erasedUri, citedAgainUri).noneMatch(uri -> Files.exists(getUploadPath("north", uri))));
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("north");
        if (isDiverged) {
            DataDirectories.deleteDirectory(directory.resolve("north/data"));
        }
        runOn("north", "restore", directory.resolve("older"));
        federation.startServer("north");
        citeFile(alice, roomId, citedAgainUri);
        String uncitedUri = uploadFile(alice, CONTENT);
        federation.stopServer("north");

        assertThat(runOn("north", "restore", directory.resolve("backup"))).doesNotContain("missing");

        // Over the data with the erasures, the first restore has returned neither file.
        List<String> expectedUris = isDiverged ? List.of(citedAgainUri, uncitedUri) : List.of(uncitedUri);
        assertThat(listFiles("north"))
                .containsExactlyInAnyOrderElementsOf(expectedUris.stream()
                        .map(uri -> getUploadPath("north", uri))
                        .toList());
    }

    /** A backup that has recorded the file's erasure ends the deferral. */
    @ParameterizedTest
    @ValueSource(strings = {"older", "backup"})
    void restoreKeepsADeferredDeletionOfTheReplacedData(String backupName) throws Exception {
        addSouth();
        String uri = restoreBackupThatPrecedesAnErasure();
        federation.stopServer("north");

        runOn("north", "restore", directory.resolve(backupName));
        federation.startServer("north");

        Path path = getUploadPath("north", uri);
        if (backupName.equals("backup")) {
            assertThat(path).doesNotExist();
            return;
        }
        assertThat(runOn("north", "erase")).contains("may cite it: the file " + path.getFileName());
        // North has no address, and south stops dialing it as a seed once west has connected.
        waitUntil(() -> federation
                        .createAdminClient("north")
                        .get("/status")
                        .at("/recovery/uncompared_servers")
                        .size()
                == 1);
        federation.startServer("west");
        waitUntil(() -> !Files.exists(path));
    }

    @Test
    void copyInTheLogOfTheReplacedDataReturnsAnErasedUploadOnlyForACitation() throws Exception {
        JsonClient bob = addSouth();
        String uri = restoreBackupThatPrecedesAnErasure();
        JsonClient admin = federation.createAdminClient("north");
        waitUntil(() -> admin.get("/status")
                .at("/server_log/replicas")
                .valueStream()
                .anyMatch(replica -> replica.path("current").asBoolean(false)));
        waitUntil(
                () -> admin.get("/status").at("/server_log/unarchived_uploads").intValue() == 0);
        federation.stopServer("north");

        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        waitUntil(() -> runOn("north", "erase").contains("may cite it"));
        // West may hold a message that cites the file.
        assertThat(downloadFile(alice, uri).statusCode()).isEqualTo(503);
        Path path = getUploadPath("north", uri);
        assertThat(path).doesNotExist();
        citeFile(alice, roomId, uri);
        waitUntil(() -> Files.exists(path));
        awaitEqualRooms();
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
    }

    /** Writes the backups "older" and "backup" around an erasure. North then runs on the first, and awaits west to delete the file. */
    private String restoreBackupThatPrecedesAnErasure() throws Exception {
        federation.addServer("west");
        TrainingRun.joinRoom(federation.registerUser("west", "carol"), TrainingRun.createRoom(alice, "other"), "north");
        String uri = uploadFile(alice, CONTENT);
        String eventId = citeFile(alice, roomId, uri);
        runOn("north", "backup", directory.resolve("older"));
        redactEvent(eventId);
        waitUntil(() -> !Files.exists(getUploadPath("north", uri)));
        awaitEqualRooms();
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("west");
        federation.stopServer("north");
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", directory.resolve("older"));
        federation.startServer("north");
        waitUntil(() -> runOn("north", "erase").contains("may cite it"));
        return uri;
    }

    @Test
    void recoveryDefersOnlyTheDeletionOfOlderUploadsAndEraseNamesThem() throws Exception {
        addSouth();
        federation.addServer("west");
        TrainingRun.joinRoom(federation.registerUser("west", "carol"), TrainingRun.createRoom(alice, "other"), "north");
        String oldUri = uploadFile(alice, CONTENT);
        String oldEventId = citeFile(alice, roomId, oldUri);
        awaitEqualRooms();
        runOn("north", "backup", directory.resolve("backup"));
        federation.stopServer("west");
        federation.stopServer("north");
        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");

        String newUri = uploadFile(alice, CONTENT);
        redactEvent(oldEventId);
        redactEvent(citeFile(alice, roomId, newUri));
        waitUntil(() -> !Files.exists(getUploadPath("north", newUri)));
        Path oldPath = getUploadPath("north", oldUri);
        assertThat(runOn("north", "erase"))
                .contains("may cite it: the file " + oldPath.getFileName())
                .doesNotContain(String.valueOf(getUploadPath("north", newUri).getFileName()));
        assertThat(oldPath).exists();
    }

    @Test
    void fileComesThroughAnyRoomThatCitesIt() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        federation.addServer("west");
        JsonClient carol = federation.registerUser("west", "carol");
        TrainingRun.joinRoom(carol, roomId, "north");
        carol.post("/rooms/" + roomId + "/leave", Map.of());
        String otherRoomId = TrainingRun.createRoom(bob, "other");
        waitUntil(
                () -> bob.get("/rooms/" + roomId + "/messages?dir=b").toString().contains(uri));
        citeFile(bob, otherRoomId, uri);
        TrainingRun.joinRoom(carol, otherRoomId, "south");
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredServerKeepsAnUploadUntilItsOtherRoomsAreBack(boolean isDatabaseLost) throws Exception {
        addSouth();
        federation.addServer("west");
        JsonClient carol = federation.registerUser("west", "carol");
        String uri = uploadFile(alice, CONTENT);
        String erasedUri = uploadFile(alice, CONTENT);
        List<String> eventIds = List.of(citeFile(alice, roomId, uri), citeFile(alice, roomId, erasedUri));
        runOn("north", "backup", directory.resolve("backup"));
        String otherRoomId = TrainingRun.createRoom(alice, "other");
        citeFile(alice, otherRoomId, uri);
        TrainingRun.joinRoom(carol, otherRoomId, "north");
        eventIds.forEach(this::redactEvent);
        waitUntil(() -> listFiles("north").size() == 1);
        awaitEqualRooms();
        federation.stopServer("north");
        federation.stopServer("west");
        if (isDatabaseLost) {
            deleteDatabase("north");
        }

        runOn("north", "restore", directory.resolve("backup"));
        federation.startServer("north");
        awaitEqualRooms();
        runOn("north", "erase");
        federation.startServer("west");
        waitUntil(() -> !Files.exists(getUploadPath("north", erasedUri)));
        assertThat(downloadFile(carol, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void rangeAndThumbnailOfADamagedBlockAreNotServed() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        damageFile(getUploadPath("north", uri), 400_000);
        assertThatThrownBy(() -> sendRequest(createDownload(alice, uri).header("Range", "bytes=300000-500000")))
                .isInstanceOf(IOException.class);
        String imageUri = uploadFile(alice, CONTENT);
        damageFile(getUploadPath("north", imageUri), 400_000);
        String path = imageUri.replace("mxc:/", "/_matrix/client/v1/media/thumbnail") + "?width=32&height=32";
        assertThat(sendRequest(createRequest(alice, path)).statusCode()).isEqualTo(504);
        assertThat(listFiles("north")).isEmpty();
    }

    @Test
    void downloadOutlastsTheEvictionOfItsFile() throws Exception {
        JsonClient bob = addSouth();
        restartWithSettings("south", "cache_mib = 32");
        byte[] content = createContent(20 << 20);
        List<String> uris = List.of(uploadFile(alice, content), uploadFile(alice, content));
        uris.forEach(uri -> citeFile(alice, roomId, uri));
        awaitEqualRooms();
        try (InputStream body = HTTP.send(
                        createDownload(bob, uris.getFirst() + "?timeout_ms=120000")
                                .build(),
                        HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
            body.skipNBytes(1);
            assertThat(downloadFile(bob, uris.getLast() + "?timeout_ms=120000").statusCode())
                    .isEqualTo(200);
            assertThat(listFiles("south")).hasSize(1);
            assertThat(body.readAllBytes().length).isEqualTo(content.length - 1);
        }
    }

    @Test
    void missingUploadsAreReportedAndARestoreKeepsThoseOfTheReplacedData() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        String name = String.valueOf(listFiles("north").getFirst().getFileName());
        Path backup = directory.resolve("backup");
        assertThat(runOn("north", "backup", backup)).doesNotContain("missing");
        Files.delete(backup.resolve("media/uploads").resolve(name));
        String laterUri = uploadFile(alice, CONTENT);
        federation.stopServer("north");

        assertThat(runOn("north", "restore", backup)).doesNotContain("missing");
        federation.startServer("north");
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
        assertThat(downloadFile(alice, laterUri).body()).isEqualTo(CONTENT);

        Files.delete(getMediaDirectory("north").resolve("uploads").resolve(name));
        String[] expected = {"1 uploaded files are missing", name};
        assertThatThrownBy(() -> runOn("north", "backup", directory.resolve("second")))
                .hasMessageContainingAll(expected);
        federation.stopServer("north");
        assertThatThrownBy(() -> runOn("north", "verify")).hasMessageContainingAll(expected);
        assertThat(Main.createCommandLine()
                        .execute(
                                "verify",
                                "--config",
                                federation.getConfigFile("north").toString()))
                .isEqualTo(DataCommand.MISSING_UPLOADS_EXIT_CODE);
        assertThat(runOn("north", "restore", directory.resolve("second"))).contains(expected);
        assertThat(runOn("north", "restore", backup)).contains(expected);
    }

    /**
     * A backup copies the uploads after its checkpoint, so it can hold a file without its ledger entry. A file of data format
     * 5 does not name its uploader.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureDeletesAnUploadWithoutALedgerEntry(boolean namesUploader) throws Exception {
        Path backup = directory.resolve("backup");
        runOn("north", "backup", backup);
        String uri = uploadFile(alice, CONTENT);
        federation.stopServer("north");
        if (!namesUploader) {
            byte[] stored = Files.readAllBytes(getUploadPath("north", uri));
            Files.write(
                    getUploadPath("north", uri),
                    Arrays.copyOf(stored, stored.length - "@alice:north".length() - Integer.BYTES));
        }
        Files.move(getMediaDirectory("north"), backup.resolve("media"));
        DataDirectories.deleteDirectory(directory.resolve("north/data"));
        runOn("north", "restore", backup);
        federation.startServer("north");
        assertThat(listFiles("north")).hasSize(1);
        // There is no other server, whose lost events could cite the file.
        runOn("north", "accept-data-loss");

        redactEvent(citeFile(alice, roomId, uri));
        waitUntil(() -> listFiles("north").isEmpty());
    }

    @Test
    void erasureDeletesTheFileAndItsThumbnailsEverywhere() throws Exception {
        JsonClient bob = addSouth();
        ByteArrayOutputStream image = new ByteArrayOutputStream();
        ImageIO.write(new BufferedImage(400, 300, BufferedImage.TYPE_INT_RGB), "png", image);
        String uri = uploadFile(alice, image.toByteArray());
        String eventId = citeFile(alice, roomId, uri);
        awaitEqualRooms();
        HttpResponse<byte[]> thumbnail = sendRequest(createRequest(
                bob, uri.replace("mxc:/", "/_matrix/client/v1/media/thumbnail") + "?width=320&height=240"));
        assertThat(ImageIO.read(new ByteArrayInputStream(thumbnail.body())).getWidth())
                .isEqualTo(320);
        waitUntil(() -> listFiles("south").size() == 2);

        redactEvent(eventId);
        waitUntil(() -> listFiles("north").isEmpty() && listFiles("south").isEmpty());
        assertThat(downloadFile(alice, uri).statusCode()).isEqualTo(404);
        assertThat(downloadFile(bob, uri).statusCode()).isEqualTo(404);
    }

    @Test
    void quotasRefuseUploadsAndEvictCachedFiles() throws Exception {
        restartWithSettings("north", "max_file_mib = 1\nuser_quota_mib = 2");
        JsonClient bob = addSouth();
        restartWithSettings("south", "cache_mib = 1");
        byte[] oversized = createContent((1 << 20) + 1);
        assertThat(sendRequest(createUpload(alice).POST(BodyPublishers.ofByteArray(oversized)))
                        .statusCode())
                .isEqualTo(413);
        assertThat(sendRequest(createUpload(alice)
                                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(oversized))))
                        .statusCode())
                .isEqualTo(413);
        String eventId = "";
        for (int index = 0; index < 2; index++) {
            String uri = uploadFile(alice, CONTENT);
            eventId = citeFile(alice, roomId, uri);
            awaitEqualRooms();
            assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);
        }
        assertThat(listFiles("north")).hasSize(2);
        assertThat(listFiles("south")).hasSize(1);

        HttpResponse<byte[]> refusal = sendRequest(createUpload(alice).POST(BodyPublishers.ofByteArray(CONTENT)));
        assertThat(refusal.statusCode()).isEqualTo(403);
        assertThat(refusal.body()).asString(UTF_8).contains("media.user_quota_mib = 2");
        redactEvent(eventId);
        waitUntil(() -> listFiles("north").size() == 1);
        assertThat(uploadFile(alice, CONTENT)).startsWith("mxc://north");
    }

    @Test
    void transferResumesAfterTheValidPartOfAPartialFile() throws Exception {
        JsonClient bob = addSouth();
        String uri = uploadFile(alice, CONTENT);
        citeFile(alice, roomId, uri);
        awaitEqualRooms();
        federation.stopServer("south");
        Path upload = listFiles("north").getFirst();
        byte[] partial = Arrays.copyOf(CONTENT, 600_000);
        partial[300_000]++;
        Files.write(
                Files.createDirectories(getMediaDirectory("south").resolve("cache"))
                        .resolve(upload.getFileName() + ".partial"),
                partial);
        // The origin can no longer supply the first block.
        damageFile(upload, 5);
        federation.startServer("south");
        assertThat(downloadFile(bob, uri).body()).isEqualTo(CONTENT);

        // The origin detects its damage, and fetches the file back during the response.
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
        assertThat(listFiles("north")).containsExactly(upload);
    }

    @Test
    void activeContentIsServedAsAnOpaqueAttachment() throws Exception {
        for (String type : List.of(
                "text/html",
                "Image/SVG+xml; charset=utf-8",
                "text/javascript",
                "image/png,text/html",
                "application/xml")) {
            HttpResponse<byte[]> response = downloadFile(
                    alice,
                    readUri(sendRequest(createUpload(alice)
                                    .header("content-type", type)
                                    .POST(BodyPublishers.ofString("<script>"))))
                            + "/a%22%0D%0A%C3%A9.html");
            assertThat(response.headers().map())
                    .containsEntry("content-type", List.of("application/octet-stream"))
                    .containsEntry("content-disposition", List.of("attachment; filename*=utf-8''a%22%0D%0A%C3%A9.html"))
                    .containsEntry("x-content-type-options", List.of("nosniff"));
            assertThat(response.headers().firstValue("content-security-policy").orElseThrow())
                    .startsWith("sandbox;");
        }
    }

    @Test
    void rangesAndEmptyFilesAreServed() throws Exception {
        JsonClient bob = addSouth();
        String emptyUri = uploadFile(alice, new byte[0]);
        citeFile(alice, roomId, emptyUri);
        awaitEqualRooms();
        assertThat(downloadFile(bob, emptyUri).body()).isEmpty();
        HttpRequest.Builder request = createDownload(alice, uploadFile(alice, CONTENT));
        assertThat(sendRequest(request.setHeader("range", "bytes=250000-399999"))
                        .body())
                .isEqualTo(Arrays.copyOfRange(CONTENT, 250_000, 400_000));
        assertThat(sendRequest(request.setHeader("range", "bytes=-10")).body())
                .isEqualTo(Arrays.copyOfRange(CONTENT, 699_990, 700_000));
        assertThat(sendRequest(request.setHeader("range", "bytes=700000-")).statusCode())
                .isEqualTo(416);
    }

    @Test
    void backupHoldsTheUploadsAndVerifiesThem() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        Path backup = directory.resolve("backup");
        assertThat(runOn("north", "backup", backup)).contains("uploaded files: 1");
        federation.stopServer("north");
        damageFile(listFiles("north").getFirst(), 600_000);
        assertThatThrownBy(() -> runOn("north", "verify")).hasMessageContaining("is damaged");
        runOn("north", "restore", backup);
        federation.startServer("north");
        assertThat(downloadFile(alice, uri).body()).isEqualTo(CONTENT);
    }

    @Test
    void backupOmitsAndNamesADamagedUpload() throws Exception {
        String uri = uploadFile(alice, CONTENT);
        damageFile(listFiles("north").getFirst(), 600_000);
        uploadFile(alice, new byte[100]);

        assertThatThrownBy(() -> runOn("north", "backup", directory.resolve("backup")))
                .hasMessageContainingAll("uploaded files: 1", "or damaged", uri.substring(uri.lastIndexOf('/') + 1));
    }

    /** Deletes the data of {@code serverName} apart from its media. */
    private void deleteDatabase(String serverName) throws IOException {
        Path media = Files.move(getMediaDirectory(serverName), directory.resolve("kept-media"));
        Path dataDirectory = directory.resolve(serverName + "/data");
        DataDirectories.deleteDirectory(dataDirectory);
        Files.createDirectory(dataDirectory);
        Files.move(media, getMediaDirectory(serverName));
    }

    private void restartWithSettings(String serverName, String settings) throws IOException {
        federation.stopServer(serverName);
        federation.editConfig(serverName, "[media]", "[media]\n" + settings);
        federation.startServer(serverName);
    }

    private Path getMediaDirectory(String serverName) {
        return ServerConfig.load(federation.getConfigFile(serverName))
                .dataDirectory()
                .resolve("media");
    }

    private Path getUploadPath(String serverName, String uri) {
        return getMediaDirectory(serverName).resolve("uploads").resolve(uri.substring(uri.lastIndexOf('/') + 1));
    }

    private List<Path> listFiles(String serverName) {
        return Stream.of("uploads", "cache", "incoming")
                .flatMap(name -> Stream.ofNullable(
                        getMediaDirectory(serverName).resolve(name).toFile().listFiles()))
                .flatMap(Arrays::stream)
                .map(file -> file.toPath())
                .toList();
    }

    private void restrictHistory() {
        alice.sendRequest(
                "PUT", "/rooms/" + roomId + "/state/m.room.history_visibility", Map.of("history_visibility", "joined"));
    }

    private void redactEvent(String eventId) {
        alice.sendRequest("PUT", "/rooms/" + roomId + "/redact/" + eventId + "/1", Map.of());
    }

    private static void damageFile(Path path, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        bytes[offset]++;
        Files.write(path, bytes);
    }

    static byte[] createContent(int length) {
        byte[] content = new byte[length];
        new Random(length).nextBytes(content);
        return content;
    }

    static String citeFile(JsonClient user, String roomId, String uri) {
        return user.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/" + System.nanoTime(),
                        Map.of("msgtype", "m.file", "body", "file", "url", uri))
                .path("event_id")
                .asString();
    }

    static String uploadFile(JsonClient user, byte[] content) throws Exception {
        return readUri(sendRequest(createUpload(user).POST(BodyPublishers.ofByteArray(content))));
    }

    private static String readUri(HttpResponse<byte[]> response) {
        assertThat(response.statusCode()).as(new String(response.body(), UTF_8)).isEqualTo(200);
        return Json.MAPPER.readTree(response.body()).path("content_uri").asString();
    }

    static HttpResponse<byte[]> downloadFile(JsonClient user, String uri) throws Exception {
        return sendRequest(createDownload(user, uri));
    }

    private static HttpRequest.Builder createUpload(JsonClient user) {
        return createRequest(user, "/_matrix/media/v3/upload");
    }

    private static HttpRequest.Builder createDownload(JsonClient user, String uri) {
        return createRequest(user, uri.replace("mxc:/", "/_matrix/client/v1/media/download"));
    }

    private static HttpRequest.Builder createRequest(JsonClient user, String path) {
        return HttpRequest.newBuilder(URI.create(user.baseUrl()).resolve(path))
                .header("authorization", "Bearer " + user.token());
    }

    private static HttpResponse<byte[]> sendRequest(HttpRequest.Builder request) throws Exception {
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    }
}
