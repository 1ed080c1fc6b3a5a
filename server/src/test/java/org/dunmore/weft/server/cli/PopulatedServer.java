package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.ServerConfig;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Fills the tables of the server {@code north} through its APIs, and lists the requests whose answers show their rows. */
final class PopulatedServer {
    /** These differ between two runs or two disks of a server. */
    private static final Set<String> VOLATILE_FIELDS = Set.of(
            "age",
            "next_batch",
            "prev_batch",
            "start",
            "end",
            "transaction_id",
            "last_seen_ts",
            "last_seen_ip",
            "etag",
            "ts");

    /** The order of these arrays has no meaning. */
    private static final Set<String> UNORDERED_FIELDS = Set.of("joined_rooms", "devices", "state", "account_data");

    private static final String MASTER_KEY = "A".repeat(43);

    private final LocalFederation federation;
    private final JsonClient alice;
    private final JsonClient bob;
    private final JsonClient carol;
    private final String sharedRoomId;
    private final Map<String, Callable<JsonNode>> queries = new LinkedHashMap<>();

    /** After a loss these get a retryable error until a peer has answered. */
    private final Map<String, Callable<JsonNode>> peerQueries = new LinkedHashMap<>();

    /** Only this disk has what these show. */
    private final Map<String, Callable<JsonNode>> diskQueries = new LinkedHashMap<>();

    private int transactionCount;

    /** Alice has created the room {@code sharedRoomId}, which bob of the server {@code south} has joined. */
    PopulatedServer(LocalFederation federation, JsonClient alice, JsonClient bob, String sharedRoomId)
            throws Exception {
        this.federation = federation;
        this.alice = alice;
        this.bob = bob;
        this.sharedRoomId = sharedRoomId;
        carol = federation.registerUser("north", "carol");
        TrainingRun.joinRoom(carol, sharedRoomId, "north");
        addAccountData();
        addEncryptionKeys();
        addLocalRooms();
        addInvites();
        addKnockAndReport();
        addOperatorRows();
        addLeftRoom();
        addSharedHistory();
        addReads(alice, "/joined_rooms", "/devices", "/publicRooms", "/pushrules/");
        addReads(carol, "/joined_rooms");
        for (String section : List.of("/account_data", "/to_device", "/rooms/invite")) {
            queries.put("sync " + section, () -> alice.get("/sync").at(section));
        }
        for (String section : List.of("account_data", "ephemeral", "unread_notifications")) {
            queries.put("sync " + section, () -> alice.get("/sync").at("/rooms/join/" + sharedRoomId + "/" + section));
        }
    }

    /** Returns each request's answer in a normal form, or its error. With {@code keepsDisk} no answer needs a peer. */
    Map<String, String> collectAnswers(boolean keepsDisk) {
        Map<String, Callable<JsonNode>> selected = new LinkedHashMap<>(queries);
        selected.putAll(keepsDisk ? diskQueries : peerQueries);
        Map<String, String> answers = new LinkedHashMap<>();
        selected.forEach((name, query) -> {
            try {
                answers.put(name, normalizeJson(query.call().deepCopy(), false).toString());
            } catch (ConfigException e) {
                answers.put(name, "error: " + e.getMessage());
            } catch (Exception e) {
                throw new IllegalStateException("cannot send " + name, e);
            }
        });
        return answers;
    }

    private void addAccountData() {
        String userPath = "/user/@alice:north";
        putAndRead("/profile/@alice:north/displayname", Map.of("displayname", "Alice"));
        putAndRead(userPath + "/account_data/org.example", Map.of("value", 1));
        putAndRead(userPath + "/rooms/" + sharedRoomId + "/account_data/org.example", Map.of("value", 2));
        putAndRead("/directory/room/%23ward:north", Map.of("room_id", sharedRoomId));
        putAndRead("/directory/list/room/" + sharedRoomId, Map.of("visibility", "public"));
        putAndRead("/pushrules/global/content/water", Map.of("pattern", "water", "actions", List.of("notify")));
        JsonNode filter = alice.post(userPath + "/filter", Map.of("room", Map.of("timeline", Map.of("limit", 5))));
        addReads(alice, userPath + "/filter/" + filter.path("filter_id").asString());

        JsonClient admin = federation.createAdminClient("north");
        JsonNode token = admin.post("/registration_tokens", Map.of("use_count", 2, "lifetime_hours", 24));
        peerQueries.put(
                "registration token",
                () -> new JsonClient(alice.baseUrl().replace("v3", "v1"), "")
                        .get("/register/m.login.registration_token/validity?token="
                                + token.path("token").asString()));
        // The user has no rooms, so the gateway gets no request.
        JsonClient frank = federation.registerUser("north", "frank");
        frank.post(
                "/pushers/set",
                Map.of(
                        "kind",
                        "http",
                        "app_id",
                        "org.example",
                        "pushkey",
                        "key",
                        "app_display_name",
                        "App",
                        "device_display_name",
                        "Phone",
                        "lang",
                        "en",
                        "data",
                        Map.of(
                                "url",
                                URI.create(alice.baseUrl())
                                        .resolve("/_matrix/push/v1/notify")
                                        .toString())));
        addReads(frank, "/pushers");
        JsonClient dave = federation.registerUser("north", "dave");
        dave.post("/logout", Map.of());
        addReads(dave, "/account/whoami");
    }

