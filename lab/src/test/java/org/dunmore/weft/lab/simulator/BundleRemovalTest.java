package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.bundle.BundleImport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Removals and withdrawals between two servers that have never had a link. Server 0 has invited the user of server 1. */
class BundleRemovalTest {
    private final Fixture fixture = createFixture();

    @ParameterizedTest
    @CsvSource({"ban, false", "leave, false", "ban, true"})
    void bundleCarriesARemovalThatIsConcurrentWithTheJoin(String membership, boolean wholeHistory) {
        fixture.simulation().awaitResult(fixture.getUser(1).joinRoom(fixture.roomId()));
        EventId removal = fixture.setMembership(0, 1, membership);
        EventId later = fixture.sendMessage(0);

        carryBundle(fixture, 1, 0, false);
        carryBundle(fixture, 0, 1, wholeHistory);

        assertThat(fixture.listEventIds(1)).contains(removal).doesNotContain(later);
        assertThat(fixture.getServer(1).isJoined(fixture.roomId())).isFalse();
    }

    @Test
    void withdrawalForAnUnknownServerOutlastsARestart() {
        fixture.setMembership(0, 1, "leave");
        fixture.restartServer(0, _ -> {});

        carryBundle(fixture, 0, 1, false);

        assertThat(fixture.getServer(1).getNode().getInvites(fixture.getUser(1).id()))
                .isEmpty();
    }

    @Test
    void wipedServerGetsTheRoomOfAPendingInviteAgain() {
        carryBundle(fixture, 1, 0, false);
        fixture.restartServer(1, SimulatedServer::wipeDisk);

        carryBundle(fixture, 1, 0, false);
        carryBundle(fixture, 0, 1, false);
        fixture.simulation().awaitResult(fixture.getUser(1).joinRoom(fixture.roomId()));
        carryBundle(fixture, 1, 0, false);

        assertThat(fixture.listEventIds(1)).isEqualTo(fixture.listEventIds(0));
    }

    private static Fixture createFixture() {
        Simulation simulation = new Simulation(1, 2);
        simulation.getNetwork().isolateServer(simulation.getServer(1));
        Fixture fixture = Fixture.createFixture(simulation, 1);
        fixture.setJoinRule("invite");
        fixture.setMembership(0, 1, "invite");
        carryBundle(fixture, 0, 1, false);
        assertThat(fixture.getServer(1).getNode().getInvites(fixture.getUser(1).id()))
                .hasSize(1);
        return fixture;
    }

    private static void carryBundle(Fixture fixture, int writerIndex, int recipientIndex, boolean wholeHistory) {
        BundleImport.Report report = BundleTransport.importBundle(
                fixture,
                recipientIndex,
                BundleTransport.exportBundle(fixture, writerIndex, recipientIndex, wholeHistory));
        assertThat(report.failure()).isNull();
        assertThat(report.incompleteRooms()).isEmpty();
        fixture.simulation().runFor(2000);
    }
}
