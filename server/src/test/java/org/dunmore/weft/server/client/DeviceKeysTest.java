package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.JsonTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class DeviceKeysTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final TestDevice amal = new TestDevice(server.registerUser("amal"));
    private final TestDevice bo = new TestDevice(server.registerUser("bo"));

    @Test
    void oneTimeKeysAreIssuedOnceAndThenTheFallbackKey() {
        bo.uploadKeys("fallback_keys", "fallback").assertOk();
        bo.uploadKeys("one_time_keys", "z", "a")
                .assertBody("{'one_time_key_counts':{'curve25519':0,'signed_curve25519':2}}");
        assertThat(amal.claimKey(bo)).isEqualTo("z");
        bo.uploadKeys("one_time_keys", "z", "a").assertOk();

        assertThat(countOneTimeKeys(bo)).isEqualTo(1);
        assertThat(List.of(amal.claimKey(bo), amal.claimKey(bo), amal.claimKey(bo)))
                .containsExactly("a", "fallback", "fallback");
    }

    @Test
    void undetectedRollbackReissuesNoKey() {
        bo.uploadKeys("fallback_keys", "fallback").assertOk();
        bo.uploadKeys("one_time_keys", "a").assertOk();
        MemoryStore snapshot = server.copyStore();
        assertThat(amal.claimKey(bo)).isEqualTo("a");
        restoreServer(snapshot);

        assertThat(amal.claimKey(bo)).isEqualTo("fallback");
        assertThat(countOneTimeKeys(bo)).isZero();
    }

    @Test
    void keysWithoutFallbackOutlastRestartButNotRestore() {
        bo.uploadKeys("one_time_keys", "a", "b").assertOk();
        server.restartServer();
        MemoryStore backup = server.copyStore();
        assertThat(amal.claimKey(bo)).isEqualTo("a");
        restoreServer(server.addReplacedLog(server.store, backup));

        assertThat(amal.claimKey(bo)).isEmpty();
        assertThat(countOneTimeKeys(bo)).isZero();
    }

    @Test
    void unreachableDeviceThatIgnoresACountOfZeroReadsOne() {
        assertThat(countOneTimeKeys(bo)).isZero();
        server.nowMillis += 11_000;
        assertThat(countOneTimeKeys(bo)).isEqualTo(1);
        bo.uploadKeys("fallback_keys", "fallback").assertOk();
        assertThat(countOneTimeKeys(bo)).isZero();
    }

    @Test
    void fallbackKeyIsReportedAsUsedOnlyAfterAWeek() {
        bo.uploadKeys("fallback_keys", "fallback").assertOk();
        assertThat(amal.claimKey(bo)).isEqualTo("fallback");
        assertThat(bo.readSync().get("device_unused_fallback_key_types")).hasSize(1);
        server.nowMillis += Duration.ofDays(8).toMillis();
        assertThat(bo.readSync().get("device_unused_fallback_key_types")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"one_time_keys", "fallback_keys"})
    void uploadBeforeDeviceKeysIsRefusedAndKeepsTheLogin(String property) {
        User user = server.registerUser("cy");
        user.post("/keys/upload", "{'" + property + "':{'signed_curve25519:a':{'key':'a'}}}")
                .assertError(400, "M_MISSING_PARAM");

        TestDevice device = new TestDevice(user);
        device.uploadKeys(property, "a").assertOk();
        assertThat(amal.claimKey(device)).isEqualTo("a");
    }

    @Test
    void deviceWhoseKeysWereDiscardedIsLoggedOut() {
        User user = server.registerUser("cy");
        removeLoginEpoch(Table.DEVICES, user.id, user.get("/account/whoami").getString("device_id"));
        removeLoginEpoch(Table.ACCOUNTS, user.id);
        user.post("/keys/upload", "{}").assertOk();
        user.post("/keys/upload", "{'one_time_keys':{'signed_curve25519:a':{'key':'a'}}}")
                .assertError(401, "M_UNKNOWN_TOKEN");
        user.get("/sync").assertError(401, "M_UNKNOWN_TOKEN");
    }

    /** Converts a row to data format 6. */
    private void removeLoginEpoch(Table table, String... key) {
        JsonTable rows = new JsonTable(server.store, table);
        rows.put(requireNonNull(rows.find(key)).without("login_epoch"), key);
    }

    @Test
    void keysOfAnotherDeviceAreRefused() {
        amal.user
                .post("/keys/upload", "{'device_keys':" + TestDevice.addSignatures(bo.renderIdentity(), "{}") + "}")
                .assertError(400, "M_INVALID_PARAM");
    }

    @Test
    void unknownRemoteUserIsAFailure() {
        JsonNode response = amal.queryKeys("@di:b.test");
        assertThat(response.get("device_keys")).isEmpty();
        assertThat(response.get("failures").propertyNames()).containsExactly("b.test");
    }

    @Test
    void messagesAreRepeatedUntilAcknowledged() {
        CompletableFuture<Reply> poll = bo.user.startRequest("GET", "/sync?timeout=50000&since=" + bo.syncToken, "");
        amal.sendMessage(bo, "first");
        assertThat(poll.join().assertOk().at("/to_device/events/0/sender").stringValue())
                .isEqualTo(amal.user.id);
        amal.sendMessage(bo, "first");
        amal.sendMessage(bo, "second");
        assertThat(bo.readMessages()).containsExactly("first", "second");
        server.restartServer();
        amal.sendMessage(bo, "second");
        amal.sendMessage(bo, "third");
        assertThat(bo.readMessages()).containsExactly("third");
        assertThat(bo.readMessages()).isEmpty();
        assertThat(server.store.listKeys(Table.DEVICE_INBOXES.createKey())).isEmpty();
    }

    @Test
    void outdatedReplicaReturnsNoAcknowledgedMessage() {
        amal.sendMessage(bo, "first");
        MemoryStore replica = server.copyStore();
        assertThat(bo.readMessages()).containsExactly("first");
        assertThat(bo.readMessages()).isEmpty();
        restoreServer(server.addReplacedLog(replica, server.copyStore()));
        assertThat(bo.readMessages()).isEmpty();
    }

    @Test
    void tokenAcknowledgesNoMessageThatReturnsLater() {
        MemoryStore backup = server.copyStore();
        amal.sendMessage(bo, "lost");
        server.nowMillis += 1000;
        ApiFixture restored = restoreServer(backup);
        amal.sendMessage(bo, "later");
        assertThat(bo.readMessages()).containsExactly("later");
        restoreServer(server.addReplacedLog(server.store, restored.copyStore()));
        assertThat(bo.readMessages()).contains("lost");
    }

    @Test
    void floodDisplacesOnlyItsOwnMessages() {
        bo.sendMessage(bo, "key");
        for (int index = 0; index < 300; index++) {
            amal.user
                    .put(
                            "/sendToDevice/m.test/" + index,
                            "{'messages':{'%s':{'*':{'data':'%s'}}}}".formatted(bo.user.id, "x".repeat(65_000)))
                    .assertOk();
        }
        assertThat(server.store.listKeys(Table.DEVICE_INBOXES.createKey())).hasSizeBetween(200, 260);
        assertThat(bo.readMessages()).containsExactly("key");
    }

    @Test
    void deviceListsFollowEncryptedRooms() {
        String roomId = amal.user.createRoom("{'invite':['@bo:a.test']," + TestDevice.ENCRYPTED_STATE + "}");
        bo.user.joinRoom(roomId).assertOk();
        assertThat(amal.readDeviceList("changed")).contains(bo.user.id);
        assertThat(bo.readDeviceList("changed")).contains(amal.user.id);
        var _ = new TestDevice(server.registerUser("stranger"));
        assertThat(amal.readDeviceList("changed")).isEmpty();
        bo.uploadKeys("fallback_keys", "fallback").assertOk();
        server.restartServer();
        assertThat(amal.readDeviceList("changed")).containsExactlyInAnyOrder(amal.user.id, bo.user.id);
        assertThat(amal.queryKeys(bo.user.id).get("device_keys").get(bo.user.id).propertyNames())
                .containsExactly(bo.id);

        bo.user.post("/logout", "{}").assertOk();
        assertThat(amal.readDeviceList("changed")).containsExactly(bo.user.id);
        assertThat(amal.queryKeys(bo.user.id).get("device_keys").get(bo.user.id))
                .isEmpty();
        amal.user.changeMembership(roomId, "kick", bo.user.id).assertOk();
        assertThat(amal.readDeviceList("left")).containsExactly(bo.user.id);
        amal.user
                .get("/rooms/" + roomId + "/messages?dir=b&from=" + amal.syncToken)
                .assertOk();
    }

    @Test
    void publicAndLargeRoomsAreNotEncrypted() {
        User user = amal.user;
        user.post("/createRoom", "{'preset':'public_chat'," + TestDevice.ENCRYPTED_STATE + "}")
                .assertError(403, "M_FORBIDDEN");
        user.put(
                        "/rooms/" + user.createRoom("{'preset':'public_chat'}") + "/state/m.room.encryption",
                        TestDevice.ENCRYPTION)
                .assertError(403, "M_FORBIDDEN");
        String invitees = IntStream.range(1, 250)
                .mapToObj(index -> "'" + server.registerUser("user" + index).id + "'")
                .collect(Collectors.joining(","));
        String roomId = user.createRoom("{'invite':[" + invitees + "]}");
        user.put("/rooms/" + roomId + "/state/m.room.encryption", TestDevice.ENCRYPTION)
                .assertOk();
        user.put("/rooms/" + roomId + "/state/m.room.join_rules", "{'join_rule':'public'}")
                .assertError(403, "M_FORBIDDEN");
        Reply refusal = user.changeMembership(roomId, "invite", bo.user.id);
        refusal.assertError(403, "M_FORBIDDEN");
        assertThat(refusal.body().get("error").stringValue()).contains("251", "client.max_encrypted_members");
    }

    @Test
    void upgradedRoomIsEncryptedBeforeItHasOtherMembers() {
        String roomId = amal.user.createRoom(
                "{'room_version':'12','invite':['@bo:a.test']," + TestDevice.ENCRYPTED_STATE + "}");
        String successorId = amal.user
                .post("/rooms/" + roomId + "/upgrade", "{'new_version':'org.dunmore.weft.2'}")
                .getString("replacement_room");
        RoomState state = server.getRoom(successorId).getCurrentState();
        assertThat(state.get(EventTypes.ENCRYPTION, "").getPosition())
                .isLessThan(state.get(EventTypes.MEMBER, bo.user.id).getPosition());
    }

    @Test
    void crossSigningKeysAreVerifiedAndNeedThePasswordToChange() {
        CrossSigningKey master = new CrossSigningKey(amal, "master");
        CrossSigningKey selfSigning = new CrossSigningKey(amal, "self_signing");
        CrossSigningKey userSigning = new CrossSigningKey(amal, "user_signing");
        CrossSigningKey otherMaster = new CrossSigningKey(bo, "master");
        String path = "/keys/device_signing/upload";
        String template = "{'master_key':" + master.renderKey() + ",'user_signing_key':"
                + master.signObject(userSigning.renderKey()) + ",'self_signing_key':";
        amal.user
                .post(path, template + selfSigning.signObject(selfSigning.renderKey()) + "}")
                .assertError(400, "M_INVALID_SIGNATURE");
        for (int attempt = 0; attempt < 2; attempt++) {
            amal.user
                    .post(path, template + master.signObject(selfSigning.renderKey()) + "}")
                    .assertOk();
        }
        bo.user.post(path, "{'master_key':" + otherMaster.renderKey() + "}").assertOk();
        assertThat(amal.user
                        .post(path, "{'master_key':" + new CrossSigningKey(amal, "master").renderKey() + "}")
                        .status())
                .isEqualTo(401);

        amal.user
                .post(
                        "/keys/signatures/upload",
                        "{'%s':{'%s':%s},'%s':{'%s':%s}}"
                                .formatted(
                                        amal.user.id,
                                        amal.id,
                                        selfSigning.signObject(amal.renderIdentity()),
                                        bo.user.id,
                                        otherMaster.getName(),
                                        userSigning.signObject(otherMaster.renderKey())))
                .assertBody("{'failures':{}}");
        assertThat(bo.queryKeys(amal.user.id).get("device_keys").toString()).contains(selfSigning.getName());
        assertThat(amal.queryKeys(bo.user.id).get("master_keys").toString()).contains(userSigning.getName());
        assertThat(List.of(bo.queryKeys(bo.user.id), bo.queryKeys(amal.user.id)).toString())
                .doesNotContain(userSigning.getName());
    }

    @Test
    void backupKeepsTheBestKeysAndReturnsAfterAWipe() {
        String body = "{'algorithm':'m.test','auth_data':{}}";
        String oldVersion = amal.user.post("/room_keys/version", body).getString("version");
        String version = amal.user.post("/room_keys/version", body).getString("version");
        String query = "?version=" + version;
        amal.user
                .put("/room_keys/keys/!a/s?version=" + oldVersion, renderRoomKey(0))
                .assertError(403, "M_WRONG_ROOM_KEYS_VERSION");
        IntStream.of(5, 2, 7)
                .forEach(index -> amal.user
                        .put("/room_keys/keys/!a/s" + query, renderRoomKey(index))
                        .assertOk());
        String room = IntStream.range(0, 127)
                .mapToObj(index -> "'s" + index + "':" + renderRoomKey(index))
                .collect(Collectors.joining(",", "{'sessions':{", "}}"));
        amal.user
                .put("/room_keys/keys" + query, "{'rooms':{'!b':" + room + "}}")
                .assertOk();
        ApiFixture restored = restoreServer(server.addReplacedLog(server.store, new MemoryStore()));

        assertThat(amal.user.get("/room_keys/version").assertOk().get("count").intValue())
                .isEqualTo(128);
        amal.user
                .get("/room_keys/keys" + query)
                .assertBody("{'rooms':{'!a':{'sessions':{'s':" + renderRoomKey(2) + "}},'!b':" + room + "}}");
        amal.user.get("/room_keys/keys/!b" + query).assertBody(room);
        bo.user.get("/room_keys/keys" + query).assertError(404, "M_NOT_FOUND");
        assertThat(amal.user
                        .delete("/room_keys/keys/!b" + query, "")
                        .assertOk()
                        .get("count")
                        .intValue())
                .isEqualTo(1);
        amal.user.delete("/room_keys/version/" + version, "").assertOk();
        assertThat(restored.store.listKeys(Table.BACKUP_KEYS.createKey())).isEmpty();
    }

    private ApiFixture restoreServer(MemoryStore data) {
        ApiFixture restored = new ApiFixture(server, data);
        List.of(amal, bo).forEach(device -> device.switchServer(restored));
        return restored;
    }

    private static int countOneTimeKeys(TestDevice device) {
        return device.readSync()
                .at("/device_one_time_keys_count/signed_curve25519")
                .intValue();
    }

    private static String renderRoomKey(int firstIndex) {
        return "{'first_message_index':" + firstIndex + ",'forwarded_count':0,'is_verified':false,'session_data':{}}";
    }

    private record CrossSigningKey(String userId, String usage, SigningKey key) {
        CrossSigningKey(TestDevice device, String usage) {
            this(device.user.id, usage, SigningKey.generate());
        }

        String getName() {
            return Base64.getEncoder()
                    .withoutPadding()
                    .encodeToString(key.getPublicKey().toBytes());
        }

        String renderKey() {
            return "{'keys':{'ed25519:%s':'%s'},'usage':['%s'],'user_id':'%s'}"
                    .formatted(getName(), getName(), usage, userId);
        }

        String signObject(String object) {
            String signature = Base64.getEncoder()
                    .withoutPadding()
                    .encodeToString(key.sign(object.replace('\'', '"').getBytes(UTF_8)));
            return TestDevice.addSignatures(
                    object, "{'%s':{'ed25519:%s':'%s'}}".formatted(userId, getName(), signature));
        }
    }
}
