package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server that is restored from a backup with only the user amal, and whose server log has not returned. */
@Timeout(120)
class IncompleteLogTest {
    private static final String CATCHING_UP = "ORG.DUNMORE.WEFT_CATCHING_UP";

    private final ApiFixture lost = new ApiFixture("a.test");
    private final TestDevice amal = new TestDevice(lost.registerUser("amal"));
    private final String roomId = amal.user.createRoom("{'preset':'public_chat'}");
    private final MemoryStore backup = copyStore(lost);
    private final TestDevice bo = new TestDevice(lost.registerUser("bo"));

    @Test
    void messageForAllDevicesReachesEachOnce() {
        ApiFixture restored = restoreBackup();
        amal.user
                .put(
                        "/sendToDevice/m.test/1",
                        "{'messages':{'@amal:a.test':{'*':{'text':'a'}},'@bo:a.test':{'*':{'text':'b'}}}}")
                .assertOk();
        restartServer(restored);

        restored.gateway.returnRecords(restored, lost.store);
        ApiFixture.awaitScheduledTasks(1);

        assertThat(bo.readMessages()).containsExactly("b");
        assertThat(amal.readMessages()).containsExactly("a");
    }

    @Test
    void messageForAllDevicesPrecedesLaterOnesOnADeviceThatReturnsEarly() {
        ApiFixture restored = restoreBackup();
        String body = "{'messages':{'@bo:a.test':{'*':{'text':'%s'}}}}";
        amal.user.put("/sendToDevice/m.test/1", body.formatted("first")).assertOk();

        ApiFixture.runOnLoop(() -> {
            restored.addReplacedLog(lost.store, restored.store);
            LogInbox.mergeRecords(restored.gateway.replicatedStore);
        });
        amal.user.put("/sendToDevice/m.test/2", body.formatted("second")).assertOk();

        assertThat(bo.readMessages()).containsExactly("first", "second");
        restored.gateway.returnRecords(restored, lost.store);
        ApiFixture.awaitScheduledTasks(1);
        assertThat(bo.readMessages()).isEmpty();
    }

    @Test
    void messagesBeyondTheQuotaAreDeferredAndNoneIsDropped() {
        ApiFixture restored = restoreBackup();
        byte[] payload = new ByteWriter()
                .writeString("@cy:b.test")
                .writeString("m.test")
                .writeString(bo.user.id)
                .writeString(bo.id)
                .writeSizedBytes(("{\"text\":\"" + "x".repeat(60_000) + "\"}").getBytes(UTF_8))
                .toByteArray();
        ApiFixture.runOnLoop(() -> {
            for (int count = 0; count < 150; count++) {
                restored.gateway.mailbox.handler.deliverPayload("b.test", payload);
            }
        });
        assertThat(restored.store.listKeys(Table.DEVICE_INBOXES.createKey())).hasSize(150);

        ApiFixture.runOnLoop(() -> {
            for (int count = 0; count < 150; count++) {
                restored.gateway.mailbox.handler.deliverPayload("b.test", payload);
            }
        });
        assertThat(restored.gateway.mailbox.handler.acceptsPayloads("b.test")).isFalse();
        assertThat(restored.gateway.mailbox.handler.acceptsPayloads("c.test")).isTrue();
        restored.gateway.returnRecords(restored, lost.store);
        assertThat(restored.gateway.mailbox.handler.acceptsPayloads("b.test")).isTrue();
    }

    @Test
    void rowsOfAnAccountAreServedBeforeTheRoomsHaveReturned() {
        String version = amal.user
                .post("/room_keys/version", "{'algorithm':'m.megolm_backup.v1.curve25519-aes-sha2','auth_data':{}}")
                .assertOk()
                .get("version")
                .asString();
        ApiFixture restored = restoreBackup();
        ApiFixture.runOnLoop(() -> {
            restored.addReplacedLog(lost.store, restored.store);
            LogInbox.mergeRecords(restored.gateway.replicatedStore);
        });
        List<String> listPaths = List.of("/devices", "/pushers", "/room_keys/keys?version=" + version);
        String entryPath = "/user/" + amal.user.id + "/account_data/m.test";
        listPaths.forEach(path -> amal.user.get(path).assertError(503, CATCHING_UP));
        amal.user.get(entryPath).assertError(503, CATCHING_UP);

        ApiFixture.runOnLoop(() -> restored.gateway.hasReturnedAccountRows = true);

        listPaths.forEach(path -> amal.user.get(path).assertOk());
        amal.user.get(entryPath).assertError(404, "M_NOT_FOUND");
        amal.user.get("/publicRooms").assertError(503, CATCHING_UP);
    }

