package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The levels of a replacement whose old room was closed by a withdrawn upgrade. */
class WithdrawnUpgradeLevelsTest extends UpgradeFixture {
    @Test
    @ExpectedToFail(value = "the levels that closed the old room are copied", withExceptions = AssertionError.class)
    void memberCanWriteInTheReplacementOfARepeatedUpgrade() {
        String roomId = createRoom(DEFAULT_VERSION, 100);
        upgradeAndMove(roomId);
        creator.put("/rooms/" + roomId + "/state/m.room.tombstone/", "{}").assertOk();
        federation.awaitQuiescence();

        String newId = upgradeAndMove(roomId);

        assertThat(member.sendText(newId, "text").status()).isEqualTo(200);
    }
}
