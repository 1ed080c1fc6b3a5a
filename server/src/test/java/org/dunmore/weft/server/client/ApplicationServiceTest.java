package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.invite.StrippedState;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ApplicationServiceTest {
    private static final String SERVICE_TOKEN = "token-of-the-service";
    private static final String SERVER_TOKEN = "token-of-the-server";
    private static final String PHONE_ID = "@sms_1:a.test";
    private static final String AS_PHONE = "?user_id=" + PHONE_ID;
    private static final String PING_PATH = "/_matrix/client/v1/appservice/sms/ping";

    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture remoteServer = new ApiFixture("b.test");
    private final User amal = server.registerUser("amal");
    private final User cy = remoteServer.registerUser("cy");
    private final User bridge = server.new User("@sms:a.test", SERVICE_TOKEN);
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private final BlockingQueue<Attempt> attempts = new LinkedBlockingQueue<>();
    private final List<String> queries = new CopyOnWriteArrayList<>();
    private volatile int serviceStatus = 200;
    private volatile String serviceResponse = "{}";
    private HttpServer service;

    private record Attempt(String id, int status, List<JsonNode> events) {}

    @BeforeEach
    void startService() throws IOException, InterruptedException {
        service = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/_matrix/app/v1/", this::handleRequest);
        service.start();
        registerService(server, "sms");
        amal.sendText(roomId, "before the join").assertOk();
        registerUser("sms_1").assertOk();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        assertThat(takeTextsUntil(amal, "ready")).containsExactly("m.room.member", "ready");
    }

    @AfterEach
    void stopService() {
        ApiFixture.runOnLoop(() -> server.storageAvailable = false);
        service.stop(0);
    }

    @Test
    void tokenActsOnlyAsRegisteredUsersOfTheNamespace() {
        bridge.get("/account/whoami").assertBody("{'user_id':'@sms:a.test'}");
        String path = "/rooms/" + roomId + "/send/m.room.message/1" + AS_PHONE;
        String eventId = bridge.put(path, "{'body':'sms'}").getString("event_id");
        ApiFixture.runOnLoop(server::restartServer);
        assertThat(bridge.put(path, "{'body':'sms'}").getString("event_id")).isEqualTo(eventId);
        assertThat(amal.get("/rooms/" + roomId + "/event/" + eventId).getString("sender"))
                .isEqualTo(PHONE_ID);
        assertThat(bridge.get("/sync" + AS_PHONE).assertOk().at("/rooms/join").propertyNames())
                .containsExactly(roomId);

        for (String userId : List.of(amal.id, "@sms_2:a.test", "@sms_1:b.test", "")) {
            bridge.get("/account/whoami?user_id=" + userId).assertError(403, "M_FORBIDDEN");
        }
        assertThat(amal.get("/account/whoami" + AS_PHONE).getString("user_id")).isEqualTo(amal.id);
        for (String devicePath : List.of("/keys/upload", "/logout", "/logout/all")) {
            bridge.post(devicePath, "{}").assertError(403, "M_FORBIDDEN");
        }
        ApiFixture.runOnLoop(() -> server.api.getAccounts().suspendUser("sms_1"));
        bridge.get("/account/whoami" + AS_PHONE).assertError(403, "M_USER_SUSPENDED");
    }

    @Test
    void userOfAServiceIsFoundOnlyThroughARoom() {
        registerUser("sms_2").assertOk();
        assertThat(amal.post("/user_directory/search", "{'search_term':'sms_'}")
                        .assertOk()
                        .findValuesAsString("user_id"))
                .containsExactly(bridge.id, PHONE_ID);
    }

    @Test
    void namespacesLimitRegistrationsLoginsAndAliases() {
        ApiFixture.runOnLoop(() -> server.restartServer(ServerConfig.Registration.CLOSED, true));
        for (int index = 2; index < 100; index++) {
            registerUser("sms_" + index).assertOk();
        }
        registerUser("sms_1").assertError(400, "M_USER_IN_USE");
        registerUser("other").assertError(400, "M_EXCLUSIVE");
        String login = "{'type':'m.login.application_service','identifier':{'type':'m.id.user','user':'%s'}}";
        assertThat(server.toUser(bridge.post("/login", login.formatted("sms")))
                        .get("/account/whoami")
                        .getString("device_id"))
                .isNotEmpty();
        bridge.post("/login", login.formatted("amal")).assertError(400, "M_EXCLUSIVE");
        amal.post("/login", login.formatted("sms_1")).assertError(401, "M_UNKNOWN_TOKEN");
        server.getAnonymousUser().post("/login", login.formatted("sms_1")).assertError(401, "M_MISSING_TOKEN");

        ApiFixture.runOnLoop(server::restartServer);
        server.getAnonymousUser().post("/register", "{'username':'SMS_100'}").assertError(400, "M_EXCLUSIVE");
        amal.post("/createRoom", "{'room_alias_name':'sms_1'}").assertError(400, "M_EXCLUSIVE");
        String target = "{'room_id':'" + roomId + "'}";
        amal.put("/directory/room/#sms_1:a.test", target).assertError(400, "M_EXCLUSIVE");
        bridge.put("/directory/room/#other:a.test" + AS_PHONE, target).assertError(400, "M_EXCLUSIVE");
        bridge.put("/directory/room/#sms_1:a.test" + AS_PHONE, target).assertOk();
        amal.delete("/directory/room/#sms_1:a.test", "").assertError(400, "M_EXCLUSIVE");
    }

    @Test
    void serviceGetsOnlyTheEventsOfItsMemberships() throws InterruptedException {
        serviceStatus = 503;
        amal.sendText(amal.createRoom("{}"), "other room").assertOk();
        for (String text : List.of("first", "second")) {
            amal.sendText(roomId, text).assertOk();
            bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
            amal.sendText(roomId, "absent").assertOk();
            bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        }
        serviceStatus = 200;

        assertThat(takeTextsUntil(amal, "last"))
                .filteredOn(text -> !text.equals("m.room.member"))
                .containsExactly("first", "second", "last");
    }

    @Test
    void retryAfterARestartHasTheSameIdAndNoRedactedText() throws InterruptedException {
        serviceStatus = 500;
        String eventId = amal.sendText(roomId, "secret").getString("event_id");
        Attempt first = takeAttempt();
        amal.put("/rooms/" + roomId + "/redact/" + eventId + "/1", "{}").assertOk();
        ApiFixture.runOnLoop(server::restartServer);
        serviceStatus = 200;

        Attempt retry = takeAcceptedAttempt();
        assertThat(retry.id).isEqualTo(first.id);
        assertThat(retry.events).singleElement().satisfies(event -> {
            assertThat(event.get("event_id").stringValue()).isEqualTo(eventId);
            assertThat(event.get("content")).isEmpty();
        });
        assertThat(takeTextsUntil(amal, "last")).containsExactly("m.room.redaction", "last");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 150})
    void editsOfARedactedMessageGetRedactions(int editCount) throws InterruptedException {
        String originalId = amal.sendText(roomId, "original").getString("event_id");
        List<String> expectedIds = new ArrayList<>(List.of(originalId));
        for (int index = 0; index < editCount; index++) {
            expectedIds.add(amal.put(
                            "/rooms/" + roomId + "/send/m.room.message/edit" + index,
                            "{'body':'*','m.relates_to':{'rel_type':'m.replace','event_id':'%s'}}"
                                    .formatted(originalId))
                    .getString("event_id"));
        }
        takeTextsUntil(amal, "edited");

        amal.put("/rooms/" + roomId + "/redact/" + originalId + "/1", "{}").assertOk();

        List<JsonNode> events = new ArrayList<>();
        while (events.size() < expectedIds.size()) {
            events.addAll(takeAcceptedAttempt().events);
        }
        assertThat(events)
                .extracting(event -> event.path("redacts").stringValue(""))
                .containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(takeTextsUntil(amal, "last")).containsExactly("last");
    }

    @Test
    void gapArrivesInOrderEvenIfItIsConcurrentWithTheJoin() throws InterruptedException {
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        joinRemoteUser();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        takeTextsUntil(amal, "split");
        List<String> texts =
                IntStream.range(0, 1500).mapToObj(index -> "text " + index).toList();
        texts.forEach(text -> cy.sendText(roomId, text).assertOk());
        server.pullFrom(remoteServer, roomId);

        assertThat(takeTextsUntil(texts.getLast())).isEqualTo(texts);
    }

    @Test
    void lateSealRetractsAMessageAndHidesLaterOnes() throws InterruptedException {
        joinRemoteUser();
        takeTextsUntil(amal, "joined");
        String sealedId = cy.sendText(roomId, "spam").getString("event_id");
        ApiFixture moderatorSide = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        server.pullFrom(remoteServer, roomId);
        takeTextsUntil("spam");
        moderatorSide.new User(amal.id, amal.accessToken)
                .put("/rooms/" + roomId + "/state/org.dunmore.weft.seal/user:" + cy.id, "{'sealed':true}")
                .assertOk();
        server.pullFrom(moderatorSide, roomId);

        List<JsonNode> events = new ArrayList<>();
        while (events.size() < 2) {
            events.addAll(takeAcceptedAttempt().events);
        }
        assertThat(events)
                .extracting(event -> event.path("redacts").stringValue("seal"))
                .containsExactlyInAnyOrder(sealedId, "seal");
        cy.sendText(roomId, "more spam").assertOk();
        server.pullFrom(remoteServer, roomId);
        assertThat(takeTextsUntil(amal, "last")).containsExactly("last");
    }

    @Test
    void liftOfAProvisionalSealDeliversTheOmittedMessage() throws InterruptedException {
        joinRemoteUser();
        String sealPath = "/rooms/" + roomId + "/state/org.dunmore.weft.seal/user:" + cy.id;
        amal.put(sealPath, "{'sealed':true,'automatic':true,'final':false}").assertOk();
        takeTextsUntil(amal, "sealed");
        cy.sendText(roomId, "omitted").assertOk();
        server.pullFrom(remoteServer, roomId);
        assertThat(takeTextsUntil(amal, "passed")).containsExactly("passed");

        amal.put(sealPath, "{'sealed':false}").assertOk();
        assertThat(takeTextsUntil(amal, "last")).containsExactly("omitted", "org.dunmore.weft.seal", "last");
    }

    @Test
    void lostCursorsStillRetractASealedMessage() throws InterruptedException {
        joinRemoteUser();
        takeTextsUntil(amal, "joined");
        String sealedId = cy.sendText(roomId, "spam").getString("event_id");
        ApiFixture moderatorSide = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        server.pullFrom(remoteServer, roomId);
        takeTextsUntil("spam");
        openTransaction(amal, "pending");
        moderatorSide.new User(amal.id, amal.accessToken)
                .put("/rooms/" + roomId + "/state/org.dunmore.weft.seal/user:" + cy.id, "{'sealed':true}")
                .assertOk();
        server.pullFrom(moderatorSide, roomId);
        amal.get("/sync").assertOk();

        ApiFixture.runOnLoop(() -> {
            server.store.listKeys(Table.FEED_CURSORS.createKey()).forEach(server.store::delete);
            server.restartServer();
        });
        serviceStatus = 200;

        amal.sendText(roomId, "last").assertOk();
        List<JsonNode> events = new ArrayList<>();
        while (events.stream()
                .noneMatch(event -> event.at("/content/body").asString("").equals("last"))) {
            events.addAll(takeAcceptedAttempt().events);
        }
        assertThat(events)
                .extracting(event -> event.path("redacts").asString(""))
                .contains(sealedId);
    }

    @Test
    void eventThatReturnsBeforeItsRoomsAliasIsDelivered() throws InterruptedException {
        String otherId = amal.createRoom("{}");
        ApiFixture replica = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        replica.new User(amal.id, amal.accessToken)
                .put("/directory/room/#sms_water:a.test", "{'room_id':'" + otherId + "'}")
                .assertOk();
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = true);
        String eventId = amal.sendText(otherId, "early").getString("event_id");
        ApiFixture.awaitScheduledTasks(300);

        server.gateway.returnRecords(server, replica.store);

        List<String> eventIds = new ArrayList<>();
        while (!eventIds.contains(eventId)) {
            takeAcceptedAttempt()
                    .events
                    .forEach(event -> eventIds.add(event.get("event_id").stringValue()));
        }
        assertThat(eventIds).doesNotHaveDuplicates();
    }

    @Test
    void oldOrLostCursorsRepeatNoAcknowledgedEvent() throws InterruptedException {
        for (boolean hasOldCursors : List.of(true, false)) {
            MemoryStore oldData = server.copyStore();
            takeTextsUntil(amal, "acknowledged");
            openTransaction(amal, "pending");
            ApiFixture.runOnLoop(() -> {
                server.store.listKeys(Table.FEED_CURSORS.createKey()).forEach(server.store::delete);
                if (hasOldCursors) {
                    oldData.listKeys(Table.FEED_CURSORS.createKey())
                            .forEach(key -> server.store.put(key, oldData.get(key)));
                }
                server.restartServer();
            });
            serviceStatus = 200;

            assertThat(takeTextsUntil(amal, "last")).containsExactly("pending", "last");
        }
    }

    @Test
    void acknowledgementsBeforeAndAfterARestoreInASplitAreMerged() throws InterruptedException {
        ApiFixture restored = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        takeTextsUntil(amal, "acknowledged");
        openTransaction(amal, "lost");
        ApiFixture.runOnLoop(() -> server.storageAvailable = false);
        registerService(restored, "sms");
        User sender = restored.registerUser("bo");
        sender.joinRoom(roomId).assertOk();
        serviceStatus = 200;
        takeTextsUntil(sender, "split");
        openTransaction(sender, "open");

        ApiFixture.runOnLoop(() -> {
            server.addReplacedLog(server.store, restored.store);
            restored.restartServer();
        });
        restored.pullFrom(server, roomId);
        serviceStatus = 200;

        assertThat(takeTextsUntil(sender, "last")).containsExactly("open", "lost", "last");
    }

    @Test
    void rebuildSendsNoHistoryFromBeforeTheRegistration() throws InterruptedException {
        registerService(server, "radio");
        // A transaction of a later room shows that the first room has had its turn.
        serviceStatus = 503;
        amal.createRoom("{'invite':['" + PHONE_ID + "']}");
        takeAttempt();

        ApiFixture.runOnLoop(() -> {
            // The server registers a cursor before the rebuilt rooms are imported.
            server.store.listKeys(Table.FEED_CURSORS.createKey()).stream()
                    .filter(key ->
                            ByteReader.getInt(key, 1) == server.getRoom(roomId).getNumber())
                    .forEach(server.store::delete);
            server.restartServer();
        });
        serviceStatus = 200;

        assertThat(takeAcceptedAttempt().events).hasSize(1);
        assertThat(takeTextsUntil(amal, "last")).containsExactly("last");
    }

    @Test
    void unreadableOpenTransactionDelaysOtherRoomsOnlyBriefly() throws InterruptedException {
        openTransaction(amal, "open");
        AtomicBoolean isBlocked = new AtomicBoolean(true);
        ApiFixture.runOnLoop(() -> {
            server.gateway.recovery = new FinishedRecovery() {
                @Override
                public boolean isServing(@Nullable RoomId id) {
                    if (isBlocked.get() && RoomId.parse(roomId).equals(id)) {
                        server.nowMillis += 3000;
                        return false;
                    }
                    return true;
                }
            };
            server.restartServer();
        });
        serviceStatus = 200;

        awaitInviteToNewRoom();
        isBlocked.set(false);
        assertThat(takeTextsUntil(amal, "last")).containsExactly("open", "last");
    }

    @Test
    @Timeout(120)
    void longResponseAcknowledgesATransaction() throws InterruptedException {
        serviceResponse = " ".repeat(1 << 20);

        assertThat(takeTextsUntil(amal, "first")).containsExactly("first");
        assertThat(takeTextsUntil(amal, "second")).containsExactly("second");
    }

    @Test
    void inviteOfAnUnknownUserFollowsAQuery() throws InterruptedException {
        amal.get("/profile/@sms_2:a.test").assertBody("{}");
        amal.changeMembership(roomId, "invite", "@sms_2:a.test").assertOk();

        assertThat(takeAcceptedAttempt().events)
                .singleElement()
                .satisfies(event ->
                        assertThat(event.get("state_key").stringValue()).isEqualTo("@sms_2:a.test"));
        assertThat(queries).containsExactly("users/@sms_2:a.test");
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();
        amal.changeMembership(roomId, "invite", "@other:a.test").assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void aliasIsCreatedOnDemandForLocalAndRemoteUsers() {
        remoteServer.gateway.reachablePeers.put("a.test", server.gateway);

        amal.joinRoom("#sms_local:a.test").assertOk();
        assertThat(cy.get("/directory/room/#sms_remote:a.test").getString("room_id"))
                .isNotEmpty();
        cy.get("/directory/room/#sms_invalid:a.test").assertError(404, "M_NOT_FOUND");
        amal.get("/directory/room/#other:a.test").assertError(404, "M_NOT_FOUND");
        assertThat(queries)
                .containsExactly("rooms/#sms_local:a.test", "rooms/#sms_remote:a.test", "rooms/#sms_invalid:a.test");
        service.stop(0);
        amal.joinRoom("#sms_down:a.test").assertError(502, "M_UNKNOWN");
        cy.get("/directory/room/#sms_down:a.test").assertError(502, "M_UNKNOWN");
    }

    @Test
    void aliasesThatWaitForASilentServiceRefuseNoOtherAlias() throws IOException {
        try (ServerSocket silentSocket = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
            server.applicationServices = List.of(
                    server.applicationServices.getFirst(),
                    new ApplicationService(
                            "radio",
                            "http://127.0.0.1:" + silentSocket.getLocalPort(),
                            "token-of-the-radio",
                            SERVER_TOKEN,
                            "radio",
                            true,
                            createNamespace("@radio_"),
                            createNamespace("#radio_"),
                            createNamespace("!none")));
            ApiFixture.runOnLoop(() -> server.restartServer(ServerConfig.Registration.OPEN, true));
            for (User user : List.of(amal, server.registerUser("bo"))) {
                for (int index = 0; index < 32; index++) {
                    var _ = user.startRequest("POST", "/join/#radio_" + user.id.charAt(1) + index + ":a.test", "{}");
                }
            }

            amal.joinRoom("#radio_more:a.test").assertError(429, "M_LIMIT_EXCEEDED");
            amal.joinRoom("#sms_local:a.test").assertOk();
        }
    }

    @Test
    void pingReportsTheOutcome() {
        assertThat(bridge.post(PING_PATH, "{'transaction_id':'a'}").assertOk().has("duration_ms"))
                .isTrue();
        amal.post(PING_PATH, "{}").assertError(401, "M_UNKNOWN_TOKEN");
        bridge.post(PING_PATH.replace("sms", "radio"), "{}").assertError(403, "M_FORBIDDEN");
        serviceStatus = 404;
        bridge.post(PING_PATH, "{}").assertError(502, "M_BAD_STATUS");
        service.stop(0);
        bridge.post(PING_PATH, "{}").assertError(502, "M_CONNECTION_FAILED");
    }

    @Test
    void aliasGivesOnlyTheEventsThatArriveWhileItExists() throws InterruptedException {
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        serviceStatus = 503;
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        takeAttempt();
        amal.sendText(roomId, "before").assertOk();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        bridge.put("/directory/room/#sms_1:a.test" + AS_PHONE, "{'room_id':'" + roomId + "'}")
                .assertOk();
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        amal.sendText(roomId, "during").assertOk();
        bridge.delete("/directory/room/#sms_1:a.test" + AS_PHONE, "").assertOk();
        amal.sendText(roomId, "after").assertOk();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        bridge.put("/directory/room/#sms_1:a.test" + AS_PHONE, "{'room_id':'" + roomId + "'}")
                .assertOk();
        ApiFixture.runOnLoop(server::restartServer);
        serviceStatus = 200;

        assertThat(takeTextsUntil(amal, "last"))
                .filteredOn(text -> !text.equals("m.room.member"))
                .containsExactly("during", "last");
    }

    @Test
    void textWaitsForTheRestOfItsGapButNotForAMereClaim() throws InterruptedException {
        ApiFixture.runOnLoop(() -> server.gateway.pendingEventCount = 1);
        String eventId = amal.sendText(roomId, "secret").getString("event_id");
        ApiFixture.awaitScheduledTasks(1000);
        amal.put("/rooms/" + roomId + "/redact/" + eventId + "/1", "{}").assertOk();
        amal.sendText(roomId, "last").assertOk();
        for (int step = 0; step < 100 && attempts.isEmpty(); step++) {
            ApiFixture.runOnLoop(() -> server.nowMillis += 20_000);
            ApiFixture.awaitScheduledTasks(300);
        }

        assertThat(takeTextsUntil("last")).containsExactly("m.room.message", "m.room.redaction", "last");
    }

    @Test
    void laggingServiceGetsTheOtherSideOfASplitAfterItsUserHasLeft() throws InterruptedException {
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        joinRemoteUser();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        takeTextsUntil(amal, "split");
        openTransaction(amal, "outage");
        cy.sendText(roomId, "other side").assertOk();
        server.pullFrom(remoteServer, roomId);
        registerUser("sms_2").assertOk();
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        serviceStatus = 200;

        assertThat(takeTextsUntil(amal, "last")).contains("other side");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ban", "kick"})
    void serviceGetsNoEventOfASplitThatArrivesAfterTheRemovalOfItsUser(String action) throws InterruptedException {
        joinRemoteUser();
        cy.sendText(roomId, "before the removal").assertOk();
        takeTextsUntil(amal, "split");
        server.pullFrom(remoteServer, roomId);
        amal.post("/rooms/" + roomId + "/" + action, "{'user_id':'" + PHONE_ID + "'}")
                .assertOk();
        cy.sendText(roomId, "after the removal").assertOk();
        server.pullFrom(remoteServer, roomId);
        registerUser("sms_2").assertOk();
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();

        assertThat(takeTextsUntil(amal, "last"))
                .containsExactly("before the removal", "m.room.member", "m.room.member", "last");
    }

    @ParameterizedTest
    @ValueSource(strings = {"joined", "shared"})
    void serviceGetsAnEditOnlyIfItsUserMayReadTheOriginal(String visibility) throws InterruptedException {
        amal.put("/rooms/" + roomId + "/state/m.room.history_visibility", "{'history_visibility':'" + visibility + "'}")
                .assertOk();
        String knownId = amal.sendText(roomId, "known").getString("event_id");
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        String missedId = amal.sendText(roomId, "missed").getString("event_id");
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        takeTextsUntil(amal, "joined again");

        String edit =
                "{'body':'%s','m.new_content':{'body':'new'},'m.relates_to':{'rel_type':'m.replace','event_id':'%s'}}";
        amal.put("/rooms/" + roomId + "/send/m.room.message/edit1", edit.formatted("* known", knownId))
                .assertOk();
        amal.put("/rooms/" + roomId + "/send/m.room.message/edit2", edit.formatted("* missed", missedId))
                .assertOk();

        assertThat(takeTextsUntil(amal, "last"))
                .isEqualTo(
                        visibility.equals("shared")
                                ? List.of("* known", "* missed", "last")
                                : List.of("* known", "last"));
    }

    @Test
    void serviceGetsNoEventOfAThirdSideAfterAMergeHasCanceledTheJoin() throws InterruptedException {
        ApiFixture thirdServer = new ApiFixture("c.test");
        User dee = thirdServer.registerUser("dee");
        joinRemoteUser();
        thirdServer.pullFrom(server, roomId);
        dee.joinRoom(roomId).assertOk();
        server.pullFrom(thirdServer, roomId);
        promoteRemoteUserAfterLeave();
        cy.put("/rooms/" + roomId + "/state/m.room.join_rules", "{'join_rule':'invite'}")
                .assertOk();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        thirdServer.pullFrom(server, roomId);
        takeTextsUntil(amal, "split");

        server.pullFrom(remoteServer, roomId);
        dee.sendText(roomId, "third side").assertOk();
        server.pullFrom(thirdServer, roomId);
        registerUser("sms_2").assertOk();
        amal.post("/rooms/" + roomId + "/invite", "{'user_id':'@sms_2:a.test'}").assertOk();
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();

        assertThat(takeTextsUntil(amal, "last")).doesNotContain("third side");
    }

    @Test
    void laggingServiceGetsTheMessagesThatFollowAnInviteWhichLostItsMerge() throws InterruptedException {
        joinRemoteUser();
        promoteRemoteUserAfterLeave();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        takeTextsUntil(amal, "split");
        openTransaction(amal, "outage");
        cy.post("/rooms/" + roomId + "/invite", "{'user_id':'" + PHONE_ID + "'}")
                .assertOk();
        cy.sendText(roomId, "other side").assertOk();
        server.pullFrom(remoteServer, roomId);
        registerUser("sms_2").assertOk();
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        serviceStatus = 200;

        assertThat(takeTextsUntil(amal, "last")).contains("other side");
    }

    @Test
    void lateInviteGivesAServiceNoEventThatArrivesAfterTheBanOfItsUser() throws InterruptedException {
        ApiFixture thirdServer = new ApiFixture("c.test");
        User dee = thirdServer.registerUser("dee");
        joinRemoteUser();
        promoteRemoteUserAfterLeave();
        thirdServer.pullFrom(server, roomId);
        dee.joinRoom(roomId).assertOk();
        changeServiceMembership(cy, "invite");
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        thirdServer.pullFrom(server, roomId);
        changeServiceMembership(amal, "ban");
        thirdServer.pullFrom(remoteServer, roomId);
        dee.sendText(roomId, "after the ban").assertOk();
        server.pullFrom(thirdServer, roomId);
        joinSecondServiceUser();

        assertThat(takeTextsUntil(amal, "last")).doesNotContain("after the ban");
    }

    @Test
    void canceledRejoinGivesAServiceNoEventThatArrivesAfterTheLeaveOfItsUser() throws InterruptedException {
        ApiFixture thirdServer = new ApiFixture("c.test");
        User dee = thirdServer.registerUser("dee");
        joinRemoteUser();
        thirdServer.pullFrom(server, roomId);
        dee.joinRoom(roomId).assertOk();
        promoteRemoteUserAfterLeave();
        cy.put("/rooms/" + roomId + "/state/m.room.join_rules", "{'join_rule':'invite'}")
                .assertOk();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        server.pullFrom(remoteServer, roomId);
        assertThat(isServiceUserJoined()).isFalse();
        dee.sendText(roomId, "third side").assertOk();
        server.pullFrom(thirdServer, roomId);
        registerUser("sms_2").assertOk();
        amal.post("/rooms/" + roomId + "/invite", "{'user_id':'@sms_2:a.test'}").assertOk();
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();

        assertThat(takeTextsUntil(amal, "last")).doesNotContain("third side");
    }

    @Test
    void laggingServiceGetsTheMessagesThatFollowACanceledBanAfterARejoin() throws InterruptedException {
        cancelBanDuringOutage();
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        amal.sendText(roomId, "between the joins").assertOk();
        bridge.post("/join/" + roomId + AS_PHONE, "{}").assertOk();
        serviceStatus = 200;

        assertThat(takeTextsUntil(amal, "last")).contains("other side").doesNotContain("between the joins");
    }

    @Test
    void laggingServiceGetsTheMessagesBetweenACanceledBanAndAConcurrentKick() throws InterruptedException {
        ApiFixture thirdServer = new ApiFixture("c.test");
        User dee = thirdServer.registerUser("dee");
        thirdServer.pullFrom(server, roomId);
        dee.joinRoom(roomId).assertOk();
        server.pullFrom(thirdServer, roomId);
        cancelBanDuringOutage();
        dee.sendText(roomId, "third side").assertOk();
        server.pullFrom(thirdServer, roomId);
        changeServiceMembership(cy, "kick");
        server.pullFrom(remoteServer, roomId);
        joinSecondServiceUser();
        serviceStatus = 200;

        assertThat(takeTextsUntil(amal, "last")).contains("third side");
    }

    @Test
    void secondRemovalGivesAServiceNoEventThatArrivesAfterTheFirst() throws InterruptedException {
        User moderator = joinLocalModerator();
        takeTextsUntil(amal, "split");
        openTransaction(amal, "outage");
        // A kick always loses its merge with a ban.
        changeServiceMembership(moderator, "kick");
        cy.sendText(roomId, "after the kick").assertOk();
        changeServiceMembership(cy, "ban");
        server.pullFrom(remoteServer, roomId);
        joinSecondServiceUser();
        serviceStatus = 200;

        assertThat(takeTextsUntil(amal, "last")).doesNotContain("after the kick");
    }

    @Test
    void restoreGivesAServiceNoEventThatArrivedAfterTheBanOfItsUser() throws InterruptedException {
        joinRemoteUser();
        registerUser("sms_2").assertOk();
        takeTextsUntil(amal, "split");
        ApiFixture restored = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        amal.post("/rooms/" + roomId + "/ban", "{'user_id':'" + PHONE_ID + "'}").assertOk();
        cy.sendText(roomId, "after the ban").assertOk();
        server.pullFrom(remoteServer, roomId);
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();
        takeTextsUntil(amal, "healed");
        remoteServer.pullFrom(server, roomId);
        ApiFixture.runOnLoop(() -> server.storageAvailable = false);

        registerService(restored, "sms");
        restored.pullFrom(remoteServer, roomId);

        assertThat(takeTextsUntil("healed")).doesNotContain("after the ban");
    }

    @Test
    void laggingServiceGetsAMessageThatArrivedBeforeAConcurrentKickAfterARestore() throws InterruptedException {
        var _ = joinLocalModerator();
        takeTextsUntil(amal, "split");
        ApiFixture restored = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        openTransaction(amal, "before the kick");
        changeServiceMembership(cy, "kick");
        cy.sendText(roomId, "after the kick").assertOk();
        server.pullFrom(remoteServer, roomId);
        joinSecondServiceUser();
        amal.sendText(roomId, "last").assertOk();
        remoteServer.pullFrom(server, roomId);
        ApiFixture.runOnLoop(() -> {
            server.storageAvailable = false;
            server.addReplacedLog(server.store, restored.store);
        });

        registerService(restored, "sms");
        restored.pullFrom(remoteServer, roomId);
        serviceStatus = 200;

        assertThat(takeTextsUntil("last")).contains("before the kick").doesNotContain("after the kick");
    }

    @Test
    void backlogOutlastsARestartAfterAMergeHasCanceledTheJoin() throws InterruptedException {
        String otherId = cy.createRoom("{'preset':'public_chat'}");
        server.pullFrom(remoteServer, otherId);
        amal.joinRoom(otherId).assertOk();
        remoteServer.pullFrom(server, otherId);
        cy.put("/rooms/" + otherId + "/state/m.room.join_rules", "{'join_rule':'invite'}")
                .assertOk();
        openTransaction(amal, "outage");
        bridge.post("/join/" + otherId + AS_PHONE, "{}").assertOk();
        amal.sendText(otherId, "while joined").assertOk();
        server.pullFrom(remoteServer, otherId);
        ApiFixture.runOnLoop(server::restartServer);
        serviceStatus = 200;
        takeTextsUntil("outage");

        assertThat(takeAcceptedAttempt().events)
                .extracting(event -> event.at("/content/body").stringValue(""))
                .contains("while joined");
    }

    @Test
    void serviceListsTheMembersOfARoomInWhichAnyOfItsUsersIsJoined() {
        assertThat(bridge.get("/rooms/" + roomId + "/joined_members")
                        .assertOk()
                        .get("joined")
                        .propertyNames())
                .containsExactlyInAnyOrder(amal.id, PHONE_ID);
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        bridge.get("/rooms/" + roomId + "/joined_members").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void typingOfTheSenderIsNotLimited() {
        ApiFixture.runOnLoop(() -> server.restartServer(ServerConfig.Registration.OPEN, true));
        bridge.joinRoom(roomId).assertOk();
        for (int index = 0; index < 150; index++) {
            bridge.put("/rooms/" + roomId + "/typing/" + bridge.id, "{'typing':true}")
                    .assertOk();
        }
    }

    @Test
    void serviceGetsTheMessagesOfAReplacementThatPrecedeTheMove() throws InterruptedException {
        String oldId = cy.createRoom("{'preset':'public_chat'}");
        server.pullFrom(remoteServer, oldId);
        bridge.post("/join/" + oldId + AS_PHONE, "{}").assertOk();
        remoteServer.pullFrom(server, oldId);
        String newId = RoomUpgradeTest.upgradeRoom(cy, oldId);
        cy.sendText(newId, "before the move").assertOk();
        server.pullFrom(remoteServer, newId);
        ApiFixture.awaitScheduledTasks(500);

        server.pullFrom(remoteServer, oldId);

        List<String> bodies = new ArrayList<>();
        while (!bodies.contains("before the move")) {
            takeAcceptedAttempt()
                    .events
                    .forEach(event -> bodies.add(event.at("/content/body").stringValue("")));
        }
        assertThat(bodies).containsOnlyOnce("before the move");
    }

    @Test
    void eventThatReturnsBeforeTheAliasOfARoomWithAFormerUserIsDelivered() throws InterruptedException {
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        takeAcceptedAttempt();
        ApiFixture replica = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        replica.new User(amal.id, amal.accessToken)
                .put("/directory/room/#sms_water:a.test", "{'room_id':'" + roomId + "'}")
                .assertOk();
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = true);
        amal.sendText(roomId, "early").assertOk();
        ApiFixture.awaitScheduledTasks(1000);
        server.gateway.returnRecords(server, replica.store);

        assertThat(takeTextsUntil(amal, "last")).contains("early");
    }

    @Test
    void eventThatReturnsBeforeTheAliasOfARoomWithAnInvitedUserIsDelivered() throws InterruptedException {
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        takeAcceptedAttempt();
        ApiFixture replica = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, server.store)))
                .join();
        replica.new User(amal.id, amal.accessToken)
                .put("/directory/room/#sms_water:a.test", "{'room_id':'" + roomId + "'}")
                .assertOk();
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = true);
        amal.sendText(roomId, "early").assertOk();
        amal.changeMembership(roomId, "invite", PHONE_ID).assertOk();
        List<String> texts = new ArrayList<>(takeTextsUntil("m.room.member"));
        server.gateway.returnRecords(server, replica.store);

        texts.addAll(takeTextsUntil(amal, "last"));

        assertThat(texts).containsOnlyOnce("early", "m.room.member", "last");
    }

    @Test
    void inviteBeforeTheReturnOfAnAliasRepeatsNoAcknowledgedEvent() throws InterruptedException {
        bridge.put("/directory/room/#sms_water:a.test" + AS_PHONE, "{'room_id':'" + roomId + "'}")
                .assertOk();
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        takeTextsUntil(amal, "acknowledged");
        openTransaction(amal, "owed");
        ApiFixture.runOnLoop(() -> server.storageAvailable = false);
        MemoryStore lostLog = server.copyStore();
        ApiFixture member = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, lostLog)))
                .join();
        member.new User(amal.id, amal.accessToken)
                .changeMembership(roomId, "invite", PHONE_ID)
                .assertOk();
        ApiFixture wiped = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(server, new MemoryStore())))
                .join();
        ApiFixture.runOnLoop(() -> wiped.gateway.mayLackRows = true);
        serviceStatus = 200;
        try {
            registerService(wiped, "sms");
            wiped.pullFrom(member, roomId);
            while (takeAcceptedAttempt().events.stream()
                    .noneMatch(event ->
                            event.at("/content/membership").asString("").equals("invite"))) {
                // Without its tips, the server repeats what the service's former member could read.
            }

            wiped.gateway.returnRecords(wiped, lostLog);

            assertThat(takeTextsUntil(wiped.new User(amal.id, amal.accessToken), "last"))
                    .containsExactly("owed", "last");
        } finally {
            ApiFixture.runOnLoop(() -> wiped.storageAvailable = false);
        }
    }

    @Test
    void inviteWithTheIdOfAMessageDoesNotHideThatMessage() throws InterruptedException {
        joinRemoteUser();
        takeAcceptedAttempt();
        String messageId = cy.sendText(roomId, "order").getString("event_id");
        server.gateway.addInvite(
                PHONE_ID,
                new RoomId(new EventId(1, 2, 3, 4)),
                EventId.parse(messageId),
                StrippedState.createMemberBody("@mallory:c.test", PHONE_ID, Membership.INVITE));
        ApiFixture.runOnLoop(server::restartServer);
        while (!takeAcceptedAttempt()
                .events
                .getFirst()
                .get("event_id")
                .stringValue()
                .equals(messageId)) {
            // The restart can repeat the last transaction.
        }

        server.pullFrom(remoteServer, roomId);

        assertThat(takeTextsUntil(amal, "last")).contains("order");
    }

    private void registerService(ApiFixture fixture, String serviceId) {
        fixture.applicationServices = List.of(new ApplicationService(
                serviceId,
                "http://127.0.0.1:" + service.getAddress().getPort(),
                SERVICE_TOKEN,
                SERVER_TOKEN,
                "sms",
                true,
                createNamespace("@sms_"),
                createNamespace("#sms_"),
                createNamespace("!none")));
        ApiFixture.runOnLoop(fixture::restartServer);
    }

    /** Returns once the server has processed the acknowledgements of all earlier transactions. */
    private void openTransaction(User sender, String text) throws InterruptedException {
        serviceStatus = 503;
        sender.sendText(roomId, text).assertOk();
        takeAttempt();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath().substring("/_matrix/app/v1/".length());
        int status =
                ("Bearer " + SERVER_TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"))
                        ? serviceStatus
                        : 403;
        if (path.startsWith("transactions/")) {
            attempts.add(new Attempt(
                    path,
                    status,
                    Json.MAPPER
                            .readTree(exchange.getRequestBody().readAllBytes())
                            .get("events")
                            .valueStream()
                            .toList()));
        } else if (!path.equals("ping")) {
            queries.add(path);
            status = answerQuery(path);
        }
        byte[] response = serviceResponse.getBytes(UTF_8);
        exchange.sendResponseHeaders(status, response.length);
        exchange.getResponseBody().write(response);
        exchange.close();
    }

    private int answerQuery(String path) {
        String localpart = path.substring("users/@".length(), path.indexOf(':'));
        if (localpart.equals("sms_invalid")) {
            return 404;
        }
        if (path.startsWith("users/")) {
            return registerUser(localpart).status();
        }
        bridge.get("/directory/room/#" + localpart + ":a.test").assertError(404, "M_NOT_FOUND");
        return bridge.post("/createRoom", "{'preset':'public_chat','room_alias_name':'" + localpart + "'}")
                .status();
    }

    /** Invites a user of the service to a new room, and waits until the service has the invite. */
    private void awaitInviteToNewRoom() throws InterruptedException {
        String otherId = amal.createRoom("{'invite':['" + PHONE_ID + "']}");
        assertThat(takeAcceptedAttempt().events)
                .extracting(event -> event.get("room_id").stringValue())
                .containsExactly(otherId);
    }

    /** Both servers then have a room without a user of the service, which cy may moderate. */
    private void promoteRemoteUserAfterLeave() {
        bridge.post("/rooms/" + roomId + "/leave" + AS_PHONE, "{}").assertOk();
        amal.put("/rooms/" + roomId + "/state/m.room.power_levels", "{'users':{'" + cy.id + "':100}}")
                .assertOk();
        remoteServer.pullFrom(server, roomId);
    }

    /** The service is then down, its user is joined, and "other side" has arrived after the canceled ban. */
    private void cancelBanDuringOutage() throws InterruptedException {
        User moderator = joinLocalModerator();
        takeTextsUntil(amal, "split");
        openTransaction(amal, "outage");
        changeServiceMembership(moderator, "ban");
        cy.put("/rooms/" + roomId + "/state/m.room.power_levels", "{'users':{'" + cy.id + "':100}}")
                .assertOk();
        cy.sendText(roomId, "other side").assertOk();
        server.pullFrom(remoteServer, roomId);
        assertThat(isServiceUserJoined()).isTrue();
    }

    /** Returns a local user with power level 50. Both servers then have the room, in which cy has level 100. */
    private User joinLocalModerator() {
        User moderator = server.registerUser("moderator");
        moderator.joinRoom(roomId).assertOk();
        joinRemoteUser();
        amal.put(
                        "/rooms/" + roomId + "/state/m.room.power_levels",
                        "{'users':{'" + cy.id + "':100,'" + moderator.id + "':50}}")
                .assertOk();
        remoteServer.pullFrom(server, roomId);
        return moderator;
    }

    private void changeServiceMembership(User sender, String action) {
        sender.post("/rooms/" + roomId + "/" + action, "{'user_id':'" + PHONE_ID + "'}")
                .assertOk();
    }

    private boolean isServiceUserJoined() {
        return amal.get("/rooms/" + roomId + "/joined_members")
                .assertOk()
                .get("joined")
                .has(PHONE_ID);
    }

    private void joinSecondServiceUser() {
        registerUser("sms_2").assertOk();
        bridge.post("/join/" + roomId + "?user_id=@sms_2:a.test", "{}").assertOk();
    }

    private void joinRemoteUser() {
        remoteServer.pullFrom(server, roomId);
        cy.joinRoom(roomId).assertOk();
        server.pullFrom(remoteServer, roomId);
    }

    private Reply registerUser(String localpart) {
        return bridge.post("/register", "{'type':'m.login.application_service','username':'" + localpart + "'}");
    }

    private List<String> takeTextsUntil(User sender, String lastText) throws InterruptedException {
        sender.sendText(roomId, lastText).assertOk();
        return takeTextsUntil(lastText);
    }

    /** Returns the body, or else the type, of each accepted event up to the one with {@code lastText}. */
    private List<String> takeTextsUntil(String lastText) throws InterruptedException {
        List<String> texts = new ArrayList<>();
        while (!texts.contains(lastText)) {
            List<JsonNode> events = takeAcceptedAttempt().events;
            assertThat(events)
                    .hasSizeBetween(1, 100)
                    .allMatch(event -> event.get("room_id").stringValue().equals(roomId));
            events.forEach(event -> texts.add(
                    event.at("/content/body").stringValue(event.get("type").stringValue())));
        }
        return texts;
    }

    private Attempt takeAcceptedAttempt() throws InterruptedException {
        Attempt attempt = takeAttempt();
        return attempt.status == 200 ? attempt : takeAcceptedAttempt();
    }

    private Attempt takeAttempt() throws InterruptedException {
        return Objects.requireNonNull(attempts.poll(60, TimeUnit.SECONDS), "no transaction within 60 s");
    }

    private static ApplicationService.Namespace createNamespace(String regex) {
        List<Pattern> patterns = List.of(Pattern.compile(regex));
        return new ApplicationService.Namespace(patterns, patterns);
    }
}