    private void addEncryptionKeys() {
        String deviceId = alice.get("/account/whoami").path("device_id").asString();
        Map<String, ?> deviceKeys = Map.of(
                "user_id", "@alice:north",
                "device_id", deviceId,
                "algorithms", List.of("m.megolm.v1.aes-sha2"),
                "keys", Map.of("curve25519:" + deviceId, "key"),
                "signatures", Map.of());
        alice.post(
                "/keys/upload",
                Map.of("device_keys", deviceKeys, "one_time_keys", Map.of("curve25519:1", "a", "curve25519:2", "b")));
        carol.post("/keys/claim", Map.of("one_time_keys", Map.of("@alice:north", Map.of(deviceId, "curve25519"))));
        alice.post(
                "/keys/device_signing/upload",
                Map.of(
                        "master_key",
                        Map.of(
                                "user_id",
                                "@alice:north",
                                "usage",
                                List.of("master"),
                                "keys",
                                Map.of("ed25519:" + MASTER_KEY, MASTER_KEY))));
        queries.put("keys", () -> carol.post("/keys/query", Map.of("device_keys", Map.of("@alice:north", List.of()))));

        String version = alice.post("/room_keys/version", Map.of("algorithm", "org.example", "auth_data", Map.of()))
                .path("version")
                .asString();
        putAndRead(
                "/room_keys/keys/" + sharedRoomId + "/session?version=" + version,
                Map.of(
                        "first_message_index",
                        0,
                        "forwarded_count",
                        0,
                        "is_verified",
                        true,
                        "session_data",
                        Map.of("key", "a")));
        addReads(alice, "/room_keys/version");
        Runnable send = () -> carol.sendRequest(
                "PUT",
                "/sendToDevice/org.example/1",
                Map.of(
                        "messages",
                        Map.of(
                                "@alice:north",
                                Map.of(deviceId, Map.of("number", 1)),
                                "@bob:south",
                                Map.of("*", Map.of("number", 2)))));
        send.run();
        diskQueries.put("repeated sendToDevice", () -> {
            send.run();
            return alice.get("/sync").path("to_device");
        });
    }

    private void addLocalRooms() throws Exception {
        Map<String, ?> creation = Map.of("name", "Notes", "org.dunmore.weft.transaction_id", "creation");
        String roomId = alice.post("/createRoom", creation).path("room_id").asString();
        queries.put("repeated createRoom", () -> alice.post("/createRoom", creation));
        String uri = MediaTest.uploadFile(alice, "local file".getBytes(UTF_8));
        sendMessage(alice, roomId, Map.of("body", "file", "url", uri));
        queries.put(uri, () -> downloadFile(uri));
        // A fetch by the ID alone makes south a grantee.
        MediaTest.downloadFile(bob, MediaTest.uploadFile(alice, "uncited file".getBytes(UTF_8)));
        addRoomReads(alice, roomId);

        String oldRoomId = TrainingRun.createRoom(alice, "Old");
        TrainingRun.joinRoom(carol, oldRoomId, "north");
        String version = alice.get("/capabilities")
                .at("/capabilities/m.room_versions/default")
                .asString();
        String newRoomId = alice.post("/rooms/" + oldRoomId + "/upgrade", Map.of("new_version", version))
                .path("replacement_room")
                .asString();
        waitUntil(() -> carol.get("/joined_rooms").toString().contains(newRoomId));
        addRoomReads(alice, newRoomId);

        String kickingRoomId = TrainingRun.createRoom(alice, "Kick");
        TrainingRun.joinRoom(carol, kickingRoomId, "north");
        alice.post("/rooms/" + kickingRoomId + "/kick", Map.of("user_id", "@carol:north"));
        carol.post("/rooms/" + kickingRoomId + "/forget", Map.of());
        peerQueries.put("forgotten room", () -> carol.get("/rooms/" + kickingRoomId + "/members"));
    }

