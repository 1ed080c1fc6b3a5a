package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
            value = "the second upgrade's redaction of the first tombstone needs only the redact level",
            withExceptions = AssertionError.class)
    void canceledSecondUpgradeKeepsTheFirstUpgrade() {
        assertFirstUpgradeOutlastsCanceledWithdrawal(true);
    }

    @Test
    @ExpectedToFail(
            value = "the replacement inherits the levels that closed the old room",
            withExceptions = AssertionError.class)
    void memberMaySendInTheSecondReplacement() {
        upgradeAndMove(roomId);
        putState(creator, roomId, TOMBSTONE, "{}");
        federation.awaitQuiescence();
        String newId = upgradeAndMove(roomId);
        federation.awaitQuiescence();

        assertThat(member.sendText(newId, "text").status()).isEqualTo(200);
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
