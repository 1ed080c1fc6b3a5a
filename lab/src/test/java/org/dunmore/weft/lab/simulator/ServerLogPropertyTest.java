package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.PreviousLogs;
import org.dunmore.weft.federation.serverlog.ServerLogStatus;
import org.junit.jupiter.api.Test;

/** Writes rows and an unshared room on one server while random faults hit every server. */
class ServerLogPropertyTest {
    @Test
    void copiedWritesSurviveRandomFaults() {
        ParallelSeeds.assertSeedsPass(
                0, Integer.getInteger("serverLogSeedCount", 40), seed -> new Run(seed).checkRun());
    }

    private static final class Run {
        private final Simulation simulation;
        private final SimulatedServer server;
        private final LogOwner owner;
        private final RandomGenerator random;

        /** The changes since the last confirmation, each a row's number, negated for its deletion. */
        private final List<Integer> unconfirmedChanges = new ArrayList<>();

        /** For each confirmed change, the processes of the replicas that held it. One that still runs has lost nothing. */
        private final Map<Integer, List<ServerProcess>> holdersByChange = new TreeMap<>();

        private final Map<Integer, Long> logIdsByChange = new HashMap<>();
        private final Set<Integer> deletedNumbers = new HashSet<>();
        private final Map<String, ServerProcess> processesAtFirstChange = new HashMap<>();

        Run(long seed) {
            random = new SplittableRandom(seed);
            simulation = new Simulation(seed, random.nextInt(2, 7));
            server = simulation.getServers().getLast();
            owner = new LogOwner(simulation, server);
        }

        void checkRun() {
            simulation.enableServerLogs();
            simulation.startServers();
            RandomFaults faults = new RandomFaults(simulation);
            faults.takeSnapshots();
            for (int step = 1; step <= 100; step++) {
                if (random.nextInt(3) == 0) {
                    faults.injectFault();
                }
                if (server.isRunning() && !server.getProcess().isPaused()) {
                    recordConfirmations();
                    writeChange(step);
                }
                simulation.runFor(random.nextInt(3000) >> random.nextInt(6));
            }
            faults.freezeFaults();
            faults.repairFaults(0);
            simulation.runFor(60_000);
            // The sweep of a server that suspects a loss reaches every former replica.
            server.getProcess().runTask(server.getNode().getRecovery()::suspectLoss);
            simulation.runFor(30_000);
            for (int count = 0; count < server.getIdentity().certificate().generation(); count++) {
                owner.unlockLog();
                simulation.runFor(70_000);
            }
            owner.putRows(0, 1, "last");
            simulation.runFor(120_000);
            owner.awaitReplication(120_000);

            Map<Integer, String> rows = owner.readRows();
            holdersByChange.forEach((change, holders) -> {
                if (holders.stream()
                                .anyMatch(process ->
                                        process.getServer().getProcess().equals(process))
                        && !deletedNumbers.contains(change)
                        && !isClosed(logIdsByChange.get(change))) {
                    assertThat(rows.containsKey(Math.abs(change)))
                            .as("row of change %d", change)
                            .isEqualTo(change > 0);
                }
            });
            Map<RoomId, List<EventId>> tips = owner.readRoomTips();
            owner.restartServer(SimulatedServer::wipeDisk);
            assertThat(owner.readRows()).isEqualTo(rows);
            assertThat(owner.readRoomTips()).isEqualTo(tips);
        }

        /** A key replacement without a sign of a loss accepts only what that disk holds (docs/reference/server-log.md#keys). */
        private boolean isClosed(long logId) {
            PreviousLogs logs = new PreviousLogs(server.getNode().getReplicatedStore());
            return !logs.isLocked(logId) && logs.findCipher(logId) == null;
        }

        private void recordConfirmations() {
            if (!server.getProcess().equals(processesAtFirstChange.get(server.getName()))) {
                unconfirmedChanges.clear();
            }
            List<ServerProcess> holders = owner.getLog().getStatus().replicas().stream()
                    .filter(ServerLogStatus.ReplicaStatus::current)
                    .map(replica -> processesAtFirstChange.get(replica.serverName()))
                    .filter(Objects::nonNull)
                    .toList();
            if (!holders.isEmpty()) {
                unconfirmedChanges.forEach(change -> holdersByChange.put(change, holders));
                long logId = server.getNode().getReplicatedStore().getCipher().getLogId();
                unconfirmedChanges.forEach(change -> logIdsByChange.put(change, logId));
                unconfirmedChanges.clear();
            }
            if (unconfirmedChanges.isEmpty()) {
                simulation.getServers().stream()
                        .filter(SimulatedServer::isRunning)
                        .forEach(other -> processesAtFirstChange.put(other.getName(), other.getProcess()));
            }
        }

        private void writeChange(int step) {
            int number = 1 + random.nextInt(step);
            if (random.nextBoolean() && owner.readRows().containsKey(number)) {
                owner.deleteRow(number);
                deletedNumbers.add(number);
                unconfirmedChanges.add(-number);
            } else {
                owner.putRows(step, step + 1, "value");
                unconfirmedChanges.add(step);
            }
            List<Room> rooms = server.getNode().getRooms().getRooms();
            SimulatedUser user = simulation.getUser(server.getIndex());
            var _ = rooms.isEmpty()
                    ? user.createRoom("invite")
                    : user.sendMessage(rooms.getFirst().getId());
        }
    }
}
