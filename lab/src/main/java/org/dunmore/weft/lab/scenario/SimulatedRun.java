package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.hostile.HostileProtocol;
import org.dunmore.weft.lab.load.LatencyRecorder;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.network.Flow;
import org.dunmore.weft.lab.network.LinkTable;
import org.dunmore.weft.lab.simulator.KeylessMailboxHandler;
import org.dunmore.weft.lab.simulator.ServerProcess;
import org.dunmore.weft.lab.simulator.SimulatedNetwork;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Executes one scenario in the simulator, and measures it. See docs/internals/simulator.md. */
final class SimulatedRun {

    /** Longer than the idle timeout of a connection, so that the connections of set-up and heals have closed. */
    private static final long SETTLE_MILLIS = 150_000;

    private static final long POLL_INTERVAL_MILLIS = 50;

    /** A large transfer has this many bytes for each message of the last fill: about a third of it. */
    static final int LARGE_TRANSFER_BYTES_PER_MESSAGE = 12;

    /**
     * How the simulation departs from the file.
     *
     * @param scale multiplies the sizes of fills, and the rates of loads and links
     * @param bodiesPerEvent the messages of a fill that are joined into one event
     * @param fillRunLength the most events of a fill that one server writes in a row
     * @param cpuCostFactor multiplies the simulated time that honest servers' work takes on one core
     */
    record Options(double scale, int bodiesPerEvent, double cpuCostFactor, boolean measuresIdle, int fillRunLength) {
        Options(double scale, int bodiesPerEvent, double cpuCostFactor, boolean measuresIdle) {
            this(scale, bodiesPerEvent, cpuCostFactor, measuresIdle, SimulatedTraffic.FILL_RUN_LENGTH);
        }
    }

    private final Scenario scenario;
    private final Options options;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedTraffic traffic;
    private final SimulatedUsage usage;
    private final ObjectNode report = JsonMapper.shared().createObjectNode();
    private final ArrayNode awaits = report.putArray("awaits");
    private final Map<Integer, SimulatedServer.Snapshot> snapshots = new HashMap<>();
    private final List<Flow> blockedFlows = new ArrayList<>();
    private List<Set<Integer>> cutGroups = List.of();
    private final SimulatedLinks simulatedLinks;
    private LinkTable links;
    private long linkChangeMillis;

    /** The topology before the last reconnection. */
    private Topology dividedTopology;

    private @Nullable SimulatedConvergence convergence;
    private @Nullable SimulatedBoundary boundary;
    private @Nullable SimulatedBoundary waitBoundary;
    private Map<Integer, Long> initialLinkBytes = Map.of();
    private boolean attacking;
    private boolean loadRunning;
    private long largeTransferBytes = Long.MAX_VALUE;
    private long frameCount;

    SimulatedRun(Scenario scenario, Options options) {
        this.scenario = scenario;
        this.options = options;
        simulation = new Simulation(scenario.cluster().seed, scenario.cluster().serverCount);
        simulation.setMailboxHandlerFactory(_ -> new KeylessMailboxHandler());
        network = simulation.getNetwork();
        traffic = new SimulatedTraffic(
                simulation, scenario.population(), scenario.traffic(), scenario.cluster().hostileBehaviors);
        usage = new SimulatedUsage(simulation);
        simulatedLinks = new SimulatedLinks(simulation, options.scale);
        links = scenario.createLinkTable();
        traffic.latencies.setLinks(links);
        dividedTopology = traffic.getTopology();
    }

    Simulation getSimulation() {
        return simulation;
    }

    /** Returns the report. It has the field {@code failure} after a timeout or a broken promise. */
    ObjectNode runScenario() {
        report.put("name", scenario.name()).put("seed", scenario.cluster().seed);
        SimulatedPenalties penalties = new SimulatedPenalties();
        if (scenario.population().hostileServers().isEmpty()) {
            penalties.startRecording(simulation);
        }
        try {
            configureServers(simulation, scenario.cluster(), options.cpuCostFactor);
            scenario.cluster()
                    .hostileBehaviors
                    .forEach((index, behavior) -> simulation
                            .getServer(index)
                            .setProtocolWrapper(process -> createHostileProtocol(process, behavior)));
            setUpRooms();
            startMeasurements();
            for (int index = 0; index < scenario.steps().size(); index++) {
                executeStep(index);
            }
            if (options.measuresIdle) {
                traffic.setLoad(0);
                simulation.runFor(SETTLE_MILLIS);
                usage.measureIdleTraffic(scenario.cluster().metered, report);
            }
        } catch (AssertionError e) {
            report.put("failure", e.getMessage());
        }
        penalties.drainFigures(report);
        new SplitDeliveryReport(traffic.latencies.listSideCounts()).putFigures(report);
        usage.putFigures(report);
        ObjectNode latencies = report.putObject("delivery_latency_ms");
        for (LatencyRecorder.Phase phase : LatencyRecorder.Phase.values()) {
            latencies.set(
                    phase.name().toLowerCase(Locale.ROOT),
                    RunReport.formatPercentiles(
                            traffic.latencies.getHistogram(LatencyRecorder.Metric.DELIVERY, phase)));
        }
        return report;
    }

