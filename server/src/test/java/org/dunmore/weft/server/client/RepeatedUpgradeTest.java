package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.getState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A second upgrade of a room whose first one was withdrawn. */
@Tag("slow")
class RepeatedUpgradeTest extends UpgradeFixture {
    private static final String TOMBSTONE = "m.room.tombstone";

    private final String roomId = createRoom(DEFAULT_VERSION, 100);

    @Test
    void canceledWithdrawalKeepsTheFirstUpgrade() {
        assertFirstUpgradeOutlastsCanceledWithdrawal(false);
    }

    @Test
    void canceledSecondUpgradeKeepsTheFirstUpgrade() {
        assertFirstUpgradeOutlastsCanceledWithdrawal(true);
    }

    @Test
    void memberMaySendInTheSecondReplacement() {
        upgradeAndMove(roomId);
        putState(creator, roomId, TOMBSTONE, "{}");
        federation.awaitQuiescence();
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();

        assertThat(member.sendText(newId, "text").status()).isEqualTo(200);
    }

    @Test
    void secondReplacementKeepsALevelThatAUserSetAfterTheWithdrawal() {
        upgradeAndMove(roomId);
        putState(creator, roomId, TOMBSTONE, "{}");
        ObjectNode levels = (ObjectNode) getState(creator, roomId, EventTypes.POWER_LEVELS);
        putState(
                creator,
                roomId,
                EventTypes.POWER_LEVELS,
                levels.put("events_default", 60).toString());
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();

        assertThat(readValue(newId, EventTypes.POWER_LEVELS, "/events_default")).isEqualTo("60");
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", "org.dunmore.weft.2", DEFAULT_VERSION})
    void memberMaySendInTheThirdReplacement(String version) {
        String oldId = createRoom(version, 100);
        upgradeAndMove(oldId);
        putState(creator, oldId, TOMBSTONE, "{}");
        upgradeAndMove(oldId);
        redactState(creator, oldId, TOMBSTONE);
        String newId = upgradeAndMove(oldId);
        federation.awaitQuiescence();

        assertThat(member.sendText(newId, "text").status()).isEqualTo(200);
    }

    @Test
    void repeatedTombstoneCanBeWithdrawn() {
        assertFirstUpgradeOutlastsCanceledWithdrawal(true);
        String firstId = readValue(roomId, TOMBSTONE, "/replacement_room");
        redactState(creator, roomId, TOMBSTONE);
        federation.awaitQuiescence();

        assertThat(readValue(roomId, TOMBSTONE, "/replacement_room")).isEmpty();
        assertThat(upgradeAndMove(roomId)).isNotEqualTo(firstId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"12", DEFAULT_VERSION})
    void redactedAndRepeatedTombstoneRepeatsOnlyTheRestrictionsSinceTheRedaction(String version) {
        String oldId = createRoom(version, 100);
        String newId = upgradeAndMove(oldId);
        putState(creator, oldId, TOPIC, "{'topic':'replaced'}");
        creator.changeMembership(oldId, "kick", moderator.id).assertOk();
        redactState(creator, oldId, TOMBSTONE);
        creator.changeMembership(oldId, "ban", guest.id).assertOk();
        putState(creator, oldId, TOMBSTONE, "{'replacement_room':'%s'}".formatted(newId));
        federation.awaitQuiescence();

        assertThat(member.sendText(newId, "text").status()).isEqualTo(200);
        assertThat(readValue(newId, TOPIC, "/topic")).isEqualTo("original");
        assertThat(readValue(newId, "m.room.member/" + moderator.id, "/membership"))
                .isEqualTo("join");
        awaitMembership(newId, guest, "ban");
    }

    private void assertFirstUpgradeOutlastsCanceledWithdrawal(boolean upgradesAgain) {
        String firstId = upgradeAndMove(roomId);
        federation.awaitQuiescence();
        federation.splitOff(north);
        setLevel(creator, roomId, admin, 50);
        putState(admin, roomId, TOMBSTONE, "{}");
        if (upgradesAgain) {
            upgradeRoom(admin, roomId);
        }
        federation.healSplit();
        federation.awaitQuiescence();

        assertThat(readValue(roomId, TOMBSTONE, "/replacement_room")).isEqualTo(firstId);
    }
}
