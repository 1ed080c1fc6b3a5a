package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Test;

/** Joins through servers of another site of 40, while one of them lacks CPU time. Times are simulated. */
class BusyPeerJoinTest {
    private static final int SITE_SIZE = 40;
    private static final int JOIN_COUNT = 5;

    @Test
    void busyPeerAtANearSiteDelaysNoJoinThroughItsNeighbors() {
        assertThat(measureJoinMillis(8)).isLessThan(2000);
    }

    /** A far site's link may be the cause of the delay, so its handshakes are paced. */
    @Test
    void joinOutlastsThePacingOfItsFirstDial() {
        assertThat(measureJoinMillis(100)).isBetween(23_000L, 50_000L);
    }

    /** Fails if any join does. */
    private static long measureJoinMillis(int roundTripMillis) {
        Simulation simulation = new Simulation(1, 2 * SITE_SIZE);
        List<SimulatedServer> west = simulation.getServers().subList(0, SITE_SIZE);
        List<SimulatedServer> east = simulation.getServers().subList(SITE_SIZE, 2 * SITE_SIZE);
        west.forEach(server -> server.setSite("west"));
        east.forEach(server -> server.setSite("east"));
        simulation.getNetwork().addLink(west, east, 1_000_000_000, roundTripMillis, 0);
        simulation.startServers();
        SimulatedUser joiner = simulation.getUser(SITE_SIZE - 1);
        SimulatedServer busyPeer = east.getFirst();
        SimulatedServer restartingPeer = west.get(SITE_SIZE - 2);
        simulation.createRoom(List.of(joiner.server(), restartingPeer));
        RoomId sharedRoomId = simulation.createRoom(List.of(joiner.server(), busyPeer));
        List<SimulatedServer> sources = east.subList(SITE_SIZE - JOIN_COUNT, SITE_SIZE);
        List<RoomId> roomIds = sources.stream()
                .map(source -> simulation.awaitResult(
                        simulation.getUser(source.getIndex()).createRoom("public")))
                .toList();
        simulation.runFor(180_000);

        // Each restart is a recovery, which prolongs the heal.
        simulation.repeatAction(10_000, () -> {
            restartingPeer.kill();
            simulation.scheduleAction(3000, restartingPeer::start);
        });
        simulation.runFor(15_000);
        simulation.repeatAction(5000, () -> {
            busyPeer.getProcess().setPaused(true);
            simulation.scheduleAction(2200, () -> busyPeer.getProcess().setPaused(false));
            var _ = joiner.sendMessage(sharedRoomId);
        });
        simulation.runFor(10_000);

        long startMillis = simulation.getNowMillis();
        CompletableFuture<?>[] joins = new CompletableFuture<?>[JOIN_COUNT];
        for (int index = 0; index < JOIN_COUNT; index++) {
            joins[index] = joiner.joinRoom(roomIds.get(index), sources.get(index));
        }
        simulation.awaitResult(CompletableFuture.allOf(joins));
        return simulation.getNowMillis() - startMillis;
    }
}
