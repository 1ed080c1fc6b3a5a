package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.bundle.ForgedBundles;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.lab.simulator.MessageGenerator;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.ServerSetup;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * South first uses its features with the real server north. North then gets senseless messages and bundles of every type in
 * south's name, which are partly mutations of that traffic. It must not reload, must answer its clients, and must start again.
 */
@Tag("slow")
class SenselessPeerTest implements TimeSource {
    private static final int START_COUNT = 2;
    private static final int ROUNDS_PER_START = Integer.getInteger("weft.senseless.rounds", 15);

    private final TimeSource systemTime = new SystemTime();
    private final AtomicLong clockOffsetMillis = new AtomicLong();
    private final List<InjectingProtocol> instances = new CopyOnWriteArrayList<>();

    /** Belongs to north's event loop, as does {@link #generator}. */
    private final List<Message> newMessages = new ArrayList<>();

    @TempDir
    Path directory;

    private LocalFederation federation;
    private ServerIdentity southIdentity;
    private Server north;
    private Node node;
    private JsonClient alice;
    private String roomId;
    private MessageGenerator generator;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.senseless.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void serverNeitherReloadsNorFailsARequestOrAStart(long seed) throws Exception {
        startServers();
        exchangeRealTraffic();
        federation.stopServer("south");
        generator = new MessageGenerator(new Random(seed), describeParties());

        for (int startCount = 1; startCount <= START_COUNT; startCount++) {
            for (int round = 0; round < ROUNDS_PER_START; round++) {
                for (Class<?> type : MessageGenerator.listRecordTypes(Message.class)) {
                    instances.getLast().injectFrame(() -> updateGenerator().drawFrame(type));
                }
                for (String type : ForgedBundles.listRecordTypes().keySet()) {
                    importBundle(callOnLoop(() -> updateGenerator().drawBundle(type)));
                }
                sendRequests();
                assertThat(instances).as("starts and reloads").hasSize(startCount);
            }
            north.close();
            startNorth();
        }
        sendRequests();
        runOnNorth("bundle", "export", "south", directory.resolve("south.bundle"));
        assertThat(instances).as("starts and reloads").hasSize(START_COUNT + 1);
        north.close();
        runOnNorth("verify");
    }

    @AfterEach
    void stopServers() throws Exception {
        north.close();
        federation.close();
    }

    @Override
    public long getMonotonicMillis() {
        return systemTime.getMonotonicMillis() + clockOffsetMillis.get();
    }

    @Override
    public long getWallMillis() {
        return systemTime.getWallMillis();
    }

    private void startServers() throws Exception {
        federation = new LocalFederation(directory);
        federation.addServer("south");
        southIdentity = loadIdentity("south");
        federation.addServer("north");
        federation.stopServer("north");
        startNorth();
    }

    private void startNorth() {
        north = Server.start(ServerConfig.load(federation.getConfigFile("north")), this, (newNode, _) -> {
            node = newNode;
            instances.add(
                    new InjectingProtocol(newNode, southIdentity.certificate(), clockOffsetMillis, newMessages::add));
            return instances.getLast();
        });
    }

