package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message.Busy;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

class DirectoryGossipTest {
    private static final int SERVER_COUNT = 20;
    private static final int WIPED_INDEX = 10;

    @Test
    void newServerTakesOneCopyOfTheDirectoryFromFarSeeds() {
        Simulation simulation = new Simulation(1, 3 * SERVER_COUNT);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        simulation.getNetwork().addLink(others, List.of(newServer), 64_000, 600, 0);
        newServer.setSeeds(others.subList(0, 3));
        others.forEach(SimulatedServer::start);
        simulation.runFor(10_000);
        AtomicInteger recordCount = new AtomicInteger();
        simulation.addFrameListener((_, target, frame) -> {
            if (target.equals(newServer) && MessageCodec.decode(frame) instanceof DirectoryRecords message) {
                recordCount.addAndGet(message.records().size());
            }
        });

        newServer.start();
        simulation.runFor(15_000);

        assertThat(newServer.getNode().getPeerStatuses()).hasSameSizeAs(others);
        assertThat(recordCount).hasValueLessThan(others.size() * 3 / 2);
    }

    @Test
    void newServerDoesNotSendTheDirectoryBackOverASlowLink() {
        Simulation simulation = new Simulation(1, 3 * SERVER_COUNT);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        simulation.getNetwork().addLink(others, List.of(newServer), 32_000, 600, 0);
        others.forEach(SimulatedServer::start);
        simulation.runFor(10_000);
        AtomicInteger recordCount = new AtomicInteger();
        simulation.addFrameListener((source, _, frame) -> {
            if (source.equals(newServer) && MessageCodec.decode(frame) instanceof DirectoryRecords message) {
                recordCount.addAndGet(message.records().size());
            }
        });

        newServer.start();
        simulation.runFor(60_000);

        assertThat(newServer.getNode().getPeerStatuses()).hasSameSizeAs(others);
        assertThat(recordCount).hasValueLessThan(others.size() / 2);
    }

    /** Long addresses give 100 descriptors the size of 700 usual ones. Each wipe of the last server costs another copy. */
    @Test
    void seedThrottlesAServerOnlyAfterSeveralCopiesOfALargeDirectory() {
        Simulation simulation = new Simulation(1, 101);
        SimulatedServer seed = simulation.getServer(0);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        simulation.getNetwork().addLink(others, List.of(newServer), 1_000_000_000, 10, 0);
        others.forEach(server -> server.setSite("hub"));
        others.subList(3, others.size())
                .forEach(server -> server.setDeadAddresses(Collections.nCopies(7, "a".repeat(250) + ":1")));
        others.forEach(SimulatedServer::start);
        simulation.runFor(5000);
        newServer.setSeeds(List.of(seed));
        AtomicBoolean isThrottled = new AtomicBoolean();
        simulation.addFrameListener((source, target, frame) -> isThrottled.compareAndSet(
                false, source.equals(seed) && target.equals(newServer) && MessageCodec.decode(frame) instanceof Busy));

        for (int copyCount = 1; copyCount <= 8; copyCount++) {
            newServer.start();
            simulation.runFor(2000);
            if (copyCount <= 3) {
                assertThat(isThrottled).as("throttled at copy %d", copyCount).isFalse();
                assertThat(newServer.getNode().getPeerStatuses()).hasSameSizeAs(others);
            }
            newServer.kill();
            newServer.wipeDisk();
        }

        assertThat(isThrottled).isTrue();
    }

    @Test
    void joinWaitsForADescriptorWhileTheDirectoryArrives() {
        Simulation simulation = new Simulation(1, 3 * SERVER_COUNT);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        simulation.getNetwork().addLink(others, List.of(newServer), 16_000, 600, 0);
        newServer.setSeeds(others.subList(0, 1));
        others.subList(0, others.size() - 1).forEach(SimulatedServer::start);
        simulation.runFor(10_000);
        others.getLast().start();
        RoomId roomId = simulation.createRoom(List.of(others.getLast()));
        simulation.runFor(10_000);
        newServer.start();

        simulation.awaitResult(simulation.getUser(newServer.getIndex()).joinRoom(roomId, others.getLast()));

        assertThat(newServer.isJoined(roomId)).isTrue();
    }

    /** The seed pauses for longer than a join waits for a directory that is not arriving, and does not hold the room. */
    @Test
    void joinAsksANamedServerWhoseDescriptorArrivesLate() {
        Simulation simulation = new Simulation(1, 3 * SERVER_COUNT);
        SimulatedServer seed = simulation.getServer(0);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        simulation.getNetwork().addLink(others, List.of(newServer), 256_000, 600, 0);
        newServer.setSeeds(List.of(seed));
        others.forEach(SimulatedServer::start);
        simulation.runFor(10_000);
        RoomId roomId = simulation.createRoom(List.of(others.getLast()));
        AtomicBoolean hasSentSummary = new AtomicBoolean();
        simulation.addFrameListener((source, _, frame) -> hasSentSummary.compareAndSet(
                false, source.equals(newServer) && MessageCodec.decode(frame) instanceof DirectorySummary));
        newServer.start();
        simulation.runUntil(hasSentSummary::get, 10_000, () -> "the new server has sent no summary");
        seed.getProcess().setPaused(true);
        simulation.scheduleAction(4500, () -> seed.getProcess().setPaused(false));

        simulation.awaitResult(simulation.getUser(newServer.getIndex()).joinRoom(roomId, others.getLast()));

        assertThat(newServer.isJoined(roomId)).isTrue();
    }

    @Test
    void wipedServerDoesNotSendTheDirectoryBack() {
        Simulation simulation = new Simulation(1, SERVER_COUNT);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        AtomicInteger recordCount = new AtomicInteger();
        simulation.addFrameListener((source, _, frame) -> {
            if (source.getIndex() == WIPED_INDEX && MessageCodec.decode(frame) instanceof DirectoryRecords message) {
                recordCount.accumulateAndGet(message.records().size(), Math::max);
            }
        });

        fixture.restartServer(WIPED_INDEX, SimulatedServer::wipeDisk);
        simulation.runFor(10_000);

        assertThat(fixture.getServer(WIPED_INDEX).getNode().getPeerStatuses()).hasSize(SERVER_COUNT - 1);
        assertThat(recordCount)
                .as("the most records in a message, expected only its own")
                .hasValue(1);
    }
}
