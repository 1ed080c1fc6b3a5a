package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ranked replay cancels an invite that is concurrent with a removal of its target. */
class CanceledInviteTest {
    @Test
    @ExpectedToFail("a removal's server withdraws only the invites that it replaced, and the inviter's server has left")
    void inviteOfADepartedSenderIsWithdrawn() {
        Simulation simulation = new Simulation(1, 3).setRoomVersion(RoomVersion.WEFT_1);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(0);
        fixture.setMembership(0, 2, "invite");
        fixture.setMembership(0, 2, "leave");
        fixture.setMembership(1, 2, "invite");
        simulation.runFor(10_000);
        fixture.setMembership(1, 1, "leave");

        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.getMembership(0, 2)).isEqualTo(Membership.LEAVE);
        assertThat(fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id()))
                .as("invites after the merge")
                .isEmpty();
    }
}
