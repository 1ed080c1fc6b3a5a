package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.hostile.HostileProtocol;
import org.dunmore.weft.lab.load.GapMeter;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.simulator.SimulatedNetwork;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Executes one scenario in the simulator, and measures it. See docs/simulator.md. */
final class SimulatedRun {
    private static final long SETUP_BITS_PER_SECOND = 1_000_000_000;

    /** Longer than the idle timeout of a connection, so that the connections of set-up and heals have closed. */
    private static final long SETTLE_MILLIS = 150_000;

    private static final long IDLE_MILLIS = 120_000;

    /** A transfer is interrupted after this many bytes for each message of the fill: about a third of it. */
    private static final int INTERRUPT_BYTES_PER_EVENT = 12;

    /** A fault of one end of the first large transfer across the boundary. */
    enum Interruption {
        NONE,
        KILL_FETCHER,
        KILL_SOURCE,
        PAUSE_FETCHER,
        PAUSE_SOURCE
    }

    /** {@code scale} multiplies the sizes of fills, and the rates of loads and links. */
    record Options(double scale, Interruption interruption, boolean measuresIdle) {}

    private record ChainEnd(int server, ServerKey key, int sequence) {}

    /** The chains that {@code server} has yet to receive in {@code room}. */
    private record Expectation(int server, Population.Room room, ArrayDeque<ChainEnd> chainEnds) {}

    private final Scenario scenario;
    private final Options options;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedTraffic traffic;
    private final ObjectNode report = JsonMapper.shared().createObjectNode();
    private final ArrayNode awaits = report.putArray("awaits");
    private final Map<Integer, SimulatedServer.Snapshot> snapshots = new HashMap<>();
    private final Set<String> filledClasses = new HashSet<>();
    private List<List<ChainEnd>> chainEndsByRoom = List.of();
    private List<Set<Integer>> cutGroups = List.of();
    private @Nullable SimulatedBoundary boundary;
    private boolean attacking;
    private boolean loadRunning;
    private long clockStartMillis = -1;
    private long interruptBytes = Long.MAX_VALUE;
    private long frameCount;

    SimulatedRun(Scenario scenario, Options options) {
        this.scenario = scenario;
        this.options = options;
        simulation = new Simulation(scenario.cluster().seed, scenario.cluster().serverCount);
        network = simulation.getNetwork();
        traffic = new SimulatedTraffic(simulation, scenario.population(), scenario.traffic());
    }

    Simulation getSimulation() {
        return simulation;
    }

    /** Returns the report. It has the field {@code failure} after a timeout. */
    ObjectNode runScenario() {
        report.put("name", scenario.name()).put("seed", scenario.cluster().seed);
        try {
            startServers();
            attacking = true;
            scenario.steps().forEach(this::executeStep);
            if (options.measuresIdle) {
                measureIdleTraffic();
            }
        } catch (AssertionError e) {
            report.put("failure", e.getMessage());
        }
        reportDistribution("connections", countConnections());
        ObjectNode latencies = report.putObject("delivery_latency_ms");
        traffic.deliveryMillis.forEach((phase, histogram) -> latencies
                .putObject(phase.name().toLowerCase(Locale.ROOT))
                .put("p50", histogram.getValueAtPercentile(50))
                .put("p99", histogram.getValueAtPercentile(99))
                .put("max", histogram.getMaxValue()));
        return report;
    }

    private void startServers() {
        ClusterSpec spec = scenario.cluster();
        simulation.disableEventChecks();
        if (spec.labelSites) {
            spec.sites.forEach((site, indexes) -> selectServers(indexes).forEach(server -> server.setSite(site)));
        }
        selectServers(spec.metered).forEach(server -> server.setMetered(true));
        spec.clockSkewSeconds.forEach(
                (index, seconds) -> simulation.getServer(index).setClockSkewMillis(1000 * seconds));
        spec.hostileBehaviors.forEach((index, name) -> simulation
                .getServer(index)
                .setProtocolWrapper(process -> new HostileProtocol(
                        Behavior.valueOf(name.toUpperCase(Locale.ROOT)),
                        process.getNode(),
                        process.getIdentity(),
                        process,
                        process.getRandom(),
                        () -> attacking
                                ? traffic.getRoomId(
                                        scenario.population().rooms().getFirst())
                                : null)));
        scenario.links().forEach(link -> addLink(link, SETUP_BITS_PER_SECOND, 0));
        simulation.startServers();
        simulation.runFor(10_000);
        traffic.createRooms();
        simulation.runFor(SETTLE_MILLIS);
        scenario.links()
                .forEach(link ->
                        addLink(link, Math.round(link.megabitsPerSecond() * 1e6 * options.scale), link.lossPercent()));
        simulation.getServers().forEach(traffic::watchDeliveries);
        simulation.addFrameListener((source, target, frame) -> {
            frameCount++;
            if (boundary != null) {
                boundary.onFrame(source, target, frame);
            }
        });
    }

