package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.junit.jupiter.api.Test;

/** Server 1 starts on an empty disk, and only bundles reach it. */
class BundleRecoveryTest {
    private final Simulation simulation = new Simulation(1, 2);

    @Test
    void bundleEndsTheWaitOfANewServerForItsSeed() {
        simulation.getNetwork().isolateServer(simulation.getServer(1));
        Fixture fixture = Fixture.createFixture(simulation, 1);
        assertThat(getRecovery().mayLackEvents(null)).isTrue();

        carryBundle(fixture, 0, 1);

        assertThat(getRecovery().mayLackEvents(null)).isFalse();
    }

    @Test
    void wipedServerDetectsItsLossAndGetsALeftRoomBack() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        RoomId leftRoomId = simulation.createRoom(simulation.getServers());
        EventId leaveId = simulation.awaitResult(fixture.getUser(1).leaveRoom(leftRoomId));
        simulation.runFor(60_000);
        fixture.splitNetwork(1);
        carryBundle(fixture, 1, 0);
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        simulation.runFor(60_000);

        for (int round = 0; round < 3; round++) {
            carryBundle(fixture, 1, 0);
            carryBundle(fixture, 0, 1);
        }

        assertThat(simulation.getServer(1).hasEvent(leftRoomId, leaveId)).isTrue();
        assertThat(getRecovery().getStatus().dataLoss()).isNotNull();
        assertThat(getRecovery().getStatus().recovering()).isFalse();
    }

    private RecoveryGate getRecovery() {
        return simulation.getServer(1).getNode().getRecovery();
    }

    private void carryBundle(Fixture fixture, int writerIndex, int recipientIndex) {
        BundleTransport.importBundle(
                fixture, recipientIndex, BundleTransport.exportBundle(fixture, writerIndex, recipientIndex, false));
        simulation.runFor(15_000);
    }
}
