package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.client.ApiFixture.Reply;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.upgrade.RoomUpgrades;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Upgrades a private room to the newest version. Amal created it, and Bo on the other server is a moderator. */
class RoomUpgradeTest {
    private static final String NEW_VERSION = RoomVersion.listIdentifiers().getLast();

    private final FakeFederation federation = new FakeFederation();
    private final ApiFixture west = federation.addServer("a.test");
    private final ApiFixture east = federation.addServer("b.test");
    private final User amal = west.registerUser("amal");
    private final User ali = west.registerUser("ali");
    private final User bo = east.registerUser("bo");
    private final User bea = east.registerUser("bea");
    private final String roomId = federation.createRoom(amal, """
            {'room_version':'org.dunmore.weft.1','name':'Water','room_alias_name':'water','creation_content':{'type':'x.team'},
            'power_level_content_override':{'users':{'@bo:b.test':50},'events':{'m.room.tombstone':150}}}""", ali, bo, bea);

    @Test
    void replacementHasTheStateAndTheMembers() {
        amal.post("/rooms/" + roomId + "/ban", "{'user_id':'@spam:c.test','reason':'spam'}")
                .assertOk();
        putState(bo, roomId, "org.dunmore.weft.seal/server:c.test", "{'sealed':true}");
        putState(bo, roomId, "x.pump/3", "{'flow':7}");
        amal.changeMembership(roomId, "invite", "@dee:d.test").assertOk();
        ali.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        federation.exchangeEvents();
        LevelDocument levels = LevelDocument.parseContent(getState(amal, roomId, EventTypes.POWER_LEVELS));

        String newId = upgradeRoom(amal, roomId);

        JsonNode create = getState(amal, newId, EventTypes.CREATE);
        assertThat(create.at("/predecessor/room_id").stringValue()).isEqualTo(roomId);
        assertThat(create.get("room_version").stringValue()).isEqualTo(NEW_VERSION);
        assertThat(create.get("type").stringValue()).isEqualTo("x.team");
        assertThat(LevelDocument.parseContent(getState(amal, newId, EventTypes.POWER_LEVELS)))
                .isEqualTo(levels);
        assertState(roomId, "m.room.tombstone", "/replacement_room", newId);
        assertState(newId, "m.room.name", "/name", "Water");
        assertState(newId, "x.pump/3", "/flow", "7");
        assertState(newId, "org.dunmore.weft.seal/server:c.test", "/sealed", "true");
        assertState(newId, "m.room.member/@spam:c.test", "/reason", "spam");
        assertMembership(newId, "@spam:c.test", "ban");
        assertMembership(newId, "@dee:d.test", "invite");
        awaitMembers(newId, amal, bo, bea);
        bea.sendText(roomId, "closed").assertError(403, "M_FORBIDDEN");
        bea.sendText(newId, "open").assertOk();
    }

    @Test
    void eachServerMovesItsAddressesAndItsUsersSettings() {
        bo.put("/directory/room/#pumps:b.test", "{'room_id':'%s'}".formatted(roomId))
                .assertOk();
        amal.put("/rooms/" + roomId + "/state/m.room.history_visibility", "{'history_visibility':'world_readable'}")
                .assertOk();
        bo.put("/directory/list/room/" + roomId, "{'visibility':'public'}").assertOk();
        bo.put("/user/@bo:b.test/rooms/" + roomId + "/tags/m.favourite", "{}").assertOk();
        bo.put("/user/@bo:b.test/account_data/m.direct", "{'@amal:a.test':['%s']}".formatted(roomId))
                .assertOk();

        String newId = upgradeRoom(amal, roomId);

        federation.awaitAssertions(
                () -> assertThat(bo.get("/directory/room/#pumps:b.test").getString("room_id"))
                        .isEqualTo(newId));
        assertThat(amal.get("/directory/room/#water:a.test").getString("room_id"))
                .isEqualTo(newId);
        assertThat(bo.get("/publicRooms").assertOk().findValuesAsString("room_id"))
                .containsExactly(newId);
        bo.get("/user/@bo:b.test/rooms/" + newId + "/tags").assertBody("{'tags':{'m.favourite':{}}}");
        bo.get("/user/@bo:b.test/account_data/m.direct")
                .assertBody("{'@amal:a.test':['%s','%s']}".formatted(roomId, newId));
    }

