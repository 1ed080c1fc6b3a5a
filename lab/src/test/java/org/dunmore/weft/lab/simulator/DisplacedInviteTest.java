package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Servers 0 and 1 invite the user of server 2 concurrently, and the invite of server 1 wins the merge. */
class DisplacedInviteTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);
    private final SimulatedUser invitee = fixture.getUser(2);

    @Test
    void inviteThatItsUserHasDeclinedIsNotRepeated() {
        fixture.awaitEvent(1, fixture.setJoinRule("invite"));
        fixture.splitNetwork(1);
        fixture.setMembership(0, 2, "invite");
        awaitInvite();
        splitAfterHeal(0);
        invitee.declineInvite(fixture.roomId());
        // Each repetition is deeper and later than the invite of server 0.
        for (int count = 0; count < 3; count++) {
            fixture.setMembership(1, 2, "invite");
            simulation.runFor(5000);
        }
        awaitInvite();
        invitee.declineInvite(fixture.roomId());
        simulation.runUntil(() -> fixture.isDeclined(1, invitee), 120_000, () -> "server 1 lacks the decline");

        splitAfterHeal(2);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.listInviteIds(2)).isEmpty();
        assertThat(fixture.isDeclined(0, invitee))
                .as("the room has the decline")
                .isTrue();
    }

    private void awaitInvite() {
        simulation.runUntil(() -> !fixture.listInviteIds(2).isEmpty(), 120_000, () -> "server 2 has no invite");
    }

    private void splitAfterHeal(int isolatedIndex) {
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(isolatedIndex);
    }
}