    /** Applies all of {@code spec} but the hostile behaviors. {@code cpuCostFactor} applies to the honest servers. */
    static void configureServers(Simulation simulation, ClusterSpec spec, double cpuCostFactor) {
        simulation.disableEventChecks();
        if (spec.labelSites) {
            spec.sites.forEach(
                    (site, indexes) -> simulation.selectServers(indexes).forEach(server -> server.setSite(site)));
        }
        List<SimulatedServer> seeds = simulation.selectServers(spec.listSeedServers());
        for (SimulatedServer server : simulation.getServers()) {
            server.setSeeds(seeds);
            server.setMetered(spec.metered.contains(server.getIndex()));
            server.setBehindNat(spec.natServers.contains(server.getIndex()));
            server.setClockSkewMillis(1000 * spec.clockSkewSeconds.getOrDefault(server.getIndex(), 0L));
            if (!spec.hostileBehaviors.containsKey(server.getIndex())) {
                server.setCpuCostFactor(cpuCostFactor);
            }
        }
    }

    private HostileProtocol createHostileProtocol(ServerProcess process, String behavior) {
        Population.Room room = scenario.population().rooms().getFirst();
        return new HostileProtocol(
                Behavior.valueOf(behavior.toUpperCase(Locale.ROOT)),
                process.getNode(),
                process.getIdentity(),
                process,
                process.getRandom(),
                () -> attacking ? traffic.getRoomId(room) : null);
    }

    private void setUpRooms() {
        simulatedLinks.applyDelays(links);
        simulation.startServers();
        simulation.runFor(10_000);
        traffic.createRooms();
        simulation.runFor(SETTLE_MILLIS);
        simulatedLinks.applyLinks(links);
        scenario.cluster().hostileBehaviors.forEach((server, behavior) -> {
            if (behavior.equals(Behavior.BACKDATE_AFTER_BAN.toString())) {
                traffic.banUserOf(scenario.population().rooms().getFirst(), server);
            }
        });
        attacking = true;
    }

    private void startMeasurements() {
        simulation.getServers().forEach(traffic::watchDeliveries);
        simulation.addFrameListener((source, target, frame) -> {
            frameCount++;
            if (waitBoundary != null) {
                waitBoundary.onFrame(source, target, frame);
            }
            if (boundary != null) {
                boundary.onFrame(source, target, frame);
            }
        });
        simulation.repeatAction(POLL_INTERVAL_MILLIS, () -> {
            if (convergence != null) {
                convergence.pollServers();
            }
        });
        usage.startSampling(() -> boundary != null);
    }

    private void executeStep(int index) {
        Step step = scenario.steps().get(index);
        simulation.writeTrace(step::toString);
        if (index == scenario.findAttackEndIndex()) {
            applyFault(
                    new Step.ServerFault(Step.Action.KILL, scenario.population().hostileServers(), false));
        }
        switch (step) {
            case Step.Load load -> {
                loadRunning = load.rate() > 0;
                traffic.setLoad(load.rate() * options.scale);
            }
            case Step.Wait wait -> runWait(Math.round(wait.seconds() * 1000));
            case Step.Cut cut -> cutNetwork(cut);
            case Step.Block block ->
                block.pairs().forEach(pair -> blockFlow(new Flow(pair.getFirst(), pair.getLast())));
            case Step.Heal _ -> {
                simulation.runFor(simulation.getRandom().nextInt(1000));
                blockedFlows.clear();
                network.healNetwork();
                changeTopology(traffic.getTopology().withoutDrops(), false);
            }
            case Step.ChangeLink change -> {
                links = links.withLink(change.link());
                traffic.latencies.setLinks(links);
                linkChangeMillis = simulation.getNowMillis();
                simulatedLinks.applyLinks(links);
            }
            case Step.Interrupt interrupt -> interruptTransfer(interrupt);
            case Step.Fill fill -> {
                int messageCount = (int) Math.round(fill.messageCount() * options.scale);
                largeTransferBytes = (long) LARGE_TRANSFER_BYTES_PER_MESSAGE * messageCount;
                traffic.fillRooms(fill, messageCount, options.bodiesPerEvent, options.fillRunLength);
            }
            case Step.ServerFault fault -> applyFault(fault);
            case Step.AwaitConvergence await -> awaitConvergence(index, Math.round(await.timeoutSeconds() * 1000));
            case Step.AwaitDelivery await -> awaitDelivery(index, await);
        }
        if (step.restartsClock()) {
            convergence = new SimulatedConvergence(simulation, traffic, scenario);
        }
    }

