package org.dunmore.weft.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.lab.simulator.RetainedSize;
import org.dunmore.weft.lab.simulator.SimulatedNetwork;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import tools.jackson.databind.node.ObjectNode;

/** Measures the memory, connections and idle traffic of simulated servers. */
final class SimulatedUsage {
    private static final long IDLE_MILLIS = 120_000;
    private static final long SAMPLE_INTERVAL_MILLIS = 2000;

    /** Walking a heap is slow, so a sample covers this many of the busiest servers, and one other in turn. */
    private static final int SAMPLED_SERVER_COUNT = 2;

    private final Simulation simulation;

    /** The bytes of the frames from and to each server since the last sample. */
    private final long[] recentFrameBytes;

    private int sampleCount;
    private long peakProtocolBytes;

    SimulatedUsage(Simulation simulation) {
        this.simulation = simulation;
        recentFrameBytes = new long[simulation.getServers().size()];
    }

    /** Samples the memory of honest servers whenever {@code isHealing} holds. */
    void startSampling(BooleanSupplier isHealing) {
        simulation.addFrameListener((source, target, frame) -> {
            recentFrameBytes[source.getIndex()] += frame.length;
            recentFrameBytes[target.getIndex()] += frame.length;
        });
        simulation.repeatAction(SAMPLE_INTERVAL_MILLIS, () -> {
            if (isHealing.getAsBoolean()) {
                sampleMemory();
            }
            Arrays.fill(recentFrameBytes, 0);
        });
    }

    void putFigures(ObjectNode report) {
        sampleMemory();
        report.put("peak_protocol_mib", RunReport.roundValue((double) peakProtocolBytes / (1 << 20)));
        report.set(
                "connections",
                RunReport.summarizeValues(simulation.getServers().stream()
                        .filter(SimulatedServer::isRunning)
                        .map(server -> (double) server.getNode().getPeerStatuses().stream()
                                .filter(PeerStatus::connected)
                                .count())
                        .toList()));
    }

    void measureIdleTraffic(Set<Integer> meteredServers, ObjectNode report) {
        List<SimulatedServer> servers = simulation.getServers();
        long[] bytes = servers.stream().mapToLong(this::countServerBytes).toArray();
        simulation.runFor(IDLE_MILLIS);
        Map<String, List<Double>> rates = new TreeMap<>();
        for (SimulatedServer server : servers) {
            rates.computeIfAbsent(
                            meteredServers.contains(server.getIndex()) ? "idle_metered_bit_s" : "idle_bit_s",
                            _ -> new ArrayList<>())
                    .add((countServerBytes(server) - bytes[server.getIndex()]) * 8000.0 / IDLE_MILLIS);
        }
        rates.forEach((name, values) -> report.set(name, RunReport.summarizeValues(values)));
    }

    private void sampleMemory() {
        List<SimulatedServer> servers = simulation.getServers().stream()
                .filter(server -> server.isRunning() && server.isHonest())
                .toList();
        Stream<SimulatedServer> busiestServers = servers.stream()
                .sorted(Comparator.comparingLong(server -> -recentFrameBytes[server.getIndex()]))
                .limit(SAMPLED_SERVER_COUNT);
        Stream<SimulatedServer> nextServer = servers.stream()
                .skip(sampleCount++ % Math.max(1, servers.size()))
                .limit(1);
        peakProtocolBytes = Stream.concat(busiestServers, nextServer)
                .mapToLong(RetainedSize::measureProtocolBytes)
                .reduce(peakProtocolBytes, Math::max);
    }

    /** Returns the bytes that {@code server} has sent, even into a cut, and received. */
    private long countServerBytes(SimulatedServer server) {
        SimulatedNetwork network = simulation.getNetwork();
        return network.countBytes(List.of(server), simulation.getServers())
                + network.countDroppedBytes(List.of(server), simulation.getServers())
                + network.countBytes(simulation.getServers(), List.of(server));
    }
}