    private void exchangeRealTraffic() throws InterruptedException {
        alice = federation.registerUser("north", "alice");
        JsonClient bob = federation.registerUser("south", "bob");
        roomId = alice.post("/createRoom", Map.of("visibility", "public", "room_alias_name", "ward"))
                .path("room_id")
                .asString();
        waitUntil(() -> bob.post("/join/%23ward:north", Map.of()).has("room_id"));
        bob.get("/profile/@alice:north");
        bob.get("/publicRooms?server=north");
        bob.post("/keys/upload", describeKeys(bob));
        alice.post("/keys/upload", describeKeys(alice));
        bob.post(
                "/keys/claim",
                Map.of("one_time_keys", Map.of("@alice:north", Map.of(getDeviceId(alice), "signed_curve25519"))));
        alice.sendRequest(
                "PUT", "/sendToDevice/test/1", Map.of("messages", Map.of("@bob:south", Map.of("*", Map.of()))));
        String invitedId = bob.post("/createRoom", Map.of("invite", List.of("@alice:north")))
                .path("room_id")
                .asString();
        String declinedId = alice.post("/createRoom", Map.of("invite", List.of("@bob:south")))
                .path("room_id")
                .asString();
        waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(declinedId));
        bob.post("/rooms/" + declinedId + "/leave", Map.of());
        String eventId = bob.sendRequest(
                        "PUT",
                        "/rooms/" + roomId + "/send/m.room.message/1",
                        Map.of("msgtype", "m.text", "body", "text"))
                .path("event_id")
                .asString();
        bob.post("/rooms/" + roomId + "/receipt/m.read/" + eventId, Map.of());
        waitUntil(() -> alice.get("/sync").at("/rooms/invite").has(invitedId)
                && !alice.get("/sync").findValues(eventId).isEmpty()
                && !alice.post("/keys/query", createKeyQuery())
                        .at("/device_keys/@bob:south")
                        .isEmpty());
    }

    private static String getDeviceId(JsonClient user) {
        return user.get("/account/whoami").path("device_id").asString();
    }

    private static Map<String, ?> describeKeys(JsonClient user) {
        String userId = user.get("/account/whoami").path("user_id").asString();
        String deviceId = getDeviceId(user);
        Map<String, ?> signatures = Map.of(userId, Map.of("ed25519:" + deviceId, "signature"));
        return Map.of(
                "device_keys",
                Map.of(
                        "user_id", userId,
                        "device_id", deviceId,
                        "algorithms", List.of("m.megolm.v1.aes-sha2"),
                        "keys", Map.of("ed25519:" + deviceId, "key", "curve25519:" + deviceId, "key"),
                        "signatures", signatures),
                "fallback_keys",
                Map.of("signed_curve25519:a", Map.of("key", "key", "fallback", true, "signatures", signatures)));
    }

    private static Map<String, ?> createKeyQuery() {
        return Map.of("device_keys", Map.of("@bob:south", List.of()));
    }

    private MessageGenerator.Parties describeParties() throws Exception {
        return new MessageGenerator.Parties(
                southIdentity,
                "@bob:south",
                loadIdentity("north").certificate().key(),
                "@alice:north",
                RoomId.parse(roomId),
                alice.get("/rooms/" + roomId + "/messages?dir=b")
                        .path("chunk")
                        .valueStream()
                        .map(event -> EventId.parse(event.path("event_id").asString()))
                        .toList(),
                callOnLoop(() -> Objects.requireNonNullElseGet(
                        node.getMailbox().findRecordBody("@bob:south"),
                        () -> node.getMailbox().findPatchBody("@bob:south"))));
    }

    private ServerIdentity loadIdentity(String serverName) {
        return ServerSetup.load(ServerConfig.load(federation.getConfigFile(serverName)), systemTime)
                .identity();
    }

    private MessageGenerator updateGenerator() {
        newMessages.forEach(generator::addSample);
        newMessages.clear();
        return generator;
    }

    /** Times out if a reload has discarded the protocol. */
    private <T> T callOnLoop(Supplier<T> supplier) throws Exception {
        return instances.getLast().callOnLoop(supplier).get(2, TimeUnit.MINUTES);
    }

    private void importBundle(byte[] bundle) {
        JsonClient admin = federation.createAdminClient("north");
        String path = "/bundle_imports/"
                + admin.post("/bundle_imports", Map.of()).path("id").asString();
        admin.postBytes(path, bundle);
        admin.post(path + "/finish", Map.of());
    }

    /** A client throws for any status other than 200. */
    private void sendRequests() {
        alice.sendRequest(
                "PUT",
                "/rooms/" + roomId + "/send/m.room.message/" + clockOffsetMillis + "-" + instances.size(),
                Map.of("msgtype", "m.text", "body", "text"));
        alice.get("/sync");
        alice.get("/rooms/" + roomId + "/messages?dir=b");
        alice.post("/user_directory/search", Map.of("search_term", "b"));
        // The query waits for south until the clock of the protocol has passed its timeout.
        instances.getLast().advanceClockWhile(() -> alice.post("/keys/query", createKeyQuery()));
        federation.createAdminClient("north").get("/status");
    }

    private void runOnNorth(Object... arguments) {
        List<Object> command = new ArrayList<>(List.of(arguments));
        command.addAll(List.of("--config", federation.getConfigFile("north")));
        LocalFederation.runCommand(command.toArray());
    }
}
