package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.FetchedChunks;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class PushTest {
    private static final String RULES = "/pushrules/global/";
    private static final String NOTIFY_PATH = "/_matrix/push/v1/notify";
    private static final String HIGHLIGHT = "'actions':['notify',{'set_tweak':'highlight'}]";

    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture remoteServer = new ApiFixture("b.test");
    private final User amal = server.registerUser("amal");
    private final User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat','name':'Ward'}");
    private final BlockingQueue<JsonNode> notifications = new LinkedBlockingQueue<>();
    private volatile int gatewayStatus = 200;
    private volatile String gatewayResponse = "{}";
    private HttpServer gateway;
    private int sentCount;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, NOTIFY_PATH, exchange -> {
                    int status = gatewayStatus;
                    byte[] response = gatewayResponse.getBytes(UTF_8);
                    notifications.add(Json.MAPPER
                            .readTree(exchange.getRequestBody().readAllBytes())
                            .withObjectProperty("notification")
                            .put("status", status));
                    exchange.sendResponseHeaders(status, response.length);
                    exchange.getResponseBody().write(response);
                    exchange.close();
                });
        gateway.start();
        server.pushGateways = List.of("http://127.0.0.1:" + gateway.getAddress().getPort());
        ApiFixture.runOnLoop(server::restartServer);
        bo.joinRoom(roomId).assertOk();
        setPusher(bo, NOTIFY_PATH, "").assertOk();
    }

    @AfterEach
    void stopGateway() {
        ApiFixture.runOnLoop(() -> server.storageAvailable = false);
        gateway.stop(0);
    }

    @Test
    void rulesAreOrderedEditedAndSynced() {
        String token = bo.get("/sync").getString("next_batch");
        for (String path : List.of("a", "b", "c?after=b", "d?before=b", "a")) {
            bo.put(RULES + "content/" + path, "{'pattern':'x','actions':[]}").assertOk();
        }
        bo.delete(RULES + "content/b", "").assertOk();
        bo.put(RULES + "override/.m.rule.master/enabled", "{'enabled':true}").assertOk();
        bo.put(RULES + "content/a/actions", "{'actions':['notify']}").assertOk();
        bo.get(RULES + "content/a")
                .assertBody("{'rule_id':'a','pattern':'x','actions':['notify'],'default':false,'enabled':true}");
        bo.get(RULES + "override/.m.rule.master/enabled").assertBody("{'enabled':true}");
        JsonNode ruleSet = bo.get("/pushrules/").assertOk();
        assertThat(ruleSet.at("/global/content").findValuesAsString("rule_id"))
                .containsExactly("d", "c", "a", ".m.rule.contains_user_name");
        assertThat(bo.get("/sync?since=" + token).assertOk().at("/account_data/events/0/content"))
                .isEqualTo(ruleSet);
    }

    @Test
    void malformedRulesAreRefused() {
        bo.put(RULES + "content/a", "{'actions':[]}").assertError(400, "M_MISSING_PARAM");
        bo.put(RULES + "room/a", "{'actions':['ring']}").assertError(400, "M_INVALID_PARAM");
        bo.put(RULES + "other/a", "{'actions':[]}").assertError(400, "M_INVALID_PARAM");
        bo.put(RULES + "room/a?before=b", "{'actions':[]}").assertError(404, "M_NOT_FOUND");
        bo.put(RULES + "override/.m.rule.master/enabled", "{'enabled':1}").assertError(400, "M_BAD_JSON");
        bo.delete(RULES + "override/.m.rule.master", "").assertError(400, "M_INVALID_PARAM");
        bo.put(RULES + "override/a", "{'actions':[],'conditions':[" + "{'kind':'a'},".repeat(128) + "{'kind':'a'}]}")
                .assertError(413, "M_TOO_LARGE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 | Need BLOOD! | 'event_match','key':'content.body','pattern':'blood'
            0 | bloodless   | 'event_match','key':'content.body','pattern':'blood'
            1 | a bloody b  | 'event_match','key':'content.body','pattern':'bl?o*y'
            0 | a bloodyb   | 'event_match','key':'content.body','pattern':'bl?o*y'
            1 | 需要血液吗  | 'event_match','key':'content.body','pattern':'血液'
            1 | x           | 'event_match','key':'sender','pattern':'@a*:a.test'
            0 | x           | 'event_match','key':'sender','pattern':'amal'
            0 | x           | 'event_match','key':'state_key','pattern':'*'
            0 | x           | 'event_match','key':'room_id','pattern':'!other'
            1 | x           | 'event_property_is','key':'content.body','value':'x'
            0 | x           | 'event_property_contains','key':'content.body','value':'x'
            1 | x           | 'room_member_count','is':'<3'
            0 | x           | 'room_member_count','is':'>2'
            1 | hello Bo    | 'contains_display_name'
            0 | boat        | 'contains_display_name'
            0 | x           | 'unknown'
            """)
    void countsFollowEachCondition(int highlightCount, String text, String condition) {
        bo.put("/rooms/" + roomId + "/state/m.room.member/" + bo.id, "{'membership':'join','displayname':'Bo'}")
                .assertOk();
        bo.put(RULES + "override/a", "{'conditions':[{'kind':" + condition + "}]," + HIGHLIGHT + "}")
                .assertOk();
        amal.sendText(roomId, text).assertOk();
        assertCounts("", 1, highlightCount);
    }

    @Test
    void changeOfTheRulesUpdatesTheCountsOfARunningClient() {
        amal.sendText(roomId, "text").assertOk();
        sendMention(amal);
        String token = assertCounts("", 2, 1);
        bo.put(RULES + "room/" + roomId, "{'actions':[]}").assertOk();
        token = assertCounts(token, 1, 1);
        bo.put(
                        RULES + "override/mute",
                        "{'actions':[],'conditions':[{'kind':'event_match','key':'room_id','pattern':'" + roomId
                                + "'}]}")
                .assertOk();
        token = assertCounts(token, 0, 0);
        bo.delete(RULES + "override/mute", "").assertOk();
        bo.delete(RULES + "room/" + roomId, "").assertOk();
        assertCounts(token, 2, 1);
    }

    @Test
    void gatewayGetsOnlyWhatTheRulesAndTheFormatSelect() throws InterruptedException {
        amal.sendText(roomId, "first").assertOk();
        JsonNode notification = takeNotification();
        assertThat(Stream.of("/content/body", "/room_name", "/sender", "/devices/0/pushkey")
                        .map(path -> notification.at(path).stringValue()))
                .containsExactly("first", "Ward", amal.id, "key");

        setPusher(bo, NOTIFY_PATH, ",'format':'event_id_only'").assertOk();
        bo.put(RULES + "room/" + roomId, "{'actions':[]}").assertOk();
        bo.put(RULES + "content/a", "{'pattern':'blood','actions':['notify']}").assertOk();
        String eventId = amal.sendText(roomId, "blood").getString("event_id");
        amal.sendText(roomId, "muted").assertOk();
        bo.put(
                        "/rooms/" + roomId + "/send/m.room.message/own",
                        "{'msgtype':'m.text','body':'blood','org.dunmore.weft.keeps_unread':true}")
                .assertOk();
        JsonNode second = takeNotification();
        assertThat(second.get("event_id").stringValue()).isEqualTo(eventId);
        assertThat(second.propertyNames()).doesNotContain("content", "sender");
    }

    @Test
    void inviteIsPushed() throws InterruptedException {
        String invitedRoomId = amal.createRoom("{'invite':['@bo:a.test']}");
        JsonNode notification = takeNotification();
        assertThat(notification.get("room_id").stringValue()).isEqualTo(invitedRoomId);
        assertThat(notification.get("user_is_target").booleanValue()).isTrue();
    }

    @Test
    void failedPushOutlastsARestartUnlessItIsReadOrRedacted() throws InterruptedException {
        gatewayStatus = 503;
        String readId = sendMention(amal);
        String redactedId = sendMention(amal);
        String eventId = sendMention(amal);
        takeNotification();
        bo.post("/rooms/" + roomId + "/receipt/m.read/" + readId, "{}").assertOk();
        amal.put("/rooms/" + roomId + "/redact/" + redactedId + "/1", "{}").assertOk();
        ApiFixture.runOnLoop(server::restartServer);
        while (!takeNotification().get("event_id").stringValue().equals(eventId)) {
            // Skips the failed attempts for the other two events.
        }
        gatewayStatus = 200;
        assertThat(takeAcceptedId()).isEqualTo(eventId);
    }

    @Test
    void pushThatThrowsIsRepeated() throws InterruptedException {
        gatewayStatus = 503;
        String eventId = sendMention(amal);
        takeNotification();
        byte[] key = ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(
                        server.store.listKeys(Table.PENDING_PUSHES.createKey()).getFirst()))
                .join();
        MemoryStore original = new MemoryStore();
        ApiFixture.runOnLoop(() -> {
            original.put(key, requireNonNull(server.store.get(key)));
            server.store.put(key, "{\"highlight_ids\":[\"invalid\"]}".getBytes(UTF_8));
        });
        ApiFixture.awaitScheduledTasks(1500);

        ApiFixture.runOnLoop(() -> server.store.put(key, requireNonNull(original.get(key))));
        gatewayStatus = 200;

        assertThat(takeAcceptedId()).isEqualTo(eventId);
    }

    @Test
    void pendingEditOfARedactedMessageIsNotPushed() throws InterruptedException {
        String originalId = sendMention(amal);
        assertThat(takeAcceptedId()).isEqualTo(originalId);
        gatewayStatus = 503;
        String editId = amal.put(
                        "/rooms/" + roomId + "/send/m.room.message/edit",
                        "{'body':'* secret','m.mentions':{'user_ids':['@bo:a.test']},'m.new_content':{'body':'secret'},'m.relates_to':{'rel_type':'m.replace','event_id':'%s'}}"
                                .formatted(originalId))
                .getString("event_id");
        awaitAttempt(editId);

        amal.put("/rooms/" + roomId + "/redact/" + originalId + "/1", "{}").assertOk();
        String laterId = sendMention(amal);

        awaitAttempt(laterId);
        gatewayStatus = 200;
        assertThat(takeAcceptedId()).isEqualTo(laterId);
    }

    @Test
    void gapGivesItsMentionsAndOneNotification() throws InterruptedException {
        User cy = remoteServer.registerUser("cy");
        remoteServer.pullFrom(server, roomId);
        cy.joinRoom(roomId).assertOk();
        List<String> mentionIds = new ArrayList<>();
        String lastId = "";
        for (int index = 0; index < 5000; index++) {
            if (index % 2000 == 0) {
                mentionIds.add(sendMention(cy));
            }
            lastId = cy.sendText(roomId, "text").getString("event_id");
        }
        mentionIds.add(sendMention(cy));
        server.pullFrom(remoteServer, roomId);
        for (String mentionId : mentionIds) {
            assertThat(takeAcceptedId()).isEqualTo(mentionId);
        }
        ApiFixture.runOnLoop(() -> server.nowMillis += 3000);
        assertThat(takeAcceptedId()).isEqualTo(lastId);
        String nextId = sendMention(amal);
        assertThat(takeAcceptedId()).isEqualTo(nextId);
    }

    @Test
    void gapThatEndsWithNoticesGivesItsKeywordAndItsLastMessage() throws InterruptedException {
        bo.put(RULES + "content/cholera", "{'pattern':'cholera'," + HIGHLIGHT + "}")
                .assertOk();
        User cy = remoteServer.registerUser("cy");
        remoteServer.pullFrom(server, roomId);
        cy.joinRoom(roomId).assertOk();
        String keywordId = cy.sendText(roomId, "a Cholera case").getString("event_id");
        String lastId = cy.sendText(roomId, "text").getString("event_id");
        for (int index = 0; index < 2500; index++) {
            cy.put("/rooms/" + roomId + "/send/m.room.message/n" + index, "{'msgtype':'m.notice','body':'cholera'}")
                    .assertOk();
        }

        server.pullFrom(remoteServer, roomId);

        assertThat(takeAcceptedId()).isEqualTo(keywordId);
        ApiFixture.runOnLoop(() -> server.nowMillis += 3000);
        assertThat(takeAcceptedId()).isEqualTo(lastId);
    }

    @Test
    void liveMentionOvertakesTheScanOfAGapAndIsSentOnce() throws InterruptedException {
        User cy = remoteServer.registerUser("cy");
        remoteServer.pullFrom(server, roomId);
        cy.joinRoom(roomId).assertOk();
        for (int index = 0; index < 3000; index++) {
            cy.sendText(roomId, "text").assertOk();
        }
        String gapMentionId = sendMention(cy);
        for (int index = 0; index < 1000; index++) {
            cy.sendText(roomId, "text").assertOk();
        }
        // The clock stands still, so a catch-up admits only the first slice of the gap.
        ApiFixture.runOnLoop(() -> server.gateway.catchUpState = RoomGateway.CatchUpState.RECEIVING);
        server.pullFrom(remoteServer, roomId);

        String liveMentionId = sendMention(amal);
        assertThat(takeAcceptedId()).isEqualTo(liveMentionId);
        ApiFixture.runOnLoop(() -> server.gateway.catchUpState = RoomGateway.CatchUpState.NONE);
        assertThat(takeAcceptedId()).isEqualTo(gapMentionId);
        String nextId = sendMention(amal);
        assertThat(takeAcceptedId()).isEqualTo(nextId);
    }

    @Test
    @Timeout(60)
    void rejectedKeyDeletesItsPusher() throws InterruptedException {
        gatewayResponse = "{\"rejected\":[\"key\"]}";
        String eventId = sendMention(amal);
        assertThat(takeAcceptedId()).isEqualTo(eventId);
        while (!bo.get("/pushers").assertOk().get("pushers").isEmpty()) {
            ApiFixture.awaitScheduledTasks(10);
        }
    }

    @Test
    void pusherNeedsAnAllowedUrlAndEndsWithItsLogin() {
        for (String suffix : List.of("/other", "/.." + NOTIFY_PATH, NOTIFY_PATH + "?a")) {
            setPusher(bo, suffix, "").assertError(403, "M_FORBIDDEN");
        }
        setPusher(amal, NOTIFY_PATH, "").assertOk();
        bo.get("/pushers").assertBody("{'pushers':[]}");
        amal.post("/logout", "{}").assertOk();
        ApiFixture.runOnLoop(() ->
                assertThat(server.store.listKeys(Table.PUSHERS.createKey())).isEmpty());
    }

    @Test
    void rulesAndPushersReturnFromTheServerLog() {
        bo.put(RULES + "room/" + roomId, "{'actions':[]}").assertOk();
        ApiFixture restored = ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(
                        new ApiFixture(server, server.addReplacedLog(server.store, new MemoryStore()))))
                .join();
        for (String path : List.of("/pushers", "/pushrules/")) {
            assertThat(restored.new User(bo.id, bo.accessToken).get(path).assertOk())
                    .isEqualTo(bo.get(path).assertOk());
        }
    }

    @Test
    void mentionThatReturnsBeforeItsPusherIsPushed() throws InterruptedException {
        bo.post("/pushers/set", "{'kind':null,'app_id':'app','pushkey':'key'}").assertOk();
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = true);
        String eventId = sendMention(amal);
        ApiFixture.awaitScheduledTasks(300);

        setPusher(bo, NOTIFY_PATH, "").assertOk();

        assertThat(takeAcceptedId()).isEqualTo(eventId);
    }

    @Test
    void pusherThatReturnsLateGetsTheMentionAndTheOthersGetItOnce() throws InterruptedException {
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = true);
        String firstId = sendMention(amal);
        assertThat(takeAcceptedId()).isEqualTo(firstId);

        bo.post(
                        "/pushers/set",
                        "{'kind':'http','app_id':'app','pushkey':'late','app_display_name':'a','device_display_name':'d','lang':'en','data':{'url':'%s'}}"
                                .formatted(server.pushGateways.getFirst() + NOTIFY_PATH))
                .assertOk();

        JsonNode notification = takeNotification();
        assertThat(notification.at("/devices/0/pushkey").stringValue()).isEqualTo("late");
        assertThat(notification.get("event_id").stringValue()).isEqualTo(firstId);
        ApiFixture.runOnLoop(() -> server.gateway.mayLackRows = false);
        String secondId = sendMention(amal);
        assertThat(List.of(takeAcceptedId(), takeAcceptedId())).containsOnly(secondId);
    }

    @Test
    void pusherWaitsWhileALockedLogMayRevokeItsLogin() throws InterruptedException {
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("nurse", "password"))
                .join();
        User nurse = server.toUser(server.logIn("nurse", "password"));
        nurse.joinRoom(roomId).assertOk();
        ApiFixture.runOnLoop(() -> server.gateway.awaitsRecoveryKey = true);

        String eventId = sendMention(nurse);

        assertThat(notifications.poll(1, TimeUnit.SECONDS)).isNull();
        ApiFixture.runOnLoop(() -> server.gateway.awaitsRecoveryKey = false);
        assertThat(takeAcceptedId()).isEqualTo(eventId);
    }

    @Test
    void redactedNamesDoNotReachTheGateway() throws InterruptedException {
        User cy = server.registerUser("cy");
        cy.joinRoom(roomId).assertOk();
        String memberId = cy.put(
                        "/rooms/" + roomId + "/state/m.room.member/" + cy.id,
                        "{'membership':'join','displayname':'secret'}")
                .getString("event_id");
        sendMention(cy);
        assertThat(takeNotification().toString()).contains("secret");
        amal.put("/rooms/" + roomId + "/redact/" + memberId + "/1", "{}").assertOk();
        sendMention(cy);
        assertThat(takeNotification().toString()).doesNotContain("secret");
    }

    @Test
    void inviteThatAlsoArrivesInTheLogIsPushedOnce() throws InterruptedException {
        User cy = remoteServer.registerUser("cy");
        String otherId = cy.createRoom("{'preset':'public_chat','invite':['@bo:a.test']}");
        ApiFixture.runOnLoop(() -> {
            Room room = requireNonNull(remoteServer.rooms.findRoom(RoomId.parse(otherId)));
            StateEvent invite = requireNonNull(room.getCurrentState().get("m.room.member", bo.id));
            server.gateway.addInvite(
                    bo.id,
                    room.getId(),
                    invite.getId(),
                    room.getEvent(invite.getPosition()).getBody());
        });
        setPusher(bo, NOTIFY_PATH, "").assertOk();
        assertThat(takeNotification().get("room_id").stringValue()).isEqualTo(otherId);
        server.pullFrom(remoteServer, otherId);
        amal.joinRoom(otherId).assertOk();
        // The first mention could overtake a repeated invite.
        for (int index = 0; index < 3; index++) {
            String mentionId = sendMention(amal);
            assertThat(takeAcceptedId()).isEqualTo(mentionId);
        }
    }

    @Test
    void replyMarksAPendingEventAsRead() throws InterruptedException {
        gatewayStatus = 503;
        sendMention(amal);
        takeNotification();
        bo.sendText(roomId, "reply").assertOk();
        awaitAttempt(sendMention(amal));
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void redactionOfTheLastPendingEventKeepsItsPredecessor(boolean hasSeparateScans) throws InterruptedException {
        gatewayStatus = 503;
        awaitAttempt(amal.sendText(roomId, "superseded").getString("event_id"));
        String keptId = amal.sendText(roomId, "kept").getString("event_id");
        if (hasSeparateScans) {
            awaitAttempt(keptId);
        }
        String redactedId = amal.sendText(roomId, "redacted").getString("event_id");
        awaitAttempt(redactedId);
        amal.put("/rooms/" + roomId + "/redact/" + redactedId + "/1", "{}").assertOk();
        awaitAttempt(keptId);
        gatewayStatus = 200;
        assertThat(takeAcceptedId()).isEqualTo(keptId);
        String nextId = sendMention(amal);
        assertThat(takeAcceptedId()).isEqualTo(nextId);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void pendingKeywordIsPushedAfterItsEviction(boolean isArchiveReachable) throws InterruptedException {
        bo.put(RULES + "room/" + roomId, "{'actions':[]}").assertOk();
        bo.put(RULES + "content/keyword", "{'pattern':'blood'," + HIGHLIGHT + "}")
                .assertOk();
        gatewayStatus = 503;
        String eventId = amal.sendText(roomId, "need blood").getString("event_id");
        awaitAttempt(eventId);
        for (int index = 0; index < EvictedHistory.SEGMENT_LENGTH; index++) {
            amal.sendText(roomId, "muted").assertOk();
        }
        Room room = server.getRoom(roomId);
        ApiFixture.runOnLoop(() -> {
            EvictedHistory.Plan plan = room.getEvictedHistory().planEviction(0);
            assertThat(room.getEvictedHistory().evictSegment(plan)).isTrue();
            // The restart resets the backoff.
            server.restartServer();
            FetchedChunks cache = server.rooms.getFetchedChunks();
            cache.setFetcher(reference -> {
                if (isArchiveReachable) {
                    cache.addChunk(
                            reference,
                            HistoryChunk.openChunk(
                                    reference, plan.chunks().getFirst().ciphertext()));
                } else {
                    server.nowMillis += 1000;
                }
                return new CompletableFuture<>();
            });
        });
        // An attempt that was rendered before the eviction may still be in flight.
        notifications.clear();
        awaitAttempt(eventId);

        JsonNode notification = takeNotification();

        assertThat(notification.get("event_id").stringValue()).isEqualTo(eventId);
        assertThat(notification.at("/content/body").asString("")).isEqualTo(isArchiveReachable ? "need blood" : "");
    }

    /** Skips the attempts for other events. If they do not end, their backoff exceeds the timeout of {@link #takeNotification}. */
    private void awaitAttempt(String eventId) throws InterruptedException {
        if (!takeNotification().get("event_id").stringValue().equals(eventId)) {
            awaitAttempt(eventId);
        }
    }

    @Test
    void mentionIsPushedWhenAMergeCancelsTheKickOfItsTarget() throws InterruptedException {
        User owner = remoteServer.registerUser("owner");
        String otherId = owner.createRoom(
                "{'preset':'public_chat','power_level_content_override':{'users':{'@amal:a.test':50}}}");
        server.pullFrom(remoteServer, otherId);
        amal.joinRoom(otherId).assertOk();
        bo.joinRoom(otherId).assertOk();
        remoteServer.pullFrom(server, otherId);
        owner.put("/rooms/" + otherId + "/state/m.room.power_levels", "{'users':{}}")
                .assertOk();
        amal.changeMembership(otherId, "kick", bo.id).assertOk();
        String eventId = amal.put(
                        "/rooms/" + otherId + "/send/m.room.message/1",
                        "{'msgtype':'m.text','body':'x','m.mentions':{'user_ids':['@bo:a.test']}}")
                .getString("event_id");
        ApiFixture.awaitScheduledTasks(500);
        ApiFixture.runOnLoop(server::restartServer);

        server.pullFrom(remoteServer, otherId);

        assertThat(takeAcceptedId()).isEqualTo(eventId);
    }

    @Test
    void mentionInAReplacementIsPushedAlthoughItPrecedesTheMove() throws InterruptedException {
        User owner = remoteServer.registerUser("owner");
        String oldId = owner.createRoom("{'preset':'public_chat'}");
        server.pullFrom(remoteServer, oldId);
        bo.joinRoom(oldId).assertOk();
        bo.put(RULES + "override/.m.rule.tombstone/enabled", "{'enabled':false}")
                .assertOk();
        bo.put(RULES + "override/.m.rule.invite_for_me/enabled", "{'enabled':false}")
                .assertOk();
        remoteServer.pullFrom(server, oldId);
        String newId = RoomUpgradeTest.upgradeRoom(owner, oldId);
        String eventId = owner.put(
                        "/rooms/" + newId + "/send/m.room.message/1",
                        "{'msgtype':'m.text','body':'x','m.mentions':{'user_ids':['@bo:a.test']}}")
                .getString("event_id");
        server.pullFrom(remoteServer, newId);
        ApiFixture.awaitScheduledTasks(500);

        server.pullFrom(remoteServer, oldId);

        assertThat(takeAcceptedId()).isEqualTo(eventId);
    }

    @Test
    void inviteThatMovesAMemberIsNotPushed() throws InterruptedException {
        User owner = remoteServer.registerUser("owner");
        String oldId = owner.createRoom("{'preset':'public_chat'}");
        server.pullFrom(remoteServer, oldId);
        bo.joinRoom(oldId).assertOk();
        remoteServer.pullFrom(server, oldId);

        server.pullFrom(remoteServer, RoomUpgradeTest.upgradeRoom(owner, oldId));

        // The first mention could overtake the invite.
        for (int index = 0; index < 3; index++) {
            String mentionId = sendMention(amal);
            assertThat(takeAcceptedId()).isEqualTo(mentionId);
        }
    }

    private Reply setPusher(User user, String path, String dataProperties) {
        return user.post(
                "/pushers/set",
                "{'kind':'http','app_id':'app','pushkey':'key','app_display_name':'a','device_display_name':'d','lang':'en','data':{'url':'%s'%s}}"
                        .formatted(server.pushGateways.getFirst() + path, dataProperties));
    }

    private String sendMention(User sender) {
        return sender.put(
                        "/rooms/" + roomId + "/send/m.room.message/" + sentCount++,
                        "{'msgtype':'m.text','body':'x','m.mentions':{'user_ids':['@bo:a.test']}}")
                .getString("event_id");
    }

    private JsonNode takeNotification() throws InterruptedException {
        return requireNonNull(notifications.poll(30, TimeUnit.SECONDS), "the gateway got no request");
    }

    private String takeAcceptedId() throws InterruptedException {
        JsonNode notification = takeNotification();
        return notification.get("status").intValue() == 200
                ? notification.get("event_id").stringValue()
                : takeAcceptedId();
    }

    /** Returns the next sync token. */
    private String assertCounts(String token, int notificationCount, int highlightCount) {
        JsonNode response = bo.get("/sync?since=" + token).assertOk();
        JsonNode counts = response.at("/rooms/join").required(roomId).required("unread_notifications");
        assertThat(List.of(
                        counts.get("notification_count").intValue(),
                        counts.get("highlight_count").intValue()))
                .containsExactly(notificationCount, highlightCount);
        return response.get("next_batch").stringValue();
    }
}
