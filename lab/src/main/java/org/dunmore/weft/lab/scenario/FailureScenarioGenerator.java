package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawLogUniform;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.lab.cluster.IndexRanges;

/** Draws a heal in which the servers that wrote most of the gap die, and then each end of the largest transfer. */
final class FailureScenarioGenerator extends FieldScenario {
    private static final int LOAD_RATE = 20;
    private static final int WRITER_COUNT = 3;
    private static final double WRITER_SHARE = 0.8;

    FailureScenarioGenerator(long seed) {
        super(seed, "failures", 0.3);
        List<Set<Integer>> sites =
                List.of(addSite("west", random.nextInt(12, 31)), addSite("east", random.nextInt(10, 21)));
        putServerCount();
        double mbit = addSatelliteLink(1, 4, 1);
        addRoomClass("operations", random.nextInt(1, 4), serverCount, serverCount, 0.4);
        addRoomClass("team", 2 * serverCount, 2, 8, 0.6);

        addSplit(sites, LOAD_RATE);
        double messageCount = countGapMessages(mbit * drawLogUniform(random, 12, 25));
        Set<Integer> writers = listServers(0, WRITER_COUNT);
        addFill(writers, WRITER_SHARE * messageCount, Double.MAX_VALUE);
        addFill(sites.getFirst(), (1 - WRITER_SHARE) * messageCount, Double.MAX_VALUE);
        addFill(sites.getLast(), random.nextDouble(0.1, 0.5) * messageCount, Double.MAX_VALUE);
        addLoad(LOAD_RATE, 10);
        addStep("heal");
        addStep("wait").put("seconds", random.nextInt(2, 6));
        addStep("kill").put("servers", IndexRanges.formatIndexes(writers));
        for (String end : List.of("source", "fetcher")) {
            // Two seconds of the link.
            addStep("interrupt")
                    .put("fault", "kill")
                    .put("end", end)
                    .put("after_bytes", Math.round(mbit * 250_000))
                    .put("timeout_s", 6);
        }
        addFeature(Feature.KILL, true);
        addAwait();
        addStep("start").put("servers", "0-" + (serverCount - 1));
        addAwait();
        addFinalAwait();
    }
}