    private void cutNetwork(Step.Cut cut) {
        cutGroups = cut.groups();
        network.healNetwork();
        dropFlows(blockedFlows);
        dropFlows(Flow.listBetween(cut.groups(), cut.oneWay()));
        changeTopology(traffic.getTopology().withCut(cut.groups()), true);
    }

    private void awaitDelivery(int index, Step.AwaitDelivery step) {
        convergence = null;
        SimulatedConvergence awaited = new SimulatedConvergence(simulation, traffic, scenario);
        awaited.updateGroups(traffic.getTopology().withoutDrops());
        ArrayNode sentBytes = JsonMapper.shared().createArrayNode();
        ContactRotation.Driver<RuntimeException> driver = new ContactRotation.Driver<>() {
            @Override
            public void applyCut(Step.Cut cut) {
                cutNetwork(cut);
            }

            @Override
            public void waitSeconds(double seconds) {
                simulation.runFor(Math.round(seconds * 1000));
            }

            @Override
            public int awaitServers(double seconds) {
                List<SimulatedServer> group = simulation.selectServers(
                        step.groups().get(sentBytes.size() % step.groups().size()));
                long startBytes = network.countBytes(group, simulation.getServers());
                waitSeconds(seconds);
                sentBytes.add((network.countBytes(group, simulation.getServers()) - startBytes) / group.size());
                return awaited.countIncompleteServers();
            }
        };
        ContactRotation.Result result = ContactRotation.runContacts(scenario, index, step, driver);
        report.withArrayProperty("deliveries").add(result.figures().set("mean_sent_bytes", sentBytes));
        if (result.failure() != null) {
            throw new AssertionError("step " + index + " timed out: " + result.failure());
        }
    }

    /** The first wait under load and without faults gives the cost of a live event. */
    private void runWait(long millis) {
        List<SimulatedServer> servers = simulation.getServers();
        long startBytes = network.countBytes(servers, servers);
        long startFrameCount = frameCount;
        long startEventCount = traffic.getLiveEventCount();
        SimulatedBoundary siteBoundary = new SimulatedBoundary(
                network,
                scenario.cluster().sites.values().stream()
                        .map(simulation::selectServers)
                        .toList());
        waitBoundary = siteBoundary;
        simulation.runFor(millis);
        waitBoundary = null;
        long eventCount = traffic.getLiveEventCount() - startEventCount;
        if (eventCount > 0
                && traffic.latencies.getPhase() == LatencyRecorder.Phase.NORMAL
                && !report.has("per_live_event")) {
            ObjectNode figures = report.putObject("per_live_event")
                    .put("frames", (frameCount - startFrameCount) / eventCount)
                    .put("bytes", (network.countBytes(servers, servers) - startBytes) / eventCount);
            siteBoundary.putBytesPerEvent(figures);
        }
    }

    private void blockFlow(Flow flow) {
        blockedFlows.addAll(List.of(flow, flow.reverse()));
        dropFlows(blockedFlows);
        changeTopology(traffic.getTopology().withBlock(flow.sources(), flow.destinations()), true);
    }

    private void dropFlows(List<Flow> flows) {
        flows.forEach(flow -> network.blockPair(
                simulation.selectServers(flow.sources()), simulation.selectServers(flow.destinations())));
    }

    private void interruptTransfer(Step.Interrupt step) {
        long startMillis = simulation.getNowMillis();
        TransferSearch search =
                new TransferSearch(step, dividedTopology, traffic.getTopology(), network.countBytesByPair());
        Set<Integer> servers = null;
        while (servers == null) {
            simulation.runFor(TransferSearch.POLL_INTERVAL_MILLIS);
            servers =
                    search.findServers(network.countBytesByPair(), (simulation.getNowMillis() - startMillis) / 1000.0);
        }
        report.put("interrupted", "servers " + servers + " after " + (simulation.getNowMillis() - startMillis) + " ms");
        applyFault(new Step.ServerFault(step.action(), servers, false));
    }

