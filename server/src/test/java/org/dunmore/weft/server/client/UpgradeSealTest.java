package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.client.RoomUpgradeTest.putState;
import static org.dunmore.weft.server.client.RoomUpgradeTest.upgradeRoom;

import org.dunmore.weft.core.event.EventTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seals of one user in both an old room and its replacement. */
@Tag("slow")
class UpgradeSealTest extends UpgradeFixture {
    private final String roomId = createRoom(DEFAULT_VERSION, 150);
    private final String sealKey = EventTypes.SEAL + "/user:" + member.id;

    @Test
    void sealInTheReplacementHidesALaterMessage() {
        assertThat(readSealedMessageStatus(false)).isEqualTo(404);
    }

    @Test
    @ExpectedToFail(value = "the copy has the void message in its past", withExceptions = AssertionError.class)
    void copyOfAConcurrentSealRevealsNoSealedMessage() {
        assertThat(readSealedMessageStatus(true)).isEqualTo(404);
    }

    private int readSealedMessageStatus(boolean sealsOldRoom) {
        federation.splitOff(east);
        if (sealsOldRoom) {
            putState(moderator, roomId, sealKey, "{'sealed':true}");
        }
        String newId = upgradeRoom(creator, roomId);
        awaitMembership(newId, admin, "join");
        awaitMembership(newId, member, "join");
        federation.awaitQuiescence();
        federation.isolateServers();
        putState(admin, newId, sealKey, "{'sealed':true}");
        String eventId = member.sendText(newId, "spam").getString("event_id");
        federation.splitOff(east);
        federation.awaitQuiescence();
        federation.healSplit();
        federation.awaitQuiescence();
        return creator.get("/rooms/" + newId + "/event/" + eventId).status();
    }
}
