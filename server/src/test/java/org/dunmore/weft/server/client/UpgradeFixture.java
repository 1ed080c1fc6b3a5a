package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.ApiFixture.User;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Three servers for the tests of room upgrades. The creator, a moderator and an administrator have one each. */
abstract class UpgradeFixture {
    static final String TOPIC = "m.room.topic";
    static final String DEFAULT_VERSION = "org.dunmore.weft.3";

    final FakeFederation federation = new FakeFederation();
    final ApiFixture west = federation.addServer("a.test");
    final ApiFixture east = federation.addServer("b.test");
    final ApiFixture north = federation.addServer("c.test");
    final User creator = west.registerUser("creator");
    final User member = west.registerUser("member");
    final User moderator = east.registerUser("moderator");
    final User guest = east.registerUser("guest");
    final User admin = north.registerUser("admin");

    String createRoom(String version, int tombstoneLevel) {
        return federation.createRoom(creator, """
                {'room_version':'%s','topic':'original','power_level_content_override':{
                'users':{'@moderator:b.test':50,'@admin:c.test':100},'events':{'m.room.tombstone':%d}}}""".formatted(version, tombstoneLevel), member, moderator, admin);
    }

    /** Upgrades {@code roomId} as the creator, and waits until the members on all servers are moved. */
    String upgradeAndMove(String roomId) {
        String newId = RoomUpgradeTest.upgradeRoom(creator, roomId);
        List.of(member, moderator, admin).forEach(user -> awaitMembership(newId, user, "join"));
        return newId;
    }

    String readValue(String roomId, String key, String pointer) {
        return creator.get("/rooms/" + roomId + "/state/" + key)
                .body()
                .at(pointer)
                .asString("");
    }

    void awaitValue(String roomId, String key, String pointer, String expectedValue) {
        federation.awaitAssertions(() ->
                assertThat(readValue(roomId, key, pointer)).as(key + pointer).isEqualTo(expectedValue));
    }

    void awaitMembership(String roomId, User user, String expectedMembership) {
        awaitValue(roomId, "m.room.member/" + user.id, "/membership", expectedMembership);
    }

    void awaitLevel(String roomId, User user, String expectedLevel) {
        awaitValue(roomId, EventTypes.POWER_LEVELS, "/users/" + user.id, expectedLevel);
    }

    static void setThreshold(User sender, String roomId, String property, int level) {
        ObjectNode levels = (ObjectNode) RoomUpgradeTest.getState(sender, roomId, EventTypes.POWER_LEVELS);
        RoomUpgradeTest.putState(
                sender,
                roomId,
                EventTypes.POWER_LEVELS,
                levels.put(property, level).toString());
    }

    /** Replaces a state event in the creator's name with {@code properties} and {@code mark}, as the copier of release 0.4.0 would. */
    void authorCopy(String roomId, String type, String stateKey, String properties, JsonNode mark) {
        ApiFixture.runOnLoop(() -> {
            Room room = west.getRoom(roomId);
            StateEvent replaced = requireNonNull(room.getCurrentState().get(type, stateKey));
            String content = "{%s,'org.dunmore.weft.copy_of':%s}"
                    .formatted(
                            properties,
                            ((ObjectNode) mark).put("replaces", replaced.getId().toString()));
            west.rooms.authorEvent(
                    room,
                    new EventBody(
                            creator.id,
                            type,
                            stateKey,
                            content.replace('\'', '"').getBytes(UTF_8)));
        });
    }

    /** Erases on all servers the event that the key has in the creator's current state. */
    void eraseState(String roomId, String type, String stateKey) {
        federation.exchangeEvents();
        ApiFixture.runOnLoop(() -> {
            EventId eventId = requireNonNull(
                            west.getRoom(roomId).getCurrentState().get(type, stateKey))
                    .getId();
            for (ApiFixture server : List.of(west, east, north)) {
                Room room = server.getRoom(roomId);
                room.eraseContent(room.findPosition(eventId), null);
            }
        });
    }

    /** Redacts the event that {@code key} has in the current state. */
    void redactState(User sender, String roomId, String key) {
        requestRedaction(sender, roomId, key).assertOk();
    }

    ApiFixture.Reply requestRedaction(User sender, String roomId, String key) {
        String eventId = sender.get("/rooms/" + roomId + "/state")
                .assertOk()
                .valueStream()
                .filter(event -> (event.get("type").stringValue() + "/"
                                + event.get("state_key").stringValue())
                        .equals(key.contains("/") ? key : key + "/"))
                .findFirst()
                .orElseThrow()
                .get("event_id")
                .stringValue();
        return sender.put("/rooms/" + roomId + "/redact/" + eventId + "/" + eventId, "{}");
    }

    /** Lets the timeout for repetitions in {@code newId} pass on all servers. A state event makes each check it at once. */
    void awaitRepetitionTimeout(String newId) {
        federation.awaitQuiescence();
        ApiFixture.runOnLoop(() -> List.of(west, east, north).forEach(server -> server.nowMillis += 30_000));
        RoomUpgradeTest.putState(creator, newId, "x.time", "{'millis':%d}".formatted(west.nowMillis));
        federation.awaitQuiescence();
    }

    /** Returns the content of each notice about changes that {@code user} has received. */
    static List<JsonNode> listNotices(User user) {
        return RandomUpgradesTest.listJoinedRooms(user).stream()
                .flatMap(id ->
                        user
                                .get("/rooms/" + id + "/messages?dir=b&limit=100")
                                .assertOk()
                                .findValues("content")
                                .stream())
                .filter(content -> content.has("org.dunmore.weft.canceled_changes"))
                .toList();
    }
}