    private void addLink(Link link, long bitsPerSecond, double lossPercent) {
        network.addLink(
                selectSite(link.firstSite()),
                selectSite(link.secondSite()),
                bitsPerSecond,
                (int) link.roundTripMillis(),
                lossPercent / 100);
    }

    private void executeStep(Step step) {
        simulation.writeTrace(step::toString);
        switch (step) {
            case Step.Load load -> {
                loadRunning = load.rate() > 0;
                attacking &= loadRunning || !isLastLoad(load);
                traffic.setLoad(load.rate() * options.scale);
            }
            case Step.Wait wait -> runWait(Math.round(wait.seconds() * 1000));
            case Step.Cut cut -> applyCut(cut);
            case Step.Block block ->
                block.pairs().forEach(pair -> {
                    network.cutGroups(selectServers(pair.getFirst()), selectServers(pair.getLast()));
                    traffic.changeTopology(traffic.getTopology().withBlock(pair.getFirst(), pair.getLast()));
                });
            case Step.Heal _ -> {
                simulation.runFor(simulation.getRandom().nextInt(1000));
                network.healNetwork();
                changeTopology(traffic.getTopology().withoutDrops());
            }
            case Step.Fill fill -> {
                int messageCount = (int) Math.round(fill.messageCount() * options.scale);
                filledClasses.add(fill.roomClass());
                interruptBytes = (long) INTERRUPT_BYTES_PER_EVENT * messageCount;
                traffic.fillRooms(fill, messageCount);
            }
            case Step.ServerFault fault -> applyFault(fault.action(), fault.servers());
            case Step.AwaitConvergence await -> awaitConvergence(Math.round(await.timeoutSeconds() * 1000));
        }
    }

    @SuppressWarnings("ReferenceEquality") // Two steps may be equal.
    private boolean isLastLoad(Step.Load load) {
        return scenario.steps().stream()
                        .filter(Step.Load.class::isInstance)
                        .toList()
                        .getLast()
                == load;
    }

    /** The first wait under load and without faults gives the cost of a live event. */
    private void runWait(long millis) {
        List<SimulatedServer> servers = simulation.getServers();
        long startBytes = network.countBytes(servers, servers);
        long startFrameCount = frameCount;
        long startEventCount = traffic.getLiveEventCount();
        simulation.runFor(millis);
        long eventCount = traffic.getLiveEventCount() - startEventCount;
        if (eventCount > 0 && traffic.getPhase() == SimulatedTraffic.Phase.NORMAL && !report.has("per_live_event")) {
            report.putObject("per_live_event")
                    .put("frames", (frameCount - startFrameCount) / eventCount)
                    .put("bytes", (network.countBytes(servers, servers) - startBytes) / eventCount);
        }
    }

    private void applyCut(Step.Cut cut) {
        List<List<SimulatedServer>> groups =
                cut.groups().stream().map(this::selectServers).toList();
        List<List<SimulatedServer>> oldGroups =
                cutGroups.stream().map(this::selectServers).toList();
        oldGroups.forEach(first -> oldGroups.stream()
                .filter(second -> !second.equals(first))
                .forEach(second -> network.healNetwork(first, second)));
        for (int second = 1; second < groups.size(); second++) {
            for (int first = 0; first < second; first++) {
                network.blockPair(groups.get(first), groups.get(second));
                if (!cut.oneWay()) {
                    network.blockPair(groups.get(second), groups.get(first));
                }
            }
        }
        changeTopology(traffic.getTopology().withCut(cut.groups()));
        cutGroups = cut.groups();
    }