    @Test
    void invalidRequestsCreateNoRoom() {
        String path = "/rooms/" + roomId + "/upgrade";
        requestUpgrade(bo, roomId).assertError(403, "M_FORBIDDEN");
        requestUpgrade(west.registerUser("stranger"), roomId).assertError(403, "M_FORBIDDEN");
        amal.post(path, "{'new_version':'5'}").assertError(400, "M_UNSUPPORTED_ROOM_VERSION");
        amal.post(path, "{}").assertError(400, "M_MISSING_PARAM");
        amal.post(path, "{'new_version':'12','additional_creators':['bo']}").assertError(400, "M_INVALID_PARAM");
        amal.get("/joined_rooms").assertBody("{'joined_rooms':['%s']}".formatted(roomId));
    }

    @Test
    void repeatedRequestReturnsTheSameReplacement() {
        String newId = upgradeRoom(amal, roomId);
        assertThat(upgradeRoom(amal, roomId)).isEqualTo(newId);
        amal.post("/rooms/" + roomId + "/upgrade", "{'new_version':'12'}").assertError(400, "M_BAD_STATE");
    }

    @Test
    void outdatedServersAreNamed() {
        west.gateway.peerStatuses = List.of(
                new PeerStatus("b.test", null, true, 1, -1, "", FakeGateway.VERSIONS_AFTER_12, Release.CURRENT));
        assertThat(requestUpgrade(amal, roomId)
                        .assertOk()
                        .get(RoomUpgrades.OUTDATED_SERVERS)
                        .valueStream()
                        .map(JsonNode::stringValue))
                .containsExactly("b.test");
        assertThat(listBodies(ali, roomId)).anyMatch(body -> body.endsWith("upgraded: b.test"));
    }

    @Test
    void concurrentChangesReachTheReplacementAfterARestartAndAHeal() {
        User newcomer = east.registerUser("newcomer");
        federation.splitOff(east);
        String newId = upgradeRoom(amal, roomId);
        bea.sendText(roomId, "valve is open").assertOk();
        bo.changeMembership(roomId, "ban", ali.id).assertOk();
        bea.changeMembership(roomId, "invite", newcomer.id).assertOk();
        newcomer.joinRoom(roomId).assertOk();
        setLevel(bo, roomId, newcomer, -5);
        east.restartServer();

        federation.healSplit();

        awaitMembers(newId, amal, bo, bea, newcomer);
        federation.awaitAssertions(() -> {
            assertMembership(newId, ali.id, "ban");
            assertState(newId, EventTypes.POWER_LEVELS, "/users/" + newcomer.id, "-5");
        });
        assertState(newId, EventTypes.POWER_LEVELS, "/events_default", "0");
        assertThat(listBodies(amal, roomId)).contains("valve is open");
    }

    @Test
    void concurrentBanFollowsTwoUpgrades() {
        federation.splitOff(east);
        String lastId = upgradeRoom(amal, upgradeRoom(amal, roomId));
        bo.changeMembership(roomId, "ban", ali.id).assertOk();
        federation.healSplit();
        awaitMembers(lastId, amal, bo, bea);
        assertMembership(lastId, ali.id, "ban");
    }

