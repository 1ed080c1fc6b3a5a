package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.network.LinkTable;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code ./weft scenario simulate-setup}: the start and the joins of {@link RoomSetup}, on simulated servers and links. */
@Command(
        name = "simulate-setup",
        description = "Simulates a scenario's start and joins, and prints the cost of each phase as JSON."
                + " Exits with 1 on a timeout.")
@SuppressWarnings("NullAway.Init") // Picocli sets the mixin, and call() the other fields.
final class ControlPlaneBenchmark implements Callable<Integer> {
    private static final long PHASE_TIMEOUT_MILLIS = 600_000;

    private static final int MAX_OPTION_VALUE = 100_000;

    private record Membership(Population.Room room, int user) {}

    @Spec
    private CommandSpec command;

    @Mixin
    private ScenarioOptions scenarioOptions;

    @Option(
            names = "--cpu-cost",
            paramLabel = "FACTOR",
            description = "Multiplies the simulated time that work takes (default: 1, one core).")
    private double cpuCostFactor = 1;

    @Option(
            names = "--start-spread",
            paramLabel = "SECONDS",
            description = "Starts all servers but the seeds at random times within this period (default: 15).")
    private int startSpreadSeconds = 15;

    @Option(
            names = "--round-trip-error",
            paramLabel = "MILLISECONDS",
            description = "Adds up to this to each measured round trip, as busy hosts do (default: 8).")
    private int maxRoundTripErrorMillis = 8;

    @Option(
            names = "--idle",
            paramLabel = "SECONDS",
            description = "The duration of the last phase, in which no user acts (default: 60).")
    private int idleSeconds = 60;

    private final SimulatedPenalties penalties = new SimulatedPenalties();
    private final Map<String, long[]> messageCounts = new TreeMap<>();
    private final Histogram joinMicros = new Histogram(2);
    private Scenario scenario;
    private Simulation simulation;
    private List<SimulatedServer> servers;
    private SimulatedTraffic traffic;
    private SimulatedLinks simulatedLinks;
    private int pendingJoinCount;
    private int failedJoinCount;

    @Override
    public Integer call() throws IOException {
        if (!(cpuCostFactor >= 0 && cpuCostFactor <= 1000)) {
            throw new IllegalArgumentException("--cpu-cost is " + cpuCostFactor + ", expected 0 to 1000");
        }
        if (IntStream.of(startSpreadSeconds, maxRoundTripErrorMillis, idleSeconds)
                .anyMatch(value -> value < 0 || value > MAX_OPTION_VALUE)) {
            throw new IllegalArgumentException(
                    "--start-spread, --round-trip-error and --idle must be 0 to " + MAX_OPTION_VALUE);
        }
        Simulation.setDebugLog(false);
        scenario = scenarioOptions.readScenario();
        simulation = new Simulation(scenario.cluster().seed, scenario.cluster().serverCount);
        servers = simulation.getServers();
        traffic = new SimulatedTraffic(simulation, scenario.population(), scenario.traffic(), Map.of());
        configureServers();
        Population population = scenario.population();
        boolean hasCompleted = runPhase("start", this::startServers)
                && runPhase("creation", traffic::createEmptyRooms)
                && runPhase("first_joins", () -> joinRooms(user -> user == population.getServerOf(user)))
                && runPhase("other_joins", () -> joinRooms(user -> user != population.getServerOf(user)))
                && runPhase("convergence", () -> traffic.awaitEqualTips(PHASE_TIMEOUT_MILLIS))
                && runPhase("directories", this::awaitDirectories)
                && runPhase("idle", () -> simulation.runFor(1000L * idleSeconds));
        return hasCompleted ? 0 : 1;
    }

    private void configureServers() {
        SimulatedRun.configureServers(simulation, scenario.cluster(), cpuCostFactor);
        simulation.enableServerLogs();
        simulation.enableReports();
        LinkTable links = scenario.createLinkTable();
        simulatedLinks = new SimulatedLinks(simulation, 1);
        simulatedLinks.applyLinks(links);
        simulation.getNetwork().setMaxMeasurementErrorMillis(maxRoundTripErrorMillis);
        penalties.startRecording(simulation);
        simulation.addFrameListener((source, target, frame) -> {
            long[] counts = messageCounts.computeIfAbsent(
                    MessageCodec.decode(frame).getClass().getSimpleName(), _ -> new long[3]);
            counts[0]++;
            counts[1] += frame.length;
            counts[2] += links.getSite(source.getIndex()).equals(links.getSite(target.getIndex())) ? 0 : frame.length;
        });
    }