    @Test
    void returnedPasswordWorksBeforeTheLogIsComplete() {
        ApiFixture.submitToLoop(() -> lost.api.getAccounts().createUser("cy", "password"))
                .join();
        MemoryStore emptyDisk = new MemoryStore();
        new DataLoss(DataLoss.Cause.EMPTY_DIRECTORY, 0).writeTo(emptyDisk);
        ApiFixture wiped = new ApiFixture(lost, emptyDisk);
        ApiFixture.runOnLoop(() -> {
            wiped.gateway.mayLackRows = true;
            wiped.gateway.recovery = new FinishedRecovery() {
                @Override
                public RecoveryStatus getStatus() {
                    return new RecoveryStatus(DataLoss.readFrom(emptyDisk), true, 0, 0, List.of());
                }
            };
            wiped.restartServer();
            wiped.addReplacedLog(lost.store, wiped.store);
            LogInbox.mergeRecords(wiped.gateway.replicatedStore);
        });
        wiped.logIn("cy", "password").assertError(503, CATCHING_UP);

        ApiFixture.runOnLoop(() -> wiped.gateway.hasReturnedAccountRows = true);

        wiped.logIn("cy", "password").assertOk();
    }

    @Test
    void outdatedRecordListsNoLoggedOutDevice() {
        byte[] record = lost.gateway.mailbox.handler.createRecordBody(bo.user.id);
        bo.user.post("/logout", "{}").assertOk();
        ApiFixture restored = restoreBackup();
        restored.gateway.returnRecords(restored, lost.store);
        ApiFixture.runOnLoop(() -> {
            restored.gateway.mayLackRows = true;
            restored.gateway.mailbox.recordBodies.put(bo.user.id, record);
        });

        assertThat(amal.queryKeys(bo.user.id).get("device_keys").get(bo.user.id))
                .isEmpty();
    }

    @Test
    void lostAliasAndProfileAreNeitherDeniedNorTaken() {
        amal.user
                .put("/directory/room/#ward:a.test", "{'room_id':'" + roomId + "'}")
                .assertOk();
        ApiFixture restored = restoreBackup();
        ApiFixture peer = new ApiFixture("b.test");
        peer.gateway.reachablePeers.put("a.test", restored.gateway);
        User cy = peer.registerUser("cy");

        for (String path : List.of("/directory/room/#ward:a.test", "/profile/@bo:a.test")) {
            amal.user.get(path).assertError(503, CATCHING_UP);
            cy.get(path).assertError(502, "M_UNKNOWN");
        }
        amal.user.post("/createRoom", "{'room_alias_name':'ward'}").assertError(503, CATCHING_UP);
        amal.user.sendText(amal.user.createRoom("{}"), "works").assertOk();
    }

    @Test
    void lostJoinIsNeitherReportedAsALeaveNorOmittedFromTheList() {
        String lostRoomId = amal.user.createRoom("{}");
        amal.readSync();
        ApiFixture restored = restoreBackup();
        restored.gateway.returnRecords(restored, lost.store);
        ApiFixture.runOnLoop(() -> restored.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean mayLackEvents(@Nullable RoomId id) {
                return true;
            }
        });

        assertThat(amal.readSync().at("/rooms/leave").has(lostRoomId)).isFalse();
        amal.user.get("/joined_rooms").assertError(503, CATCHING_UP);
        bo.user.get("/joined_rooms").assertBody("{'joined_rooms':[]}");