    private void addInvites() throws InterruptedException {
        List<String> roomIds = new ArrayList<>();
        for (String name : List.of("Pending", "Declined")) {
            roomIds.add(bob.post("/createRoom", Map.of("name", name, "invite", List.of("@alice:north")))
                    .path("room_id")
                    .asString());
        }
        waitUntil(() -> alice.get("/sync").at("/rooms/invite").size() == 2);
        alice.post("/rooms/" + roomIds.getLast() + "/leave", Map.of());

        JsonClient erin = federation.registerUser("south", "erin");
        alice.post("/rooms/" + sharedRoomId + "/invite", Map.of("user_id", "@erin:south"));
        waitUntil(() -> erin.get("/sync").at("/rooms/invite").has(sharedRoomId));
        erin.post("/rooms/" + sharedRoomId + "/leave", Map.of());
        waitUntil(() -> alice.get("/rooms/" + sharedRoomId + "/state/m.room.member/@erin:south")
                .path("membership")
                .asString()
                .equals("leave"));
    }

    private void addOperatorRows() {
        String blockedId = TrainingRun.createRoom(bob, "Blocked");
        JsonClient.forSynapseApi(ServerConfig.load(federation.getConfigFile("north")))
                .sendRequest("PUT", "/v1/rooms/" + blockedId + "/block", Map.of("block", true));
        queries.put("blocked join", () -> carol.post("/join/" + blockedId + "?via=south", Map.of()));
        queries.put("audit log", () -> {
            ArrayNode lines = Json.MAPPER.createArrayNode();
            federation.createAdminClient("north").readLines("/audit_log", lines::add);
            return lines.removeIf(line -> !line.asString().matches(".*(register|block).*"));
        });
    }

    private void addKnockAndReport() {
        Map<String, ?> joinRule = Map.of("type", "m.room.join_rules", "content", Map.of("join_rule", "knock"));
        String roomId = bob.post("/createRoom", Map.of("initial_state", List.of(joinRule)))
                .path("room_id")
                .asString();
        carol.post("/knock/" + roomId + "?via=south", Map.of());
        queries.put("knock", () -> carol.get("/sync").at("/rooms/knock"));
        carol.post("/users/@bob:south/report", Map.of("reason", "spam"));
        peerQueries.put("reports", () -> federation.createAdminClient("north").get("/reports"));
    }

    private void addLeftRoom() throws Exception {
        String roomId = bob.post("/createRoom", Map.of("preset", "public_chat", "room_alias_name", "maps"))
                .path("room_id")
                .asString();
        alice.post("/join/%23maps:south", Map.of());
        String uri = MediaTest.uploadFile(bob, "remote file".getBytes(UTF_8));
        awaitEvent(roomId, sendMessage(bob, roomId, Map.of("body", "file", "url", uri)));
        MediaTest.downloadFile(alice, uri);
        String forwardedUri = MediaTest.uploadFile(bob, "forwarded file".getBytes(UTF_8));
        awaitEvent(roomId, sendMessage(bob, roomId, Map.of("body", "file", "url", forwardedUri)));
        MediaTest.downloadFile(alice, forwardedUri);
        sendMessage(alice, sharedRoomId, Map.of("body", "forward", "url", forwardedUri));
        diskQueries.put(forwardedUri, () -> downloadFile(forwardedUri));
        alice.post("/rooms/" + roomId + "/leave", Map.of());
        diskQueries.put(uri, () -> downloadFile(uri));
        addRoomReads(alice, roomId);
    }

