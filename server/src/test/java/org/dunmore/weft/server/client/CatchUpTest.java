package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.http.MatrixException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which requests wait for a recovery, and which denials become retryable. Each wait times out at once. */
class CatchUpTest {
    private static final String CATCHING_UP = "ORG.DUNMORE.WEFT_CATCHING_UP";
    private static final String UNKNOWN_HASH = "A".repeat(43);

    private final ApiFixture server = new ApiFixture("a.test");
    private final StubRecovery recovery = new StubRecovery();
    private User alice;
    private User bob;
    private String roomId;

    private static final class StubRecovery extends FinishedRecovery {
        final Set<Integer> authoredPositions = new HashSet<>();
        boolean ready = true;
        volatile boolean lacksEvents;
        boolean hasKnownLoss;
        boolean suspectsLoss;
        volatile boolean salvaging;
        StoredEvent recoveredEvent;

        @Override
        public boolean isSalvaging(RoomId roomId) {
            return salvaging;
        }

        @Override
        public boolean isLossSuspected() {
            return suspectsLoss;
        }

        @Override
        public boolean isReady(RoomId roomId) {
            return ready;
        }

        @Override
        public boolean mayLackEvents(RoomId roomId) {
            return lacksEvents;
        }

        @Override
        public RecoveryStatus getStatus() {
            return new RecoveryStatus(null, hasKnownLoss, 0, 0, List.of());
        }

        @Override
        public void recordAuthoredEvent(Room room, StoredEvent event) {
            authoredPositions.add(event.getPosition());
        }

        @Override
        public boolean isAuthoredSinceStart(Room room, int position) {
            return authoredPositions.contains(position);
        }

        @Override
        public StoredEvent findRecoveredEvent(Room room, byte[] transaction) {
            return recoveredEvent;
        }
    }

