package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawElement;
import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawLogUniform;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.lab.cluster.IndexRanges;
import org.dunmore.weft.lab.network.Link;
import tools.jackson.databind.node.ArrayNode;

/** Draws a scenario from a seed: a network, a split with a gap, and a heal. See docs/internals/simulator.md. */
final class ScenarioGenerator extends GeneratedScenario {
    /** About the size of a message in a gap. */
    private static final int GAP_MESSAGE_BYTES = 45;

    /** At the permitted 200 bytes a message, this rate takes a tenth of a link. */
    private static final double LIVE_RATE_PER_MBIT = 62.5;

    /** At this rate a fill takes about half of a link, so each side holds it before the heal. */
    private static final double FILL_RATE_PER_MBIT = 1400;

    private static final int MAX_FILL_RATE = 3000;
    private static final int MAX_FILL_SECONDS = 120;
    private static final int MAX_FILL_MESSAGES = 180_000;

    // These three bound the CPU time of a run.
    private static final int MAX_ATTACKED_FILL_SECONDS = 25;
    private static final int MAX_FILL_DELIVERIES = 8_000_000;
    private static final double MAX_LIVE_DELIVERIES_PER_SECOND = 2000;

    /** At the permitted 5 KB a room, this many straddling rooms take 2 s of a link. */
    private static final double ROOMS_PER_MBIT = 50;

    private static final int TIMEOUT_SECONDS = 90;

    private final GeneratedNetwork network;
    private final List<Link> splitLinks;
    private final List<Link> healLinks;

    /** The lowest rate of any link at any time, in Mbit/s. */
    private final double minRate;

    ScenarioGenerator(long seed) {
        super(seed);
        network = new GeneratedNetwork(random);
        serverCount = network.serverCount;
        drawFeatures();
        splitLinks = features.contains(Feature.CHANGE_IN_SPLIT) ? redrawLinks(network.links) : network.links;
        healLinks = features.contains(Feature.CHANGE_IN_HEAL) ? redrawLinks(splitLinks) : splitLinks;
        minRate = Stream.of(network.links, splitLinks, healLinks)
                .flatMap(List::stream)
                .mapToDouble(GeneratedNetwork::getMinRate)
                .min()
                .orElseThrow();
        source.put("name", "generated-" + seed).put("seed", seed).put("users", 4 * network.serverCount);
        network.putFields(source);
        putRooms();
        putSteps();
    }

    private void drawFeatures() {
        addFeature(Feature.NO_LABELS, !network.hasLabels);
        addFeature(Feature.NAT, !network.natServers.isEmpty());
        addFeature(Feature.HOSTILE, !network.behaviors.isEmpty());
        addFeature(Feature.LOAD, random.nextDouble() < 0.85);
        addFeature(Feature.CUT_ACROSS_SITES, random.nextDouble() < 0.1);
        addFeature(Feature.CHANGE_IN_SPLIT, random.nextDouble() < 0.25);
        addFeature(
                drawElement(random, List.of(Feature.CHANGE_IN_HEAL, Feature.ONE_PAIR, Feature.KILL, Feature.PAUSE)),
                random.nextBoolean());
    }

    /** Changes the route of the widest link, and of a fifth of the others. */
    private List<Link> redrawLinks(List<Link> links) {
        Link widest = Collections.max(links, Comparator.comparingDouble(GeneratedNetwork::getMinRate));
        return links.stream()
                .map(link -> link.equals(widest) || random.nextInt(5) == 0
                        ? network.drawLink(link.firstSite(), link.secondSite())
                        : link)
                .toList();
    }

    private void putRooms() {
        int smallRoomCount = (int) Math.min(
                ROOMS_PER_MBIT * minRate * (network.sites.size() - 1), drawLogUniform(random, 10, 3 * serverCount));
        addRoomClass("operations", random.nextInt(1, 4), serverCount, serverCount, 0.3);
        addRoomClass("sector", 1 + smallRoomCount / 8, 6, 20, 0.4);
        addRoomClass("team", smallRoomCount * 7 / 8, 2, 6, 0.3);
        putTraffic("english", 55, 450);
    }

    private void putSteps() {
        double maxLoadRate = Math.min(
                LIVE_RATE_PER_MBIT * minRate * (network.sites.size() - 1),
                MAX_LIVE_DELIVERIES_PER_SECOND / network.serverCount);
        long loadRate = features.contains(Feature.LOAD) ? Math.round(maxLoadRate * random.nextDouble(0.3, 1)) : 0;
        addStep("load").put("rate", loadRate);
        addStep("wait").put("seconds", 8);
        List<Integer> members = IntStream.range(0, network.serverCount)
                .boxed()
                .filter(server -> !network.behaviors.containsKey(server))
                .toList();
        List<Integer> addressedMembers = members.stream()
                .filter(server -> !network.natServers.contains(server))
                .toList();
        List<Set<Integer>> sides = Stream.generate(this::drawSides)
                .filter(groups -> groups.stream().noneMatch(group -> Collections.disjoint(group, addressedMembers)))
                .findFirst()
                .orElseThrow();
        List<Integer> pair = sides.stream()
                .map(side -> drawElement(
                        random, addressedMembers.stream().filter(side::contains).toList()))
                .toList();
        addCut(sides);
        addStep("wait").put("seconds", 6);
        addStep("load").put("rate", 0);
        addLinkChanges(network.links, splitLinks);
        int messageCount = addFill(sides.getFirst(), members, drawMessageCount(Set.copyOf(members), pair));
        sides.stream()
                .skip(1)
                .forEach(side ->
                        addFill(side, members, (int) (messageCount * Math.min(1, drawLogUniform(random, 0.02, 4)))));
        addStep("wait").put("seconds", Math.round(drawLogUniform(random, 1, 60)));
        addStep("load").put("rate", loadRate);
        addStep("wait").put("seconds", 6);
        addHeal(sides, pair, messageCount);
        addStep("load").put("rate", 0);
        addAwait();
    }

