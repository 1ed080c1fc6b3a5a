package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.node.ObjectNode;

@Tag("slow")
class NarrowbandTest {
    /** Runs {@code narrowband-12} at half its rate, with a smaller gap, and stops at the first late seed. */
    @Test
    @ExpectedToFail(value = "some seeds take about 140 s, for a bound of 130 s", withExceptions = AssertionError.class)
    void healsOverSixteenKilobitsWithinTheSlowLinkBound() throws IOException {
        ObjectNode source = (ObjectNode)
                ScenarioParser.readScenario(Path.of("..", "scenarios", "dissemination", "narrowband-12.json"))
                        .source();
        source.withObject("/links/0").put("mbit_s", 0.016);
        ScenarioOptions.listSteps(source, "fill").forEach(step -> step.put("events", 3000));
        for (int seed = 1; seed <= 32; seed++) {
            Scenario scenario =
                    ScenarioParser.parseScenario(source.put("seed", seed).toString());

            ObjectNode report = new SimulatedRun(scenario, new SimulatedRun.Options(1, 1, 1, false)).runScenario();

            assertThat(report.get("failure")).as("seed %d", seed).isNull();
        }
    }
}
