package org.dunmore.weft.lab.load;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.lab.load.SiteDemands.Demand;
import org.dunmore.weft.lab.network.LinkTable;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.flow.EdmondsKarpMFImpl;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.DirectedWeightedMultigraph;

/**
 * The time of one copy of a gap over all links, beside live traffic. For each set of sites, what must enter it is
 * divided by the maximum flow into it, less the live traffic that must enter too. The slowest set decides.
 */
public final class FlowFloor {
    private static final int LIVE_BYTES_PER_EVENT = 100;
    private static final double UNLIMITED_BYTES_PER_SECOND = 1e12;

    /** Keeps the floor finite if live traffic alone fills the links. */
    private static final double MAX_LIVE_SHARE = 0.9;

    /** With more sites, only single sites, the holders of the largest demands and their complements are examined. */
    private static final int MAX_EXHAUSTIVE_SITE_COUNT = 10;

    private static final int EXAMINED_DEMAND_COUNT = 64;

    private final Gap gap;
    private final SiteDemands demands;
    private final LinkTable links;
    private final List<String> sites;

    private FlowFloor(Gap gap, LinkTable links) {
        this.gap = gap;
        this.links = links;
        demands = gap.demands();
        sites = demands.contacts().stream().flatMap(List::stream).distinct().toList();
    }

    public static double computeSeconds(Gap gap, LinkTable links) {
        FlowFloor floor = new FlowFloor(gap, links);
        return floor.listSiteSets()
                .mapToDouble(floor::computeEntrySeconds)
                .max()
                .orElse(0);
    }

    private Stream<Set<String>> listSiteSets() {
        if (sites.size() <= MAX_EXHAUSTIVE_SITE_COUNT) {
            return IntStream.range(1, (1 << sites.size()) - 1)
                    .mapToObj(mask -> sites.stream()
                            .filter(site -> (mask >> sites.indexOf(site) & 1) == 1)
                            .collect(Collectors.toSet()));
        }
        Stream<Set<String>> holders = demands.missing().stream()
                .sorted(Comparator.comparingDouble(Demand::bodyBytes).reversed())
                .limit(EXAMINED_DEMAND_COUNT)
                .map(Demand::sourceSites);
        return Stream.concat(sites.stream().map(Set::of), holders)
                .distinct()
                .flatMap(set -> Stream.of(
                        set, sites.stream().filter(site -> !set.contains(site)).collect(Collectors.toSet())));
    }

    private double computeEntrySeconds(Set<String> inside) {
        double gapBytes = sumEnteringBytes(demands.missing(), inside, Gap.COPY_BYTES_PER_EVENT);
        if (gapBytes == 0) {
            return 0;
        }
        double capacity = computeBytesPerSecond(inside);
        double liveRate = sumEnteringBytes(demands.livePerSecond(), inside, LIVE_BYTES_PER_EVENT);
        return gapBytes / (capacity - Math.min(liveRate, MAX_LIVE_SHARE * capacity));
    }

    private double sumEnteringBytes(List<Demand> candidates, Set<String> inside, int bytesPerEvent) {
        return candidates.stream()
                .filter(demand -> Collections.disjoint(demand.sourceSites(), inside)
                        && !Collections.disjoint(demand.targetSites(), inside))
                .mapToDouble(
                        demand -> demand.bodyBytes() * gap.getCompressionRatio() + demand.eventCount() * bytesPerEvent)
                .sum();
    }

    /** Each direction is an edge, and unlimited edges join those that follow each other on a path. */
    private double computeBytesPerSecond(Set<String> inside) {
        Graph<String, DefaultWeightedEdge> graph = new DirectedWeightedMultigraph<>(DefaultWeightedEdge.class);
        for (int direction = 0; direction < links.getDirections().size(); direction++) {
            Graphs.addEdgeWithVertices(
                    graph,
                    "start " + direction,
                    "end " + direction,
                    links.getDirections().get(direction).megabitsPerSecond() * 1e6 / 8);
        }
        for (List<String> contact : demands.contacts()) {
            if (!inside.contains(contact.getFirst()) && inside.contains(contact.getLast())) {
                String vertex = "source";
                for (int direction : links.findPath(contact.getFirst(), contact.getLast())) {
                    Graphs.addEdgeWithVertices(graph, vertex, "start " + direction, UNLIMITED_BYTES_PER_SECOND);
                    vertex = "end " + direction;
                }
                Graphs.addEdgeWithVertices(graph, vertex, "sink", UNLIMITED_BYTES_PER_SECOND);
            }
        }
        return new EdmondsKarpMFImpl<>(graph).getMaximumFlowValue("source", "sink");
    }
}
