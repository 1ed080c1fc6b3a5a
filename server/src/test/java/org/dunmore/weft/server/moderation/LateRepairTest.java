package org.dunmore.weft.server.moderation;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.server.client.fixture.TestServer;
import org.dunmore.weft.server.client.fixture.ThreeServerRoom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lost revocation should also lapse if its sender lost the right on its own side of the split. */
class LateRepairTest extends ThreeServerRoom {
    LateRepairTest() {
        super(RoomVersion.WEFT_1);
    }

    @Test
    @ExpectedToFail(
            value = "the lapse rule reads only the state before the oldest descendant, which precedes the heal",
            withExceptions = AssertionError.class)
    void banStaysCanceledIfItsSenderWasDemotedBeforeTheHeal() {
        moderator.setMembership(room, bystander, "ban");
        TestServer.healServers(room, west, east);
        setLevel(creator, moderator, 0);
        setLevel(northAdmin, bystander, 50);
        settleServers();
        Membership membershipAtHeal = getMembership(bystander);

        setLevel(creator, moderator, 75);
        settleServers();
        assertThat(getMembership(bystander)).isEqualTo(membershipAtHeal);
    }
}
