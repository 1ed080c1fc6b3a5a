package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a server that starts from an old or empty disk answers its clients. */
@Tag("slow")
class RecoveryTest {
    @Test
    void threeThousandRoomsReturnBeforeTheServerAnswers() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        simulation.startServers();
        List<RoomId> roomIds = new ArrayList<>(createRooms(simulation, 1500));
        SimulatedServer server = simulation.getServer(1);
        SimulatedServer.Snapshot snapshot = server.takeSnapshot();
        roomIds.stream().map(simulation.getUser(1)::sendMessage).toList().forEach(simulation::awaitResult);
        roomIds.addAll(createRooms(simulation, 1500));

        assertRecovery(simulation, roomIds, restarted -> restarted.restoreDisk(snapshot));
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 10_000_000, 600, 0);
        assertRecovery(simulation, roomIds, SimulatedServer::wipeDisk);
    }

    /** The seed, server 2, is in no room. It only knows that it has seen server 1 before. */
    @Test
    void wipedServerWaitsForARoomThatItsSeedDoesNotHold() {
        Simulation simulation = new Simulation(1, 3);
        simulation.getServer(0).setMetered(true);
        simulation.getServer(1).setSeeds(simulation.selectServers(2));
        Fixture fixture = Fixture.createFixture(simulation, 2);

        assertRecovery(simulation, List.of(fixture.roomId()), server -> {
            simulation.runFor(600_000);
            server.wipeDisk();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 900, 1400, 2500})
    void wipedServerWaitsForAFarSeedAndAFarMember(int roundTripMillis) {
        Simulation simulation = new Simulation(1, 3);
        simulation.getServer(0).setMetered(true);
        simulation.getServer(1).setSeeds(simulation.selectServers(2));
        Fixture fixture = Fixture.createFixture(simulation, 2);
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0, 2), simulation.selectServers(1), 256_000, roundTripMillis, 0);

        assertRecovery(simulation, List.of(fixture.roomId()), server -> {
            simulation.runFor(600_000);
            server.wipeDisk();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 900, 1400, 2500})
    void restoredServerWaitsForAFarMember(int roundTripMillis) {
        Fixture fixture = Fixture.createFixture(2);
        Simulation simulation = fixture.simulation();
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, roundTripMillis, 0);
        fixture.restartServer(1, _ -> {});
        simulation.runFor(60_000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();

        assertRecovery(simulation, List.of(simulation.createRoom(simulation.getServers())), server -> {
            simulation.runFor(600_000);
            server.restoreDisk(snapshot);
        });
    }

    @Test
    void restoredServerWaitsForEventsOfOthersThatItOnceHeld() {
        Fixture fixture = Fixture.createFixture(2);
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        EventId eventId = fixture.sendMessages(0, 50);
        fixture.awaitConvergence(0, 1);

        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        awaitReady(fixture.simulation());

        assertThat(fixture.hasEvent(1, eventId)).isTrue();
    }

    @Test
    void restartWithoutLossAnswersAtOnceAndReportsNone() {
        Fixture fixture = Fixture.createFixture(5);

        fixture.restartServer(1, _ -> {});

        assertThat(awaitReady(fixture.simulation())).isLessThan(300);
        assertThat(getRecovery(fixture.simulation()).getStatus())
                .isEqualTo(new RecoveryStatus(null, false, 0, 0, List.of()));
    }

    @Test
    void isolatedRestoredServerAcceptsMessagesAndReportsTheLossUntilItHasCompared() {
        Fixture fixture = Fixture.createFixture(2);
        Simulation simulation = fixture.simulation();
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, 50, 0);
        fixture.sendMessages(1, 3000);
        fixture.awaitConvergence(0, 1);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        simulation.runUntil(() -> getRecovery(simulation).getStatus().recovering(), 10_000, () -> "no loss detected");
        fixture.splitNetwork(1);
        simulation.awaitResult(fixture.getUser(1).createRoom("public"));

        fixture.restartServer(1, _ -> {});

        assertThat(awaitReady(simulation)).isLessThan(2000);
        fixture.sendMessage(1);
        assertThat(getRecovery(simulation).isRecovering(fixture.roomId())).isTrue();
        simulation.runFor(600_000);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1);
        simulation.runFor(5000);
        assertThat(getRecovery(simulation).getStatus().recovering()).isFalse();
    }

    @Test
    void wipedServerRecoversARoomFromWhichItWasRemovedMeanwhile() {
        Fixture fixture = Fixture.createFixture(2);
        fixture.getServer(1).kill();
        EventId removal = fixture.setMembership(0, 1, "ban");
        EventId later = fixture.sendMessage(0);
        fixture.getServer(1).wipeDisk();
        fixture.getServer(1).start();

        assertThat(awaitReady(fixture.simulation())).isLessThan(3000);

        assertThat(fixture.listEventIds(1)).contains(removal).doesNotContain(later);
    }

    @Test
    void recoveryEndsAlthoughTheOnlyOtherMemberWasWipedToo() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 3), 2);
        Simulation simulation = fixture.simulation();
        RoomId roomId = simulation.createRoom(simulation.selectServers(1, 2));
        SimulatedServer.Snapshot snapshot = fixture.getServer(1).takeSnapshot();
        fixture.awaitEvent(0, fixture.sendMessage(1));

        fixture.restartServer(2, SimulatedServer::wipeDisk);
        fixture.restartServer(1, server -> server.restoreDisk(snapshot));
        simulation.runFor(30_000);

        assertThat(simulation.hasConverged(roomId, simulation.selectServers(1, 2)))
                .isTrue();
        assertThat(getRecovery(simulation).getStatus().dataLoss()).isNotNull();
        assertThat(getRecovery(simulation).getStatus().recovering()).isFalse();
    }

    private static List<RoomId> createRooms(Simulation simulation, int roomCount) {
        List<RoomId> roomIds = new ArrayList<>();
        while (roomIds.size() < roomCount) {
            List<RoomId> batch =
                    Stream.generate(() -> simulation.getUser(0).createRoom("public")).limit(30).toList().stream()
                            .map(simulation::awaitResult)
                            .toList();
            batch.stream()
                    .map(roomId -> simulation.getUser(1).joinRoom(roomId, simulation.getServer(0)))
                    .toList()
                    .forEach(simulation::awaitResult);
            simulation.runFor(2000);
            roomIds.addAll(batch);
        }
        return roomIds;
    }

    /** Restarts server 1 after {@code diskChange}. When it first answers, it must hold all that server 0 holds. */
    private static void assertRecovery(
            Simulation simulation, List<RoomId> roomIds, Consumer<SimulatedServer> diskChange) {
        SimulatedServer server = simulation.getServer(1);
        simulation.runFor(60_000);
        server.kill();
        diskChange.accept(server);
        server.start();

        awaitReady(simulation);

        assertThat(roomIds.stream()
                        .filter(roomId -> !simulation.hasConverged(roomId, simulation.selectServers(0, 1)))
                        .count())
                .isZero();
        for (int step = 0; step < 100; step++) {
            simulation.runFor(200);
            assertNoThrottling(simulation);
        }
        RecoveryStatus status = getRecovery(simulation).getStatus();
        assertThat(status.dataLoss()).isNotNull();
        assertThat(status.recovering()).isFalse();
    }

    private static long awaitReady(Simulation simulation) {
        return simulation.runUntil(
                () -> {
                    assertNoThrottling(simulation);
                    return getRecovery(simulation).isReady(null);
                },
                Simulation.CONVERGENCE_MILLIS,
                () -> getRecovery(simulation).getStatus().toString());
    }

    private static void assertNoThrottling(Simulation simulation) {
        for (SimulatedServer server : simulation.getServers()) {
            for (PeerStatus status : server.getNode().getPeerStatuses()) {
                if (!status.throttleEvidence().isEmpty()) {
                    throw new AssertionError(server + " throttles " + status.name() + ": " + status.throttleEvidence());
                }
            }
        }
    }

    private static RoomRecovery getRecovery(Simulation simulation) {
        return simulation.getServer(1).getNode().getRecovery();
    }
}
