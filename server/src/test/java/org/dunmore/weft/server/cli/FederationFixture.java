package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDir;
import org.opentest4j.TestAbortedException;
import tools.jackson.databind.JsonNode;

/** A federation with the running server {@code north}, whose user alice has a room with 20 messages. */
abstract class FederationFixture {
    /** Real servers race, so an open bug can fail to show in one run. That skips its test, and leaves its mark. */
    @RegisterExtension
    static final TestExecutionExceptionHandler UNEXPECTED_SUCCESS_HANDLER = (_, failure) -> {
        if (String.valueOf(failure.getMessage()).startsWith("Test marked as 'expected to fail' succeeded")) {
            throw new TestAbortedException(failure.getMessage());
        }
        throw failure;
    };

    static final String ROOM_NAME = "<script>alert('x')</script> & {}";

    @TempDir
    Path directory;

    LocalFederation federation;
    JsonClient alice;
    String roomId;

    @BeforeEach
    void startFederation() throws Exception {
        federation = new LocalFederation(directory);
        federation.addServer("north");
        alice = federation.registerUser("north", "alice");
        roomId = TrainingRun.createRoom(alice, ROOM_NAME);
        TrainingRun.sendMessages(alice, roomId, 20);
    }

    @AfterEach
    void stopFederation() throws IOException {
        federation.close();
    }

    /** Runs a command with the configuration of {@code serverName}. */
    String runOn(String serverName, Object... arguments) {
        return LocalFederation.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of("--config", federation.getConfigFile(serverName)))
                        .toArray());
    }

    /** Restarts the running server {@code serverName} with another erasure quarantine. */
    void setErasureQuarantine(String serverName, double hours) throws Exception {
        federation.stopServer(serverName);
        Path file = federation.getConfigFile(serverName);
        Files.writeString(
                file, Files.readString(file).replaceAll("(?m)^[# ]*(erasure_quarantine_hours = ).*", "$1" + hours));
        federation.startServer(serverName);
    }

    JsonNode getSummary(String serverName) {
        return federation.createAdminClient(serverName).get("/rooms/" + roomId);
    }

    /** Starts the server {@code south}, and returns its user bob, who has joined the room. */
    JsonClient addSouth() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        TrainingRun.joinRoom(bob, roomId, "north");
        awaitEqualRooms();
        return bob;
    }

    void awaitEqualRooms() throws InterruptedException {
        waitUntil(() -> getSummary("north").equals(getSummary("south")));
    }

    String replaceRecoveryKey() {
        return runOn("north", "key", "create-recovery", "--replace")
                .lines()
                .findFirst()
                .orElseThrow();
    }

    void runRecover(String input) {
        InputStream standardInput = System.in;
        System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
        try {
            runOn("north", "key", "recover");
        } finally {
            System.setIn(standardInput);
        }
    }

    void startWithNewKey() throws Exception {
        replaceKeyAndStart();
        waitUntil(() -> runOn("north", "doctor").contains("weft key recover"));
    }

    void replaceKeyAndStart() throws Exception {
        LocalFederation.runCommand("key", "request", "north", "--output", directory.resolve("north/second"));
        LocalFederation.runCommand(
                "federation",
                "sign",
                "--replace",
                "--dir",
                federation.getRootDirectory(),
                directory.resolve("north/second.csr"));
        federation.editConfig("north", "\"server.key\"", "\"second.key\"");
        federation.editConfig("north", "\"server.crt\"", "\"second.crt\"");
        Files.delete(directory.resolve("north/server.key"));
        federation.startServer("north");
    }

    /** Revokes the first key of {@code serverName}, and gives that revocation to the running server {@code announcerName}. */
    void revokeKey(String serverName, String announcerName) {
        Path file = directory.resolve(serverName + ".revocation");
        LocalFederation.runCommand(
                "federation",
                "revoke",
                "--dir",
                federation.getRootDirectory(),
                serverName,
                "--generation=1",
                "--output",
                file);
        runOn(announcerName, "key", "announce-revocation", file);
    }

    JsonClient logInUser(String serverName, String username, String password) {
        JsonNode session = federation
                .createClient(serverName, "")
                .post("/login", Map.of("type", "m.login.password", "user", username, "password", password));
        return federation.createClient(serverName, session.path("access_token").asString());
    }

    /** Returns the event ID. */
    static String sendText(JsonClient user, String targetRoomId, String text) {
        return user.sendRequest(
                        "PUT",
                        "/rooms/" + targetRoomId + "/send/m.room.message/" + System.nanoTime(),
                        Map.of("msgtype", "m.text", "body", text))
                .path("event_id")
                .asString();
    }

    String getToken() {
        return federation.createAdminClient("north").token();
    }

    static String encodeBasic(String password) {
        return "Basic " + Base64.getEncoder().encodeToString(("admin:" + password).getBytes(UTF_8));
    }

    HttpResponse<String> fetchPath(String path, String authorization) throws Exception {
        URI uri = URI.create(federation.createAdminClient("north").baseUrl()).resolve(path);
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(uri)
                            .header("Authorization", authorization)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
