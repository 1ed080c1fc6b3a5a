package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import java.util.List;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two upgrades merge, and a later heal cancels the one that remained. The room IDs select that one. */
@Tag("slow")
class CanceledConcurrentUpgradeTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";
    private static final String ALIAS = "/directory/room/%23lobby:b.test";

    private String oldId = "";
    private String canceledId = "";
    private String validId = "";
    private User canceledUpgrader = admin;
    private User validUpgrader = moderator;

    @ParameterizedTest
    @CsvSource({
        "org.dunmore.weft.3, true, true",
        "org.dunmore.weft.3, true, false",
        "org.dunmore.weft.3, false, false",
        "org.dunmore.weft.2, true, true",
        "org.dunmore.weft.1, true, false",
        "12, true, true"
    })
    void validUpgradeRemains(String version, boolean isBanned, boolean hasDeeperAdmin) {
        mergeUpgrades(version, hasDeeperAdmin);
        if (isBanned) {
            creator.changeMembership(oldId, "ban", canceledUpgrader.id).assertOk();
        } else {
            setLevel(creator, oldId, canceledUpgrader, 0);
        }
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readValue(oldId, TOMBSTONE, "/replacement_room")).isEqualTo(validId);
        assertThat(readValue(validId, TOMBSTONE, "/replacement_room")).isEmpty();
        // The former creator has only the level of the administrators in the replacement, so the repetition fails.
        assertThat(listNotices(creator).toString()).contains(canceledUpgrader.id, validId);
        assertThat(member.sendText(validId, "text").status()).isEqualTo(200);
        assertThat(moderator.get(ALIAS).getString("room_id")).isEqualTo(validId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldRoomReopensIfBothUpgradesAreCanceled(boolean hasDeeperAdmin) {
        mergeUpgrades(DEFAULT_VERSION, hasDeeperAdmin);
        // This user's event takes the place of a redirection by a third administrator.
        putState(guest, oldId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(canceledId));
        List.of(canceledUpgrader, validUpgrader).forEach(user -> setLevel(creator, oldId, user, 50));
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readValue(oldId, TOMBSTONE, "/replacement_room")).isEmpty();
        assertThat(member.sendText(oldId, "text").status()).isEqualTo(200);
        assertThat(moderator.get(ALIAS).getString("room_id")).isEqualTo(oldId);
    }

    /** {@code hasDeeperAdmin} selects whose tombstone the old room has before the redirection. */
    private void mergeUpgrades(String version, boolean hasDeeperAdmin) {
        oldId = createRoom(version, 100);
        creator.changeMembership(oldId, "invite", guest.id).assertOk();
        federation.exchangeEvents();
        guest.joinRoom(oldId).assertOk();
        federation.exchangeEvents();
        List.of(moderator, guest).forEach(user -> setLevel(creator, oldId, user, 100));
        federation.exchangeEvents();
        moderator.put(ALIAS, "{'room_id':'%s'}".formatted(oldId)).assertOk();
        federation.isolateServers();
        putState(hasDeeperAdmin ? admin : moderator, oldId, TOPIC, "{'topic':'deeper'}");
        String northId = upgradeRoom(admin, oldId);
        String eastId = upgradeRoom(moderator, oldId);
        boolean remainsNorth = RoomId.parse(northId)
                        .createEventId()
                        .compareTo(RoomId.parse(eastId).createEventId())
                < 0;
        canceledId = remainsNorth ? northId : eastId;
        validId = remainsNorth ? eastId : northId;
        canceledUpgrader = remainsNorth ? admin : moderator;
        validUpgrader = remainsNorth ? moderator : admin;
        federation.splitOff(west);
        federation.awaitQuiescence();
        assertThat(RoomUpgradeTest.getState(validUpgrader, validId, TOMBSTONE)
                        .path("replacement_room")
                        .asString(""))
                .isEqualTo(canceledId);
    }
}
