package org.dunmore.weft.lab.network;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The links in force, by direction and by pair of servers. Direction {@code 2 * i} is link {@code i} from its first site
 * to its second, and direction {@code 2 * i + 1} is the reverse. Immutable.
 */
public final class LinkTable {
    /** The direction between two servers that no link separates. */
    public static final int NO_LINK = -1;

    private final Map<String, Set<Integer>> sites;
    private final List<Link> links;
    private final Set<Integer> natServers;
    private final List<Link> directions;
    private final Map<Integer, Integer> siteIndexByServer = new HashMap<>();

    /** By source and target site. The last index stands for the servers in no site. */
    private final int[][] directionBySites;

    public LinkTable(Map<String, Set<Integer>> sites, List<Link> links, Set<Integer> natServers) {
        this.sites = sites;
        this.links = links;
        this.natServers = natServers;
        directions =
                links.stream().flatMap(link -> Stream.of(link, link.reverse())).toList();
        List<String> siteNames = List.copyOf(sites.keySet());
        sites.forEach(
                (site, servers) -> servers.forEach(server -> siteIndexByServer.put(server, siteNames.indexOf(site))));
        directionBySites = new int[sites.size() + 1][sites.size() + 1];
        for (int[] row : directionBySites) {
            Arrays.fill(row, NO_LINK);
        }
        for (int direction = 0; direction < directions.size(); direction++) {
            Link link = directions.get(direction);
            directionBySites[siteNames.indexOf(link.firstSite())][siteNames.indexOf(link.secondSite())] = direction;
        }
    }

    /** Replaces the link that has the sites of {@code replacement}, in either order. */
    public LinkTable withLink(Link replacement) {
        List<Link> newLinks = links.stream()
                .map(link -> Stream.of(replacement, replacement.reverse())
                        .filter(candidate -> candidate.firstSite().equals(link.firstSite())
                                && candidate.secondSite().equals(link.secondSite()))
                        .findFirst()
                        .orElse(link))
                .toList();
        return new LinkTable(sites, newLinks, natServers);
    }

    public Map<String, Set<Integer>> getSites() {
        return sites;
    }

    /** Returns each direction as a link from its first site to its second. */
    public List<Link> getDirections() {
        return directions;
    }

    /** Returns the packets of each direction. */
    public List<Flow> listFlows() {
        return directions.stream()
                .map(link -> new Flow(
                        requireNonNull(sites.get(link.firstSite())), requireNonNull(sites.get(link.secondSite()))))
                .toList();
    }

    /** Returns the direction that carries the packets from {@code source} to {@code target}, or {@link #NO_LINK}. */
    public int findDirection(int source, int target) {
        return directionBySites[siteIndexByServer.getOrDefault(source, sites.size())][
                siteIndexByServer.getOrDefault(target, sites.size())];
    }

    /** Returns the rate of a direct connection: infinite without a link, and 0 if both servers are behind NAT. */
    public double getMegabitsPerSecond(int source, int target) {
        if (natServers.contains(source) && natServers.contains(target)) {
            return 0;
        }
        int direction = findDirection(source, target);
        return direction == NO_LINK
                ? Double.POSITIVE_INFINITY
                : directions.get(direction).megabitsPerSecond();
    }
}
