package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The power levels of a room with registers, as clients read and write them. Amal created it, and Bo is an administrator. */
class ClientLevelsTest {
    private static final String REVISION = "org.dunmore.weft.revision";
    private static final String X = "@x:c.test";
    private static final String Y = "@y:c.test";
    private static final String Z = "@z:c.test";

    private final FakeFederation federation = new FakeFederation();
    private final ApiFixture west = federation.addServer("a.test");
    private final ApiFixture east = federation.addServer("b.test");
    private final User amal = west.registerUser("amal");
    private final User bo = east.registerUser("bo");
    private final String roomId = federation.createRoom(
            amal,
            "{'room_version':'org.dunmore.weft.2','name':'Water','power_level_content_override':{'users':{'@bo:b.test':100}}}",
            bo);
    private final String roomPath = "/rooms/" + roomId;
    private final String levelsPath = roomPath + "/state/m.room.power_levels";

    @Test
    void eventStoresTheDeltaAndIsServedWithAllLevels() {
        ObjectNode before = readLevels(amal);
        ObjectNode edited = editLevel(before, X, 50).put("x.note", "kept");
        String eventId = writeLevels(amal, edited).getString("event_id");

        assertThat(west.getStateContent(roomId, EventTypes.POWER_LEVELS, ""))
                .isEqualTo("{'x.note':'kept','users':{'@x:c.test':50}}");
        JsonNode event =
                amal.get(roomPath + "/messages?dir=b&limit=1").assertOk().at("/chunk/0");
        assertThat(event.get("content"))
                .isEqualTo(edited.put(REVISION, eventId))
                .isEqualTo(readLevels(amal));
        assertThat(event.at("/unsigned/prev_content")).isEqualTo(before.without(REVISION));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void staleDocumentUndoesNoUnseenChange(boolean keepsRevision, boolean restartsServer) {
        setLevel(amal, Z, 50);
        federation.exchangeEvents();
        ObjectNode stale = keepsRevision ? readLevels(bo) : readLevels(bo).without(REVISION);
        writeLevels(amal, editLevel(editLevel(readLevels(amal), X, 50), Z, null).put("ban", 75))
                .assertOk();
        federation.exchangeEvents();
        if (restartsServer) {
            east.restartServer();
        }

        writeLevels(bo, editLevel(stale, Y, 25).without("ban")).assertOk();

        assertLevels(bo, Map.of(X, 50, Y, 25));
        assertThat(readLevels(bo).get("ban").intValue()).isEqualTo(75);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void clientCanUndoAChangeThatItHasSynced(boolean keepsRevision) {
        LevelsClient client = new LevelsClient(bo, "");
        setLevel(amal, X, 50);
        federation.exchangeEvents();
        ObjectNode content = client.syncLevels().withObjectProperty("content");
        writeLevels(bo, editLevel(editLevel(keepsRevision ? content : content.without(REVISION), X, null), Y, 25))
                .assertOk();
        assertLevels(bo, Map.of(Y, 25));
    }

    @Test
    void successiveEditsOfOneDocumentAddUpAndCanBeUndone() {
        ObjectNode base = readLevels(amal);
        writeLevels(amal, editLevel(base, X, 50)).assertOk();
        writeLevels(amal, editLevel(base, Y, 25)).assertOk();
        writeLevels(amal, editLevel(base, Y, 25)).assertOk();
        assertLevels(amal, Map.of(X, 50, Y, 25));
        writeLevels(amal, base).assertOk();
        assertLevels(amal, Map.of(X, 50));
    }

    @Test
    void secondEditOfOneDocumentDoesNotRepeatTheFirst() {
        ObjectNode document = editLevel(readLevels(bo), X, 50);
        writeLevels(bo, document).assertOk();
        federation.exchangeEvents();
        setLevel(amal, X, 0);
        setLevel(amal, Y, 50);
        federation.exchangeEvents();
        writeLevels(bo, editLevel(document, Y, 50)).assertOk();
        assertLevels(bo, Map.of(X, 0, Y, 50));
    }

    @Test
    void documentWithoutARevisionReplacesTheOneThatItsDeviceWrote() {
        amal.put(levelsPath, "{'users':{'@x:c.test':50}}").assertOk();
        amal.put(levelsPath, "{'users':{'@y:c.test':25}}").assertOk();
        assertThat(readLevels(amal).get("users").propertyNames()).containsExactlyInAnyOrder(amal.id, Y);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'users':{'@bo:b.test':'100'}}",
                "{'users':{'@bo:b.test':null}}",
                "{'users':[]}",
                "{'ban':1.5}",
                "{'ban':9007199254740992}",
                "{'users':{'bo':1}}",
                "{'users':{'@amal:a.test':0}}"
            })
    void malformedDocumentChangesNothing(String content) {
        ObjectNode before = readLevels(amal);
        amal.put(levelsPath, content).assertError(403, "M_FORBIDDEN");
        assertThat(readLevels(amal)).isEqualTo(before);
    }

