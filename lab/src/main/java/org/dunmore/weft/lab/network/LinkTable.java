package org.dunmore.weft.lab.network;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The links in force, by direction and by pair of servers. Direction {@code 2 * i} is link {@code i} from its first site
 * to its second, and direction {@code 2 * i + 1} is the reverse. Immutable.
 */
public final class LinkTable {
    /** The site of the servers that are in none. */
    public static final String NO_SITE = "";

    private final Map<String, Set<Integer>> sites;
    private final List<Link> links;
    private final Set<Integer> natServers;
    private final List<Link> directions;
    private final List<String> siteByServer;
    private final Map<List<String>, List<Integer>> pathCache = new ConcurrentHashMap<>();

    public LinkTable(int serverCount, Map<String, Set<Integer>> sites, List<Link> links, Set<Integer> natServers) {
        this.sites = sites;
        this.links = links;
        this.natServers = natServers;
        directions =
                links.stream().flatMap(link -> Stream.of(link, link.reverse())).toList();
        siteByServer = IntStream.range(0, serverCount)
                .mapToObj(server -> sites.entrySet().stream()
                        .filter(site -> site.getValue().contains(server))
                        .map(Map.Entry::getKey)
                        .findFirst()
                        .orElse(NO_SITE))
                .toList();
    }

    /** Replaces the link that has the sites of {@code replacement}, in either order. */
    public LinkTable withLink(Link replacement) {
        List<Link> newLinks = links.stream()
                .map(link -> Stream.of(replacement, replacement.reverse())
                        .filter(candidate -> candidate.joinsSites(link.firstSite(), link.secondSite()))
                        .findFirst()
                        .orElse(link))
                .toList();
        return new LinkTable(siteByServer.size(), sites, newLinks, natServers);
    }

    public Map<String, Set<Integer>> getSites() {
        return sites;
    }

    /** Returns the site of {@code server}, or {@link #NO_SITE}. */
    public String getSite(int server) {
        return siteByServer.get(server);
    }

    /** Returns each direction as a link from its first site to its second. */
    public List<Link> getDirections() {
        return directions;
    }

    /** Returns the packets of each direction. */
    public List<Flow> listFlows() {
        return directions.stream()
                .map(link -> new Flow(
                        listServers(link.firstSite(), link.secondSite()),
                        listServers(link.secondSite(), link.firstSite())))
                .toList();
    }

    private Set<Integer> listServers(String site, String oppositeSite) {
        return site.equals(Link.OUTSIDE)
                ? IntStream.range(0, siteByServer.size())
                        .filter(server -> !getSite(server).equals(oppositeSite))
                        .boxed()
                        .collect(Collectors.toSet())
                : requireNonNull(sites.get(site));
    }

    /** Returns the directions that a packet from {@code source} to {@code target} crosses, in order. */
    public List<Integer> findPath(int source, int target) {
        return directions.isEmpty() ? List.of() : findPath(getSite(source), getSite(target));
    }

    /** Returns those that exist of the uplink of {@code source}, the link to {@code target}, and its uplink. */
    public List<Integer> findPath(String source, String target) {
        return source.equals(target)
                ? List.of()
                : pathCache.computeIfAbsent(
                        List.of(source, target),
                        _ -> Stream.of(
                                        findDirection(source, Link.OUTSIDE),
                                        findDirection(source, target),
                                        findDirection(Link.OUTSIDE, target))
                                .flatMap(IntStream::boxed)
                                .toList());
    }

    private IntStream findDirection(String source, String target) {
        return IntStream.range(0, directions.size())
                .filter(index -> directions.get(index).joinsSites(source, target));
    }

    public double getRoundTripMillis(int source, int target) {
        return findPath(source, target).stream()
                .map(directions::get)
                .mapToDouble(Link::roundTripMillis)
                .sum();
    }

    /** Returns the rate of a direct connection: infinite without a link, and 0 if both servers are behind NAT. */
    public double getMegabitsPerSecond(int source, int target) {
        if (natServers.contains(source) && natServers.contains(target)) {
            return 0;
        }
        double rate = Double.POSITIVE_INFINITY;
        for (int direction : findPath(source, target)) {
            rate = Math.min(rate, directions.get(direction).megabitsPerSecond());
        }
        return rate;
    }
}
