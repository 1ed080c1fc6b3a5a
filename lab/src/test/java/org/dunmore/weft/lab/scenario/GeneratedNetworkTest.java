package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.dunmore.weft.lab.scenario.ScenarioGenerator.Feature;
import org.dunmore.weft.lab.simulator.ParallelSeeds;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** Generated networks that miss a promise or a guard. {@code ./weft scenario sweep} runs any number of all sizes. */
class GeneratedNetworkTest {
    private static final int MAX_SERVER_COUNT = 24;

    /** By run index. Two tests share the runs. */
    private static final Map<Long, Optional<String>> THIN_LINK_FAILURES = new ConcurrentHashMap<>();

    /** Runs the first small network with each feature, and stops at the first miss. */
    @Test
    @ExpectedToFail("heals exceed their permitted bytes, and live messages wait behind a gap")
    void smallNetworksHealWithinTheirTargetsAndGuards() {
        for (Feature feature :
                List.of(Feature.KILL, Feature.NO_LABELS, Feature.NAT, Feature.HOSTILE, Feature.CHANGE_IN_HEAL)) {
            SweepResult result = SweepResult.simulateNetwork(findSmallNetwork(feature));

            assertThat(result.listMisses()).as(result.formatLine()).isEmpty();
        }
    }

    /** A single run flips with any change of timing, so this bounds the share of late ones. */
    @Test
    void mostHealsOnThinLinksEndInTime() {
        int runCount = 16;
        ParallelSeeds.assertSeedsPass(0, runCount, GeneratedNetworkTest::findThinLinkFailure);

        assertThat(LongStream.range(0, runCount)
                        .mapToObj(THIN_LINK_FAILURES::get)
                        .flatMap(Optional::stream))
                .hasSizeLessThanOrEqualTo(3);
    }

    /** Stops at the first late run. One that is known to be late goes first, to save minutes. */
    @Test
    @ExpectedToFail("about one heal in 20 takes over 60 s in each network")
    void everyHealOnAThinLinkEndsInTime() {
        int lateRunIndex = 24;
        assertThat(findThinLinkFailure(lateRunIndex)).isEmpty();
        ParallelSeeds.assertSeedsPass(
                0, 128, runIndex -> assertThat(findThinLinkFailure(runIndex)).isEmpty());
    }

    /** The runs alternate between the two networks, with ascending seeds. Each takes about a minute. */
    private static Optional<String> findThinLinkFailure(long runIndex) {
        if (!THIN_LINK_FAILURES.containsKey(runIndex)) {
            THIN_LINK_FAILURES.put(
                    runIndex,
                    runIndex % 2 == 0
                            ? healDespiteRequestFloods(20606 + runIndex / 2)
                            : healCommonGap(20655 + runIndex / 2));
        }
        return requireNonNull(THIN_LINK_FAILURES.get(runIndex));
    }

    /** Two of 43 servers flood the others with requests, across a link of 0.52 Mbit/s. */
    private static Optional<String> healDespiteRequestFloods(long seed) {
        return runHeal(
                (ObjectNode) new ScenarioGenerator(20605).getScenario().source(), seed, SweepResult.BODIES_PER_EVENT);
    }

    /** The cut divides both sites of 104 honest servers, which share a link of 0.65 Mbit/s and request the same gap. */
    private static Optional<String> healCommonGap(long seed) {
        ObjectNode source =
                (ObjectNode) new ScenarioGenerator(20655).getScenario().source();
        // One large room is as late as all 35, and takes half the time to simulate.
        ObjectNode largeRoom = source.withObject("/rooms/0").put("count", 1);
        source.putArray("rooms").add(largeRoom);
        ScenarioOptions.listSteps(source, "fill").forEach(step -> step.put("rate", 20_000));

        return runHeal(source, seed, 2 * SweepResult.BODIES_PER_EVENT);
    }

    /** Returns the run's failure. P4's bound is 60 s in these networks, so a longer timeout would only cost time. */
    private static Optional<String> runHeal(ObjectNode source, long seed, int bodiesPerEvent) {
        ScenarioOptions.listSteps(source, "await_convergence").forEach(step -> step.put("timeout_s", 60));
        Scenario scenario =
                ScenarioParser.parseScenario(source.put("seed", seed).toString());
        SimulatedRun run = new SimulatedRun(scenario, new SimulatedRun.Options(1, bodiesPerEvent, 1, false));
        return Optional.ofNullable(run.runScenario().get("failure"))
                .map(failure -> "scenario seed " + seed + ": " + failure);
    }

    /** Attacks are slow to simulate, so only the network for {@code HOSTILE} has them, and no fork flood. */
    private static ScenarioGenerator findSmallNetwork(Feature feature) {
        return LongStream.iterate(1, seed -> seed + 1)
                .mapToObj(ScenarioGenerator::new)
                .filter(candidate -> candidate.getFeatures().contains(feature)
                        && candidate.getFeatures().contains(Feature.HOSTILE) == (feature == Feature.HOSTILE)
                        && candidate.getScenario().cluster().serverCount <= MAX_SERVER_COUNT)
                .filter(candidate -> candidate.getScenario().cluster().hostileBehaviors.values().stream()
                        .noneMatch(behavior -> behavior.endsWith("fork_flood")))
                .findFirst()
                .orElseThrow();
    }
}
