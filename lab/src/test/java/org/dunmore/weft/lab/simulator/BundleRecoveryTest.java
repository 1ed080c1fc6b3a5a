package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.bundle.BundleImport;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void newServerThatChangesItsDescriptorSuspectsNoLoss() {
        simulation.getNetwork().isolateServer(simulation.getServer(1));
        Fixture fixture = Fixture.createFixture(simulation, 1);
        // The admin API sends a bundle only after a sync.
        ServerProcess process = fixture.getServer(1).getProcess();
        process.runTask(() -> process.runAfterSync(() -> {}));
        carryBundle(fixture, 1, 0);
        fixture.restartServer(1, server -> server.setSite("camp"));

        carryBundle(fixture, 0, 1);

        assertThat(getRecovery().isLossSuspected()).isFalse();
        assertThat(getRecovery().mayLackEvents(null)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bundleOfAServerWithoutSharedRoomsEndsNoWait(boolean exportsFirst) {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        fixture.simulation().runFor(60_000);
        fixture.splitNetwork(1);
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        if (exportsFirst) {
            carryBundle(fixture, 1, 2);
        }

        carryBundle(fixture, 2, 1);

        RecoveryGate recovery = fixture.getServer(1).getNode().getRecovery();
        assertThat(recovery.mayLackEvents(fixture.roomId())).isTrue();
        assertThat(recovery.getStatus().uncomparedServerNames())
                .contains(fixture.getServer(0).getName());
    }

    @Test
    void wipedServerGetsItsOnlyRoomBackAlthoughItHasLeft() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        EventId leaveId = fixture.setMembership(1, 1, "leave");
        simulation.runFor(60_000);
        fixture.splitNetwork(1);
        fixture.restartServer(1, SimulatedServer::wipeDisk);

        carryRoundTrips(fixture);

        assertThat(fixture.hasEvent(1, leaveId)).isTrue();
        assertThat(getRecovery().getStatus().dataLoss()).isNotNull();
        assertThat(getRecovery().getStatus().recovering()).isFalse();
    }

    @Test
    void lossIsKnownAfterARestartThatInterruptsAnImport() {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(1);
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        List<byte[]> chunks = BundleTransport.exportBundle(fixture, 0, 1, true);
        fixture.getServer(1).getProcess().runTask(() -> {
            BundleImport bundle = fixture.getServer(1).getNode().getBundles().startImport();
            chunks.forEach(bundle::addBytes);
            while (fixture.getServer(1).findRoom(fixture.roomId()) == null) {
                assertThat(bundle.runSlice()).isTrue();
            }
        });
        simulation.runFor(5000);

        fixture.restartServer(1, _ -> {});

        assertThat(fixture.getServer(1).isJoined(fixture.roomId())).isTrue();
        assertThat(getRecovery().getStatus().dataLoss()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wipedServerDetectsItsLossAndGetsALeftRoomBack(boolean replacesKey) {
        Fixture fixture = Fixture.createFixture(simulation, 2);
        RoomId leftRoomId = simulation.createRoom(simulation.getServers());
        EventId leaveId = simulation.awaitResult(fixture.getUser(1).leaveRoom(leftRoomId));
        simulation.runFor(60_000);
        fixture.splitNetwork(1);
        carryBundle(fixture, 1, 0);
        fixture.restartServer(1, server -> {
            server.wipeDisk();
            if (replacesKey) {
                server.replaceKey();
            }
        });
        simulation.runFor(60_000);

        carryRoundTrips(fixture);

        assertThat(simulation.getServer(1).hasEvent(leftRoomId, leaveId)).isTrue();
        assertThat(getRecovery().getStatus().dataLoss()).isNotNull();
        assertThat(getRecovery().getStatus().recovering()).isFalse();
    }

    private RecoveryGate getRecovery() {
        return simulation.getServer(1).getNode().getRecovery();
    }

    private void carryRoundTrips(Fixture fixture) {
        for (int round = 0; round < 3; round++) {
            carryBundle(fixture, 1, 0);
            carryBundle(fixture, 0, 1);
        }
    }

    private void carryBundle(Fixture fixture, int writerIndex, int recipientIndex) {
        BundleTransport.importBundle(
                fixture, recipientIndex, BundleTransport.exportBundle(fixture, writerIndex, recipientIndex, false));
        fixture.simulation().runFor(15_000);
    }
}
