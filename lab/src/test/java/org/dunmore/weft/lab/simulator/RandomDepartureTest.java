package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A room with few members at a time, which is often empty. {@link ConvergenceRule} compares a server only with those that
 * it takes for members, so it accepts histories that never meet.
 */
@Tag("slow")
class RandomDepartureTest {
    private static final int SEED_COUNT = 80;
    private static final int STEP_COUNT = 30;

    /** An unused connection closes after 120 s. */
    private static final long IDLE_MILLIS = 140_000;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.departureSeeds", SEED_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void joinedServersEndWithEqualTipsAndEveryConfirmedMessage(long seed) {
        for (RoomVersion version : RoomVersion.values()) {
            new DepartureRun(version, seed).runSeed();
        }
    }

    private static final class DepartureRun {
        private final RandomGenerator random;
        private final Simulation simulation;
        private final RoomId roomId;
        private final List<CompletableFuture<EventId>> requests = new ArrayList<>();
        private final List<EventId> messageIds = new ArrayList<>();
        private final List<String> trace = new ArrayList<>();

        DepartureRun(RoomVersion version, long seed) {
            random = new SplittableRandom(seed);
            simulation = new Simulation(seed, random.nextInt(3, 10)).setRoomVersion(version);
            simulation.setTraceOutput(trace::add);
            if (seed % 2 == 0) {
                // A long round trip lets joins and leaves cross without a cut.
                List<SimulatedServer> servers = simulation.getServers();
                int siteSize = servers.size() / 2;
                simulation
                        .getNetwork()
                        .addLink(
                                servers.subList(0, siteSize),
                                servers.subList(siteSize, servers.size()),
                                10_000_000,
                                600,
                                0);
            }
            PeerChecker peerChecker = new PeerChecker(simulation);
            simulation.addFrameListener(peerChecker);
            simulation.repeatAction(1000, peerChecker::checkSuspensions);
            simulation.startServers();
            roomId = simulation.createRoom(simulation.selectServers(0));
            Map<SimulatedUser, Integer> levels = simulation.getServers().stream()
                    .skip(1)
                    .collect(Collectors.toMap(server -> server.getUser("u0"), server -> 100 - server.getIndex()));
            simulation.awaitResult(simulation.getUser(0).setPowerLevels(roomId, levels));
        }

        void runSeed() {
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep();
                simulation.runFor(random.nextInt(12) == 0 ? IDLE_MILLIS : 1L << random.nextInt(14));
            }
            simulation.getNetwork().healNetwork();
            simulation.runUntil(
                    () -> requests.stream().allMatch(CompletableFuture::isDone),
                    Simulation.CONVERGENCE_MILLIS,
                    this::describeRun);
            awaitAgreement();
            // A later joiner must reach the same history, whichever former member it names.
            for (int count = 0; count < 2; count++) {
                simulation.runFor(IDLE_MILLIS);
                SimulatedServer source = chooseServer(listHolders());
                SimulatedUser user = chooseServer(simulation.getServers()).getUser("late");
                simulation.writeTrace(() -> user + " joins through " + source);
                CompletableFuture<EventId> join = user.joinRoom(roomId, source);
                simulation.runUntil(
                        () -> join.isDone() && !join.isCompletedExceptionally(),
                        Simulation.CONVERGENCE_MILLIS,
                        () -> join + " " + describeRun());
                awaitAgreement();
            }
        }

        private void runStep() {
            List<SimulatedServer> members = listMembers();
            SimulatedServer other = chooseServer(simulation.getServers());
            int action = random.nextInt(16);
            if (action == 0) {
                simulation.writeTrace(() -> "healing");
                simulation.getNetwork().healNetwork();
            } else if (action == 1) {
                simulation.writeTrace(() -> "isolating " + other);
                simulation.getNetwork().isolateServer(other);
            } else if (action == 2) {
                List<SimulatedServer> side = simulation.getServers().stream()
                        .filter(_ -> random.nextBoolean())
                        .toList();
                simulation.writeTrace(() -> "cutting off " + side);
                simulation.getNetwork().healNetwork();
                simulation
                        .getNetwork()
                        .cutGroups(
                                side,
                                simulation.getServers().stream()
                                        .filter(server -> !side.contains(server))
                                        .toList());
            } else if (action == 3 && requests.stream().allMatch(CompletableFuture::isDone)) {
                simulation.writeTrace(() -> "restarting " + other);
                other.cutPower();
                other.start();
            } else if (action < 8 || members.isEmpty()) {
                SimulatedServer source = chooseServer(listHolders());
                addRequest(
                        other + " joins through " + source, other.getUser("u0").joinRoom(roomId, source));
            } else {
                SimulatedUser user = chooseServer(members).getUser("u0");
                SimulatedUser target =
                        action < 14 ? user : chooseServer(members).getUser("u0");
                if (action < 10) {
                    addRequest(user + " sends", user.sendMessage(roomId).thenApply(id -> {
                        messageIds.add(id);
                        return id;
                    }));
                } else {
                    addRequest(user + " removes " + target, user.setMembership(roomId, target, "leave"));
                }
            }
        }

        private void addRequest(String description, CompletableFuture<EventId> response) {
            simulation.writeTrace(() -> description);
            requests.add(response.whenComplete((_, failure) -> simulation.writeTrace(
                    () -> description + (failure == null ? ": done" : ": " + failure.getMessage()))));
        }

        private void awaitAgreement() {
            simulation.runUntil(
                    () -> simulation.hasConverged(roomId, listMembers())
                            && listMembers().stream()
                                    .allMatch(
                                            server -> messageIds.stream().allMatch(id -> server.hasEvent(roomId, id))),
                    Simulation.CONVERGENCE_MILLIS,
                    this::describeRun);
        }

        private List<SimulatedServer> listMembers() {
            return simulation.getServers().stream()
                    .filter(server -> server.isJoined(roomId))
                    .toList();
        }

        private List<SimulatedServer> listHolders() {
            return simulation.getServers().stream()
                    .filter(server -> server.findRoom(roomId) != null)
                    .toList();
        }

        private SimulatedServer chooseServer(List<SimulatedServer> servers) {
            return servers.get(random.nextInt(servers.size()));
        }

        private String describeRun() {
            return String.join("\n", trace) + "\n"
                    + listHolders().stream()
                            .map(server -> Simulation.describeRoom(server, roomId))
                            .collect(Collectors.joining("\n"));
        }
    }
}
