package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.dunmore.weft.lab.scenario.GeneratedScenario.Feature;
import org.dunmore.weft.lab.simulator.ParallelSeeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

/** Generated networks that miss a promise or a guard. {@code ./weft scenario sweep} runs any number of all sizes. */
@Tag("slow")
@Tag("longest")
class GeneratedNetworkTest {
    private static final int MAX_SERVER_COUNT = 24;

    /** A run takes up to a minute. */
    private static final int SEED_COUNT = Integer.getInteger("weft.thin.seeds", 16);

    /** Runs the first small network with each feature, and stops at the first miss. */
    @Test
    @ExpectedToFail(
            value = "heals exceed their permitted bytes, and live messages wait behind a gap",
            withExceptions = AssertionError.class)
    void smallNetworksHealWithinTheirTargetsAndGuards() {
        for (Feature feature :
                List.of(Feature.KILL, Feature.NO_LABELS, Feature.NAT, Feature.HOSTILE, Feature.CHANGE_IN_HEAL)) {
            SweepResult result = SweepResult.simulateNetwork(findSmallNetwork(feature));

            assertThat(result.listMisses()).as(result.formatLine()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource(ThinNetwork.class)
    void everyHealOnAThinLinkEndsInTime(ThinNetwork network) {
        ParallelSeeds.assertSeedsPass(
                network.firstSeed,
                SEED_COUNT,
                seed -> assertThat(network.runHeal(seed)).isEmpty());
    }

    enum ThinNetwork {
        /** Two of 43 servers flood the others with requests, across a link of 0.52 Mbit/s. */
        REQUEST_FLOODS(20605, 20606),
        /** The cut divides both sites of 104 honest servers, which share a link of 0.65 Mbit/s and request the same gap. */
        COMMON_GAP(20655, 20655);

        private final long generatorSeed;
        private final long firstSeed;

        ThinNetwork(long generatorSeed, long firstSeed) {
            this.generatorSeed = generatorSeed;
            this.firstSeed = firstSeed;
        }

        /** The timeout is far beyond P4's bound of 60 s, so that it tells a stalled heal from a late one. */
        private Optional<String> runHeal(long seed) {
            ObjectNode source = (ObjectNode)
                    new ScenarioGenerator(generatorSeed).getScenario().source();
            ScenarioOptions.listSteps(source, "await_convergence").forEach(step -> step.put("timeout_s", 300));
            int bodiesPerEvent = SweepResult.BODIES_PER_EVENT;
            if (this == COMMON_GAP) {
                // One large room is as late as all 35, and takes half the time to simulate.
                ObjectNode largeRoom = source.withObject("/rooms/0").put("count", 1);
                source.putArray("rooms").add(largeRoom);
                ScenarioOptions.listSteps(source, "fill").forEach(step -> step.put("rate", 20_000));
                bodiesPerEvent *= 2;
            }
            Scenario scenario =
                    ScenarioParser.parseScenario(source.put("seed", seed).toString());
            SimulatedRun run = new SimulatedRun(scenario, new SimulatedRun.Options(1, bodiesPerEvent, 1, false));
            return Optional.ofNullable(run.runScenario().get("failure"))
                    .map(failure -> "scenario seed " + seed + ": " + failure.asString());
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
