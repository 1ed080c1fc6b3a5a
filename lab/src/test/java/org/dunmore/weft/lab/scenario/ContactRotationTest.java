package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The step {@code await_delivery}, in the simulator. */
class ContactRotationTest {
    @Test
    void twoGroupsNeedThreeContacts() throws IOException {
        ObjectNode report = runScenario(4);

        assertThat(report.get("failure")).isNull();
        JsonNode counts = report.at("/deliveries/0/incomplete_servers");
        // After its first contact, the first group lacks the events of the second.
        assertThat(counts).hasSize(3);
        assertThat(counts.get(1).asInt()).isBetween(1, 2);
        assertThat(counts.get(2).asInt()).isZero();
    }

    @Test
    void runFailsAfterTheLastContact() throws IOException {
        ObjectNode report = runScenario(2);

        assertThat(report.get("failure").asString())
                .matches("step 3 timed out: [12] servers lack events after 2 contacts");
        assertThat(report.get("awaits")).isEmpty();
    }

    private static ObjectNode runScenario(int maxContactCount) throws IOException {
        Scenario scenario =
                ScenarioParser.parseScenario(Files.readString(Path.of("..", "scenarios", "alternating-camps.json"))
                        .replace("\"max_contacts\": 4", "\"max_contacts\": " + maxContactCount));
        return new SimulatedRun(scenario, new SimulatedRun.Options(1, 1, 1, false)).runScenario();
    }
}