    private void applyFault(Step.Action action, Set<Integer> indexes) {
        for (SimulatedServer server : selectServers(indexes)) {
            switch (action) {
                case KILL -> server.kill();
                case START -> {
                    server.start();
                    traffic.watchDeliveries(server);
                }
                case PAUSE, RESUME -> server.getProcess().setPaused(action == Step.Action.PAUSE);
                case SNAPSHOT_DISK -> snapshots.put(server.getIndex(), server.takeSnapshot());
                case RESTORE_DISK -> server.restoreDisk(requireNonNull(snapshots.get(server.getIndex())));
                case WIPE_DISK -> server.wipeDisk();
            }
        }
        switch (action) {
            case KILL -> traffic.changeTopology(traffic.getTopology().withKilled(indexes, true));
            case PAUSE -> traffic.changeTopology(traffic.getTopology().withPaused(indexes, true));
            case START -> changeTopology(traffic.getTopology().withKilled(indexes, false));
            case RESUME -> changeTopology(traffic.getTopology().withPaused(indexes, false));
            default -> {}
        }
    }

    /** Restarts the clock of the next await. The first reconnection since the last await starts the byte counts. */
    private void changeTopology(Topology topology) {
        if (boundary == null && topology.hasLinkAbsentFrom(traffic.getTopology())) {
            Collection<Set<Integer>> groups = scenario.links().isEmpty()
                    ? cutGroups
                    : scenario.cluster().sites.values();
            boundary = new SimulatedBoundary(
                    network, groups.stream().map(this::selectServers).toList());
        }
        traffic.changeTopology(topology);
        startClock();
    }

    private void startClock() {
        clockStartMillis = simulation.getNowMillis();
        chainEndsByRoom =
                scenario.population().rooms().stream().map(this::listChainEnds).toList();
    }

    private List<ChainEnd> listChainEnds(Population.Room room) {
        List<ChainEnd> chainEnds = new ArrayList<>();
        for (SimulatedServer server : selectServers(room.servers())) {
            ServerKey key = server.getIdentity().certificate().key();
            if (server.isRunning()) {
                chainEnds.add(new ChainEnd(server.getIndex(), key, getHeadSequence(server, room, key)));
            }
        }
        return chainEnds;
    }

    private int getHeadSequence(SimulatedServer server, Population.Room room, ServerKey key) {
        Room storedRoom = server.findRoom(traffic.getRoomId(room));
        Origin origin = storedRoom == null ? null : storedRoom.getChains().findOrigin(key);
        return origin == null ? 0 : origin.getLatestBranch().getHeadSequence();
    }

    private List<Expectation> listExpectations() {
        List<Expectation> expectations = new ArrayList<>();
        for (Population.Room room : scenario.population().rooms()) {
            for (List<Integer> group : traffic.getTopology().findGroups(room.servers())) {
                List<ChainEnd> chainEnds = chainEndsByRoom.get(room.index()).stream()
                        .filter(chainEnd -> group.contains(chainEnd.server))
                        .toList();
                group.forEach(server -> expectations.add(new Expectation(server, room, new ArrayDeque<>(chainEnds))));
            }
        }
        return expectations;
    }

    private boolean isMet(Expectation expectation) {
        if (!traffic.getTopology().isRunning(expectation.server)) {
            return true;
        }
        SimulatedServer server = simulation.getServer(expectation.server);
        ArrayDeque<ChainEnd> chainEnds = expectation.chainEnds;
        while (!chainEnds.isEmpty()
                && getHeadSequence(server, expectation.room, chainEnds.element().key) >= chainEnds.element().sequence) {
            chainEnds.remove();
        }
        return chainEnds.isEmpty();
    }

