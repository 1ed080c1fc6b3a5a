package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.server.config.ServerConfig;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Small answers of the client API that are or were wrong. */
class ClientDeviationTest {
    private final ApiFixture server = new ApiFixture("camp.test");
    private final ApiFixture.User amal = server.registerUser("amal");
    private final ApiFixture.User bo = server.registerUser("bo");
    private final String roomId = amal.createRoom("{'preset':'public_chat'}");
    private final String roomPath = "/rooms/" + roomId;

    /** The device ID is a secret of the user's own client, which tells it from the guesser at the same address. */
    @Test
    void knownDeviceLogsInDespiteFailedLoginsFromItsAddress() {
        String password = "correct horse";
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("cleo", password))
                .join();
        String deviceId = server.logIn("cleo", password).getString("device_id");
        server.restartServer(ServerConfig.Registration.CLOSED, true);
        for (int attempt = 0; attempt < 10; attempt++) {
            server.logIn("cleo", "wrong").assertError(403, "M_FORBIDDEN");
        }

        logInOnDevice("cleo", password, "UNKNOWN").assertError(429, "M_LIMIT_EXCEEDED");
        logInOnDevice("cleo", password, deviceId).assertOk();
        for (int attempt = 0; attempt < 10; attempt++) {
            logInOnDevice("cleo", "wrong", deviceId).assertError(403, "M_FORBIDDEN");
        }
        logInOnDevice("cleo", "wrong", deviceId).assertError(429, "M_LIMIT_EXCEEDED");
    }

    @Test
    void failedLoginsOnADeviceDoNotDelayItsSession() {
        String password = "correct horse";
        ApiFixture.submitToLoop(() -> server.api.getAccounts().createUser("cleo", password))
                .join();
        ApiFixture.Reply login = server.logIn("cleo", password);
        server.restartServer(ServerConfig.Registration.CLOSED, true);
        for (int attempt = 0; attempt < 10; attempt++) {
            logInOnDevice("cleo", "wrong", login.getString("device_id")).assertError(403, "M_FORBIDDEN");
        }

        server.toUser(login)
                .post(
                        "/account/password",
                        "{'new_password':'another horse','auth':{'type':'m.login.password','password':'" + password
                                + "'}}")
                .assertOk();
    }

    private ApiFixture.Reply logInOnDevice(String user, String password, String deviceId) {
        return server.getAnonymousUser()
                .post(
                        "/login",
                        "{'type':'m.login.password','user':'%s','password':'%s','device_id':'%s'}"
                                .formatted(user, password, deviceId));
    }

    @Test
    void noticeIsNoNotification() {
        assertThat(getUnreadCounts("{'msgtype':'m.notice','body':'text'}")
                        .required("notification_count")
                        .asInt())
                .isZero();
    }

    @Test
    void mentionIsAHighlight() {
        String content = "{'msgtype':'m.text','body':'text','m.mentions':{'user_ids':['" + bo.id + "']}}";

        assertThat(getUnreadCounts(content).path("highlight_count").asInt(0)).isOne();
    }

    @Test
    void holdersDoNotConfirmTheIdOfAHiddenEvent() {
        String eventId = sendHiddenMessage();

        bo.get("/_weft/client/v1" + roomPath + "/holders/" + eventId).assertError(404, "M_NOT_FOUND");
    }

    @Test
    void receiptDoesNotConfirmTheIdOfAHiddenEvent() {
        String eventId = sendHiddenMessage();

        bo.post(roomPath + "/receipt/m.read/" + eventId, "{}").assertError(404, "M_NOT_FOUND");
        bo.post(roomPath + "/read_markers", "{'m.fully_read':'" + eventId + "'}")
                .assertError(404, "M_NOT_FOUND");
    }

    @Test
    void refusedRedactionDoesNotConfirmTheIdOfAHiddenEvent() {
        String eventId = sendHiddenMessage();

        bo.put(roomPath + "/redact/" + eventId + "/1", "{}").assertError(404, "M_NOT_FOUND");
    }

    @Test
    void unreadRangeNamesNoHiddenEventThatArrivedLate() {
        ApiFixture remoteServer = new ApiFixture("depot.test");
        ApiFixture.User cleo = remoteServer.registerUser("cleo");
        amal.put(roomPath + "/state/m.room.history_visibility", "{'history_visibility':'joined'}")
                .assertOk();
        remoteServer.pullFrom(server, roomId);
        cleo.joinRoom(roomId);
        String hiddenId = cleo.sendText(roomId, "hidden").getString("event_id");
        bo.joinRoom(roomId);
        String visibleId = amal.sendText(roomId, "visible").getString("event_id");
        server.pullFrom(remoteServer, roomId);

        String path = "/_weft/client/v1" + roomPath + "/unread";
        assertThat(amal.get(path).getString("last_event_id")).isEqualTo(hiddenId);
        assertThat(bo.get(path).getString("last_event_id")).isEqualTo(visibleId);
        bo.post(roomPath + "/receipt/m.read/" + visibleId, "{}").assertOk();
    }

    /** Returns the ID of a message that precedes the join of {@link #bo}, who may not read it. */
    private String sendHiddenMessage() {
        amal.put(roomPath + "/state/m.room.history_visibility", "{'history_visibility':'joined'}")
                .assertOk();
        String eventId = amal.sendText(roomId, "hidden").getString("event_id");
        bo.joinRoom(roomId);
        bo.get(roomPath + "/event/" + eventId).assertError(404, "M_NOT_FOUND");
        return eventId;
    }

    /** Returns the counts of a member for whom a message with {@code content} is the only unread one. */
    private JsonNode getUnreadCounts(String content) {
        bo.joinRoom(roomId);
        amal.put(roomPath + "/send/m.room.message/1", content).assertOk();
        return bo.get("/sync").assertOk().at("/rooms/join").required(roomId).required("unread_notifications");
    }
}