    @Test
    void mergedLevelsAreOneSyntheticEventThatCanBeEdited() {
        federation.splitOff(east);
        setLevel(amal, X, 50);
        setLevel(bo, Y, 25);
        federation.healSplit();
        String messageId = amal.sendText(roomId, "healed").getString("event_id");

        JsonNode merged = readLevelsEvent(amal);
        String eventId = merged.get("event_id").stringValue();
        assertThat(merged.at("/unsigned/org.dunmore.weft.synthetic").booleanValue())
                .isTrue();
        assertLevels(amal, Map.of(X, 50, Y, 25));
        assertThat(bo.get(roomPath + "/event/" + eventId).assertOk()).isEqualTo(merged);
        assertThat(bo.get(roomPath + "/context/" + eventId).assertOk().get("event"))
                .isEqualTo(merged);
        assertThat(bo.get(roomPath + "/state").assertOk()).contains(merged);
        assertThat(amal.get(roomPath + "/context/" + messageId).assertOk().get("state"))
                .contains(merged);
        west.registerUser("stranger").get(roomPath + "/event/" + eventId).assertError(404, "M_NOT_FOUND");

        setLevel(bo, Y, null);
        federation.exchangeEvents();
        west.restartServer();
        writeLevels(amal, editLevel(merged.withObjectProperty("content"), Z, 10))
                .assertOk();
        assertLevels(amal, Map.of(X, 50, Z, 10));
        assertThat(amal.get(roomPath + "/event/" + eventId).assertOk()).isEqualTo(merged);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void syncingClientsHoldTheCurrentLevelsAfterRandomMerges(int seed) {
        Random random = new Random(seed);
        List<String> queries = List.of("", "&use_state_after=true");
        List<LevelsClient> clients = Stream.of(amal, bo)
                .flatMap(user -> queries.stream().map(query -> new LevelsClient(user, query)))
                .toList();
        for (int step = 0; step < 200; step++) {
            User user = random.nextBoolean() ? amal : bo;
            switch (random.nextInt(8)) {
                case 0 -> west.pullFrom(east, roomId);
                case 1 -> east.pullFrom(west, roomId);
                case 2 -> setLevel(amal, bo.id, random.nextInt(3) == 0 ? 0 : 100);
                case 3 -> user.sendText(roomId, "text").assertOk();
                case 4, 5 ->
                    writeLevels(
                            user,
                            editLevel(
                                    readLevels(user), List.of(X, Y, Z).get(random.nextInt(3)), random.nextInt(3) * 25));
                default -> {
                    LevelsClient client = random.nextInt(4) == 0
                            ? new LevelsClient(user, queries.get(random.nextInt(2)))
                            : clients.get(random.nextInt(clients.size()));
                    assertThat(client.syncLevels().get("content"))
                            .as("step %d", step)
                            .isEqualTo(readLevels(client.user));
                }
            }
        }
    }

    @Test
    void canceledChangeCanBeRepeated() {
        setLevel(amal, X, 50);
        federation.exchangeEvents();
        federation.splitOff(east);
        amal.changeMembership(roomId, "kick", bo.id).assertOk();
        setLevel(bo, X, 0);
        federation.healSplit();
        federation.exchangeEvents();
        amal.changeMembership(roomId, "invite", bo.id).assertOk();
        east.pullFrom(west, roomId);
        bo.joinRoom(roomId).assertOk();
        assertLevels(bo, Map.of(X, 50));

        setLevel(bo, X, 0);

        assertLevels(bo, Map.of(X, 0));
    }

    @Test
    void userIsToldOnceOfChangesThatAHealCancels() {
        federation.splitOff(east);
        amal.changeMembership(roomId, "ban", bo.id).assertOk();
        setLevel(bo, X, 50);
        bo.changeMembership(roomId, "ban", Y).assertOk();
        federation.healSplit();

        federation.awaitAssertions(() -> assertThat(listNotices(bo))
                .singleElement()
                .asString()
                .contains(
                        "\"Water\"",
                        "Your change of the power levels (@x:c.test to 50) was canceled",
                        "Your ban of @y:c.test was canceled"));
        east.restartServer();
        federation.runBackgroundWork();
        assertThat(listNotices(bo)).hasSize(1);
        assertThat(listNotices(amal)).isEmpty();
    }

    @Test
    void userIsToldOnlyOfTheEntryThatAConcurrentChangeOverrides() {
        federation.splitOff(east);
        writeLevels(amal, editLevel(editLevel(readLevels(amal), X, 50), Y, 50)).assertOk();
        setLevel(bo, X, 10);
        federation.runBackgroundWork();
        federation.healSplit();

        federation.awaitAssertions(() ->
                assertThat(listNotices(amal)).singleElement().asString().contains("(@x:c.test to 50) was overridden"));
        assertThat(listNotices(bo)).isEmpty();
    }

    private static List<String> listNotices(User user) {
        return user.get("/sync")
                .assertOk()
                .at("/rooms/join")
                .valueStream()
                .filter(room -> room.get("account_data").findValue("m.server_notice") != null)
                .flatMap(room -> room.get("timeline").findValuesAsString("body").stream())
                .toList();
    }

    private JsonNode readLevelsEvent(User user) {
        return user.get(levelsPath + "?format=event").assertOk();
    }

    private ObjectNode readLevels(User user) {
        return (ObjectNode) user.get(levelsPath).assertOk();
    }

    private Reply writeLevels(User user, ObjectNode content) {
        return user.put(levelsPath, content.toString());
    }

    private void setLevel(User sender, String userId, Integer level) {
        writeLevels(sender, editLevel(readLevels(sender), userId, level)).assertOk();
    }

    private static ObjectNode editLevel(ObjectNode content, String userId, Integer level) {
        ObjectNode edited = content.deepCopy();
        edited.withObjectProperty("users").put(userId, level).removeNulls();
        return edited;
    }

    private void assertLevels(User reader, Map<String, Integer> expectedLevels) {
        assertThat(readLevels(reader).withObjectProperty("users").without(List.of(amal.id, bo.id)))
                .isEqualTo(Json.MAPPER.valueToTree(expectedLevels));
    }

    /** Applies the power levels events of each sync response in the order of the specification. */
    private final class LevelsClient {
        private final User user;
        private final String query;
        private String token = "";
        private JsonNode levelsEvent;

        LevelsClient(User user, String query) {
            this.user = user;
            this.query = query;
            syncLevels();
        }

        JsonNode syncLevels() {
            while (true) {
                JsonNode response = user.get("/sync?since=" + token + query).assertOk();
                token = response.get("next_batch").stringValue();
                JsonNode room = response.at("/rooms/join").path(roomId);
                if (room.isMissingNode()) {
                    return levelsEvent;
                }
                for (String section : room.has("state_after") ? List.of("state_after") : List.of("state", "timeline")) {
                    room.get(section)
                            .get("events")
                            .valueStream()
                            .filter(event -> event.get("type").stringValue().equals(EventTypes.POWER_LEVELS))
                            .forEach(event -> levelsEvent = event);
                }
            }
        }
    }
}