    private void awaitConvergence(long timeoutMillis) {
        if (clockStartMillis < 0) {
            startClock();
        }
        ObjectNode await = awaits.addObject();
        List<Expectation> expectations = listExpectations();
        try {
            simulation.runUntil(
                    () -> {
                        interruptTransfer(await);
                        double seconds = (simulation.getNowMillis() - clockStartMillis) / 1000.0;
                        await.put("seconds", seconds);
                        if (expectations.stream()
                                .anyMatch(pending -> !filledClasses.contains(pending.room.className()))) {
                            await.put("small_rooms_seconds", seconds);
                        }
                        expectations.removeIf(this::isMet);
                        return expectations.isEmpty();
                    },
                    timeoutMillis,
                    () -> "server " + expectations.getFirst().server + " lacks events of room "
                            + expectations.getFirst().room.index());
        } finally {
            reportBoundary(await);
        }
        if (!loadRunning) {
            traffic.awaitEqualTips(timeoutMillis);
        }
        traffic.endHealPhase();
        boundary = null;
        clockStartMillis = -1;
    }

    private void interruptTransfer(ObjectNode await) {
        if (options.interruption == Interruption.NONE || boundary == null || await.has("interrupted")) {
            return;
        }
        boundary.findTransfers(interruptBytes).stream().findFirst().ifPresent(transfer -> {
            SimulatedServer server = switch (options.interruption) {
                case KILL_FETCHER, PAUSE_FETCHER -> transfer.fetcher();
                default -> transfer.source();
            };
            Step.Action action = switch (options.interruption) {
                case KILL_FETCHER, KILL_SOURCE -> Step.Action.KILL;
                default -> Step.Action.PAUSE;
            };
            await.put("interrupted", server + " after " + (simulation.getNowMillis() - clockStartMillis) + " ms");
            simulation.writeTrace(() -> action + " " + server);
            applyFault(action, Set.of(server.getIndex()));
        });
    }

    private void reportBoundary(ObjectNode await) {
        GapMeter.Gap gap = traffic.gapMeter.takeGap();
        if (boundary != null) {
            long byteCount = boundary.countBytes();
            await.put("bytes", byteCount)
                    .put("copies", RunReport.roundValue((double) byteCount / gap.getCopyBytes()))
                    .put("over_permitted", RunReport.roundValue(byteCount / gap.getPermittedBytes()))
                    .put("dials", boundary.countDials())
                    .put("handshakes", boundary.countHandshakes())
                    .put(
                            "large_transfers",
                            boundary.findTransfers(interruptBytes).size());
            boundary.getFrameBytesByType().forEach(await.putObject("frame_bytes")::put);
        }
    }

    private void measureIdleTraffic() {
        traffic.setLoad(0);
        simulation.runFor(SETTLE_MILLIS);
        List<SimulatedServer> servers = simulation.getServers();
        long[] bytes = servers.stream().mapToLong(this::countServerBytes).toArray();
        simulation.runFor(IDLE_MILLIS);
        Map<String, IntArrayList> rates = new TreeMap<>();
        for (SimulatedServer server : servers) {
            rates.computeIfAbsent(
                            scenario.cluster().metered.contains(server.getIndex())
                                    ? "idle_metered_bit_s"
                                    : "idle_bit_s",
                            _ -> new IntArrayList())
                    .add((int) ((countServerBytes(server) - bytes[server.getIndex()]) * 8000 / IDLE_MILLIS));
        }
        rates.forEach(this::reportDistribution);
    }

    private IntArrayList countConnections() {
        return IntArrayList.toList(simulation.getServers().stream()
                .mapToInt(server -> !server.isRunning()
                        ? 0
                        : (int) server.getNode().getPeerStatuses().stream()
                                .filter(PeerStatus::connected)
                                .count()));
    }

    private void reportDistribution(String name, IntArrayList values) {
        values.sort(null);
        report.putObject(name)
                .put("median", values.getInt(values.size() / 2))
                .put("max", values.getInt(values.size() - 1));
    }

    /** Returns the bytes that {@code server} has sent, even into a cut, and received. */
    private long countServerBytes(SimulatedServer server) {
        return network.countBytes(List.of(server), simulation.getServers())
                + network.countDroppedBytes(List.of(server), simulation.getServers())
                + network.countBytes(simulation.getServers(), List.of(server));
    }

    private List<SimulatedServer> selectSite(String site) {
        return selectServers(requireNonNull(scenario.cluster().sites.get(site)));
    }

    private List<SimulatedServer> selectServers(Collection<Integer> indexes) {
        return indexes.stream().sorted().map(simulation::getServer).toList();
    }
}
