package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.federation.RoomGateway.EndedInvite;
import org.junit.jupiter.api.Test;

/** Server 0 invites the user of server 1, which is not in the room. */
class EndedInviteTest {
    private final Fixture fixture = Fixture.createFixture(new Simulation(1, 2), 1);

    @Test
    void restoredServerListsTheWithdrawalOfAnInviteThatItLost() {
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        changeMembership("invite");
        fixture.splitNetwork(1);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        changeMembership("leave");
        fixture.getNetwork().healNetwork();
        fixture.simulation().runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(listEndedInvites(0)).containsExactly(new EndedInvite(0, fixture.roomId(), true));
        assertThat(listEndedInvites(1)).isEmpty();
        fixture.restartServer(1, _ -> {});
        assertThat(listEndedInvites(0)).containsExactly(new EndedInvite(0, fixture.roomId(), false));
    }

    @Test
    void onlyTheLatest64AreKept() {
        for (int index = 0; index < 70; index++) {
            changeMembership("invite");
            changeMembership("leave");
        }

        assertThat(listEndedInvites(0)).hasSize(64).endsWith(new EndedInvite(69, fixture.roomId(), true));
    }

    private void changeMembership(String membership) {
        fixture.setMembership(0, 1, membership);
        fixture.simulation().runFor(10_000);
    }

    private List<EndedInvite> listEndedInvites(int startNumber) {
        return fixture.getServer(1)
                .getNode()
                .listEndedInvites(fixture.getUser(1).id(), startNumber);
    }
}
