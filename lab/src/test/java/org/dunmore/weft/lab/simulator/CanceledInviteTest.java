package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge cancels an invite from server 1 to server 2, after server 1 has left the room. */
class CanceledInviteTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteOfADepartedSenderIsWithdrawn(boolean bansInvitee) {
        Simulation simulation = new Simulation(1, 3).setRoomVersion(RoomVersion.WEFT_1);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(0);
        if (bansInvitee) {
            fixture.setMembership(0, 2, "ban");
        } else {
            fixture.setMembership(0, 2, "invite");
            fixture.setMembership(0, 2, "leave");
        }
        fixture.setMembership(1, 2, "invite");
        simulation.runFor(10_000);
        fixture.setMembership(1, 1, "leave");

        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.getMembership(0, 2)).isEqualTo(bansInvitee ? Membership.BAN : Membership.LEAVE);
        assertThat(fixture.getServer(2).getNode().getInvites(fixture.getUser(2).id()))
                .as("invites after the merge")
                .isEmpty();
    }
}
