package org.dunmore.weft.lab.scenario;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.dunmore.weft.lab.cluster.IndexRanges;
import org.dunmore.weft.lab.network.Link;

/** What the generators of the five field networks share. Each joins 16 messages of a fill into one event. */
abstract class FieldScenario extends GeneratedScenario {
    /** Above P4's bound for every floor that these generators draw. */
    private static final int TIMEOUT_SECONDS = 150;

    static final int MAX_FILL_RATE = 3000;

    /** About the bytes of one message in a gap. */
    private final int messageBytes;

    FieldScenario(long seed, String kindName, double encryptedShare) {
        super(seed);
        addFeature(Feature.LOAD, true);
        addFeature(Feature.MEGOLM, random.nextDouble() < encryptedShare);
        messageBytes = features.contains(Feature.MEGOLM) ? 310 : 50;
        source.put("name", "generated-" + kindName + "-" + seed).put("seed", seed);
        putTraffic(features.contains(Feature.MEGOLM) ? "megolm" : "english", 55, 450);
    }

    /** Call it after the last site. */
    void putServerCount() {
        source.put("servers", serverCount).put("users", 4 * serverCount);
    }

    /** Returns the messages of a gap that {@code megabits} carry. */
    double countGapMessages(double megabits) {
        return megabits * 1e6 / 8 / messageBytes;
    }

    /** Returns the live messages that {@code megabits} carry at their floor. */
    double countLiveMessages(double megabits) {
        return megabits * 1e6 / 8 / (messageBytes + 100);
    }

    void addLink(Link link) {
        GeneratedNetwork.putLink(source.withArrayProperty("links").addObject(), link);
    }

    /** Joins the sites {@code west} and {@code east}, and returns the link's rate in Mbit/s. */
    double addSatelliteLink(double minMbit, double maxMbit, double maxLossPercent) {
        double mbit = RunReport.roundValue(GeneratedNetwork.drawLogUniform(random, minMbit, maxMbit));
        addLink(new Link(
                "west",
                "east",
                random.nextInt(550, 750),
                mbit,
                RunReport.roundValue(random.nextDouble(maxLossPercent))));
        return mbit;
    }

    void addUplink(String site, double downMbit, double upMbit) {
        source.withArrayProperty("uplinks")
                .addObject()
                .put("site", site)
                .put("rtt_ms", random.nextInt(550, 800))
                .put("down_mbit_s", RunReport.roundValue(downMbit))
                .put("up_mbit_s", RunReport.roundValue(upMbit))
                .put("loss_percent", RunReport.roundValue(random.nextDouble(1)));
    }

    void addLoad(double rate, int seconds) {
        addStep("load").put("rate", Math.ceil(rate));
        addStep("wait").put("seconds", seconds);
    }

    /** Runs the load before and after a cut into {@code sides}, and then stops it for the fills. */
    void addSplit(List<Set<Integer>> sides, double loadRate) {
        addLoad(loadRate, 8);
        addCut(sides);
        addStep("wait").put("seconds", 6);
        addStep("load").put("rate", 0);
    }

    /** Fills the rooms of the class {@code operations}, which span all servers. */
    void addFill(Set<Integer> servers, double messageCount, double maxRate) {
        addStep("fill")
                .put("room", "operations")
                .put("servers", IndexRanges.formatIndexes(servers))
                .put("events", (int) Math.ceil(messageCount))
                .put("rate", Math.ceil(Math.min(MAX_FILL_RATE, maxRate)));
    }

    void addAwait() {
        addStep("await_convergence").put("timeout_s", TIMEOUT_SECONDS);
    }

    /** Stops the load, and awaits equal tips. */
    void addFinalAwait() {
        addStep("load").put("rate", 0);
        addAwait();
    }

    static Set<Integer> mergeSites(List<Set<Integer>> sites) {
        return new TreeSet<>(sites.stream().flatMap(Set::stream).toList());
    }

    @Override
    int getBodiesPerEvent() {
        return 16;
    }
}