    @Test
    void moderatorWhoIsDemotedInTheReplacementCannotActThroughTheOldRoom() {
        federation.splitOff(east);
        String newId = upgradeRoom(amal, roomId);
        setLevel(amal, newId, bo, 0);
        bo.changeMembership(roomId, "ban", ali.id).assertOk();
        putState(bo, roomId, "m.room.name", "{'name':'Captured'}");
        setLevel(bo, roomId, bea, 50);
        federation.healSplit();
        awaitMembers(newId, amal, ali, bo, bea);
        federation.runBackgroundWork();

        assertMembership(newId, ali.id, "join");
        assertState(newId, "m.room.name", "/name", "Water");
        assertThat(getState(amal, newId, EventTypes.POWER_LEVELS).get("users").has(bea.id))
                .isFalse();
    }

    @Test
    void moderatorWhoHasLeftTheReplacementCannotBanThroughTheOldRoom() {
        String newId = upgradeRoom(amal, roomId);
        awaitMembers(newId, amal, ali, bo, bea);
        bo.post("/rooms/" + newId + "/leave", "{}").assertOk();
        federation.exchangeEvents();
        bo.changeMembership(roomId, "ban", ali.id).assertOk();
        federation.runBackgroundWork();
        assertMembership(newId, ali.id, "join");
    }

    @Test
    void laterDecisionsStayAfterTheRecordOfFinishedStepsIsLost() {
        amal.changeMembership(roomId, "ban", ali.id).assertOk();
        String newId = upgradeRoom(amal, roomId);
        awaitMembers(newId, amal, bo, bea);
        amal.changeMembership(newId, "unban", ali.id).assertOk();
        putState(amal, newId, "m.room.name", "{'name':'Wells'}");
        putState(amal, roomId, "m.room.topic", "{'topic':'Archive'}");
        bea.post("/rooms/" + newId + "/leave", "{}").assertOk();
        federation.runBackgroundWork();

        List.of(west, east).forEach(RoomUpgradeTest::restartWithoutFinishedSteps);
        federation.runBackgroundWork();

        assertMembership(newId, ali.id, "leave");
        assertMembership(newId, bea.id, "leave");
        assertState(newId, "m.room.name", "/name", "Wells");
        amal.get("/rooms/" + newId + "/state/m.room.topic").assertError(404, "M_NOT_FOUND");
    }

    @Test
    void concurrentUpgradesEndInOneRoom() {
        String sharedId = federation.createRoom(
                amal, "{'creation_content':{'additional_creators':['@bo:b.test']}}", ali, bo, bea);
        List.of(ali, bea).forEach(user -> setLevel(amal, sharedId, user, 30));
        federation.splitOff(east);
        String westId = upgradeRoom(amal, sharedId);
        String eastId = upgradeRoom(bo, sharedId);
        ali.sendText(westId, "west").assertOk();
        bea.sendText(eastId, "east").assertOk();
        amal.changeMembership(westId, "ban", "@x:c.test").assertOk();
        bo.changeMembership(eastId, "ban", "@y:c.test").assertOk();
        setLevel(amal, westId, ali, 10);
        setLevel(bo, eastId, bea, 20);

        federation.healSplit();

        List<String> roomIds = Stream.of(westId, eastId)
                .sorted(Comparator.comparing(id -> RoomId.parse(id).createEventId()))
                .toList();
        String remainingId = roomIds.getFirst();
        awaitMembers(remainingId, amal, ali, bo, bea);
        federation.awaitAssertions(() -> {
            assertState(sharedId, "m.room.tombstone", "/replacement_room", remainingId);
            assertState(roomIds.getLast(), "m.room.tombstone", "/replacement_room", remainingId);
            assertMembership(remainingId, "@x:c.test", "ban");
            assertMembership(remainingId, "@y:c.test", "ban");
            assertState(remainingId, EventTypes.POWER_LEVELS, "/users/" + ali.id, "10");
            assertState(remainingId, EventTypes.POWER_LEVELS, "/users/" + bea.id, "20");
            assertThat(listBodies(ali, eastId)).contains("east");
            assertThat(listBodies(bea, westId)).contains("west");
        });
        federation.runBackgroundWork();
        amal.get("/rooms/" + remainingId + "/state/m.room.tombstone").assertError(404, "M_NOT_FOUND");
        bea.sendText(remainingId, "together").assertOk();
    }

