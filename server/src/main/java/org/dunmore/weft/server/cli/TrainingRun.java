package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.dunmore.weft.server.client.sync.TimelineApi;
import tools.jackson.databind.JsonNode;

/**
 * The workload from which {@code weft prepare} records the JVM's ahead-of-time cache: starts, a join, live chat and a heal.
 * The cache holds the loaded classes and the method profiles. See journal/jvm-options.md.
 */
public final class TrainingRun {
    private static final int BACKLOG_MESSAGE_COUNT = 600;
    private static final int LIVE_MESSAGE_COUNT = 150;
    private static final int SEARCH_COUNT = 5;
    private static final int BURST_COUNT = 12;
    private static final int CONNECTIONS_PER_BURST = 256;
    private static final String MULTILINGUAL_TEXT = "Water, água, вода, مَاء, ውሃ, 水 💧\n".repeat(100);

    /** The gap is one stored pack and a part of another, and its joins are enough conflicts to compile resolution. */
    private static final int USERS_PER_SIDE = 300;

    private static final int GAP_MESSAGES_PER_USER = 15;
    private static final int SENDER_THREAD_COUNT = 4;

    private TrainingRun() {}

    /** The one argument is an empty directory for the servers' files. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (LocalFederation federation = new LocalFederation(Path.of(arguments[0]))) {
            federation.addServer("first.invalid");
            federation.addServer("second.invalid");
            JsonClient sender = federation.registerUser("first.invalid", "sender");
            JsonClient receiver = federation.registerUser("second.invalid", "receiver");
            String roomId = createRoom(sender, "Training");
            sendMessages(sender, roomId, BACKLOG_MESSAGE_COUNT);
            joinRoom(receiver, roomId, "first.invalid");
            String since = receiver.get("/sync").path("next_batch").asString();
            for (int index = 0; index < LIVE_MESSAGE_COUNT; index++) {
                sendMessages(index % 2 == 0 ? sender : receiver, roomId, 1);
                since = receiver.get("/sync?timeout=100&since=" + since)
                        .path("next_batch")
                        .asString();
            }
            receiver.get("/rooms/" + roomId + "/messages?dir=b&limit=500");
            requestSlidingSync(receiver);
            sender.sendRequest("PUT", "/rooms/" + roomId + "/state/m.room.topic", Map.of("topic", MULTILINGUAL_TEXT));
            for (int index = 0; index < SEARCH_COUNT; index++) {
                sender.post(
                        "/search", Map.of("search_categories", Map.of("room_events", Map.of("search_term", "water"))));
            }
            for (int index = 0; index < BURST_COUNT; index++) {
                sendConnectionBurst(receiver, "/sync?since=" + since);
            }
            federation.createAdminClient("second.invalid").get("/rooms/" + roomId);
            healSplit(federation, roomId, sender, receiver, since);
        }
        System.exit(0);
    }

    private static void requestSlidingSync(JsonClient user) {
        Map<String, Object> list = Map.of(
                "timeline_limit",
                10,
                "required_state",
                List.of(List.of("*", "*")),
                "ranges",
                List.of(List.of(0, 19)),
                "filters",
                Map.of("not_room_types", List.of("m.space")));
        Map<String, Object> enabled = Map.of("enabled", true);
        new JsonClient(user.baseUrl().replace("/v3", "/unstable/" + TimelineApi.SLIDING_SYNC_FEATURE), user.token())
                .post(
                        "/sync",
                        Map.of(
                                "lists",
                                Map.of("all", list),
                                "extensions",
                                Map.of("e2ee", enabled, "to_device", enabled, "account_data", enabled)));
    }

    private static void sendConnectionBurst(JsonClient user, String path) throws IOException {
        URI base = URI.create(user.baseUrl());
        byte[] request = "GET %s%s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(base.getPath(), path, user.token())
                .getBytes(StandardCharsets.UTF_8);
        Socket[] sockets = new Socket[CONNECTIONS_PER_BURST];
        for (int index = 0; index < sockets.length; index++) {
            sockets[index] = new Socket(base.getHost(), base.getPort());
        }
        for (Socket socket : sockets) {
            socket.getOutputStream().write(request);
        }
        for (Socket socket : sockets) {
            try (socket) {
                socket.getInputStream().readAllBytes();
            }
        }
    }

    /** The servers run in turn, so that their events are concurrent, and then together. */
    private static void healSplit(
            LocalFederation federation, String roomId, JsonClient sender, JsonClient receiver, String startToken)
            throws InterruptedException {
        federation.stopServer("second.invalid");
        fillSide(federation, "first.invalid", roomId, GAP_MESSAGES_PER_USER);
        federation.stopServer("first.invalid");
        federation.startServer("second.invalid");
        fillSide(federation, "second.invalid", roomId, 1);
        federation.startServer("first.invalid");
        String membersPath = "/rooms/" + roomId + "/joined_members";
        LocalFederation.waitUntil(() -> sender.get(membersPath).equals(receiver.get(membersPath)));
        JsonNode response = receiver.get("/sync?since=" + startToken);
        while (response.path("rooms").path("join").has(roomId)) {
            response = receiver.get("/sync?since=" + response.path("next_batch").asString());
        }
    }

    private static void fillSide(LocalFederation federation, String serverName, String roomId, int messagesPerUser) {
        try (ExecutorService senders = Executors.newFixedThreadPool(SENDER_THREAD_COUNT)) {
            IntStream.range(0, USERS_PER_SIDE)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> {
                                JsonClient user = federation.registerUser(serverName, "user" + index);
                                joinRoom(user, roomId, serverName);
                                sendMessages(user, roomId, messagesPerUser);
                            },
                            senders))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    static String createRoom(JsonClient user, String name) {
        return user.post("/createRoom", Map.of("preset", "public_chat", "name", name))
                .path("room_id")
                .asString();
    }

    static void joinRoom(JsonClient user, String roomId, String viaServer) {
        user.post("/join/" + roomId + "?via=" + viaServer, Map.of());
    }

    static void sendMessages(JsonClient user, String roomId, int count) {
        for (int index = 0; index < count; index++) {
            long transactionId = System.nanoTime();
            user.sendRequest(
                    "PUT",
                    "/rooms/" + roomId + "/send/m.room.message/" + transactionId,
                    Map.of("msgtype", "m.text", "body", "Message " + transactionId));
        }
    }
}
