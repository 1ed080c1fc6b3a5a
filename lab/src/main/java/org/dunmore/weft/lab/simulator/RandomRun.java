package org.dunmore.weft.lab.simulator;

import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.event.RoomId;
import org.jspecify.annotations.Nullable;

/** One seed: set-up, a random workload under random faults, and then convergence with some and with all servers. */
final class RandomRun implements SeededRun {
    private static final long CHECK_INTERVAL_MILLIS = 500;

    /** Convergence must last this long, so that the effects of frames in flight are checked too. */
    private static final long STABLE_MILLIS = 4000;

    /** Floods start this long before the faults end, so that they have filled the queues. */
    private static final long FLOOD_LEAD_MILLIS = 2000;

    /** The limit for joins that wait for hostile sources, one after another. */
    private static final long SLOW_JOIN_MILLIS = 1_200_000;

    /** What a run did. {@code convergenceMillis} is the longest that it took to converge. */
    record Summary(
            long stepCount,
            int eventCount,
            long faultCount,
            long simulatedMillis,
            long convergenceMillis,
            int evictedCount) {}

    private final Simulation simulation;
    private final RandomGenerator random;

    private final PeerChecker peerChecker;
    private final ConvergenceRule convergenceRule;
    private final ResourceChecker resourceChecker;
    private final boolean evictsHistory;
    private long convergenceMillis;

    RandomRun(long seed) {
        this(seed, false);
    }

    /** With {@code evictsHistory} the first room gets more messages, and the run has a {@link RandomEviction}. */
    RandomRun(long seed, boolean evictsHistory) {
        this.evictsHistory = evictsHistory;
        SplittableRandom seedRandom = new SplittableRandom(seed);
        simulation = new Simulation(seedRandom.nextLong(), drawServerCount(seedRandom));
        random = seedRandom;
        peerChecker = new PeerChecker(simulation);
        resourceChecker = new ResourceChecker(simulation);
        convergenceRule = new ConvergenceRule(simulation, peerChecker);
    }

    /** Small runs find most faults per second. The largest pass the protocol's thresholds of 16, 32 and 64 servers. */
    private static int drawServerCount(RandomGenerator random) {
        int percentile = random.nextInt(100);
        return percentile < 88
                ? random.nextInt(2, 7)
                : percentile < 98 ? random.nextInt(7, 20) : random.nextInt(20, 81);
    }

    @Override
    public Simulation getSimulation() {
        return simulation;
    }

    @Override
    public Summary runSeed() {
        RandomWorkload workload = new RandomWorkload(simulation, RandomTopology.configureServers(simulation));
        RandomFaults faults = new RandomFaults(simulation);
        RandomAttack attack = new RandomAttack(simulation);
        RandomEviction eviction = evictsHistory ? new RandomEviction(simulation) : null;

        simulation.addFrameListener(peerChecker);
        simulation.addFrameListener(resourceChecker);
        simulation.repeatAction(CHECK_INTERVAL_MILLIS, peerChecker::checkSuspensions);
        simulation.enableServerLogs();
        simulation.enableReports();
        simulation.startServers();
        simulation.runFor(random.nextInt(4000));
        RoomId firstRoomId = workload.createRooms();
        simulation.runFor(random.nextInt(6000));
        faults.takeSnapshots();

        int durationMillis = random.nextInt(5000, 50_000);
        scheduleRandomly(random.nextInt(10, 100), durationMillis, workload::runAction);
        scheduleRandomly(random.nextInt(1, 14), durationMillis, faults::injectFault);
        scheduleRandomly(random.nextInt(4), durationMillis, this::checkRandomServer);
        attack.scheduleAttacks(firstRoomId, durationMillis);
        if (eviction != null) {
            faults.keepDisk(eviction.getReliableArchive());
            scheduleRandomly(random.nextInt(4, 9), durationMillis / 2, workload::sendSegment);
            scheduleRandomly(random.nextInt(10, 40), durationMillis, eviction::evictOnRandomServer);
            scheduleRandomly(random.nextInt(3), durationMillis, eviction::damageRandomChunk);
        }
        simulation.runFor(durationMillis);

        faults.freezeFaults();
        simulation.runFor(random.nextInt(20) == 0 ? random.nextInt(60_000, 400_000) : random.nextInt(5000));
        attack.setFloodedRoom(firstRoomId);
        simulation.runFor(FLOOD_LEAD_MILLIS);
        // P4 holds for evicted events only while an archive is reachable.
        if (faults.repairFaults(random.nextBoolean() && eviction == null ? 0.5 : 0) > 0) {
            awaitConvergence(workload);
            faults.repairFaults(0);
        }
        awaitConvergence(workload);
        attack.setFloodedRoom(null);
        simulation.runUntil(
                () -> workload.findPendingRequest(true, _ -> true) == null,
                SLOW_JOIN_MILLIS,
                () -> "P3: no response to " + workload.findPendingRequest(true, _ -> true));
        faults.restartSomeServers();
        workload.sendFromAllMembers();
        awaitConvergence(workload);
        new InviteRule(simulation, convergenceRule).awaitInvites(workload.getUsers());
        resourceChecker.checkBytes(faults.getFaultCount());
        return new Summary(
                simulation.queue.getStepCount(),
                simulation.checker.getEventCount(),
                faults.getFaultCount(),
                simulation.getNowMillis(),
                convergenceMillis,
                eviction == null ? 0 : eviction.checkEvictedEvents());
    }

    private void scheduleRandomly(int count, int durationMillis, Runnable action) {
        for (int index = 0; index < count; index++) {
            simulation.scheduleAction(random.nextInt(durationMillis), action);
        }
    }

    /** A room's 60 seconds run from now, or from the confirmation of a request in it that was still in progress. */
    private void awaitConvergence(RandomWorkload workload) {
        simulation.writeTrace(() -> "awaiting convergence");
        long startMillis = simulation.getNowMillis();
        long violationMillis = startMillis;
        while (simulation.getNowMillis() - violationMillis < STABLE_MILLIS) {
            simulation.runFor(CHECK_INTERVAL_MILLIS);
            if (findViolation(workload, _ -> true) != null) {
                violationMillis = simulation.getNowMillis();
                convergenceMillis = Math.max(convergenceMillis, violationMillis - startMillis);
                long overdueMillis = violationMillis - Simulation.CONVERGENCE_MILLIS;
                String violation = findViolation(
                        workload,
                        roomId -> Math.max(startMillis, workload.getLastResponseMillis(roomId)) <= overdueMillis);
                if (violation != null) {
                    throw new AssertionError(violation);
                }
            }
        }
        simulation.getServers().forEach(this::checkServer);
    }

    private @Nullable String findViolation(RandomWorkload workload, Predicate<RoomId> includesRoom) {
        String request = workload.findPendingRequest(false, includesRoom);
        return request != null ? "P3: no response to " + request : convergenceRule.findViolation(includesRoom);
    }

    private void checkRandomServer() {
        checkServer(simulation.getServer(random.nextInt(simulation.getServers().size())));
    }

    private void checkServer(SimulatedServer server) {
        if (server.isRunning()) {
            resourceChecker.checkMemory(server);
            ServerProcess process = server.getProcess();
            process.runTask(() -> server.getNode()
                    .getRooms()
                    .getRooms()
                    .forEach(room -> simulation.checker.checkConsistency(process, room)));
        }
    }
}