    private void startServers() {
        ClusterSpec spec = scenario.cluster();
        List<Integer> seedIndexes = spec.listSeedServers();
        int spreadMillis = 1000 * startSpreadSeconds;
        servers.forEach(server -> simulation.scheduleAction(
                seedIndexes.contains(server.getIndex())
                        ? 0
                        : simulation.getRandom().nextInt(spreadMillis + 1),
                server::start));
        simulation.runFor(spreadMillis + 1L);
    }

    private void awaitDirectories() {
        simulation.runUntil(
                () -> countIncompleteDirectories() == 0, PHASE_TIMEOUT_MILLIS, () -> "a directory is incomplete");
    }

    private long countIncompleteDirectories() {
        return servers.stream()
                .filter(server -> server.getNode().getDirectory().countRecords() < servers.size())
                .count();
    }

    private void joinRooms(Predicate<Integer> userFilter) {
        Population population = scenario.population();
        List<ArrayDeque<Membership>> queues = new ArrayList<>();
        servers.forEach(_ -> queues.add(new ArrayDeque<>()));
        for (Population.Room room : population.rooms()) {
            for (int user : room.users()) {
                if (user != room.creator() && userFilter.test(user)) {
                    queues.get(population.getServerOf(user)).add(new Membership(room, user));
                    pendingJoinCount++;
                }
            }
        }
        for (int slot = 0; slot < RoomSetup.CONCURRENT_REQUESTS_PER_SERVER; slot++) {
            queues.forEach(this::startNextJoin);
        }
        simulation.runUntil(
                () -> pendingJoinCount == 0, PHASE_TIMEOUT_MILLIS, () -> pendingJoinCount + " joins are pending");
    }

    private void startNextJoin(ArrayDeque<Membership> queue) {
        Membership membership = queue.poll();
        if (membership == null) {
            return;
        }
        long startMillis = simulation.getNowMillis();
        var _ = simulation
                .getServer(scenario.population().getServerOf(membership.user))
                .getUser("u" + membership.user / servers.size())
                .joinRoom(traffic.getRoomId(membership.room), simulation.getServer(membership.room.creator()))
                .whenComplete((_, failure) -> {
                    joinMicros.recordValue(1000 * (simulation.getNowMillis() - startMillis));
                    if (failure == null) {
                        pendingJoinCount--;
                    } else {
                        failedJoinCount++;
                        queue.addFirst(membership);
                    }
                    simulation.scheduleAction(
                            failure == null ? 1 : RoomSetup.JOIN_RETRY_DELAY_MILLIS, () -> startNextJoin(queue));
                });
    }

    /** Prints the figures of {@code phase}, and returns whether it completed. */
    private boolean runPhase(String name, Runnable phase) {
        ObjectNode report = JsonMapper.shared().createObjectNode().put("phase", name);
        long startMillis = simulation.getNowMillis();
        long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long startDialCount = simulation.getNetwork().countDials(servers, servers);
        long startHandshakeCount = simulation.getNetwork().countHandshakes(servers, servers);
        simulatedLinks.startAccounting(scenario.createLinkTable());
        try {
            phase.run();
        } catch (AssertionError e) {
            report.put("failure", e.getMessage());
        }
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
        report.put("seconds", (simulation.getNowMillis() - startMillis) / 1000.0)
                .put("host_cpu_seconds", RunReport.roundValue(cpuNanos / 1e9))
                .put("dials", simulation.getNetwork().countDials(servers, servers) - startDialCount)
                .put("handshakes", simulation.getNetwork().countHandshakes(servers, servers) - startHandshakeCount)
                .put("incomplete_directories", countIncompleteDirectories())
                .put("joins", joinMicros.getTotalCount() - failedJoinCount)
                .put("failed_joins", failedJoinCount)
                .set("join_latency_ms", RunReport.formatPercentiles(joinMicros));
        report.set(
                "connections",
                RunReport.summarizeValues(servers.stream()
                        .map(server ->
                                (double) server.getNode().getConnections().size())
                        .toList()));
        penalties.drainFigures(report);
        simulatedLinks.finishAccounting(scenario.createLinkTable(), report.putArray("link_usage"));
        ObjectNode messages = report.putObject("messages");
        messageCounts.forEach((type, counts) ->
                messages.putArray(type).add(counts[0]).add(counts[1]).add(counts[2]));
        command.commandLine().getOut().println(report);
        messageCounts.clear();
        joinMicros.reset();
        failedJoinCount = 0;
        return !report.has("failure");
    }
}
