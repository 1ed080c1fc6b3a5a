package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** The effects of an old room's later events on its replacements, and the reverse. */
@Tag("slow")
class UpgradeOldRoomTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";

    private final String roomId = createRoom(DEFAULT_VERSION, 150);

    @Test
    void laterUpgradeCopiesABanFromAnEndedReplacement() {
        String endedId = upgradeAndMove(roomId);
        moderator.changeMembership(endedId, "ban", member.id).assertOk();
        awaitMembership(roomId, member, "ban");
        federation.awaitQuiescence();
        putState(creator, roomId, TOMBSTONE, "{}");
        federation.awaitQuiescence();
        String newId = upgradeRoom(creator, roomId);
        federation.awaitQuiescence();

        assertThat(readMembership(newId, member)).isEqualTo("ban");
    }

    @Test
    @ExpectedToFail(value = "the late leave wins, as the rejoin is excluded", withExceptions = AssertionError.class)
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
    @ExpectedToFail(value = "only the upgrader can undo a backward ban", withExceptions = AssertionError.class)
    void canceledBanIsUndoneAfterTheUpgraderHasLeftTheOldRoom() {
        String newId = upgradeAndMove(roomId);
        creator.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        federation.awaitQuiescence();
        federation.splitOff(east);
        setLevel(admin, newId, moderator, 0);
        moderator.changeMembership(newId, "ban", member.id).assertOk();
        federation.awaitQuiescence();
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(getState(admin, roomId, "m.room.member/" + member.id)
                        .path("membership")
                        .asString(""))
                .isEqualTo("invite");
    }

    @Test
    @ExpectedToFail(value = "a replacement's first levels count as a copy", withExceptions = AssertionError.class)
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

    private String readMembership(String id, User user) {
        return readValue(id, "m.room.member/" + user.id, "/membership");
    }
}
