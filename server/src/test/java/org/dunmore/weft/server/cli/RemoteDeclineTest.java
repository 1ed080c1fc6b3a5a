package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the clients of both servers see when a user of south declines an invite from north. */
class RemoteDeclineTest extends FederationFixture {
    private static final String BOB_ID = "@bob:south";

    private static final List<String> SYNC_PATHS = List.of(
            "/sync?timeout=0",
            "/sync?use_state_after=true",
            createSyncPath("{'room':{'timeline':{'limit':1}}}"),
            createSyncPath("{'room':{'timeline':{'types':['m.room.message']}}}"),
            createSyncPath("{'room':{'state':{'lazy_load_members':true}}}"));

    @Test
    void membersSeeALeaveAndTheInviteesServerGetsNoEvent() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        String directId = alice.post("/createRoom", Map.of("preset", "trusted_private_chat", "invite", List.of(BOB_ID)))
                .path("room_id")
                .asString();
        String roomPath = "/rooms/" + directId;
        String memberPath = roomPath + "/state/m.room.member/" + BOB_ID;
        TrainingRun.sendMessages(alice, directId, 3);
        LocalFederation.waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(directId));
        String inviteeToken = bob.get("/sync").path("next_batch").asString();
        Map<String, String> tokensByPath = SYNC_PATHS.stream()
                .collect(Collectors.toMap(
                        path -> path, path -> alice.get(path).path("next_batch").asString()));

        bob.post(roomPath + "/leave", Map.of());
        LocalFederation.waitUntil(
                () -> alice.get(memberPath).path("membership").asString().equals("leave"));

        JsonNode leave = alice.get(memberPath + "?format=event");
        assertThat(leave.path("sender").asString()).isEqualTo(BOB_ID);
        assertThat(leave.at("/unsigned/prev_content/membership").asString()).isEqualTo("invite");
        assertThat(alice.get(roomPath + "/context/" + leave.path("event_id").asString())
                        .path("state"))
                .contains(leave);
        JsonNode leaveWithMembership = leave.deepCopy();
        leaveWithMembership.withObjectProperty("unsigned").put("membership", "join");
        assertThat(alice.get(roomPath + "/event/" + leave.path("event_id").asString()))
                .isEqualTo(leaveWithMembership);
        assertThat(alice.get(roomPath + "/messages?dir=b&limit=1").path("chunk"))
                .containsExactly(leave);
        assertThat(alice.get(roomPath + "/members?membership=leave").path("chunk"))
                .containsExactly(leave);
        assertThat(alice.get(roomPath + "/members?membership=invite").path("chunk"))
                .isEmpty();
        assertThat(alice.get(roomPath + "/members?membership=invite&at=" + tokensByPath.get(SYNC_PATHS.getFirst()))
                        .path("chunk"))
                .hasSize(1);
        tokensByPath.forEach((path, token) -> {
            assertSyncedLeave(alice.get(path), directId, leave);
            assertSyncedLeave(alice.get(path + "&since=" + token), directId, leave);
        });
        alice.post(roomPath + "/receipt/m.read/" + leave.path("event_id").asString(), Map.of());
        TrainingRun.sendMessages(alice, directId, 30);
        assertSyncedLeave(alice.get("/sync"), directId, leave);

        assertThat(bob.get("/sync?since=" + inviteeToken).at("/rooms/leave").has(directId))
                .isTrue();
        bob.post(roomPath + "/leave", Map.of());
        bob.post(roomPath + "/forget", Map.of());
        assertThatThrownBy(() -> bob.post("/join/" + directId + "?via=north", Map.of()))
                .hasMessageContaining("may not join");
        assertThatThrownBy(() -> federation.createAdminClient("south").get(roomPath + "/export"))
                .hasMessageContaining("holds no");

        alice.post(roomPath + "/invite", Map.of("user_id", BOB_ID));
        LocalFederation.waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(directId));
        bob.post(roomPath + "/join", Map.of());
        assertThat(bob.get(roomPath + "/event/" + leave.path("event_id").asString())
                        .path("content"))
                .isEqualTo(leave.path("content"));
    }

    @Test
    void declinedInviteRevealsNoLaterHistory() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        String privateId = createRoomWithInvite(bob);
        String roomPath = "/rooms/" + privateId;
        alice.sendRequest(
                "PUT", roomPath + "/send/m.room.message/1", Map.of("msgtype", "m.text", "body", "before the decline"));
        declineInvite(bob, roomPath);
        alice.sendRequest(
                "PUT", roomPath + "/send/m.room.message/2", Map.of("msgtype", "m.text", "body", "after the decline"));

        alice.post(roomPath + "/invite", Map.of("user_id", BOB_ID));
        LocalFederation.waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(privateId));
        bob.post(roomPath + "/join", Map.of());

        for (String path : List.of("/sync", roomPath + "/messages?dir=b")) {
            assertThat(bob.get(path).findValuesAsString("body")).as(path).containsExactly("before the decline");
        }
    }

    @Test
    void historyAndModerationTreatADeclineAsALeave() throws Exception {
        federation.addServer("south");
        JsonClient bob = federation.registerUser("south", "bob");
        String roomPath = "/rooms/" + createRoomWithInvite(bob);
        JsonNode invite = getMemberEvent(roomPath);
        declineInvite(bob, roomPath);
        JsonNode leave = getMemberEvent(roomPath);

        String pagePath = roomPath + "/messages?dir=b&limit=1&filter=";
        assertThat(alice.get(pagePath + encodeFilter("{'types':['m.room.member']}"))
                        .path("chunk"))
                .containsExactly(leave);
        assertThat(alice.get(pagePath + encodeFilter("{'senders':['@bob:south']}"))
                        .path("chunk"))
                .containsExactly(leave);
        assertThat(alice.get(pagePath + encodeFilter("{'lazy_load_members':true}"))
                        .path("state"))
                .containsExactly(leave);
        assertThat(alice.get(roomPath + "/context/" + invite.path("event_id").asString() + "?limit=0")
                        .path("state"))
                .contains(invite)
                .doesNotContain(leave);
        assertThatThrownBy(() -> alice.post(roomPath + "/kick", Map.of("user_id", BOB_ID)))
                .hasMessageContaining("is not in the room");

        alice.post(roomPath + "/invite", Map.of("user_id", BOB_ID));
        JsonNode unsigned = getMemberEvent(roomPath).path("unsigned");
        assertThat(unsigned.path("prev_content")).isEqualTo(leave.path("content"));
        assertThat(unsigned.path("replaces_state")).isEqualTo(leave.path("event_id"));
    }

    private String createRoomWithInvite(JsonClient bob) throws Exception {
        Map<String, Object> visibility =
                Map.of("type", "m.room.history_visibility", "content", Map.of("history_visibility", "invited"));
        String privateId = alice.post(
                        "/createRoom", Map.of("initial_state", List.of(visibility), "invite", List.of(BOB_ID)))
                .path("room_id")
                .asString();
        LocalFederation.waitUntil(() -> bob.get("/sync").at("/rooms/invite").has(privateId));
        return privateId;
    }

    private void declineInvite(JsonClient bob, String roomPath) throws Exception {
        bob.post(roomPath + "/leave", Map.of());
        LocalFederation.waitUntil(() ->
                getMemberEvent(roomPath).at("/content/membership").asString().equals("leave"));
    }

    private JsonNode getMemberEvent(String roomPath) {
        return alice.get(roomPath + "/state/m.room.member/" + BOB_ID + "?format=event");
    }

    private static void assertSyncedLeave(JsonNode response, String roomId, JsonNode leave) {
        JsonNode room = response.at("/rooms/join").path(roomId);
        List<JsonNode> memberEvents = Stream.of("state", "timeline", "state_after")
                .flatMap(section -> room.path(section).path("events").valueStream())
                .filter(event -> event.path("state_key").asString().equals(BOB_ID))
                .toList();
        assertThat(memberEvents)
                .as("member events in %s", room)
                .last()
                .extracting(event -> event.path("event_id"))
                .isEqualTo(leave.path("event_id"));
        assertThat(room.at("/summary/m.invited_member_count").asInt(0)).isZero();
    }

    private static String createSyncPath(String filter) {
        return "/sync?filter=" + encodeFilter(filter);
    }

    private static String encodeFilter(String filter) {
        return URLEncoder.encode(filter.replace('\'', '"'), UTF_8);
    }
}
