package org.dunmore.weft.lab.load;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable description of the faults in force: which packets are dropped, and which servers do not run. */
public final class Topology {
    // How many relays a server behind NAT, and one end of a blocked pair, stay connected to.
    private static final int HOME_COUNT = 2;
    private static final int SOUGHT_RELAY_COUNT = 4;

    private final Population population;
    private final List<Drop> cutDrops;
    private final List<Drop> blockDrops;
    private final Set<Integer> killed;
    private final Set<Integer> paused;

    /** For each server, the servers to or from which its packets are dropped. */
    private final BitSet[] unreachable;

    private final BitSet available = new BitSet();

    /** A link is unusable whether it drops one direction or both, so the direction is not kept. */
    private record Drop(Set<Integer> first, Set<Integer> second) {}

    public Topology(Population population) {
        this(population, List.of(), List.of(), Set.of(), Set.of());
    }

    private Topology(
            Population population,
            List<Drop> cutDrops,
            List<Drop> blockDrops,
            Set<Integer> killed,
            Set<Integer> paused) {
        this.population = population;
        this.cutDrops = cutDrops;
        this.blockDrops = blockDrops;
        this.killed = killed;
        this.paused = paused;
        unreachable = new BitSet[population.serverCount()];
        for (int server = 0; server < unreachable.length; server++) {
            unreachable[server] = new BitSet();
            available.set(server, population.isHonest(server) && isRunning(server));
        }
        Stream.concat(cutDrops.stream(), blockDrops.stream()).forEach(drop -> {
            for (int first : drop.first) {
                for (int second : drop.second) {
                    unreachable[first].set(second, first != second);
                    unreachable[second].set(first, first != second);
                }
            }
        });
    }

    public Topology withCut(List<Set<Integer>> groups) {
        List<Drop> drops = new ArrayList<>();
        for (int second = 1; second < groups.size(); second++) {
            for (int first = 0; first < second; first++) {
                drops.add(new Drop(groups.get(first), groups.get(second)));
            }
        }
        return new Topology(population, drops, blockDrops, killed, paused);
    }

    public Topology withBlock(Set<Integer> first, Set<Integer> second) {
        List<Drop> drops = new ArrayList<>(blockDrops);
        drops.add(new Drop(first, second));
        return new Topology(population, cutDrops, drops, killed, paused);
    }

    public Topology withoutDrops() {
        return new Topology(population, List.of(), List.of(), killed, paused);
    }

    public Topology withKilled(Set<Integer> servers, boolean isKilled) {
        Set<Integer> stillPaused = isKilled ? updateSet(paused, servers, false) : paused;
        return new Topology(population, cutDrops, blockDrops, updateSet(killed, servers, isKilled), stillPaused);
    }

    public Topology withPaused(Set<Integer> servers, boolean isPaused) {
        Set<Integer> notKilled = updateSet(servers, killed, false);
        return new Topology(population, cutDrops, blockDrops, killed, updateSet(paused, notKilled, isPaused));
    }

    public boolean hasDrops() {
        return !cutDrops.isEmpty() || !blockDrops.isEmpty();
    }

    public boolean isRunning(int server) {
        return !killed.contains(server) && !paused.contains(server);
    }

    /** Returns whether both servers are honest and running, and packets pass between them in both directions. */
    public boolean isLinked(int first, int second) {
        return available.get(first) && available.get(second) && !unreachable[first].get(second);
    }

    /** Returns whether some pair of servers is linked here and not in {@code earlier}. */
    public boolean hasLinkAbsentFrom(Topology earlier) {
        return available.stream()
                .anyMatch(first -> available.stream()
                        .anyMatch(second -> isLinked(first, second) && !earlier.isLinked(first, second)));
    }

    /** Returns the honest, running servers. */
    List<Integer> listAvailableServers() {
        return available.stream().boxed().toList();
    }

    /** Returns the connected components of the honest, running servers among {@code servers}, each ascending. */
    public List<List<Integer>> findGroups(List<Integer> servers) {
        BitSet remaining = new BitSet();
        servers.forEach(remaining::set);
        remaining.and(available);
        List<List<Integer>> groups = new ArrayList<>();
        while (!remaining.isEmpty()) {
            List<Integer> group = new ArrayList<>(List.of(remaining.nextSetBit(0)));
            remaining.clear(group.getFirst());
            for (int index = 0; index < group.size(); index++) {
                BitSet neighbors = (BitSet) remaining.clone();
                neighbors.andNot(unreachable[group.get(index)]);
                neighbors.stream().forEach(group::add);
                remaining.andNot(neighbors);
            }
            Collections.sort(group);
            groups.add(group);
        }
        return groups;
    }

    /**
     * Returns {@link #findGroups}, with those groups merged that relays connect: each of their servers has an address, and is
     * linked to every other server of {@code relays}.
     */
    public List<List<Integer>> findRelayedGroups(List<Integer> servers, Set<Integer> relays, Set<Integer> natServers) {
        List<List<Integer>> groups = new ArrayList<>();
        List<Integer> relayed = new ArrayList<>();
        for (List<Integer> group : findGroups(servers)) {
            boolean reachesRelays = !relays.isEmpty()
                    && group.stream()
                            .allMatch(server -> !natServers.contains(server)
                                    && relays.stream().allMatch(relay -> isLinked(server, relay)));
            if (!reachesRelays) {
                groups.add(group);
                continue;
            }
            if (relayed.isEmpty()) {
                groups.add(relayed);
            }
            relayed.addAll(group);
        }
        Collections.sort(relayed);
        return groups;
    }

    /**
     * Returns whether relays must join all groups of {@code servers}, whichever server of one group seeks whichever of
     * another, and whichever relays it selects (docs/internals/relays.md).
     */
    public boolean relaysJoinAllGroups(List<Integer> servers, Set<Integer> natServers, Set<Integer> meteredServers) {
        List<List<Integer>> groups = findGroups(servers);
        for (List<Integer> group : groups) {
            List<Integer> targets = groups.stream()
                    .filter(other -> !other.equals(group))
                    .flatMap(List::stream)
                    .toList();
            for (int caller : group) {
                if (!targets.stream().allMatch(target -> findsRelay(caller, target, natServers, meteredServers))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** A server behind NAT selects its homes among the servers that it reaches. For any other target, the caller selects. */
    private boolean findsRelay(int caller, int target, Set<Integer> natServers, Set<Integer> meteredServers) {
        boolean isBehindNat = natServers.contains(target);
        int selector = isBehindNat ? target : caller;
        List<Integer> candidates = IntStream.range(0, unreachable.length)
                .filter(relay -> relay != selector && isRunning(relay) && !unreachable[selector].get(relay))
                .filter(relay -> !natServers.contains(relay) && (isBehindNat || !meteredServers.contains(relay)))
                .boxed()
                .toList();
        long uselessCount = candidates.stream()
                .filter(relay -> !isLinked(relay, isBehindNat ? caller : target))
                .count();
        return uselessCount < Math.min(candidates.size(), isBehindNat ? HOME_COUNT : SOUGHT_RELAY_COUNT);
    }

    private static Set<Integer> updateSet(Set<Integer> original, Set<Integer> servers, boolean isMember) {
        Set<Integer> result = new HashSet<>(original);
        if (isMember) {
            result.addAll(servers);
        } else {
            result.removeAll(servers);
        }
        return result;
    }
}
