package org.dunmore.weft.lab.scenario;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.LinkTable;
import org.dunmore.weft.lab.simulator.SimulatedLink;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;

/** Gives a simulated network the links of a scenario. */
final class SimulatedLinks {
    private static final long SETUP_BITS_PER_SECOND = 1_000_000_000;

    private final Simulation simulation;
    private final double rateScale;

    /** An unchanged direction keeps its queue. */
    private final Map<Link, SimulatedLink> activeDirections = new HashMap<>();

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
