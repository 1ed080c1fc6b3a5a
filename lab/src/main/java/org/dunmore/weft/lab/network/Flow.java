package org.dunmore.weft.lab.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The packets that any server in {@code sources} sends to any server in {@code destinations}. */
public record Flow(Set<Integer> sources, Set<Integer> destinations) {
    /** Returns the flows between groups. With {@code oneWay}, only those from a group to the groups after it. */
    public static List<Flow> listBetween(List<? extends Set<Integer>> groups, boolean oneWay) {
        List<Flow> flows = new ArrayList<>();
        Set<Integer> earlier = new TreeSet<>();
        for (Set<Integer> group : groups) {
            if (group.isEmpty() || !Collections.disjoint(earlier, group)) {
                throw new IllegalArgumentException("group " + group + " is empty or overlaps another group");
            }
            if (!earlier.isEmpty()) {
                Flow forward = new Flow(Set.copyOf(earlier), Set.copyOf(group));
                flows.addAll(oneWay ? List.of(forward) : List.of(forward, forward.reverse()));
            }
            earlier.addAll(group);
        }
        return flows;
    }

    public Flow reverse() {
        return new Flow(destinations, sources);
    }

    boolean contains(int source, int destination) {
        return sources.contains(source) && destinations.contains(destination);
    }
}
