package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.lab.cluster.IndexRanges;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.network.Link;
import tools.jackson.databind.node.ObjectNode;

/** The servers, sites and links of a generated scenario. The first server of each site is honest and has an address. */
final class GeneratedNetwork {
    private record LinkType(
            int minRoundTripMillis, int maxRoundTripMillis, double minRate, double maxRate, double maxLossPercent) {}

    /** Fiber, microwave, satellite twice, thin satellite, radio, and a slow line with a local round trip. Rates are in Mbit/s. */
    private static final List<LinkType> LINK_TYPES = List.of(
            new LinkType(8, 60, 20, 100, 0.5),
            new LinkType(20, 120, 4, 30, 1),
            new LinkType(550, 750, 4, 20, 0.5),
            new LinkType(550, 750, 2, 10, 0.5),
            new LinkType(600, 900, 0.5, 2, 1),
            new LinkType(30, 150, 0.5, 2, 1),
            new LinkType(8, 18, 1, 4, 0.5));

    private static final double MIN_RATE = 0.5;
    private static final int MAX_HOSTILE_COUNT = 6;

    /** Every server stores a flood's 10,000 forks, which takes minutes to simulate in a larger network. */
    private static final int MAX_FORKED_SERVER_COUNT = 32;

    final int serverCount;
    final Map<String, Set<Integer>> sites = new LinkedHashMap<>();
    final List<Link> links = new ArrayList<>();
    final Set<Integer> natServers = new TreeSet<>();
    final Map<Integer, Behavior> behaviors = new TreeMap<>();
    final boolean hasLabels;

    private final RandomGenerator random;

    GeneratedNetwork(RandomGenerator random) {
        this.random = random;
        serverCount = (int) drawLogUniform(random, 20, 151);
        hasLabels = random.nextDouble() < 0.7;
        drawSites(random.nextInt(2, 9));
        List<String> names = List.copyOf(sites.keySet());
        for (int index = 0; index < names.size(); index++) {
            for (String first : names.subList(0, index)) {
                links.add(drawLink(first, names.get(index)));
            }
        }
        List<Integer> candidates = sites.values().stream()
                .flatMap(site -> site.stream().skip(1))
                .collect(Collectors.toCollection(ArrayList::new));
        double natShare = random.nextDouble() < 0.35 ? random.nextDouble(0.1, 0.7) : 0;
        candidates.stream().filter(_ -> random.nextDouble() < natShare).forEach(natServers::add);
        Collections.shuffle(candidates, random);
        int hostileCount = random.nextDouble() < Math.min(0.5, 16.0 / serverCount)
                ? 1 + random.nextInt(Math.min(MAX_HOSTILE_COUNT, serverCount / 6))
                : 0;
        List<Behavior> choices = Stream.of(Behavior.values())
                .filter(behavior -> serverCount <= MAX_FORKED_SERVER_COUNT || !behavior.floodsForks())
                .toList();
        candidates.subList(0, hostileCount).forEach(server -> behaviors.put(server, drawElement(random, choices)));
    }

    static double drawLogUniform(RandomGenerator random, double min, double max) {
        return min * StrictMath.pow(max / min, random.nextDouble());
    }

    static <T> T drawElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** One link in four is slower in one direction, by a factor of 2 to 8. */
    Link drawLink(String firstSite, String secondSite) {
        LinkType type = drawElement(random, LINK_TYPES);
        double rate = RunReport.roundValue(drawLogUniform(random, type.minRate, type.maxRate));
        double otherRate =
                random.nextInt(4) == 0 ? RunReport.roundValue(Math.max(MIN_RATE, rate / random.nextInt(2, 9))) : rate;
        boolean isForwardFaster = random.nextBoolean();
        return new Link(
                firstSite,
                secondSite,
                random.nextInt(type.minRoundTripMillis, type.maxRoundTripMillis + 1),
                isForwardFaster ? rate : otherRate,
                isForwardFaster ? otherRate : rate,
                RunReport.roundValue(random.nextDouble(type.maxLossPercent)));
    }

    /** Returns the highest rate, in Mbit/s, at which {@code candidates} join all sites that have one of {@code servers}. */
    double findWidestRate(List<Link> candidates, Set<Integer> servers) {
        List<String> remainingSites = sites.keySet().stream()
                .filter(site -> !Collections.disjoint(requireNonNull(sites.get(site)), servers))
                .collect(Collectors.toCollection(ArrayList::new));
        Set<String> reachedSites = new HashSet<>(Set.of(remainingSites.removeLast()));
        double rate = Double.POSITIVE_INFINITY;
        while (!remainingSites.isEmpty()) {
            Link widest = candidates.stream()
                    .flatMap(link -> Stream.of(link, link.reverse()))
                    .filter(link ->
                            reachedSites.contains(link.firstSite()) && remainingSites.contains(link.secondSite()))
                    .max(Comparator.comparingDouble(GeneratedNetwork::getMinRate))
                    .orElseThrow();
            rate = Math.min(rate, getMinRate(widest));
            reachedSites.add(widest.secondSite());
            remainingSites.remove(widest.secondSite());
        }
        return rate;
    }

    static double getMinRate(Link link) {
        return Math.min(link.megabitsPerSecond(), link.reverseMegabitsPerSecond());
    }

    void putFields(ObjectNode scenario) {
        scenario.put("servers", serverCount).put("label_sites", hasLabels);
        sites.forEach(
                (site, servers) -> scenario.withObjectProperty("sites").put(site, IndexRanges.formatIndexes(servers)));
        links.forEach(link -> putLink(scenario.withArrayProperty("links").addObject(), link));
        if (!natServers.isEmpty()) {
            scenario.put("nat", IndexRanges.formatIndexes(natServers));
        }
        behaviors.forEach((server, behavior) -> scenario.withArrayProperty("hostile")
                .addObject()
                .put("server", server)
                .put("behavior", behavior.toString()));
    }

    static void putLink(ObjectNode json, Link link) {
        json.putArray("between").add(link.firstSite()).add(link.secondSite());
        json.put("rtt_ms", link.roundTripMillis())
                .put("mbit_s", link.megabitsPerSecond())
                .put("reverse_mbit_s", link.reverseMegabitsPerSecond())
                .put("loss_percent", link.lossPercent());
    }

    private void drawSites(int siteCount) {
        Set<Integer> endIndexes = new TreeSet<>(Set.of(serverCount));
        while (endIndexes.size() < siteCount) {
            endIndexes.add(random.nextInt(1, serverCount));
        }
        int startIndex = 0;
        for (int endIndex : endIndexes) {
            sites.put(
                    Character.toString('a' + sites.size()),
                    new TreeSet<>(IntStream.range(startIndex, endIndex).boxed().toList()));
            startIndex = endIndex;
        }
    }
}