        ApiFixture.runOnLoop(() -> restored.gateway.recovery = new FinishedRecovery());
        assertThat(amal.readSync().at("/rooms/leave").has(lostRoomId)).isTrue();
        amal.user.get("/joined_rooms").assertBody("{'joined_rooms':['" + roomId + "']}");
    }

    @Test
    void roomListIsNotShortBeforeAnyReplicaHasAnswered() {
        String lostRoomId = amal.user.createRoom("{}");
        restoreBackup();

        Reply reply = amal.user.get("/joined_rooms");

        assertThat(reply.status() == 503 || reply.body().toString().contains(lostRoomId))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a client that gets no response to this request cannot chat in a split",
            withExceptions = AssertionError.class)
    void initialSyncOmitsNoLostRoom() {
        String lostRoomId = amal.user.createRoom("{}");

        assertCompleteOrRetryableAfterRestore("/sync", lostRoomId);
    }

    @Test
    void publicRoomListOmitsNoLostEntry() {
        amal.user
                .put("/directory/list/room/" + roomId, "{'visibility':'public'}")
                .assertOk();

        assertCompleteOrRetryableAfterRestore("/publicRooms", roomId);
    }

    @Test
    @ExpectedToFail(
            value = "a client that gets no response to this request cannot chat in a split",
            withExceptions = AssertionError.class)
    void pushRuleSetOmitsNoLostRule() {
        amal.user
                .put("/pushrules/global/content/cholera", "{'pattern':'cholera','actions':['notify']}")
                .assertOk();

        assertCompleteOrRetryableAfterRestore("/pushrules/", "cholera");
    }

    @Test
    void wholeProfileOmitsNoLostField() {
        amal.user
                .put("/profile/@amal:a.test/displayname", "{'displayname':'Dr Haddad'}")
                .assertOk();

        assertCompleteOrRetryableAfterRestore("/profile/@amal:a.test", "Dr Haddad");
    }

    @Test
    void aliasThatOnlyAnUnknownReplicaHoldsIsNotTaken() {
        amal.user
                .put("/directory/room/#ward:a.test", "{'room_id':'" + roomId + "'}")
                .assertOk();
        ApiFixture restored = restoreBackup();
        ApiFixture.runOnLoop(() -> {
            restored.gateway.mayLackRows = false;
            restored.gateway.mayRowsReturn = true;
        });

        Reply reply = amal.user.post("/createRoom", "{'room_alias_name':'ward'}");

        assertThat(reply.status())
                .as("status of a createRoom with the lost alias")
                .isEqualTo(503);
    }

    @Test
    @ExpectedToFail(
            value = "lookups wait only for the replicas that the roster names",
            withExceptions = AssertionError.class)
    void aliasThatOnlyAnUnknownReplicaHoldsIsNotDenied() {
        amal.user
                .put("/directory/room/#ward:a.test", "{'room_id':'" + roomId + "'}")
                .assertOk();
        ApiFixture restored = restoreBackup();
        ApiFixture.runOnLoop(() -> {
            restored.gateway.mayLackRows = false;
            restored.gateway.mayRowsReturn = true;
        });

        amal.user.get("/directory/room/#ward:a.test").assertError(503, CATCHING_UP);
    }

    private void assertCompleteOrRetryableAfterRestore(String path, String lostText) {
        if (!amal.user.get(path).body().toString().contains(lostText)) {
            throw new IllegalStateException(path + " lacks " + lostText + " before the restore");
        }
        restoreBackup();

        Reply reply = amal.user.get(path);

        assertThat(reply.status() == 503 || reply.body().toString().contains(lostText))
                .as("%s has status 503 or contains %s; its status is %d", path, lostText, reply.status())
                .isTrue();
    }

    private ApiFixture restoreBackup() {
        ApiFixture restored = ApiFixture.submitToLoop(
                        () -> CompletableFuture.completedFuture(new ApiFixture(lost, backup)))
                .join();
        ApiFixture.runOnLoop(() -> restored.gateway.mayLackRows = true);
        List.of(amal, bo).forEach(device -> device.switchServer(restored));
        return restored;
    }

    private static void restartServer(ApiFixture server) {
        ApiFixture.runOnLoop(() -> {
            server.gateway.completionListeners.clear();
            server.restartServer();
        });
    }

    private static MemoryStore copyStore(ApiFixture server) {
        return server.copyStore();
    }
}
