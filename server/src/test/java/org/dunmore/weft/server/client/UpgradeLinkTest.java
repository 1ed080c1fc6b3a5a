package org.dunmore.weft.server.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RandomUpgradesTest.listJoinedRooms;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Only a cancellation, or a user who may upgrade, ends the link between two rooms.  */
@Tag("slow")
class UpgradeLinkTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";

    private final String roomId = createRoom(DEFAULT_VERSION, 100);

    @Test
    void moderatorWhoRedactsTheTombstoneEndsNoUpgrade() {
        creator.put("/directory/room/#camp:a.test", "{'room_id':'%s'}".formatted(roomId))
                .assertOk();
        String newId = upgradeAndMove(roomId);
        redactState(moderator, roomId, TOMBSTONE);
        federation.exchangeEvents();
        federation.awaitQuiescence();

        assertThat(upgradeRoom(admin, roomId)).isEqualTo(newId);
        assertThat(creator.get("/directory/room/#camp:a.test").getString("room_id"))
                .isEqualTo(newId);
    }

    @Test
    void linkOutlastsTheErasureOfItsTombstone() {
        String newId = upgradeAndMove(roomId);
        redactState(moderator, roomId, TOMBSTONE);
        federation.exchangeEvents();
        for (ApiFixture server : List.of(west, east, north)) {
            Room room = server.getRoom(roomId);
            ApiFixture.runOnLoop(() -> {
                room.eraseContent(
                        requireNonNull(room.getCurrentState().get(TOMBSTONE, ""))
                                .getPosition(),
                        null);
                server.restartServer();
            });
        }
        federation.awaitQuiescence();

        assertThat(upgradeRoom(admin, roomId)).isEqualTo(newId);
    }

    @Test
    void redactedTombstoneMovesNobodyToTheRoomOfABannedUsersSubstitute() {
        User banned = west.registerUser("banned");
        String oldId =
                federation.createRoom(creator, """
                {'room_version':'org.dunmore.weft.2','power_level_content_override':{
                'users':{'%s':100,'%s':100}}}""".formatted(admin.id, banned.id), member, moderator, admin, banned);
        String newId = upgradeAndMove(oldId);
        awaitMembership(newId, banned, "join");
        creator.post("/rooms/" + oldId + "/leave", "{}").assertOk();
        String foreignId = banned.createRoom("{'creation_content':{'predecessor':{'room_id':'%s'}}}".formatted(oldId));
        putState(banned, oldId, "org.dunmore.weft.tombstone", "{'replacement_room':'%s'}".formatted(foreignId));
        creator.changeMembership(newId, "ban", banned.id).assertOk();
        federation.awaitQuiescence();
        assertThat(listJoinedRooms(member)).as("the rooms before the redaction").doesNotContain(foreignId);

        redactState(admin, oldId, TOMBSTONE);
        federation.awaitQuiescence();

        assertThat(listJoinedRooms(member)).as("the rooms after the redaction").doesNotContain(foreignId);
    }

    @Test
    void moderatorWhoOverwritesTheSubstituteEndsNoUpgrade() {
        String oldId = createRoom(DEFAULT_VERSION, 150);
        creator.post("/rooms/" + oldId + "/leave", "{}").assertOk();
        federation.exchangeEvents();
        String newId = upgradeRoom(admin, oldId);
        federation.exchangeEvents();
        putState(moderator, oldId, "org.dunmore.weft.tombstone", "{}");
        federation.exchangeEvents();
        assertThat(upgradeRoom(admin, oldId)).isEqualTo(newId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endedUpgradeDoesNotCompeteWithALaterOne(boolean isCanceled) {
        federation.splitOff(north);
        if (isCanceled) {
            setLevel(creator, roomId, admin, 0);
        }
        String endedId = upgradeRoom(admin, roomId);
        if (!isCanceled) {
            putState(admin, roomId, TOMBSTONE, "{}");
        }
        federation.healSplit();
        setLevel(creator, roomId, admin, 100);
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();

        assertThat(listJoinedRooms(creator)).contains(newId).doesNotContain(endedId);
        creator.get("/rooms/" + newId + "/state/" + TOMBSTONE).assertError(404, "M_NOT_FOUND");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changedLevelsOfTheOldRoomGiveNoRightToEndTheUpgrade(boolean isUpgraderDemoted) {
        String oldId = federation.createRoom(creator, """
                {'power_level_content_override':{
                'users':{'@moderator:b.test':100,'@admin:c.test':100},'events':{'m.room.tombstone':100}}}""", moderator, admin);
        String newId = upgradeRoom(moderator, oldId);
        awaitMembership(newId, admin, "join");
        setLevel(moderator, newId, admin, 0);
        federation.awaitQuiescence();
        if (isUpgraderDemoted) {
            setLevel(moderator, oldId, moderator, 50);
            federation.exchangeEvents();
        } else {
            removeTombstoneThreshold(admin, oldId);
            setLevel(admin, oldId, admin, 0);
        }

        assertWithdrawalIsForbidden(admin, oldId);
    }

    @Test
    void bannedCreatorGivesNoMemberTheRightToEndTheUpgrade() {
        String oldId = federation.createRoom(
                creator, "{'creation_content':{'additional_creators':['@admin:c.test']}}", admin, member);
        String newId = upgradeRoom(creator, oldId);
        List.of(admin, member).forEach(user -> awaitMembership(newId, user, "join"));
        creator.changeMembership(newId, "ban", admin.id).assertOk();
        federation.awaitQuiescence();
        removeTombstoneThreshold(admin, oldId);
        federation.awaitQuiescence();

        assertWithdrawalIsForbidden(member, oldId);
    }

    @Test
    void serverThatHasLeftTheReplacementEndsNoUpgrade() {
        String newId = upgradeAndMove(roomId);
        admin.post("/rooms/" + newId + "/leave", "{}").assertOk();
        federation.awaitQuiescence();

        assertWithdrawalIsForbidden(admin, roomId);
    }

    @Test
    void upgraderWhoHasLeftTheReplacementCanEndTheUpgrade() {
        String newId = upgradeRoom(admin, roomId);
        awaitMembership(newId, member, "join");
        admin.post("/rooms/" + newId + "/leave", "{}").assertOk();
        federation.awaitQuiescence();

        admin.put("/rooms/" + roomId + "/state/" + TOMBSTONE, "{}").assertOk();
    }

    @Test
    void bannedUserWhoseServerLacksTheReplacementEndsNoUpgrade() {
        federation.splitOff(north);
        String newId = upgradeRoom(creator, roomId);
        creator.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        creator.changeMembership(newId, "ban", admin.id).assertOk();
        federation.awaitQuiescence();
        north.pullFrom(west, roomId);

        assertThat(admin.put("/rooms/" + roomId + "/state/" + TOMBSTONE, "{}").status())
                .isEqualTo(403);
    }

    @Test
    void tombstoneForALostRoomIsRemovableAfterTheRevocationOfItsServer() {
        String lostId = guest.createRoom("{}");
        setLevel(creator, roomId, moderator, 100);
        federation.exchangeEvents();
        federation.isolateServers();
        putState(moderator, roomId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(lostId));
        north.pullFrom(east, roomId);
        assertWithdrawalIsForbidden(admin, roomId);

        north.gateway.revokedServerNames = Set.of(east.serverName);
        putState(admin, roomId, TOMBSTONE, "{}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void substituteAfterAWithdrawnUpgradeMovesTheMembers(boolean isRedacted) {
        String oldId = createRoom(DEFAULT_VERSION, 150);
        upgradeAndMove(oldId);
        if (isRedacted) {
            redactState(creator, oldId, TOMBSTONE);
        } else {
            putState(creator, oldId, TOMBSTONE, "{}");
        }
        creator.post("/rooms/" + oldId + "/leave", "{}").assertOk();
        federation.awaitQuiescence();
        String newId = upgradeRoom(admin, oldId);
        federation.awaitQuiescence();

        assertThat(upgradeRoom(admin, oldId)).isEqualTo(newId);
        assertThat(listJoinedRooms(member)).contains(newId);
        assertThat(member.get("/rooms/" + newId + "/state/" + TOPIC).getString("topic"))
                .isEqualTo("original");
    }

    private static void removeTombstoneThreshold(User sender, String oldId) {
        ObjectNode levels = (ObjectNode) RoomUpgradeTest.getState(sender, oldId, EventTypes.POWER_LEVELS);
        levels.withObjectProperty("events").put(TOMBSTONE, 0);
        putState(sender, oldId, EventTypes.POWER_LEVELS, levels.toString());
    }

    private static void assertWithdrawalIsForbidden(User user, String oldId) {
        String tombstonePath = "/rooms/" + oldId + "/state/" + TOMBSTONE;
        String eventId = user.get(tombstonePath + "?format=event").getString("event_id");
        user.put(tombstonePath, "{}").assertError(403, "M_FORBIDDEN");
        user.put("/rooms/" + oldId + "/redact/" + eventId + "/1", "{}").assertError(403, "M_FORBIDDEN");
    }
}
