package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The smallest generated networks. {@code ./weft scenario sweep} runs any number of all sizes. */
class GeneratedNetworkTest {
    private static final int MAX_SERVER_COUNT = 24;

    /** Runs the first small network with {@code feature}. Attacks are slow to simulate, so only one has them, and no fork flood. */
    @ParameterizedTest
    @EnumSource(names = {"NO_LABELS", "NAT", "HOSTILE", "CHANGE_IN_HEAL", "KILL"})
    void healsWithinItsTargetAndGuards(ScenarioGenerator.Feature feature) {
        ScenarioGenerator generator = LongStream.iterate(1, seed -> seed + 1)
                .mapToObj(ScenarioGenerator::new)
                .filter(candidate -> candidate.getFeatures().contains(feature)
                        && candidate.getFeatures().contains(ScenarioGenerator.Feature.HOSTILE)
                                == (feature == ScenarioGenerator.Feature.HOSTILE)
                        && candidate.getScenario().cluster().serverCount <= MAX_SERVER_COUNT)
                .filter(candidate -> candidate.getScenario().cluster().hostileBehaviors.values().stream()
                        .noneMatch(behavior -> behavior.endsWith("fork_flood")))
                .findFirst()
                .orElseThrow();

        SweepResult result = SweepResult.simulateNetwork(generator);

        assertThat(result.listMisses()).as(result.formatLine()).isEmpty();
    }
}
