package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;

/** Carol bans Alice, while the creator concurrently changes levels without promoting Alice or demoting Carol. */
class LevelReadingTest extends TwoServerRoom {
    LevelReadingTest() {
        super(RoomVersion.WEFT_3);
    }

    @Test
    void secondDemotionOfItsTargetCancelsNoBan() {
        creator.setLevel(room, bob, 100);
        creator.setLevel(room, alice, 75);
        creator.setLevel(room, carol, 50);
        healServers();
        creator.setLevel(room, alice, 50);
        bob.setLevel(room, alice, 0);
        assertBanHolds();
    }

    @Test
    void raisedDefaultCancelsNoBanOfAUserWhoKeepsTheirLevel() {
        creator.setLevel(room, carol, 50);
        healServers();
        creator.setState(room, EventTypes.POWER_LEVELS, "", "{'users_default':50,'users':{'" + alice.id() + "':0}}");
        assertBanHolds();
    }

    private void assertBanHolds() {
        carol.setMembership(room, alice, "ban");
        healServers();
        assertThat(west.getRoom(room).getCurrentState().getMembership(alice.id()))
                .isEqualTo(Membership.BAN);
    }
}
