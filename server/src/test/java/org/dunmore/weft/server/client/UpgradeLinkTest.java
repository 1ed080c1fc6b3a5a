package org.dunmore.weft.server.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RandomUpgradesTest.listJoinedRooms;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a cancellation, or a user who may upgrade, ends the link between two rooms. Bans follow it in both directions. */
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
        admin.changeMembership(roomId, "ban", member.id).assertOk();

        awaitMembership(newId, member, "ban");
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
        admin.changeMembership(roomId, "ban", member.id).assertOk();
        awaitMembership(newId, member, "ban");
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

    @Test
    void banInTheReplacementBindsInAllOldRooms() {
        String middleId = upgradeAndMove(roomId);
        String lastId = upgradeAndMove(middleId);
        moderator.changeMembership(lastId, "ban", member.id).assertOk();
        List.of(middleId, roomId).forEach(oldId -> awaitMembership(oldId, member, "ban"));
        member.changeMembership(roomId, "invite", guest.id).assertError(403, "M_FORBIDDEN");

        federation.awaitQuiescence();
        moderator.changeMembership(lastId, "unban", member.id).assertOk();
        federation.awaitQuiescence();
        List.of(lastId, middleId, roomId).forEach(id -> awaitMembership(id, member, "leave"));
    }

    @Test
    void canceledBanOfTheReplacementIsUndoneInTheOldRoom() {
        String newId = upgradeAndMove(roomId);
        federation.splitOff(north);
        setThreshold(admin, newId, "ban", 75);
        moderator.changeMembership(newId, "ban", member.id).assertOk();
        awaitMembership(roomId, member, "ban");
        federation.healSplit();
        awaitMembership(roomId, member, "invite");
        federation.awaitQuiescence();
        awaitMembership(newId, member, "join");
    }
}
