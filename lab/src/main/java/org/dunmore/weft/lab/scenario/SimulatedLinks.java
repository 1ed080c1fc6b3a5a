package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.LinkTable;
import org.dunmore.weft.lab.simulator.LinkAccounting;
import org.dunmore.weft.lab.simulator.LinkUsage;
import org.dunmore.weft.lab.simulator.SimulatedLink;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives a simulated network the links of a scenario. */
final class SimulatedLinks {
    private static final long SETUP_BITS_PER_SECOND = 1_000_000_000;

    private final Simulation simulation;
    private final double rateScale;

    /** An unchanged direction keeps its queue. */
    private final Map<Link, SimulatedLink> activeDirections = new HashMap<>();
    /** By index in {@link LinkTable#getDirections}; empty outside a heal. */
    private List<LinkUsage> usages = List.of();

    private long accountingStartMillis;

    SimulatedLinks(Simulation simulation, double rateScale) {
        this.simulation = simulation;
        this.rateScale = rateScale;
    }

    /** Applies the round trips, but neither rates nor loss. */
    void applyDelays(LinkTable links) {
        setPaths(links, link -> SimulatedLink.createLink(SETUP_BITS_PER_SECOND, (int) link.roundTripMillis(), 0));
    }

    void applyLinks(LinkTable links) {
        activeDirections.keySet().retainAll(links.getDirections());
        setPaths(links, direction -> activeDirections.computeIfAbsent(direction, this::createDirection));
        attachUsages(links);
    }

    /** Starts to count the bytes of each direction by cause. */
    void startAccounting(LinkTable links) {
        usages = links.getDirections().stream().map(_ -> new LinkUsage()).toList();
        accountingStartMillis = simulation.getNowMillis();
        attachUsages(links);
        simulation.getNetwork().setAccounting(usages.isEmpty() ? null : new LinkAccounting(simulation, links::getSite));
    }

    /** Ends the accounting, and adds one object for each direction to {@code report}. */
    void finishAccounting(LinkTable links, ArrayNode report) {
        long elapsedMillis = simulation.getNowMillis() - accountingStartMillis;
        for (int index = 0; index < usages.size(); index++) {
            Link direction = links.getDirections().get(index);
            LinkUsage usage = usages.get(index);
            ObjectNode json = report.addObject()
                    .put("from", direction.firstSite())
                    .put("to", direction.secondSite())
                    .put("mean_queue_ms", usage.getMeanQueueMillis())
                    .put("dropped_bytes", usage.getDroppedBytes());
            ObjectNode bytes = json.putObject("bytes");
            usage.getBytesByCause().forEach(bytes::put);
            long capacityBytes = Math.round(direction.megabitsPerSecond() * rateScale * elapsedMillis * 1000 / 8);
            long usedBytes = usage.getBytesByCause().values().stream().reduce(0L, Long::sum);
            bytes.put("idle", Math.max(0, capacityBytes - usedBytes));
            usage.getControlBytesByType().forEach(json.putObject("control_bytes")::put);
        }
        usages = List.of();
        attachUsages(links);
        simulation.getNetwork().setAccounting(null);
    }

    private void attachUsages(LinkTable links) {
        for (int index = 0; index < links.getDirections().size(); index++) {
            requireNonNull(activeDirections.get(links.getDirections().get(index)))
                    .setUsage(usages.isEmpty() ? null : usages.get(index));
        }
    }

    private SimulatedLink createDirection(Link link) {
        return SimulatedLink.createLink(
                Math.round(link.megabitsPerSecond() * 1e6 * rateScale),
                (int) link.roundTripMillis(),
                link.lossPercent() / 100);
    }

    private void setPaths(LinkTable links, Function<Link, SimulatedLink> getDirection) {
        List<SimulatedLink> directions =
                links.getDirections().stream().map(getDirection).toList();
        for (SimulatedServer source : simulation.getServers()) {
            for (SimulatedServer target : simulation.getServers()) {
                List<Integer> path = links.findPath(source.getIndex(), target.getIndex());
                if (!path.isEmpty()) {
                    simulation
                            .getNetwork()
                            .setPath(
                                    source,
                                    target,
                                    path.stream().map(directions::get).toList());
                }
            }
        }
    }
}