    @Test
    void administratorWhoIsBannedInTheReplacementCannotReplaceIt() {
        String sharedId = federation.createRoom(
                amal,
                "{'power_level_content_override':{'users':{'@bo:b.test':100},'events':{'m.room.tombstone':100}}}",
                ali,
                bo);
        federation.splitOff(east);
        String newId = upgradeRoom(amal, sharedId);
        amal.changeMembership(newId, "ban", bo.id).assertOk();
        String rivalId;
        do {
            east.nowMillis++;
            rivalId = bo.createRoom(
                    "{'preset':'public_chat','creation_content':{'predecessor':{'room_id':'%s'}}}".formatted(sharedId));
        } while (RoomId.parse(rivalId)
                        .createEventId()
                        .compareTo(RoomId.parse(newId).createEventId())
                > 0);
        putState(bo, sharedId, "m.room.tombstone", "{'replacement_room':'%s'}".formatted(rivalId));
        federation.healSplit();
        federation.runBackgroundWork();
        federation.runBackgroundWork();

        amal.get("/rooms/" + newId + "/state/m.room.tombstone").assertError(404, "M_NOT_FOUND");
        federation.awaitAssertions(() -> ali.sendText(newId, "open").assertOk());
    }

    @Test
    void tombstoneThatNamesAnUnrelatedRoomMovesNobody() {
        String otherId = amal.createRoom("{'preset':'public_chat'}");
        putState(amal, roomId, "m.room.tombstone", "{'replacement_room':'%s'}".formatted(otherId));
        federation.runBackgroundWork();
        awaitMembers(otherId, amal);
        assertThat(amal.get("/directory/room/#water:a.test").getString("room_id"))
                .isEqualTo(roomId);
    }

    static void restartWithoutFinishedSteps(ApiFixture server) {
        ApiFixture.runOnLoop(() -> {
            List<byte[]> keys = new ArrayList<>();
            server.store.scanPrefix(Table.UPGRADE_STEPS.createKey(), (key, _) -> keys.add(key));
            keys.forEach(server.store::delete);
            server.restartServer();
        });
    }

    static Reply requestUpgrade(User user, String roomId) {
        return user.post("/rooms/" + roomId + "/upgrade", "{'new_version':'%s'}".formatted(NEW_VERSION));
    }

    static String upgradeRoom(User user, String roomId) {
        return requestUpgrade(user, roomId).getString("replacement_room");
    }

    static JsonNode getState(User user, String roomId, String key) {
        return user.get("/rooms/" + roomId + "/state/" + key).assertOk();
    }

    static void putState(User user, String roomId, String key, String content) {
        user.put("/rooms/" + roomId + "/state/" + key, content).assertOk();
    }

    static void setLevel(User sender, String roomId, User target, int level) {
        JsonNode content = getState(sender, roomId, EventTypes.POWER_LEVELS);
        content.withObjectProperty("users").put(target.id, level);
        putState(sender, roomId, EventTypes.POWER_LEVELS, content.toString());
    }

    static List<String> listBodies(User user, String roomId) {
        return user.get("/rooms/" + roomId + "/messages?dir=b&limit=100")
                .assertOk()
                .findValuesAsString("body");
    }

    private void assertState(String roomId, String key, String pointer, String expectedValue) {
        assertThat(getState(amal, roomId, key).at(pointer).asString(""))
                .as(key + pointer)
                .isEqualTo(expectedValue);
    }

    private void assertMembership(String roomId, String userId, String expectedMembership) {
        assertState(roomId, "m.room.member/" + userId, "/membership", expectedMembership);
    }

    private void awaitMembers(String roomId, User... expectedMembers) {
        federation.awaitAssertions(() -> assertThat(amal.get("/rooms/" + roomId + "/joined_members")
                        .assertOk()
                        .get("joined")
                        .propertyNames())
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(expectedMembers).map(user -> user.id).toList()));
    }
}
