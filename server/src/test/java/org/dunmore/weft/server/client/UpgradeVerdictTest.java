package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.setLevel;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later decision in a replacement changes no verdict on a change of the old room. */
@Tag("slow")
class UpgradeVerdictTest extends UpgradeFixture {
    private static final String JOIN_RULES = "m.room.join_rules";

    private final String roomId = createRoom(DEFAULT_VERSION, 100);

    @Test
    void laterDemotionRevivesNoRefusedBan() {
        federation.splitOff(east);
        moderator.changeMembership(roomId, "ban", member.id).assertOk();
        String newId = upgradeRoom(creator, roomId);
        setLevel(creator, newId, member, 50);
        federation.healSplit();
        federation.awaitQuiescence();
        putState(member, newId, TOPIC, "{'topic':'kept'}");
        setLevel(creator, newId, member, 0);
        federation.awaitQuiescence();

        assertThat(readValue(newId, "m.room.member/" + member.id, "/membership"))
                .isEqualTo("join");
        assertThat(readValue(newId, TOPIC, "/topic")).isEqualTo("kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterDemotionOfItsSenderCancelsNoReopening(boolean upgradesAgain) {
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        federation.splitOff(east, north);
        putState(admin, roomId, JOIN_RULES, "{'join_rule':'invite'}");
        federation.exchangeEvents();
        putState(moderator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        federation.awaitQuiescence();
        String lastId = upgradesAgain ? upgradeAndMove(newId) : newId;
        setLevel(creator, lastId, moderator, 0);
        federation.awaitQuiescence();

        assertThat(readValue(lastId, JOIN_RULES, "/join_rule")).isEqualTo("public");
    }

    @Test
    void laterClosingRemovesNoUserWhoHadRejoinedTheOldRoom() {
        putState(creator, roomId, JOIN_RULES, "{'join_rule':'public'}");
        federation.exchangeEvents();
        guest.joinRoom(roomId).assertOk();
        federation.splitOff(east);
        guest.post("/rooms/" + roomId + "/leave", "{}").assertOk();
        guest.joinRoom(roomId).assertOk();
        String newId = upgradeRoom(creator, roomId);
        federation.healSplit();
        federation.awaitQuiescence();
        putState(creator, newId, JOIN_RULES, "{'join_rule':'invite'}");
        federation.awaitQuiescence();

        assertThat(readValue(newId, "m.room.member/" + guest.id, "/membership")).isEqualTo("join");
    }
}
