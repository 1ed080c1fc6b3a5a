package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The faults of a random run. Each run enables a random subset, which finds more than enabling all at once. */
final class RandomFaults {
    private enum Fault {
        SPLIT,
        CUT_PAIR,
        BLOCK_ONE_WAY,
        RESET,
        KILL,
        POWER_LOSS,
        PAUSE,
        FULL_DISK,
        SKEW_CLOCK,
        RESTORE_DISK,
        WIPE_DISK,
        REPLACE_KEY
    }

    private static final int MAX_DURATION_MILLIS = 30_000;
    private static final long MAX_SKEW_MILLIS = 50 * 365L * 24 * 3_600_000;

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final List<Fault> enabledFaults = new ArrayList<>();
    private final Set<SimulatedServer> durableServers = new HashSet<>();
    private final Map<SimulatedServer, SimulatedServer.Snapshot> snapshots = new HashMap<>();

    /** What ends each fault in force. The ends of cuts and outages may be put off. */
    private final Set<Repair> pendingRepairs = new LinkedHashSet<>();

    private record Repair(long number, String description, boolean deferrable, Runnable action) {}

    private long faultCount;
    private boolean stopped;

    RandomFaults(Simulation simulation) {
        this.simulation = simulation;
        network = simulation.getNetwork();
        random = simulation.getRandom().split();
        Stream.of(Fault.values())
                .filter(fault -> fault == Fault.SPLIT || random.nextInt(5) < 2)
                .forEach(enabledFaults::add);
    }

    long getFaultCount() {
        return faultCount;
    }

    /** Exempts {@code server} from restores and wipes. */
    void keepDisk(SimulatedServer server) {
        durableServers.add(server);
    }

    void injectFault() {
        Fault fault = enabledFaults.get(random.nextInt(enabledFaults.size()));
        SimulatedServer server = chooseServer();
        SimulatedServer other = chooseServer();
        if (!server.isRunning()
                || server.getProcess().isPaused()
                || (durableServers.contains(server) && (fault == Fault.RESTORE_DISK || fault == Fault.WIPE_DISK))) {
            return;
        }
        faultCount++;
        simulation.writeTrace(() -> "fault " + fault + " " + server + " " + other);
        switch (fault) {
            case SPLIT -> {
                Map<Boolean, List<SimulatedServer>> sides =
                        simulation.getServers().stream().collect(Collectors.partitioningBy(_ -> random.nextBoolean()));
                cutGroups(requireNonNull(sides.get(true)), requireNonNull(sides.get(false)));
            }
            case CUT_PAIR -> cutGroups(List.of(server), List.of(other));
            case BLOCK_ONE_WAY -> {
                network.blockPair(List.of(server), List.of(other));
                scheduleRepair(
                        "heal " + server + " " + other,
                        true,
                        () -> network.healNetwork(List.of(server), List.of(other)));
            }
            case RESET -> server.getProcess().resetConnections(other);
            case KILL -> restartServer(server, () -> {});
            case POWER_LOSS -> {
                server.cutPower();
                scheduleRepair("start " + server, true, server::start);
            }
            case PAUSE -> {
                ServerProcess process = server.getProcess();
                process.setPaused(true);
                scheduleRepair("resume " + server, false, () -> process.setPaused(false));
            }
            case FULL_DISK -> {
                ServerProcess process = server.getProcess();
                process.setStorageAvailable(false);
                scheduleRepair("free the disk of " + server, false, () -> process.setStorageAvailable(true));
            }
            case SKEW_CLOCK ->
                server.setClockSkewMillis(
                        random.nextLong(-MAX_SKEW_MILLIS, MAX_SKEW_MILLIS) >> Math.max(0, 2 * random.nextInt(30) - 22));
            case RESTORE_DISK -> {
                SimulatedServer.Snapshot snapshot = requireNonNull(snapshots.get(server));
                if (random.nextBoolean()) {
                    snapshots.put(server, server.takeSnapshot());
                }
                restartServer(server, () -> server.restoreDisk(snapshot));
            }
            case WIPE_DISK -> restartServer(server, server::wipeDisk);
            case REPLACE_KEY -> restartServer(server, server::replaceKey);
        }
    }

    /** Kills and starts about half of the servers at once, so that they load all that the run has stored. */
    void restartSomeServers() {
        for (SimulatedServer server : simulation.getServers()) {
            if (random.nextBoolean()) {
                simulation.writeTrace(() -> "restart " + server);
                server.kill();
                server.start();
            }
        }
    }

    void takeSnapshots() {
        simulation.getServers().forEach(server -> snapshots.put(server, server.takeSnapshot()));
    }

    /** Stops the automatic ends of faults, which stay in force until {@link #repairFaults}. */
    void freezeFaults() {
        stopped = true;
    }

    /** Ends every fault, except that each cut and outage stays with {@code keepProbability}. Returns how many stay. */
    int repairFaults(double keepProbability) {
        for (Repair repair : List.copyOf(pendingRepairs)) {
            if (!repair.deferrable || random.nextDouble() >= keepProbability) {
                runRepair(repair);
            }
        }
        return pendingRepairs.size();
    }

    private void cutGroups(List<SimulatedServer> first, List<SimulatedServer> second) {
        simulation.writeTrace(() -> "cut " + first + " " + second);
        network.cutGroups(first, second);
        scheduleRepair("heal " + first + " " + second, true, () -> network.healNetwork(first, second));
    }

    private void restartServer(SimulatedServer server, Runnable change) {
        server.kill();
        change.run();
        scheduleRepair("start " + server, true, server::start);
    }

    private void scheduleRepair(String description, boolean deferrable, Runnable action) {
        Repair repair = new Repair(faultCount, description, deferrable, action);
        pendingRepairs.add(repair);
        simulation.scheduleAction(random.nextInt(MAX_DURATION_MILLIS) >> random.nextInt(4), () -> {
            if (!stopped) {
                runRepair(repair);
            }
        });
    }

    private void runRepair(Repair repair) {
        pendingRepairs.remove(repair);
        simulation.writeTrace(() -> repair.description);
        repair.action.run();
    }

    private SimulatedServer chooseServer() {
        return simulation.getServer(random.nextInt(simulation.getServers().size()));
    }
}