    private List<Set<Integer>> drawSides() {
        boolean hasThreeSides =
                network.sites.size() > 2 && !features.contains(Feature.ONE_PAIR) && random.nextInt(5) == 0;
        List<Set<Integer>> sides = Stream.<Set<Integer>>generate(TreeSet::new)
                .limit(hasThreeSides ? 3 : 2)
                .toList();
        for (Set<Integer> site : network.sites.values()) {
            Set<Integer> side = drawElement(random, sides);
            site.forEach(server ->
                    (features.contains(Feature.CUT_ACROSS_SITES) ? drawElement(random, sides) : side).add(server));
        }
        return sides;
    }

    /** Returns the size of a gap that takes 3 to 20 s over the widest paths, unless that is too costly to simulate. */
    private int drawMessageCount(Set<Integer> members, List<Integer> pair) {
        double rate = Math.min(network.findWidestRate(splitLinks, members), network.findWidestRate(healLinks, members));
        if (features.contains(Feature.ONE_PAIR)) {
            rate = Math.min(rate, network.findWidestRate(splitLinks, Set.copyOf(pair)));
        }
        return (int) Math.min(
                drawLogUniform(random, 3, 20) * rate * 1e6 / 8 / GAP_MESSAGE_BYTES,
                Math.min(MAX_FILL_MESSAGES, MAX_FILL_DELIVERIES / network.serverCount));
    }

    /** Returns how many of {@code messageCount} fit into the longest fill. */
    private int addFill(Set<Integer> side, List<Integer> members, int messageCount) {
        double rate = network.findWidestRate(
                splitLinks, members.stream().filter(side::contains).collect(Collectors.toSet()));
        int fillRate = (int) Math.min(MAX_FILL_RATE, FILL_RATE_PER_MBIT * rate);
        int maxSeconds = features.contains(Feature.HOSTILE) ? MAX_ATTACKED_FILL_SECONDS : MAX_FILL_SECONDS;
        int eventCount = Math.min(messageCount, maxSeconds * fillRate);
        addStep("fill")
                .put("room", "operations")
                .put("servers", IndexRanges.formatIndexes(side))
                .put("events", eventCount)
                .put("rate", fillRate);
        return eventCount;
    }

    private void addHeal(List<Set<Integer>> sides, List<Integer> pair, int messageCount) {
        if (features.contains(Feature.ONE_PAIR)) {
            addOnePairHeal(sides, pair);
        }
        addStep("heal");
        if (features.contains(Feature.CHANGE_IN_HEAL)) {
            addStep("wait").put("seconds", random.nextInt(2, 7));
            addLinkChanges(splitLinks, healLinks);
        }
        boolean kills = features.contains(Feature.KILL);
        if (kills || features.contains(Feature.PAUSE)) {
            addStep("interrupt")
                    .put("fault", kills ? "kill" : "pause")
                    .put("end", random.nextBoolean() ? "source" : "fetcher")
                    .put("after_bytes", messageCount * GAP_MESSAGE_BYTES / 8)
                    .put("timeout_s", 9);
            addAwait();
            addStep(kills ? "start" : "resume").put("servers", "0-" + (network.serverCount - 1));
        }
        addAwait();
    }

    /** Blocks all pairs across the cut but {@code pair}, and replaces the cut by one that does not separate those two. */
    private void addOnePairHeal(List<Set<Integer>> sides, List<Integer> pair) {
        List<List<Set<Integer>>> blocks = Stream.of(sides, sides.reversed())
                .map(groups -> List.of(
                        groups.getFirst().stream()
                                .filter(server -> !pair.contains(server))
                                .collect(Collectors.toSet()),
                        groups.getLast()))
                .filter(groups -> !groups.getFirst().isEmpty())
                .toList();
        ArrayNode pairs = addStep("block").putArray("pairs");
        blocks.forEach(groups -> addGroups(pairs.addArray(), groups));
        addCut(blocks.getFirst());
        addAwait();
    }

    private void addLinkChanges(List<Link> oldLinks, List<Link> newLinks) {
        newLinks.stream()
                .filter(link -> !oldLinks.contains(link))
                .forEach(link -> GeneratedNetwork.putLink(addStep("link"), link));
    }

    private void addAwait() {
        addStep("await_convergence").put("timeout_s", TIMEOUT_SECONDS);
    }

    @Override
    int getBodiesPerEvent() {
        return SweepResult.BODIES_PER_EVENT;
    }
}
