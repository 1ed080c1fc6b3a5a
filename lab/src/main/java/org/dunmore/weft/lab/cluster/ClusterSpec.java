package org.dunmore.weft.lab.cluster;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.network.Link;

/**
 * Describes a cluster. Set the fields, then pass it to {@link Cluster#launch}. In a multi-host run every host uses the
 * same values except {@link #hostIndex}.
 */
public final class ClusterSpec {
    public int serverCount;

    /** Determines the keys, the admin tokens and the packet loss, so that hosts agree without exchanging them. */
    public long seed;

    /** The server indexes of each site. A server is in one site at most. */
    public Map<String, Set<Integer>> sites = Map.of();

    /** Whether the servers' configuration names their sites. */
    public boolean labelSites = true;

    public Set<Integer> metered = Set.of();

    /** Must be empty in a multi-host run, where the network between the hosts provides the link conditions. */
    public List<Link> links = List.of();

    /** The offset of the wall clock, by server index. */
    public Map<Integer, Long> clockSkewSeconds = Map.of();

    /** The {@code --behavior} of each hostile server, by server index. */
    public Map<Integer, String> hostileBehaviors = Map.of();

    /** Whether each server process is pinned to one core, round robin over the cores of its host. */
    public boolean pinToOneCore;

    /** The servers' {@code federation.dissemination}; empty for their default. */
    public String dissemination = "";

    /** Further JVM options for each server process, such as a profiler. */
    public List<String> jvmOptions = List.of();

    /** The names or IPv4 addresses of the hosts of a multi-host run; empty for a run in a network namespace. */
    public List<String> hosts = List.of();

    /** This host's index in {@link #hosts}. */
    public int hostIndex;

    /** Whether cuts use a TCP proxy, which needs no root but hides loss and slow start. Only for the demo. */
    public boolean useProxy;

    /** Returns the index of the host that runs a server. Hosts run contiguous blocks of nearly equal size. */
    public int getHostIndexOf(int serverIndex) {
        return serverIndex * Math.max(1, hosts.size()) / serverCount;
    }

    /** Returns the indexes of the servers that run on this host, ascending. */
    public List<Integer> listLocalIndexes() {
        return IntStream.range(0, serverCount)
                .filter(index -> getHostIndexOf(index) == hostIndex)
                .boxed()
                .toList();
    }
}
