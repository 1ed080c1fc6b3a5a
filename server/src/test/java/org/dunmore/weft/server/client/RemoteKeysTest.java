package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.mailbox.MailboxHandler;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

class RemoteKeysTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final ApiFixture remoteServer = new ApiFixture("b.test");
    private final FakeMailbox mailbox = server.gateway.mailbox;
    private final TestDevice amal = new TestDevice(server.registerUser("amal"));
    private final TestDevice bo = new TestDevice(remoteServer.registerUser("bo"));

    @BeforeEach
    void connectServers() {
        server.gateway.reachablePeers.put("b.test", remoteServer.gateway);
        mailbox.peers.put("b.test", remoteServer.gateway.mailbox);
        mailbox.availabilities.put("b.test", Availability.REACHABLE);
        bo.uploadKeys("fallback_keys", "fallback").assertOk();
    }

    @Test
    void splitUsesTheReplicatedFallbackKey() {
        bo.uploadKeys("one_time_keys", "a", "b").assertOk();
        JsonNode keys = amal.queryKeys(bo.user.id);
        assertThat(keys.get("device_keys").get(bo.user.id).propertyNames()).containsExactly(bo.id);
        assertThat(amal.claimKey(bo)).isEqualTo("a");

        server.gateway.reachablePeers.clear();
        assertThat(amal.claimKey(bo)).isEqualTo("fallback");
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        assertThat(amal.claimKey(bo)).isEqualTo("fallback");
        assertThat(amal.queryKeys(bo.user.id)).isEqualTo(keys);
        createDirectChat().assertOk();
    }

    @ParameterizedTest
    @CsvSource({"UNSUPPORTED,403,M_FORBIDDEN", "UNREACHABLE,502,M_UNKNOWN", "UNKNOWN,404,M_NOT_FOUND"})
    void memberWhomKeysCannotReachIsRefused(Availability availability, int status, String errorCode) {
        mailbox.availabilities.put("b.test", availability);
        String encryptedRoomId = amal.user.createRoom("{" + TestDevice.ENCRYPTED_STATE + "}");
        String plainRoomId = amal.user.createRoom("{'invite':['@bo:b.test']}");
        for (Reply reply : List.of(
                createDirectChat(),
                amal.user.changeMembership(encryptedRoomId, "invite", bo.user.id),
                amal.user.put(
                        "/rooms/" + encryptedRoomId + "/state/m.room.member/" + bo.user.id, "{'membership':'invite'}"),
                amal.user.put("/rooms/" + plainRoomId + "/state/m.room.encryption", TestDevice.ENCRYPTION))) {
            reply.assertError(status, errorCode);
            assertThat(reply.body().get("error").stringValue()).contains("b.test");
        }
    }

    @Test
    @ExpectedToFail(
            value = "the invitee could never read what is encrypted before their keys arrive",
            withExceptions = AssertionError.class)
    void userWithoutAKnownFallbackKeyIsInvitedToAnEncryptedRoomInASplit() {
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        String roomId = amal.user.createRoom("{" + TestDevice.ENCRYPTED_STATE + "}");

        amal.user.changeMembership(roomId, "invite", bo.user.id).assertOk();
    }

    @Test
    void completionOfTheLogReportsALocalUserWhoseRecordHadAnotherDevice() {
        ApiFixture otherDisk = new ApiFixture("a.test");
        TestDevice lostDevice = new TestDevice(otherDisk.registerUser("amal"));
        ApiFixture.runOnLoop(() -> {
            mailbox.recordBodies.put(amal.user.id, otherDisk.gateway.mailbox.handler.createRecordBody(amal.user.id));
            server.gateway.mayLackRows = true;
        });
        assertThat(amal.queryKeys(amal.user.id)
                        .get("device_keys")
                        .get(amal.user.id)
                        .propertyNames())
                .contains(lostDevice.id);
        amal.readSync();

        ApiFixture.runOnLoop(() -> {
            server.gateway.mayLackRows = false;
            server.gateway.completionListeners.forEach(Runnable::run);
        });

        assertThat(amal.readDeviceList("changed")).containsExactly(amal.user.id);
    }

    @Test
    void fullQueueRefusesTheWholeRequest() {
        String body = "{'messages':{'@amal:a.test':{'*':{'text':'x'}},'@bo:b.test':{'*':{'text':'y'}}}}";
        mailbox.isFull = true;
        amal.user.put("/sendToDevice/m.test/1", body).assertError(429, "M_LIMIT_EXCEEDED");
        mailbox.isFull = false;
        amal.user.put("/sendToDevice/m.test/1", body).assertOk();
        mailbox.deliverPayloads();
        assertThat(amal.readMessages()).containsExactly("x");
        assertThat(bo.readMessages()).containsExactly("y");
    }

    @Test
    void eventWaitsForItsKeyButNotForever() {
        String roomId = createDirectChat().getString("room_id");
        remoteServer.pullFrom(server, roomId);
        bo.user.joinRoom(roomId).assertOk();
        server.pullFrom(remoteServer, roomId);
        bo.readSync();

        CompletableFuture<Reply> poll = sendEventAheadOfKey(roomId, "first");
        mailbox.deliverPayloads();
        JsonNode response = poll.join().assertOk();
        assertThat(response.path("to_device").findValuesAsString("text")).containsExactly("first");
        if (response.at("/rooms/join").isEmpty()) {
            response = bo.user
                    .get("/sync?timeout=100000&since="
                            + response.get("next_batch").stringValue())
                    .assertOk();
        }
        assertThat(response.path("rooms").findValuesAsString("text")).containsExactly("first");
        bo.readSync();

        poll = sendEventAheadOfKey(roomId, "second");
        ApiFixture.runOnLoop(() -> remoteServer.nowMillis += 5000);
        assertThat(poll.join().assertOk().findValuesAsString("text")).containsExactly("second");
    }

    @Test
    void patchKeepsTheDevicesThatItDoesNotName() {
        MailboxHandler handler = remoteServer.gateway.mailbox.handler;
        String lostDevice = bo.renderIdentity().replace(bo.id, "LOST");
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        mailbox.recordBodies.put(
                bo.user.id,
                "{'device_keys':{'LOST':%s,'%s':%s}}"
                        .formatted(
                                TestDevice.addSignatures(lostDevice, "{}"),
                                bo.id,
                                TestDevice.addSignatures(bo.renderIdentity(), "{}"))
                        .replace('\'', '"')
                        .getBytes(UTF_8));
        handler.clearPatch(bo.user.id);
        assertThat(handler.createPatchBody(bo.user.id)).isEmpty();

        bo.uploadKeys("fallback_keys", "second").assertOk();
        mailbox.patchBodies.put(bo.user.id, handler.createPatchBody(bo.user.id));
        assertThat(amal.queryKeys(bo.user.id).get("device_keys").get(bo.user.id).propertyNames())
                .containsExactly("LOST", bo.id);
        assertThat(amal.claimKey(bo)).isEqualTo("second");

        bo.user.post("/logout", "{}").assertOk();
        mailbox.patchBodies.put(bo.user.id, handler.createPatchBody(bo.user.id));
        assertThat(amal.queryKeys(bo.user.id).get("device_keys").get(bo.user.id).propertyNames())
                .containsExactly("LOST");
    }

    @Test
    void oneServerCannotDrainOneTimeKeys() {
        bo.uploadKeys("one_time_keys", "a", "b", "c", "d", "e").assertOk();
        assertThat(IntStream.range(0, 5).mapToObj(_ -> amal.claimKey(bo)))
                .containsExactly("a", "b", "c", "fallback", "fallback");
        assertThat(bo.claimKey(bo)).isEqualTo("d");
        bo.uploadKeys("one_time_keys", "f").assertOk();
        assertThat(amal.claimKey(bo)).isEqualTo("e");
    }

    @Test
    void replyToAClaimWaitsForTheDisk() {
        bo.uploadKeys("one_time_keys", "a").assertOk();
        assertThat(amal.claimKey(bo)).isEqualTo("a");
        assertThat(remoteServer.gateway.syncedResponseCount).isEqualTo(1);
    }

    @Test
    void deeplyNestedKeyHidesNoDevice() {
        String property = "{'nested':" + "[".repeat(61) + "]".repeat(61) + ",";
        bo.user
                .post("/keys/upload", "{'fallback_keys':{'a:b':" + property + "'key':'a'}}}")
                .assertError(400, "M_BAD_JSON");
        bo.user
                .post(
                        "/keys/upload",
                        "{'device_keys':" + property
                                + TestDevice.addSignatures(bo.renderIdentity(), "{}")
                                        .substring(1) + "}")
                .assertError(400, "M_BAD_JSON");
        assertThat(amal.queryKeys(bo.user.id).get("device_keys").get(bo.user.id).propertyNames())
                .containsExactly(bo.id);
    }

    @Test
    void keysAreForwardedAfterTheirSenderHasLeft() {
        String roomId = createDirectChat().getString("room_id");
        remoteServer.pullFrom(server, roomId);
        bo.user.joinRoom(roomId).assertOk();
        bo.user.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        server.pullFrom(remoteServer, roomId);
        assertThat(mailbox.handler.listSharedRoomServers("b.test", "a.test")).contains("a.test");
    }

    /** Returns the recipient's long poll. */
    private CompletableFuture<Reply> sendEventAheadOfKey(String roomId, String text) {
        amal.sendMessage(bo, text);
        amal.user
                .put("/rooms/" + roomId + "/send/m.room.encrypted/" + text, "{'text':'" + text + "'}")
                .assertOk();
        remoteServer.pullFrom(server, roomId);
        assertThat(bo.readSync().findValues("text")).isEmpty();
        return bo.user.startRequest("GET", "/sync?timeout=100000&since=" + bo.syncToken, "");
    }

    @Test
    void serverCannotSendAsAnotherServersUser() {
        byte[] payload = new ByteWriter()
                .writeString(bo.user.id)
                .writeString("m.test")
                .writeString(amal.user.id)
                .writeString("*")
                .writeString("{}")
                .toByteArray();
        assertThatThrownBy(() -> mailbox.handler.deliverPayload("c.test", payload))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void largeRecordsOfOneServerDisplaceNoOthers() {
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        List<String> userIds = IntStream.range(0, 100)
                .mapToObj(index -> "@user" + index + ":b.test")
                .toList();
        byte[] body = ("{\"padding\":\"" + "x".repeat(300_000) + "\"}").getBytes(UTF_8);
        userIds.forEach(userId -> mailbox.recordBodies.put(userId, body));
        JsonNode response = amal.user
                .post("/keys/query", "{'device_keys':{'" + String.join("':[],'", userIds) + "':[],'@amal:a.test':[]}}")
                .assertOk();
        assertThat(response.get("device_keys").propertyNames()).hasSize(15).contains(amal.user.id);
        assertThat(response.get("failures").propertyNames()).containsExactly("b.test");
    }

    @Test
    void claimReadsARecordOnlyOnceInEachPass() {
        amal.queryKeys(bo.user.id);
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        server.gateway.reachablePeers.clear();
        int oldReadCount = mailbox.recordReadCount;

        Reply reply = claimKeysOfBo(1000);

        assertThat(reply.assertOk().findValuesAsString("key")).containsExactly("fallback");
        assertThat(mailbox.recordReadCount - oldReadCount).isLessThanOrEqualTo(3);
    }

    @Test
    void claimForARoomWithManyDevicesIsAnswered() {
        amal.queryKeys(bo.user.id);

        assertThat(claimKeysOfBo(25_000)
                        .assertOk()
                        .at("/one_time_keys/" + bo.user.id)
                        .propertyNames())
                .containsExactly(bo.id);
        claimKeysOfBo(25_001).assertError(413, "M_TOO_LARGE");
    }

    /** Claims keys for Bo's device, and for devices that do not exist. */
    private Reply claimKeysOfBo(int deviceCount) {
        String claims = IntStream.range(0, deviceCount)
                .mapToObj(index -> "'" + (index == 0 ? bo.id : "D" + index) + "':'signed_curve25519'")
                .collect(Collectors.joining(","));
        return amal.user.post("/keys/claim", "{'one_time_keys':{'" + bo.user.id + "':{" + claims + "}}}");
    }

    @Test
    void malformedRecordIsAFailureOfItsServer() {
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        mailbox.recordBodies.put(bo.user.id, "{\"device_keys\":{\"D\":{\"device_id\":7}}}".getBytes(UTF_8));
        assertThat(amal.queryKeys(bo.user.id).get("failures").propertyNames()).containsExactly("b.test");
    }

    @ParameterizedTest
    @CsvSource({"REACHABLE", "UNREACHABLE"})
    void deviceWithoutAKeyIsNoFailureOfItsServer(Availability availability) {
        TestDevice bot = new TestDevice(remoteServer.registerUser("bot"));
        amal.queryKeys(bot.user.id);
        mailbox.availabilities.put("b.test", availability);

        amal.user
                .post("/keys/claim", "{'one_time_keys':{'@bot:b.test':{'" + bot.id + "':'signed_curve25519'}}}")
                .assertBody("{'one_time_keys':{},'failures':{}}");
    }

    @Test
    void memberWithoutKeysIsNoFailureOfItsServerInASplit() {
        remoteServer.registerUser("di");
        amal.user.createRoom("{'invite':['@di:b.test']," + TestDevice.ENCRYPTED_STATE + "}");
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);

        JsonNode response = amal.queryKeys("@di:b.test");

        assertThat(response.get("failures")).isEmpty();
        assertThat(response.get("device_keys").propertyNames()).containsExactly("@di:b.test");
        assertThat(amal.queryKeys("@ed:b.test").get("failures").propertyNames()).containsExactly("b.test");
    }

    /** matrix-sdk-crypto stops querying a server that is in {@code failures}, unless the response has one of its users. */
    @Test
    void unconfirmedUserBlocksNoKnownUserOfTheirServerInASplit() {
        amal.queryKeys(bo.user.id);
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);

        JsonNode response = amal.queryKeys("@ed:b.test");

        assertThat(response.get("failures").has("b.test")
                        && response.get("device_keys").isEmpty())
                .isFalse();
    }

    @Test
    void unconfirmedUserGetsNoEmptyListAfterADataLoss() {
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        ApiFixture.runOnLoop(() -> server.gateway.mayRowsReturn = true);

        JsonNode response = amal.queryKeys(bo.user.id);

        assertThat(response.get("device_keys")).isEmpty();
        assertThat(response.get("failures").propertyNames()).containsExactly("b.test");
    }

    @Test
    void userOfAnUncomparedServerGetsNoEmptyListAfterAnAcceptedDataLoss() {
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        ApiFixture.runOnLoop(() -> server.gateway.recovery = new FinishedRecovery() {
            @Override
            public RecoveryStatus getStatus() {
                return new RecoveryStatus(null, false, 0, 0, List.of("b.test"));
            }
        });

        JsonNode response = amal.queryKeys(bo.user.id);

        assertThat(response.get("device_keys")).isEmpty();
        assertThat(response.get("failures").propertyNames()).containsExactly("b.test");
    }

    @Test
    void serverThatIsMarkedUnreachableIsDialedForAUserWithoutAFallbackKey() {
        TestDevice bot = new TestDevice(remoteServer.registerUser("bot"));
        bot.uploadKeys("one_time_keys", "a").assertOk();
        amal.queryKeys(bot.user.id);
        mailbox.availabilities.put("b.test", Availability.UNREACHABLE);
        assertThat(amal.claimKey(bot)).isEqualTo("a");
        mailbox.healedNames.add("b.test");

        amal.user
                .post("/createRoom", "{'invite':['@bot:b.test']," + TestDevice.ENCRYPTED_STATE + "}")
                .assertOk();
    }

    @Test
    void inviteesRecordGoesToItsInviterAndFromThereToTheRoom() {
        String roomId = createDirectChat().getString("room_id");
        remoteServer.gateway.invitesByUser.put(
                bo.user.id,
                List.of(new RoomGateway.RemoteInvite(
                        RoomId.parse(roomId),
                        EventId.ZERO,
                        List.of(
                                new EventBody(amal.user.id, "m.room.encryption", "", "{}".getBytes(UTF_8)),
                                new EventBody(amal.user.id, "m.room.member", bo.user.id, "{}".getBytes(UTF_8))))));

        ApiFixture.runOnLoop(() -> {
            assertThat(remoteServer.gateway.mailbox.handler.listRoomServers(bo.user.id))
                    .containsExactly("a.test");
            assertThat(mailbox.handler.listInviteRoomServers(bo.user.id)).containsExactly("a.test", "b.test");
        });
    }

    @Test
    void rejoinFetchesTheRecordsOfAllMembers() {
        String roomId = createDirectChat().getString("room_id");
        remoteServer.pullFrom(server, roomId);
        bo.user.joinRoom(roomId).assertOk();
        server.pullFrom(remoteServer, roomId);
        amal.user
                .put("/rooms/" + roomId + "/state/m.room.power_levels", "{'invite':0}")
                .assertOk();
        amal.user.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        amal.readSync();
        ApiFixture.awaitScheduledTasks(4500);
        remoteServer.pullFrom(server, roomId);
        bo.user
                .post("/keys/upload", "{'fallback_keys':{'signed_curve25519:b':{'key':'second'}}}")
                .assertOk();
        remoteServer.gateway.mailbox.availabilities.put("a.test", Availability.REACHABLE);
        remoteServer.gateway.mailbox.peers.put("a.test", mailbox);
        bo.user.changeMembership(roomId, "invite", amal.user.id).assertOk();
        server.pullFrom(remoteServer, roomId);

        amal.user.joinRoom(roomId).assertOk();
        ApiFixture.awaitScheduledTasks(4500);

        ApiFixture.runOnLoop(() -> assertThat(new String(mailbox.findRecordBody(bo.user.id), UTF_8))
                .contains("second"));
    }

    @Test
    void deviceChangesAreReportedAfterAMergeHasDroppedTheEncryption() {
        String roomId = amal.user.createRoom(
                "{'invite':['@bo:b.test'],'power_level_content_override':{'users':{'@bo:b.test':100}}}");
        remoteServer.pullFrom(server, roomId);
        bo.user.joinRoom(roomId).assertOk();
        server.pullFrom(remoteServer, roomId);
        remoteServer.gateway.mailbox.availabilities.put("a.test", Availability.REACHABLE);
        remoteServer.gateway.mailbox.peers.put("a.test", mailbox);
        bo.user
                .put("/rooms/" + roomId + "/state/m.room.encryption", TestDevice.ENCRYPTION)
                .assertOk();
        amal.user
                .put("/rooms/" + roomId + "/state/m.room.power_levels", "{'users':{}}")
                .assertOk();
        remoteServer.pullFrom(server, roomId);
        bo.user.get("/rooms/" + roomId + "/state/m.room.encryption").assertError(404, "M_NOT_FOUND");
        bo.readSync();

        ApiFixture.runOnLoop(() -> remoteServer.gateway.mailbox.handler.handleRecordChange(amal.user.id));

        assertThat(bo.readDeviceList("changed")).containsExactly(amal.user.id);
    }

    private Reply createDirectChat() {
        return amal.user.post(
                "/createRoom", "{'is_direct':true,'invite':['@bo:b.test']," + TestDevice.ENCRYPTED_STATE + "}");
    }
}
