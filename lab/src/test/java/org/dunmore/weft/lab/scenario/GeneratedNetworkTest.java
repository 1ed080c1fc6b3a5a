package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.dunmore.weft.lab.scenario.ScenarioGenerator.Feature;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** Generated networks that miss a promise or a guard. {@code ./weft scenario sweep} runs any number of all sizes. */
class GeneratedNetworkTest {
    private static final int MAX_SERVER_COUNT = 24;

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

    /** Two of 43 servers flood the others with requests, across a link of 0.52 Mbit/s. */
    @Test
    void healsDespiteRequestFloodsOnAThinLink() {
        assertHealsInTime(
                (ObjectNode) new ScenarioGenerator(20605).getScenario().source(),
                20606,
                2,
                SweepResult.BODIES_PER_EVENT);
    }

    /** The cut divides both sites of 104 honest servers, which share a link of 0.65 Mbit/s. */
    @Test
    void healsWhileManyServersRequestTheSameGap() {
        ObjectNode source =
                (ObjectNode) new ScenarioGenerator(20655).getScenario().source();
        // One large room is as late as all 35, and takes half the time to simulate.
        ObjectNode largeRoom = source.withObject("/rooms/0").put("count", 1);
        source.putArray("rooms").add(largeRoom);
        ScenarioOptions.listSteps(source, "fill").forEach(step -> step.put("rate", 20_000));

        assertHealsInTime(source, 20655, 1, 2 * SweepResult.BODIES_PER_EVENT);
    }

    /**
     * Runs one network with {@code seedCount} seeds, or {@code -Dweft.heal.seeds=N}. Each takes about a minute. P4's
     * bound is 60 s in these networks, so a longer timeout would only cost time.
     */
    private static void assertHealsInTime(ObjectNode source, int firstSeed, int seedCount, int bodiesPerEvent) {
        ScenarioOptions.listSteps(source, "await_convergence").forEach(step -> step.put("timeout_s", 60));
        for (int seed = firstSeed; seed < firstSeed + Integer.getInteger("weft.heal.seeds", seedCount); seed++) {
            Scenario scenario =
                    ScenarioParser.parseScenario(source.put("seed", seed).toString());
            SimulatedRun run = new SimulatedRun(scenario, new SimulatedRun.Options(1, bodiesPerEvent, 1, false));

            assertThat(run.runScenario().get("failure")).as("seed %d", seed).isNull();
        }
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
