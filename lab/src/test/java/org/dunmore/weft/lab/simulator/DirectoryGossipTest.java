package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message.Busy;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryGossipTest {
    private static final int SERVER_COUNT = 20;
    private static final int CROWDED_SERVER_COUNT = 130;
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
        AtomicInteger recordCount = countRecords(simulation, (_, target) -> target.equals(newServer));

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
        AtomicInteger recordCount = countRecords(simulation, (source, _) -> source.equals(newServer));

        newServer.start();
        simulation.runFor(60_000);

        assertThat(newServer.getNode().getPeerStatuses()).hasSameSizeAs(others);
        assertThat(recordCount).hasValueLessThan(others.size() / 2);
    }

    /**
     * The seeds' first digests name one record, and they know all servers by the time that they read the summaries. At the
     * higher {@code cpuCostFactor}, the handshakes alone take them longer than a response timeout.
     */
    @ParameterizedTest
    @ValueSource(ints = {24, 64})
    void serversThatStartAtOnceTakeOneCopyFromBusySeeds(int cpuCostFactor) {
        int serverCount = 100;
        Simulation simulation = new Simulation(1, serverCount);
        List<SimulatedServer> servers = simulation.getServers();
        simulation.getNetwork().addLink(servers.subList(0, 3), servers.subList(3, serverCount), 1_000_000_000, 10, 0);
        servers.forEach(server -> server.setCpuCostFactor(cpuCostFactor));
        AtomicInteger recordCount = countRecords(simulation, (_, _) -> true);

        servers.forEach(SimulatedServer::start);
        simulation.runUntil(
                () -> servers.stream()
                        .allMatch(server -> server.getNode().getPeerStatuses().size() == serverCount - 1),
                Simulation.CONVERGENCE_MILLIS,
                () -> "a directory is incomplete");
        simulation.runFor(5000);

        assertThat(recordCount).hasValueLessThan(serverCount * serverCount * 3 / 2);
    }

    @Test
    void serversThatStartAtOnceGetTheDirectoryFromOverloadedSeeds() {
        serversThatStartAtOnceTakeOneCopyFromBusySeeds(200);
    }

    /** The new server turns to the second seed while the first is paused. */
    @Test
    void lateSourceIsToldToStopItsTransfer() {
        Simulation simulation = new Simulation(1, 6 * SERVER_COUNT);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        simulation.getNetwork().addLink(others, List.of(newServer), 64_000, 200, 0);
        newServer.setSeeds(others.subList(0, 2));
        others.forEach(SimulatedServer::start);
        simulation.runFor(10_000);
        AtomicBoolean hasPaused = new AtomicBoolean();
        simulation.addFrameListener((source, target, frame) -> {
            if (source.equals(newServer)
                    && MessageCodec.decode(frame) instanceof DirectorySummary
                    && !hasPaused.getAndSet(true)) {
                simulation.scheduleAction(0, () -> target.getProcess().setPaused(true));
                simulation.scheduleAction(2500, () -> target.getProcess().setPaused(false));
            }
        });
        AtomicInteger recordCount = countRecords(simulation, (_, target) -> target.equals(newServer));

        newServer.start();
        simulation.runFor(25_000);

        assertThat(newServer.getNode().getPeerStatuses()).hasSameSizeAs(others);
        assertThat(recordCount).hasValueLessThan(others.size() * 3 / 2);
    }

    @Test
    void newServersBehindOneThinLinkAllJoin() {
        Simulation simulation = new Simulation(1, 46);
        simulation.disableEventChecks();
        List<SimulatedServer> others = simulation.getServers().subList(0, 30);
        List<SimulatedServer> newServers = simulation.getServers().subList(30, 46);
        simulation.getNetwork().addLink(others, newServers, 128_000, 400, 0);
        others.forEach(SimulatedServer::start);
        simulation.runFor(3000);
        RoomId roomId = simulation.createRoom(others.subList(0, 10));
        newServers.forEach(SimulatedServer::start);
        simulation.runFor(3000);

        List<CompletableFuture<EventId>> joins = newServers.stream()
                .map(server -> simulation.getUser(server.getIndex()).joinRoom(roomId, others.getFirst()))
                .toList();

        simulation.runUntil(
                () -> joins.stream().allMatch(CompletableFuture::isDone),
                Simulation.CONVERGENCE_MILLIS,
                () -> "a join has no response");
        assertThat(joins).allSatisfy(join -> assertThat(join).isCompleted());
    }

    /** The camp's descriptor and that of a far server change during a cut. Two whole summaries have 2,080 bytes. */
    @Test
    void directoriesThatDifferInTwoRecordsExchangeAFractionOfTheirHashes() {
        Simulation simulation = new Simulation(1, CROWDED_SERVER_COUNT);
        SimulatedServer camp = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, camp.getIndex());
        SimulatedServer movedServer = others.getLast();
        simulation.startServers();
        simulation.runFor(3000);
        simulation.getNetwork().cutGroups(others, List.of(camp));
        for (SimulatedServer server : List.of(camp, movedServer)) {
            // Its commit makes the directory durable.
            simulation.awaitResult(simulation.getUser(server.getIndex()).createRoom("public"));
            server.kill();
            server.setSite("site-" + server.getIndex());
            server.start();
        }
        simulation.runFor(3000);
        List<Integer> hashCounts = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof DirectorySummary summary) {
                hashCounts.add(summary.hashes().size());
            }
        });

        simulation.getNetwork().healNetwork();
        simulation.runUntil(
                () -> !findSiteLabel(camp, movedServer).isEmpty()
                        && !findSiteLabel(movedServer, camp).isEmpty(),
                10_000,
                () -> "a changed descriptor has not arrived");

        assertThat(hashCounts).isNotEmpty().allMatch(count -> count < CROWDED_SERVER_COUNT / 5);
    }

    private static String findSiteLabel(SimulatedServer observer, SimulatedServer server) {
        return observer.getNode().getDirectory().getPeer(server.getName()).getSiteLabel();
    }

    @Test
    void seedsOfALargeFederationSendNoWholeSummaryAndKeepFewConnections() {
        Simulation simulation = new Simulation(1, CROWDED_SERVER_COUNT + 1);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        others.forEach(SimulatedServer::start);
        simulation.runFor(25_000);
        assertThat(others).allMatch(server -> server.getNode().getConnections().size() < 32);
        AtomicInteger hashCount = new AtomicInteger();
        simulation.addFrameListener((_, target, frame) -> {
            if (target.equals(newServer) && MessageCodec.decode(frame) instanceof DirectorySummary summary) {
                hashCount.addAndGet(summary.hashes().size());
            }
        });

        newServer.start();
        simulation.runFor(5000);

        assertThat(simulation.getServers())
                .allMatch(server -> server.getNode().getDirectory().countRecords() == CROWDED_SERVER_COUNT + 1);
        assertThat(hashCount).hasValueLessThan(CROWDED_SERVER_COUNT / 5);
    }

    /** Returns a running count of the directory records in the frames whose source and target pass {@code filter}. */
    private static AtomicInteger countRecords(
            Simulation simulation, BiPredicate<SimulatedServer, SimulatedServer> filter) {
        AtomicInteger recordCount = new AtomicInteger();
        simulation.addFrameListener((source, target, frame) -> {
            if (filter.test(source, target) && MessageCodec.decode(frame) instanceof DirectoryRecords message) {
                recordCount.addAndGet(message.records().size());
            }
        });
        return recordCount;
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

    /** The directory takes 21 s at 16 kbit/s, and has the descriptor of the room's server at its end. */
    @Test
    void joinDoesNotWaitForTheWholeDirectory() {
        Simulation simulation = new Simulation(1, CROWDED_SERVER_COUNT);
        SimulatedServer newServer = simulation.getServers().getLast();
        List<SimulatedServer> others = simulation.getServers().subList(0, newServer.getIndex());
        simulation.getNetwork().addLink(others, List.of(newServer), 16_000, 200, 0);
        newServer.setSeeds(others.subList(0, 1));
        others.subList(0, others.size() - 1).forEach(SimulatedServer::start);
        simulation.runFor(3000);
        others.getLast().start();
        RoomId roomId = simulation.createRoom(List.of(others.getLast()));
        simulation.runFor(3000);
        newServer.start();

        simulation.awaitResult(simulation.getUser(newServer.getIndex()).joinRoom(roomId, others.getLast()));

        assertThat(newServer.getNode().getDirectory().countRecords()).isLessThan(CROWDED_SERVER_COUNT * 3 / 4);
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
