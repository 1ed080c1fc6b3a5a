package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The author of a copied topic redacts it in the old room, and is no member of the replacement. */
@Tag("slow")
class UpgradeDepartedAuthorTest extends UpgradeFixture {
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void redactionIsRepeatedUnlessTheAuthorWasRemoved(boolean isKicked, boolean upgradesAgain) {
        String oldId = createRoom(DEFAULT_VERSION, 100);
        setLevel(creator, oldId, member, 50);
        putState(member, oldId, TOPIC, "{'topic':'private'}");
        String newId = upgradeAndMove(oldId);
        if (isKicked) {
            creator.changeMembership(newId, "kick", member.id).assertOk();
        } else {
            member.post("/rooms/" + newId + "/leave", "{}").assertOk();
        }
        String lastId = upgradesAgain ? upgradeRoom(creator, newId) : newId;
        federation.awaitQuiescence();
        redactState(member, oldId, TOPIC);
        federation.awaitQuiescence();

        assertThat(readValue(lastId, TOPIC, "/topic")).isEqualTo(isKicked ? "private" : "");
    }
}
