package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.account.UnverifiedAccounts;
import org.dunmore.weft.server.config.ServerConfig.Registration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RegistrationTest {
    private final ApiFixture server = new ApiFixture("a.test");
    private final User anonymous = server.getAnonymousUser();

    @Test
    void openRegistrationAsksForTheDummyStage() {
        Reply challenge = anonymous.post("/register", "{'username':'Amal'}");
        assertThat(challenge.status()).isEqualTo(401);
        assertThat(challenge.body().at("/flows/0/stages/0").stringValue()).isEqualTo("m.login.dummy");

        User user = server.registerUser("Amal");
        assertThat(user.get("/account/whoami").getString("user_id")).isEqualTo("@amal:a.test");
        anonymous.post("/register", "{'username':'amal'}").assertError(400, "M_USER_IN_USE");
        anonymous.get("/register/available?username=amal").assertError(400, "M_USER_IN_USE");
        anonymous.get("/register/available?username=bo").assertBody("{'available':true}");
        server.logIn("amal", "").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void invalidUsernamesAreRefused() {
        for (String name : List.of("", "a b", "a:b", "é", "x".repeat(250))) {
            anonymous.post("/register", "{'username':'" + name + "'}").assertError(400, "M_INVALID_USERNAME");
        }
    }

    @Test
    void closedRegistrationRefusesEveryRequest() {
        server.restartServer(Registration.CLOSED, false);
        anonymous
                .post("/register", "{'username':'amal','auth':{'type':'m.login.dummy'}}")
                .assertError(403, "M_FORBIDDEN");
        anonymous.get("/register/available?username=amal").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void singleUseTokenAdmitsOneOfTwoConcurrentRequests() {
        server.restartServer(Registration.TOKEN, false);
        String token = server.api.getRegistrationTokens().createToken(1, 1000);
        assertThat(server.dumpStore()).doesNotContain(token);
        assertThat(anonymous
                        .post("/register", "{'username':'amal','auth':{'type':'m.login.dummy'}}")
                        .status())
                .isEqualTo(401);

        List<CompletableFuture<Reply>> replies = Stream.of("amal", "bo")
                .map(name -> anonymous.startRequest("POST", "/register", createTokenRequest(name, token)))
                .toList();
        assertThat(replies).extracting(reply -> reply.join().status()).containsExactly(200, 401);
        assertThat(server.api.getAccounts().listUserIds()).containsExactly("@amal:a.test");
    }

    @Test
    void expiredAndDeletedTokensAreRefused() {
        server.restartServer(Registration.TOKEN, false);
        String expiring = server.api.getRegistrationTokens().createToken(5, 1000);
        String deleted = server.api.getRegistrationTokens().createToken(5, Long.MAX_VALUE);
        String validityPath = "/_matrix/client/v1/register/m.login.registration_token/validity?token=";
        anonymous.get(validityPath + expiring).assertBody("{'valid':true}");

        server.nowMillis += 1000;
        assertThat(server.api.getRegistrationTokens().deleteToken(deleted)).isTrue();
        for (String token : List.of(expiring, deleted)) {
            anonymous.get(validityPath + token).assertBody("{'valid':false}");
            anonymous.post("/register", createTokenRequest("amal", token)).assertError(401, "M_FORBIDDEN");
        }
    }

    @Test
    void onlyTheOperatorCanRecreateAUserNamedInHistory() {
        String roomId =
                server.registerUser("amal").createRoom("{'power_level_content_override':{'users':{'@bo:a.test':50}}}");
        server.store.delete(
                Table.ACCOUNTS.startKey().writeString("@amal:a.test").toByteArray());
        server.restartServer();

        for (String name : List.of("amal", "bo")) {
            anonymous
                    .post("/register", "{'username':'" + name + "','auth':{'type':'m.login.dummy'}}")
                    .assertError(400, "M_USER_IN_USE");
        }
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("amal", "secret password"))
                .join();
        var amalAgain = server.toUser(server.logIn("amal", "secret password"));
        amalAgain.sendText(roomId, "back").assertError(503, "ORG.DUNMORE.WEFT_CATCHING_UP");
        ApiFixture.runOnLoop(() -> server.api.getAccounts().confirmHolder("amal"));
        amalAgain.sendText(roomId, "back").assertOk();
    }

    @Test
    void aBanOfAUserWhoNeverJoinedDoesNotReserveTheName() {
        ApiFixture.User amal = server.registerUser("amal");
        amal.post("/rooms/" + amal.createRoom("{}") + "/ban", "{'user_id':'@bo:a.test'}")
                .assertOk();
        anonymous.get("/register/available?username=bo").assertOk();
    }

    @Test
    void aPowerLevelReservesTheNameAfterABanAndAnUnban() {
        ApiFixture.User amal = server.registerUser("amal");
        String roomId = amal.createRoom("{'power_level_content_override':{'users':{'@bo:a.test':90}}}");
        for (String action : List.of("/ban", "/unban")) {
            amal.post("/rooms/" + roomId + action, "{'user_id':'@bo:a.test'}").assertOk();
            anonymous.get("/register/available?username=bo").assertError(400, "M_USER_IN_USE");
        }
    }

    @Test
    @ExpectedToFail(
            value = "the store is the same as that of aPowerLevelReservesTheNameOfAnInvitedUser",
            withExceptions = AssertionError.class)
    void inviteeWithAPowerLevelCanRegisterLater() {
        server.registerUser("amal")
                .createRoom("{'invite':['@bo:a.test'],'power_level_content_override':{'users':{'@bo:a.test':100}}}");

        anonymous.get("/register/available?username=bo").assertOk();
    }

    @Test
    void aPowerLevelReservesTheNameOfAnInvitedUser() {
        User amal = server.registerUser("amal");
        server.registerUser("bo");
        amal.createRoom("{'invite':['@bo:a.test'],'power_level_content_override':{'users':{'@bo:a.test':100}}}");
        server.store.delete(Table.ACCOUNTS.startKey().writeString("@bo:a.test").toByteArray());
        server.restartServer();

        anonymous.get("/register/available?username=bo").assertError(400, "M_USER_IN_USE");
    }

    @Test
    void accountOfAWipedServerGetsNoRoomOfAnEarlierHolder() {
        String roomId = server.registerUser("doctor").createRoom("{}");
        ApiFixture wiped = new ApiFixture("a.test");
        User stranger = wiped.registerUser("doctor");

        wiped.pullFrom(server, roomId);

        assertThat(stranger.get("/rooms/" + roomId + "/state").status()).isNotEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, -86_400_000})
    void lockOutlastsRestartsAndEndsWithAResetOfThePassword(long clockOffsetMillis) {
        User doctor = server.registerUser("doctor");
        String roomId = doctor.createRoom("{}");
        ApiFixture wiped = new ApiFixture("a.test");
        wiped.nowMillis += clockOffsetMillis;
        wiped.gateway.logVerified = false;
        User stranger = wiped.toUser(wiped.getAnonymousUser()
                .post(
                        "/register",
                        "{'username':'doctor','password':'first password','auth':{'type':'m.login.dummy'}}"));
        stranger.post(
                        "/account/password",
                        "{'new_password':'second password','auth':{'type':'m.login.password','user':'doctor','password':'first password'}}")
                .assertOk();
        wiped.restartServer();

        wiped.pullFrom(server, roomId);
        wiped.restartServer();

        stranger.get("/joined_rooms").assertError(401, "M_UNKNOWN_TOKEN");
        Reply login = wiped.logIn("doctor", "second password");
        login.assertError(403, "M_FORBIDDEN");
        assertThat(login.body().path("error").stringValue()).contains("locked");

        ApiFixture.submitToLoop(() -> wiped.api.getAccounts().resetPassword("doctor", "third password"))
                .join();
        User owner = wiped.toUser(wiped.logIn("doctor", "third password"));
        String laterRoomId = doctor.createRoom("{'name':'later'}");
        wiped.pullFrom(server, laterRoomId);
        assertThat(owner.get("/joined_rooms").assertOk().path("joined_rooms")).hasSize(2);
    }

    @Test
    void returnOfAnAccountsOwnLaterEventsLocksNothing() {
        ApiFixture restored = new ApiFixture("a.test");
        User user = restored.registerUser("doctor");
        String roomId = server.registerUser("doctor").createRoom("{}");
        restored.restartServer();

        restored.pullFrom(server, roomId);

        user.get("/rooms/" + roomId + "/state").assertOk();
    }

    @Test
    void returnOfAJoinThatFollowedABackwardClockStepLocksNothing() {
        User user = server.registerUser("doctor");
        MemoryStore backup = ApiFixture.copyStore(server.store, new MemoryStore());
        server.nowMillis -= 86_400_000;
        String roomId = user.createRoom("{}");

        assertReturnedJoinLocksNothing(backup, server, user, roomId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnedJoinOfAnAccountThatPrecedesTheFirstContactLocksNothing(boolean isWrittenOnOtherData) {
        User user = registerBeforeFirstContact(server, "doctor");
        MemoryStore backup = ApiFixture.copyStore(server.store, new MemoryStore());
        ApiFixture writer = isWrittenOnOtherData ? new ApiFixture("a.test") : server;
        writer.nowMillis += 1000;
        String roomId = (isWrittenOnOtherData ? writer.registerUser("doctor") : user).createRoom("{}");
        if (isWrittenOnOtherData) {
            UnverifiedAccounts.deleteMarks(backup);
        }

        assertReturnedJoinLocksNothing(backup, writer, user, roomId);
    }

    @Test
    void accountOfAWipedServerWithoutSeedsAndWithASlowClockIsLockedAfterARestart() {
        String roomId = server.registerUser("doctor").createRoom("{}");
        ApiFixture wiped = new ApiFixture("a.test");
        wiped.nowMillis -= 86_400_000;
        User stranger = registerBeforeFirstContact(wiped, "doctor");
        wiped.restartServer();

        wiped.pullFrom(server, roomId);

        stranger.get("/rooms/" + roomId + "/state").assertError(401, "M_UNKNOWN_TOKEN");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinOfTheMaximumSizeIsAcceptedAndItsReturnLocksNothing(boolean isJoined) {
        User user = registerBeforeFirstContact(server, "doctor");
        MemoryStore backup = ApiFixture.copyStore(server.store, new MemoryStore());
        String roomId = (isJoined ? user : server.registerUser("nurse")).createRoom("{'preset':'public_chat'}");
        String template = "{'membership':'join','padding':'%s'}";
        String padding =
                "x".repeat(EventBody.MAX_CONTENT_BYTES - template.formatted("").length());
        String path = "/rooms/" + roomId + "/state/m.room.member/@doctor:a.test";

        user.put(path, template.formatted(padding + "x")).assertError(413, "M_TOO_LARGE");
        user.put(path, template.formatted(padding)).assertOk();

        assertThat(user.get(path).getString("padding")).isEqualTo(padding);
        assertReturnedJoinLocksNothing(backup, server, user, roomId);
    }

    @Test
    void newServerRegistersWhileItComparesRooms() {
        server.gateway.recovery = new FinishedRecovery() {
            @Override
            public boolean isReady(@Nullable RoomId roomId) {
                return false;
            }

            @Override
            public boolean mayLackEvents(@Nullable RoomId roomId) {
                return true;
            }

            @Override
            public CompletableFuture<Boolean> awaitCondition(BooleanSupplier condition, long timeoutMillis) {
                return CompletableFuture.completedFuture(condition.getAsBoolean());
            }
        };
        server.restartServer();

        server.registerUser("doctor").get("/account/whoami").assertOk();
    }

    @Test
    void returnedJoinThatPrecedesASuspectedLossLocksNothing() {
        User user = server.registerUser("doctor");
        MemoryStore backup = ApiFixture.copyStore(server.store, new MemoryStore());
        String roomId = user.createRoom("{}");
        registerBeforeFirstContact(server, "nurse");

        ApiFixture.runOnLoop(() -> server.addReplacedLog(server.store, backup));

        assertReturnedJoinLocksNothing(backup, server, user, roomId);
    }

    private void assertReturnedJoinLocksNothing(MemoryStore backup, ApiFixture writer, User user, String roomId) {
        ApiFixture restored = new ApiFixture(server, backup);

        restored.pullFrom(writer, roomId);

        restored.new User(user.id, user.accessToken)
                .get("/rooms/" + roomId + "/state")
                .assertOk();
    }

    /** Registers before the disk has been compared with a replica, as on any new or wiped server. */
    private static User registerBeforeFirstContact(ApiFixture fixture, String name) {
        fixture.gateway.logVerified = false;
        User user = fixture.registerUser(name);
        fixture.gateway.logVerified = true;
        return user;
    }

    private static String createTokenRequest(String name, String token) {
        return "{'username':'%s','password':'secret password','auth':{'type':'m.login.registration_token','token':'%s'}}"
                .formatted(name, token);
    }
}
