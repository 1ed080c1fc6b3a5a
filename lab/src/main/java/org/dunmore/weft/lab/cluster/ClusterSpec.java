package org.dunmore.weft.lab.cluster;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.MultiHostNetwork;
import org.dunmore.weft.lab.network.NamespaceNetwork;
import org.dunmore.weft.lab.network.ProxyNetwork;

/**
 * Describes a cluster. Set the fields, then pass it to {@link Cluster#launchCluster}. In a multi-host run every host uses the
 * same values except {@link #hostIndex}.
 */
public final class ClusterSpec {
    private static final int SEED_SERVER_COUNT = 3;

    public int serverCount;

    /** Determines the keys, the admin tokens and the packet loss, so that hosts agree without exchanging them. */
    public long seed;

    /** The server indexes of each site. A server is in one site at most. */
    public Map<String, Set<Integer>> sites = Map.of();

    /** Whether the servers' configuration names their sites. */
    public boolean labelSites = true;

    public Set<Integer> metered = Set.of();

    /** The servers that publish no address, so that no peer dials them. */
    public Set<Integer> natServers = Set.of();

    /** Must be empty in a multi-host run, where the network between the hosts provides the link conditions. */
    public List<Link> links = List.of();

    /** Whether connections over {@link #links} get the initial window that the installer sets up. */
    public boolean useInstallerWindow = true;

    /** Whether each server's configuration states the rates of its site's fastest link. */
    public boolean stateLinkRates;

    /** The offset of the wall clock, by server index. */
    public Map<Integer, Long> clockSkewSeconds = Map.of();

    /** The {@code --behavior} of each hostile server, by server index. */
    public Map<Integer, String> hostileBehaviors = Map.of();

    /** The servers that can lose power. Each gets a file system of its own. */
    public Set<Integer> powerLossServers = Set.of();

    /** The speed of each server that has a slow disk, by server index. Such a server cannot lose power. */
    public Map<Integer, DiskSpeed> diskSpeeds = Map.of();

    /** Whether each server process is pinned to one core, round robin over the cores of its host. */
    public boolean pinToOneCore;

    /** Further JVM options for each server process, such as a profiler. */
    public List<String> jvmOptions = List.of();

    /** The names or IPv4 addresses of the hosts of a multi-host run; empty for a run in a network namespace. */
    public List<String> hosts = List.of();

    /** This host's index in {@link #hosts}. */
    public int hostIndex;

    /** Whether host 0 runs no servers. */
    public boolean hasDedicatedCoordinator;

    /** Whether cuts use a TCP proxy, which needs no root but hides loss and slow start. Only for the demo. */
    public boolean useProxy;

    /** Throws {@link IllegalArgumentException} unless the fields are consistent. */
    void validateFields() {
        int maxServers = useProxy
                ? ProxyNetwork.MAX_SERVERS
                : hosts.isEmpty()
                        ? NamespaceNetwork.MAX_SERVERS
                        : countServerHosts() * MultiHostNetwork.MAX_SERVERS_PER_HOST;
        requireField(
                serverCount >= 1 && serverCount <= maxServers, "%d servers, expected 1 to %d", serverCount, maxServers);
        requireField(
                hostIndex >= 0 && hostIndex < Math.max(1, hosts.size()),
                "host index %d for hosts %s",
                hostIndex,
                hosts);
        requireField(
                links.isEmpty() || (hosts.isEmpty() && !useProxy),
                "links, which only a single-host run can emulate; leave the link conditions to the network between the hosts");
        Set<Integer> assigned = new HashSet<>();
        sites.forEach((site, indexes) -> indexes.forEach(
                index -> requireField(assigned.add(index), "server %d in site '%s' and in another site", index, site)));
        Set<Set<String>> linkedPairs = new HashSet<>();
        for (Link link : links) {
            Set<String> pair = Set.of(link.firstSite(), link.secondSite());
            requireField(
                    pair.stream().allMatch(site -> sites.containsKey(site) || site.equals(Link.OUTSIDE)),
                    "a link between %s, but only the sites %s",
                    pair,
                    sites.keySet());
            requireField(linkedPairs.add(pair), "two links between %s", pair);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void requireField(boolean condition, String format, Object... values) {
        if (!condition) {
            throw new IllegalArgumentException("cluster has " + format.formatted(values));
        }
    }

    public boolean appliesInitialWindow() {
        return useInstallerWindow && !links.isEmpty();
    }

    /**
     * Returns the servers among which a blocked pair seeks its first relay: the unmetered ones with addresses of the labeled
     * site that has the most. It is empty if no single site has.
     */
    public Set<Integer> findFirstRelays() {
        List<List<Integer>> relaysBySite = sites.values().stream()
                .map(site -> site.stream()
                        .filter(index -> !metered.contains(index) && !natServers.contains(index))
                        .toList())
                .sorted(Comparator.comparingInt(relays -> -relays.size()))
                .toList();
        return labelSites
                        && relaysBySite.size() > 1
                        && relaysBySite.get(0).size() > relaysBySite.get(1).size()
                ? Set.copyOf(relaysBySite.getFirst())
                : Set.of();
    }

    /** Returns the servers that an operator would name as seeds: a few honest, unmetered ones with addresses, far apart. */
    public List<Integer> listSeedServers() {
        List<Integer> candidates = IntStream.range(0, serverCount)
                .filter(index ->
                        !metered.contains(index) && !natServers.contains(index) && !hostileBehaviors.containsKey(index))
                .boxed()
                .toList();
        return IntStream.range(0, SEED_SERVER_COUNT)
                .mapToObj(
                        rank -> candidates.isEmpty() ? 0 : candidates.get(rank * candidates.size() / SEED_SERVER_COUNT))
                .distinct()
                .toList();
    }

    /** Returns the index of the host that runs a server. Hosts run contiguous blocks of nearly equal size. */
    public int getHostIndexOf(int serverIndex) {
        return (hasDedicatedCoordinator ? 1 : 0) + serverIndex * countServerHosts() / serverCount;
    }

    /** Returns the number of hosts that run servers. */
    public int countServerHosts() {
        return Math.max(1, hosts.size()) - (hasDedicatedCoordinator ? 1 : 0);
    }

    /** Returns the indexes of the servers that run on this host, ascending. */
    public List<Integer> listLocalIndexes() {
        return IntStream.range(0, serverCount)
                .filter(index -> getHostIndexOf(index) == hostIndex)
                .boxed()
                .toList();
    }
}