    private void addSharedHistory() throws Exception {
        String roomPath = "/rooms/" + sharedRoomId;
        TrainingRun.sendMessages(alice, sharedRoomId, 260);
        sendMessage(alice, sharedRoomId, Map.of("body", "long ".repeat(4000)));
        Map<String, ?> order = Map.of("body", "order", "org.dunmore.weft.urgent", true);
        sendMessage(alice, sharedRoomId, order);
        Map<String, ?> relation =
                Map.of("rel_type", "m.annotation", "event_id", sendMessage(alice, sharedRoomId, order), "key", "✅");
        carol.sendRequest("PUT", roomPath + "/send/m.reaction/1", Map.of("m.relates_to", relation));
        addReads(
                new JsonClient(carol.baseUrl().replace("_matrix/client/v3", "_weft/client/v1"), carol.token()),
                "/urgent");
        String rootId = sendMessage(alice, sharedRoomId, Map.of("body", "thread"));
        sendMessage(
                carol,
                sharedRoomId,
                Map.of("body", "reply", "m.relates_to", Map.of("rel_type", "m.thread", "event_id", rootId)));
        for (JsonClient author : List.of(alice, carol)) {
            String eventId = sendMessage(author, sharedRoomId, Map.of("body", "mistake"));
            alice.sendRequest("PUT", roomPath + "/redact/" + eventId + "/1", Map.of());
        }
        ObjectNode levels = (ObjectNode) alice.get(roomPath + "/state/m.room.power_levels");
        levels.withObjectProperty("users").put("@carol:north", 50);
        alice.sendRequest(
                "PUT",
                roomPath + "/state/m.room.power_levels",
                levels.propertyStream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        alice.sendRequest("PUT", roomPath + "/state/m.room.retention", Map.of("max_lifetime", 86_400_000));
        alice.post(roomPath + "/ban", Map.of("user_id", "@mallory:south"));
        String changedPath = roomPath + "/send/m.room.message/changed";
        alice.sendRequest("PUT", changedPath, Map.of("body", "original"));
        Callable<JsonNode> send =
                () -> alice.sendRequest("PUT", roomPath + "/send/m.room.message/repeated", Map.of("body", "once"));
        String lastId = send.call().path("event_id").asString();
        queries.put("repeated send", send);
        diskQueries.put(
                "repeated send with another body",
                () -> alice.sendRequest("PUT", changedPath, Map.of("body", "changed")));
        waitUntil(() -> bob.get(roomPath + "/event/" + lastId).has("event_id"));

        String readId = sendMessage(bob, sharedRoomId, Map.of("body", "read"));
        awaitEvent(sharedRoomId, readId);
        alice.post(roomPath + "/read_markers", Map.of("m.read", readId, "m.fully_read", readId));
        awaitEvent(
                sharedRoomId,
                sendMessage(
                        bob,
                        sharedRoomId,
                        Map.of("body", "unread", "m.mentions", Map.of("user_ids", List.of("@alice:north")))));
        waitUntil(() -> bob.get("/sync")
                .at("/rooms/join/" + sharedRoomId + "/ephemeral")
                .toString()
                .contains("@alice:north"));

        addRoomReads(alice, sharedRoomId);
        addReads(
                new JsonClient(alice.baseUrl().replace("v3", "v1"), alice.token()),
                roomPath + "/threads",
                roomPath + "/relations/" + rootId);
        queries.put(
                "search",
                () -> alice.post(
                        "/search",
                        Map.of("search_categories", Map.of("room_events", Map.of("search_term", "thread")))));
    }

    private void awaitEvent(String roomId, String eventId) throws InterruptedException {
        waitUntil(() -> alice.get("/rooms/" + roomId + "/event/" + eventId).has("event_id"));
    }

    private String sendMessage(JsonClient user, String roomId, Map<String, ?> content) {
        return user.sendRequest("PUT", "/rooms/" + roomId + "/send/m.room.message/fill-" + transactionCount++, content)
                .path("event_id")
                .asString();
    }

    private void putAndRead(String path, Map<String, ?> body) {
        alice.sendRequest("PUT", path, body);
        addReads(alice, path);
    }

    private void addRoomReads(JsonClient user, String roomId) {
        String roomPath = "/rooms/" + roomId;
        queries.put(
                roomPath + "/messages",
                () -> sortElements(
                        user.get(roomPath + "/messages?dir=f&limit=1000").path("chunk")));
        queries.put(
                roomPath + "/members",
                () -> sortElements(user.get(roomPath + "/members").path("chunk")));
        addReads(user, roomPath + "/state/m.room.power_levels");
    }

    private void addReads(JsonClient user, String... paths) {
        for (String path : paths) {
            queries.put(queries.size() + " " + path, () -> user.get(path));
        }
    }

    private JsonNode downloadFile(String uri) throws Exception {
        HttpResponse<byte[]> response = MediaTest.downloadFile(alice, uri);
        return Json.MAPPER.valueToTree(response.statusCode() + " " + new String(response.body(), UTF_8));
    }

    private static JsonNode sortElements(JsonNode array) {
        return normalizeJson(array, true);
    }

    private static JsonNode normalizeJson(JsonNode json, boolean isUnordered) {
        if (json instanceof ObjectNode object) {
            ObjectNode sorted = object.objectNode();
            object.propertyNames().stream()
                    .filter(name -> !VOLATILE_FIELDS.contains(name) && !name.equals("org.dunmore.weft.arrival_index"))
                    .sorted()
                    .forEach(name -> sorted.set(
                            name,
                            normalizeJson(object.get(name), UNORDERED_FIELDS.contains(name) || name.equals("events"))));
            return sorted;
        }
        if (json instanceof ArrayNode array) {
            return array.arrayNode()
                    .addAll(array.valueStream()
                            .map(element -> normalizeJson(element, false))
                            .sorted(Comparator.comparing(element -> isUnordered ? element.toString() : ""))
                            .toList());
        }
        return json;
    }
}
