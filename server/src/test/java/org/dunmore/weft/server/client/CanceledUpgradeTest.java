package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.listBodies;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.requestUpgrade;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** An upgrade that a merge cancels or disturbs. The creator, a moderator and an administrator have a server each. */
@Tag("slow")
class CanceledUpgradeTest extends UpgradeFixture {
    private final String roomId = createRoom("org.dunmore.weft.2", 100);

    @Test
    void addressesReturnFromACanceledUpgrade() {
        creator.put("/rooms/" + roomId + "/state/m.room.history_visibility", "{'history_visibility':'world_readable'}")
                .assertOk();
        federation.exchangeEvents();
        moderator
                .put("/directory/room/#camp:b.test", "{'room_id':'%s'}".formatted(roomId))
                .assertOk();
        moderator
                .put("/directory/list/room/" + roomId, "{'visibility':'public'}")
                .assertOk();
        federation.splitOff(west);
        creator.changeMembership(roomId, "ban", admin.id).assertOk();
        awaitAddresses(upgradeRoom(admin, roomId));
        ApiFixture.runOnLoop(east::restartServer);
        federation.healSplit();
        awaitAddresses(roomId);
        awaitAddresses(upgradeRoom(creator, roomId));
    }

    @Test
    void demotionThatChangedNothingIsNotRepeatedWithoutLocalRecords() {
        federation.splitOff(north);
        setLevel(admin, roomId, moderator, 0);
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, moderator, 0);
        federation.healSplit();
        awaitMembership(newId, admin, "join");
        federation.runBackgroundWork();
        setLevel(creator, newId, moderator, 75);
        federation.exchangeEvents();

        List.of(west, north).forEach(RoomUpgradeTest::restartWithoutFinishedSteps);
        federation.runBackgroundWork();
        awaitLevel(newId, moderator, "75");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canceledUpgradeReopensTheRoomUnlessAUserHasClosedIt(boolean isClosedByUser) {
        federation.splitOff(north);
        setLevel(creator, roomId, admin, 50);
        if (isClosedByUser) {
            closeRoomManually(creator);
        }
        upgradeRoom(admin, roomId);
        federation.healSplit();
        if (!isClosedByUser) {
            awaitValue(roomId, EventTypes.POWER_LEVELS, "/events/" + EventTypes.REDACTION, "0");
            awaitValue(roomId, EventTypes.POWER_LEVELS, "/events_default", "0");
            member.sendText(roomId, "reopened").assertOk();
            federation.runBackgroundWork();
            closeRoomManually(admin);
        }

        federation.runBackgroundWork();
        member.sendText(roomId, "closed").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void memberWhoseMoveAMergeCancelsIsMovedAgain() {
        federation.splitOff(east);
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        federation.splitOff(west);
        putState(creator, newId, EventTypes.JOIN_RULES, "{'join_rule':'private'}");
        putState(creator, newId, EventTypes.JOIN_RULES, "{'join_rule':'invite'}");
        federation.awaitAssertions(
                () -> assertThat(RandomUpgradesTest.listJoinedRooms(moderator)).contains(newId));
        federation.healSplit();
        awaitMembership(newId, moderator, "join");
    }

    @Test
    void concurrentLevelsDoNotReopenARoomOfVersion12() {
        String oldId = createRoom("12", 150);
        federation.splitOff(north);
        setLevel(admin, oldId, moderator, 10);
        upgradeRoom(creator, oldId);
        federation.healSplit();
        awaitLevel(oldId, moderator, "10");
        awaitValue(oldId, EventTypes.POWER_LEVELS, "/events_default", "50");

        putState(creator, oldId, EventTypes.POWER_LEVELS, "{'events_default':0}");
        federation.runBackgroundWork();
        member.sendText(oldId, "reopened by the creator").assertOk();
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.2"})
    void administratorUpgradesARoomWhoseCreatorHasLeft(String version) {
        String oldId = createRoom(version, 150);
        requestUpgrade(admin, oldId).assertError(403, "M_FORBIDDEN");
        String forgedId = admin.createRoom(
                "{'preset':'public_chat','creation_content':{'predecessor':{'room_id':'%s'}}}".formatted(oldId));
        putState(admin, oldId, "org.dunmore.weft.tombstone", "{'replacement_room':'%s'}".formatted(forgedId));
        creator.post("/rooms/" + oldId + "/leave", "{}").assertOk();
        federation.runBackgroundWork();
        requestUpgrade(moderator, oldId).assertError(403, "M_FORBIDDEN");

        String newId = upgradeRoom(admin, oldId);

        federation.awaitAssertions(() ->
                assertThat(RandomUpgradesTest.listJoinedRooms(member)).containsExactlyInAnyOrder(roomId, oldId, newId));
        assertThat(upgradeRoom(admin, oldId)).isEqualTo(newId).isNotEqualTo(forgedId);
        assertThat(listBodies(member, oldId)).contains("This room continues in " + newId);
        member.sendText(oldId, "closed").assertError(403, "M_FORBIDDEN");
    }

    @Test
    void noticeOfAnOverriddenChangeSurvivesARestart() {
        federation.splitOff(east);
        setLevel(creator, roomId, member, 1);
        setLevel(moderator, roomId, member, 30);
        federation.healSplit();
        ApiFixture.runOnLoop(east::restartServer);
        federation.awaitAssertions(() -> assertThat(RandomUpgradesTest.listJoinedRooms(moderator).stream()
                        .flatMap(id -> listBodies(moderator, id).stream()))
                .singleElement()
                .asString()
                .contains("was overridden"));
    }

    private void closeRoomManually(User user) {
        ObjectNode levels = (ObjectNode) getState(user, roomId, EventTypes.POWER_LEVELS);
        putState(
                user,
                roomId,
                EventTypes.POWER_LEVELS,
                levels.put("events_default", 50).toString());
    }

    private void awaitAddresses(String expectedId) {
        federation.awaitAssertions(() -> {
            assertThat(moderator.get("/directory/room/#camp:b.test").getString("room_id"))
                    .isEqualTo(expectedId);
            assertThat(moderator.get("/publicRooms").assertOk().findValuesAsString("room_id"))
                    .containsExactly(expectedId);
        });
    }
}