    /** As on real servers, a start skips those that run, and a signal those that do not. */
    private void applyFault(Step.ServerFault fault) {
        Set<Integer> indexes = fault.servers();
        List<SimulatedServer> servers = simulation.selectServers(indexes);
        List<SimulatedServer> runningServers =
                servers.stream().filter(SimulatedServer::isRunning).toList();
        switch (fault.action()) {
            case KILL -> {
                runningServers.forEach(fault.losesPower() ? SimulatedServer::cutPower : SimulatedServer::kill);
                changeTopology(traffic.getTopology().withKilled(indexes, true), false);
            }
            case START -> {
                servers.stream().filter(server -> !server.isRunning()).forEach(server -> {
                    server.start();
                    traffic.watchDeliveries(server);
                });
                changeTopology(traffic.getTopology().withKilled(indexes, false), false);
            }
            case PAUSE, RESUME -> {
                boolean isPaused = fault.action() == Step.Action.PAUSE;
                runningServers.forEach(server -> server.getProcess().setPaused(isPaused));
                changeTopology(traffic.getTopology().withPaused(indexes, isPaused), false);
            }
            case SNAPSHOT_DISK -> servers.forEach(server -> snapshots.put(server.getIndex(), server.takeSnapshot()));
            case RESTORE_DISK ->
                servers.forEach(server -> server.restoreDisk(requireNonNull(snapshots.get(server.getIndex()))));
            case WIPE_DISK -> servers.forEach(SimulatedServer::wipeDisk);
        }
    }

    /** The first reconnection since the last await starts the byte counts. */
    private void changeTopology(Topology topology, boolean addsDrops) {
        if (topology.hasLinkAbsentFrom(traffic.getTopology())) {
            dividedTopology = traffic.getTopology();
            if (boundary == null) {
                Collection<Set<Integer>> groups = scenario.links().isEmpty()
                        ? cutGroups
                        : scenario.cluster().sites.values();
                boundary = new SimulatedBoundary(
                        network, groups.stream().map(simulation::selectServers).toList());
                initialLinkBytes = countLinkBytes();
                simulatedLinks.startAccounting(links);
            }
        }
        traffic.changeTopology(topology, addsDrops);
        if (convergence != null) {
            convergence.updateGroups();
        }
    }

    private void awaitConvergence(int index, long timeoutMillis) {
        SimulatedConvergence clock =
                convergence != null ? convergence : new SimulatedConvergence(simulation, traffic, scenario);
        convergence = clock;
        long stepStartMillis = simulation.getNowMillis();
        boolean timedOut = true;
        try {
            simulation.runUntil(clock::isConverged, timeoutMillis, clock::describeMissingEvents);
            if (!loadRunning) {
                traffic.awaitEqualTips(timeoutMillis);
            }
            timedOut = false;
        } finally {
            reportAwait(
                    clock,
                    new HealReport(
                            index,
                            Math.max(clock.getSeconds(), (simulation.getNowMillis() - stepStartMillis) / 1000.0),
                            timedOut,
                            clock.getServerSeconds(),
                            traffic.gapMeter.takeGap(links),
                            links,
                            Math.max(0, linkChangeMillis - clock.getStartMillis()) / 1000.0,
                            boundary == null
                                    ? Map.of()
                                    : ByteCounts.subtractCounts(countLinkBytes(), initialLinkBytes)));
        }
        traffic.latencies.finishHeal();
        boundary = null;
        convergence = null;
    }

    private void reportAwait(SimulatedConvergence clock, HealReport heal) {
        ObjectNode await = awaits.addObject()
                .put("seconds", heal.seconds())
                .put("small_rooms_seconds", clock.getSmallRoomsSeconds());
        heal.putFigures(await);
        heal.describeLateConvergence().ifPresent(message -> report.put("failure", "P4: " + message));
        if (boundary != null) {
            long byteCount = boundary.countBytes();
            await.put("bytes", byteCount)
                    .put(
                            "copies",
                            RunReport.roundValue((double) byteCount / heal.gap().getCopyBytes()))
                    .put(
                            "over_permitted",
                            RunReport.roundValue(byteCount / heal.gap().getPermittedBytes()))
                    .put("dials", boundary.countDials())
                    .put("handshakes", boundary.countHandshakes())
                    .put(
                            "large_transfers",
                            boundary.findTransfers(largeTransferBytes).size());
            boundary.getFrameBytesByType().forEach(await.putObject("frame_bytes")::put);
            simulatedLinks.finishAccounting(links, await.putArray("link_usage"));
        }
    }

    private Map<Integer, Long> countLinkBytes() {
        Map<Integer, Long> bytes = new HashMap<>();
        scenario.listCountedFlows()
                .forEach(flow -> bytes.put(
                        bytes.size(),
                        network.countBytes(
                                simulation.selectServers(flow.sources()),
                                simulation.selectServers(flow.destinations()))));
        return bytes;
    }
}
