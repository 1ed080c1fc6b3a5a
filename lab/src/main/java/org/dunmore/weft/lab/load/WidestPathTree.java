package org.dunmore.weft.lab.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.dunmore.weft.lab.network.LinkTable;
import org.dunmore.weft.lab.network.ServerPair;

/** The tree that gives each member of a room the widest path from any holder of some events, by Prim's algorithm. */
final class WidestPathTree {
    private WidestPathTree() {}

    /** Returns the edges, which join only honest, running {@code members}. Of equal paths, the earliest found wins. */
    static List<ServerPair> listEdges(List<Integer> members, Set<Integer> holders, Topology topology, LinkTable links) {
        ToDoubleFunction<ServerPair> getRate = edge -> topology.isLinked(edge.source(), edge.target())
                ? links.getMegabitsPerSecond(edge.source(), edge.target())
                : 0;
        Comparator<ServerPair> byRate = Comparator.comparingDouble(getRate);
        List<ServerPair> candidates = members.stream()
                .filter(member -> !holders.contains(member))
                .map(member -> holders.stream()
                        .sorted()
                        .map(holder -> new ServerPair(holder, member))
                        .max(byRate)
                        .orElseThrow())
                .collect(Collectors.toCollection(ArrayList::new));
        List<ServerPair> edges = new ArrayList<>();
        while (!candidates.isEmpty()) {
            ServerPair widest = Collections.max(candidates, byRate);
            if (getRate.applyAsDouble(widest) == 0) {
                break;
            }
            edges.add(widest);
            candidates.remove(widest);
            candidates.replaceAll(edge ->
                    Collections.max(List.of(edge, new ServerPair(widest.target(), edge.target())), byRate));
        }
        return edges;
    }
}
