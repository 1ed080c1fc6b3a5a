package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawLogUniform;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.network.Link;
import tools.jackson.databind.node.ArrayNode;

/** Draws 6 to 10 sites in a line, each of which reaches only its neighbors. One link fails, and the gap crosses all of them. */
final class LineScenarioGenerator extends FieldScenario {
    private static final double MAX_LIVE_LINK_SHARE = 0.1;
    private static final int MAX_LOAD_RATE = 30;

    private final List<Set<Integer>> sites = new ArrayList<>();

    /** The link from each site to the next. */
    private final List<Link> hops = new ArrayList<>();

    LineScenarioGenerator(long seed) {
        super(seed, "line", 0.7);
        for (int count = random.nextInt(6, 11); count > 0; count--) {
            sites.add(addSite(getSiteName(sites.size()), random.nextInt(3, 8)));
        }
        putServerCount();
        putLinks();
        addRoomClass("operations", 2, serverCount, serverCount, 0.6);
        addRoomClass("sector", serverCount / 4, serverCount / 2, serverCount, 0.4);
        putSteps();
    }

    private static String getSiteName(int index) {
        return "site-" + index;
    }

    /** Set-up precedes the blocks, so distant sites get a link with the delay and the least rate of the hops between them. */
    private void putLinks() {
        while (hops.size() < sites.size() - 1) {
            hops.add(new Link(
                    getSiteName(hops.size()),
                    getSiteName(hops.size() + 1),
                    random.nextInt(5) == 0 ? random.nextInt(550, 750) : random.nextInt(20, 150),
                    RunReport.roundValue(drawLogUniform(random, 1, 8)),
                    RunReport.roundValue(random.nextDouble(1))));
        }
        for (int first = 0; first < hops.size(); first++) {
            for (int last = first + 1; last < sites.size(); last++) {
                List<Link> path = hops.subList(first, last);
                addLink(new Link(
                        getSiteName(first),
                        getSiteName(last),
                        path.stream().mapToDouble(Link::roundTripMillis).sum(),
                        findMinRate(path),
                        path.getFirst().lossPercent()));
            }
        }
    }

    private void putSteps() {
        List<List<Set<Integer>>> blockedPairs = IntStream.range(0, sites.size() - 2)
                .mapToObj(index -> List.of(sites.get(index), mergeSites(sites.subList(index + 2, sites.size()))))
                .toList();
        ArrayNode pairs = addStep("block").putArray("pairs");
        blockedPairs.forEach(pair -> addGroups(pairs.addArray(), pair));
        double rate = findMinRate(hops);
        double loadRate = Math.min(MAX_LOAD_RATE, MAX_LIVE_LINK_SHARE * countLiveMessages(rate));
        addLoad(loadRate, 40);
        int cutIndex = random.nextInt(1, sites.size());
        List<Set<Integer>> sides =
                List.of(mergeSites(sites.subList(0, cutIndex)), mergeSites(sites.subList(cutIndex, sites.size())));
        addSplit(sides, loadRate);
        double gapSeconds = drawLogUniform(random, 8, 30);
        for (Set<Integer> side : sides) {
            addFill(side, countGapMessages(rate * gapSeconds * random.nextDouble(0.5, 1)), countGapMessages(rate) / 2);
        }
        addLoad(loadRate, 30);
        // A heal would remove the blocks too, so a cut between sites that are blocked anyway replaces the split.
        addCut(blockedPairs.getFirst());
        addAwait();
        addFinalAwait();
    }

    private static double findMinRate(List<Link> links) {
        return links.stream().mapToDouble(Link::megabitsPerSecond).min().orElseThrow();
    }
}