    @BeforeEach
    void createRoom() {
        server.gateway.recovery = recovery;
        server.restartServer();
        alice = server.registerUser("alice");
        bob = server.registerUser("bob");
        roomId = alice.createRoom("{'preset':'public_chat'}");
        server.api.getRouter().addRoute("GET", "/_matrix/client/v1/media/download/{server}/{id}", _ -> {
            throw MatrixException.createNotFoundError("no such file");
        });
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /sync",
        "GET, /sync?since=",
        "GET, /joined_rooms",
        "GET, /publicRooms",
        "GET, /directory/list/room/ROOM",
        "GET, /directory/room/#depot:a.test",
        "PUT, /directory/room/#depot:a.test",
        "DELETE, /directory/room/#depot:a.test",
        "PUT, /profile/@alice:a.test/displayname",
        "DELETE, /profile/@alice:a.test/displayname",
        "POST, /join/ROOM",
        "GET, /rooms/ROOM/state",
        "GET, /_matrix/client/v1/media/download/a.test/file",
        "GET, /_weft/client/v1/rooms/ROOM/status"
    })
    void requestThatDependsOnRoomsWaits(String method, String path) {
        recovery.ready = false;

        sendRequest(alice, method, path).assertError(503, CATCHING_UP);
    }

    @Test
    void incrementalSyncOmitsARoomUntilItsKeptEventsAreImported() {
        String token = alice.get("/sync").getString("next_batch");
        String redactedId = alice.sendText(roomId, "confidential").getString("event_id");
        alice.sendText(roomId, "public").assertOk();
        recovery.salvaging = true;

        Reply paused = alice.get("/sync?since=" + token);

        assertThat(paused.assertOk().findValuesAsString("body")).isEmpty();
        alice.put("/rooms/" + roomId + "/redact/" + redactedId + "/1", "{}").assertOk();
        recovery.salvaging = false;
        assertThat(alice.get("/sync?since=" + paused.getString("next_batch"))
                        .assertOk()
                        .findValuesAsString("body"))
                .containsExactly("public");
    }

    @Test
    void registrationWaitsForEveryServerAfterAKnownLoss() {
        recovery.hasKnownLoss = true;
        recovery.lacksEvents = true;

        server.getAnonymousUser().post("/register", "{'username':'carol'}").assertError(503, CATCHING_UP);
        server.getAnonymousUser().get("/register/available?username=carol").assertError(503, CATCHING_UP);
        recovery.lacksEvents = false;
        server.registerUser("carol");
    }

    @Test
    @Timeout(60)
    void profileChangeIsWrittenToAReturnedJoinOnlyOnceNoLeaveCanBeMissing() throws InterruptedException {
        recovery.lacksEvents = true;
        bob.put("/profile/" + bob.id + "/displayname", "{'displayname':'Robert'}")
                .assertOk();
        EventBody join = new EventBody(bob.id, EventTypes.MEMBER, bob.id, "{\"membership\":\"join\"}".getBytes(UTF_8));
        ApiFixture.runOnLoop(() -> server.rooms.authorEvent(server.getRoom(roomId), join));
        String path = "/rooms/" + roomId + "/state/m.room.member/" + bob.id;

        // Three polls of ProfileUpdates.
        Thread.sleep(1500);
        assertThat(alice.get(path).assertOk().has("displayname")).isFalse();

        recovery.lacksEvents = false;
        while (!alice.get(path).assertOk().has("displayname")) {
            Thread.sleep(50);
        }
    }

    @Test
    void registrationWaitsBeforeASuspectedLossIsKnown() {
        recovery.suspectsLoss = true;
        recovery.ready = false;

        server.getAnonymousUser().post("/register", "{'username':'carol'}").assertError(503, CATCHING_UP);
        server.getAnonymousUser().get("/register/available?username=carol").assertError(503, CATCHING_UP);
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /_matrix/client/versions",
        "GET, /login",
        "GET, /account/whoami",
        "GET, /profile/@alice:a.test",
        "GET, /_weft/client/v1/joins",
        "POST, /user/@alice:a.test/filter",
        "POST, /createRoom"
    })
    void independentRequestDoesNotWait(String method, String path) {
        recovery.ready = false;

        sendRequest(alice, method, path).assertOk();
    }

    @ParameterizedTest
    @CsvSource({
        "GET, /rooms/ROOM/messages?dir=b, 403",
        "GET, /rooms/!UNKNOWN/state, 403",
        "GET, /directory/list/room/!UNKNOWN, 404",
        "PUT, /directory/room/#depot:a.test, 403",
        "GET, /_matrix/client/v1/media/download/a.test/file, 404"
    })
    void denialIsRetryableWhileEventsMayBeMissing(String method, String path, int finalStatus) {
        recovery.lacksEvents = true;
        sendRequest(bob, method, path).assertError(503, CATCHING_UP);

        recovery.lacksEvents = false;
        assertThat(sendRequest(bob, method, path).status()).isEqualTo(finalStatus);
    }

    @Test
    void memberOfAConfirmedRoomWaitsOnlyForUnknownEvents() {
        recovery.lacksEvents = true;

        sendRequest(alice, "GET", "/rooms/ROOM/event/$UNKNOWN").assertError(503, CATCHING_UP);
        sendRequest(alice, "GET", "/rooms/ROOM/state/m.room.topic").assertError(404, "M_NOT_FOUND");
        alice.sendText(roomId, "text").assertOk();
        bob.joinRoom(roomId).assertOk();
        server.registerUser("carol");
    }

    @ParameterizedTest
    @CsvSource({"3600000", "-3600000"})
    void inviteFromBeforeTheStartCausesNoDenialWhateverTheClock(long clockStepMillis) {
        alice.post("/rooms/" + roomId + "/invite", "{'user_id':'%s'}".formatted(bob.id))
                .assertOk();
        restartAfterLoss(clockStepMillis);
        bob.sendText(roomId, "text").assertError(503, CATCHING_UP);

        recovery.lacksEvents = false;
        bob.sendText(roomId, "text").assertError(403, "M_FORBIDDEN");
    }

    @ParameterizedTest
    @CsvSource({"3600000", "-3600000"})
    void onlyALeaveSinceTheStartIsFinalWhateverTheClock(long clockStepMillis) {
        bob.joinRoom(roomId).assertOk();
        bob.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        restartAfterLoss(clockStepMillis);

        bob.sendText(roomId, "text").assertError(503, CATCHING_UP);
        bob.joinRoom(roomId).assertOk();
        bob.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        bob.sendText(roomId, "text").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void recoveredRedactionIsConfirmedAfterALeaveAndOnAFullDisk() {
        bob.joinRoom(roomId).assertOk();
        String path =
                "/rooms/" + roomId + "/redact/" + bob.sendText(roomId, "text").getString("event_id");
        String redactionId = bob.put(path + "/lost", "{}").getString("event_id");
        Room room = server.getRoom(roomId);
        recovery.recoveredEvent = room.getEvent(room.getLength() - 1);
        bob.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        server.storageAvailable = false;

        assertThat(bob.put(path + "/recovered", "{}").getString("event_id")).isEqualTo(redactionId);
    }

    private Reply sendRequest(User user, String method, String path) {
        return user.startRequest(
                        method,
                        path.replace("UNKNOWN", UNKNOWN_HASH).replace("ROOM", roomId),
                        "{'room_id':'" + roomId + "'}")
                .join();
    }

    private void restartAfterLoss(long clockStepMillis) {
        server.nowMillis -= clockStepMillis;
        server.restartServer();
        recovery.authoredPositions.clear();
        recovery.lacksEvents = true;
        server.nowMillis += clockStepMillis;
    }
}
