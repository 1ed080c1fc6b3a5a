package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** The tombstones and the closing levels of an old room. */
@Tag("slow")
class UpgradeOldRoomTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";

    private final String roomId = createRoom(DEFAULT_VERSION, 150);

    @Test
    void repeatedUpgradeShowsNoLinkToTheWithdrawnRoom() {
        String withdrawnId = upgradeAndMove(roomId);
        putState(creator, roomId, TOMBSTONE, "{}");
        String newId = upgradeAndMove(roomId);

        assertThat(admin.get("/rooms/" + roomId + "/messages?dir=b&limit=100")
                        .assertOk()
                        .toString())
                .contains(newId)
                .doesNotContain(withdrawnId);
    }

    /** Release 0.4.0 writes only the second tombstone, and takes a first one that has its link for a concurrent upgrade. */
    @Test
    @ExpectedToFail(
            value = "only the upgrader's server redacts ended tombstones",
            withExceptions = AssertionError.class)
    void upgradeThatThePreviousReleaseRepeatsShowsNoLinkToTheWithdrawnRoom() {
        String withdrawnId = upgradeAndMove(roomId);
        putState(creator, roomId, TOMBSTONE, "{}");
        String newId = creator.createRoom("{'creation_content':{'predecessor':{'room_id':'%s'}}}".formatted(roomId));
        byte[] content = "{\"replacement_room\":\"%s\"}".formatted(newId).getBytes(UTF_8);
        ApiFixture.runOnLoop(
                () -> west.rooms.authorEvent(west.getRoom(roomId), new EventBody(creator.id, TOMBSTONE, "", content)));
        federation.awaitQuiescence();

        assertThat(admin.get("/rooms/" + roomId + "/messages?dir=b&limit=100")
                        .body()
                        .toString())
                .doesNotContain(withdrawnId);
    }

    @Test
    void repeatedManualUpgradeShowsNoLinkToTheWithdrawnRoom() {
        String withdrawnId = upgradeRoom(creator, roomId);
        putState(creator, roomId, TOMBSTONE, "{}");
        String newId = creator.createRoom("{'creation_content':{'predecessor':{'room_id':'%s'}}}".formatted(roomId));
        putState(creator, roomId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(newId));

        assertThat(creator.get("/rooms/" + roomId + "/messages?dir=b&limit=100")
                        .body()
                        .toString())
                .doesNotContain(withdrawnId);
    }

    @Test
    void canceledRepetitionOfAnUpgradeKeepsTheFirstOne() {
        String oldId = createRoom("org.dunmore.weft.3", 100);
        String firstId = upgradeAndMove(oldId);
        federation.splitOff(north);
        setLevel(creator, oldId, admin, 50);
        putState(admin, oldId, TOMBSTONE, "{}");
        upgradeRoom(admin, oldId);
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(upgradeRoom(creator, oldId)).isEqualTo(firstId);
    }

    /** A server of 0.4.0 repeats the closing with {@code events_default}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canceledUpgradeReopensARoomThatWasClosedByEventType(boolean isClosedAgain) {
        String oldId = createRoom("org.dunmore.weft.2", 100);
        ObjectNode levels = (ObjectNode) getState(creator, oldId, EventTypes.POWER_LEVELS);
        putState(
                creator, oldId, EventTypes.POWER_LEVELS, levels.put("redact", 0).toString());
        federation.splitOff(north);
        setLevel(creator, oldId, admin, 99);
        upgradeRoom(admin, oldId);
        assertThat(getState(admin, oldId, EventTypes.POWER_LEVELS)
                        .at("/events/m.room.message")
                        .asInt(0))
                .isEqualTo(1);
        if (isClosedAgain) {
            ObjectNode closedLevels = (ObjectNode) getState(admin, oldId, EventTypes.POWER_LEVELS);
            putState(
                    admin,
                    oldId,
                    EventTypes.POWER_LEVELS,
                    closedLevels.put("events_default", 50).toString());
        }
        federation.healSplit();
        federation.awaitQuiescence();

        member.sendText(oldId, "reopened").assertOk();
    }

    @Test
    void repeatedClosingThatArrivesAfterTheReopeningIsUndone() {
        String oldId = createRoom("org.dunmore.weft.2", 100);
        ObjectNode levels = (ObjectNode) getState(creator, oldId, EventTypes.POWER_LEVELS);
        putState(
                creator, oldId, EventTypes.POWER_LEVELS, levels.put("redact", 0).toString());
        federation.exchangeEvents();
        federation.isolateServers();
        setLevel(creator, oldId, admin, 99);
        upgradeRoom(admin, oldId);
        west.pullFrom(north, oldId);
        federation.awaitQuiescence();
        member.sendText(oldId, "reopened").assertOk();
        ObjectNode closedLevels = (ObjectNode) getState(admin, oldId, EventTypes.POWER_LEVELS);
        putState(
                admin,
                oldId,
                EventTypes.POWER_LEVELS,
                closedLevels.put("events_default", 50).toString());
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(member.sendText(oldId, "reopened again").status()).isEqualTo(200);
    }

    @Test
    void rejoinAfterAConcurrentLeaveStaysInTheReplacement() {
        putState(creator, roomId, EventTypes.JOIN_RULES, "{'join_rule':'public'}");
        federation.exchangeEvents();
        federation.splitOff(east);
        String newId = upgradeRoom(creator, roomId);
        guest.joinRoom(roomId).assertOk();
        guest.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        federation.healSplit();
        awaitMembership(newId, moderator, "join");
        federation.awaitQuiescence();
        guest.joinRoom(roomId).assertOk();
        federation.awaitQuiescence();

        assertThat(readMembership(newId, guest)).isEqualTo("join");
    }

    @Test
    void closingTheOldRoomKeepsTheLevelsOfAManualReplacement() {
        String newId = creator.createRoom("""
                {'creation_content':{'predecessor':{'room_id':'%s'}},
                'power_level_content_override':{'events_default':50}}""".formatted(roomId));
        putState(creator, roomId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(newId));
        ObjectNode levels = (ObjectNode) getState(creator, roomId, EventTypes.POWER_LEVELS);
        putState(
                creator,
                roomId,
                EventTypes.POWER_LEVELS,
                levels.put("events_default", 50).toString());
        federation.awaitQuiescence();

        assertThat(readValue(newId, EventTypes.POWER_LEVELS, "/events_default")).isEqualTo("50");
    }

    @Test
    void tombstoneAloneKeepsTheLevelsOfAManualReplacement() {
        String newId = creator.createRoom("""
                {'creation_content':{'predecessor':{'room_id':'%s'}},
                'power_level_content_override':{'events_default':20}}""".formatted(roomId));
        putState(creator, roomId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(newId));
        federation.awaitQuiescence();
        String lastId = upgradeRoom(creator, newId);
        federation.awaitQuiescence();

        assertThat(readValue(lastId, EventTypes.POWER_LEVELS, "/events_default"))
                .isEqualTo("20");
    }

    @Test
    void avatarIsCopiedWithinTwentySecondsAfterManyRunsWithoutItsFile() {
        west.gateway.unverifiedFileIds.add("avatar");
        putState(creator, roomId, "m.room.avatar", "{'url':'mxc://b.test/avatar'}");
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();
        for (int index = 0; index < 10; index++) {
            putState(creator, newId, TOPIC, "{'topic':'%d'}".formatted(index));
            ApiFixture.awaitScheduledTasks(300);
        }
        ApiFixture.runOnLoop(west.gateway.unverifiedFileIds::clear);
        ApiFixture.awaitScheduledTasks(15_000);

        awaitValue(newId, "m.room.avatar", "/url", "mxc://b.test/avatar");
    }

    private String readMembership(String id, User user) {
        return readValue(id, "m.room.member/" + user.id, "/membership");
    }
}
