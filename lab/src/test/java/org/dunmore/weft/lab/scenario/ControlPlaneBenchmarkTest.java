package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ControlPlaneBenchmarkTest {
    @Test
    void joinsEveryUserWithoutAPenalty(@TempDir Path directory) throws IOException {
        Path scenarioFile = Files.writeString(directory.resolve("scenario.json"), """
            {"name": "test", "seed": 1, "servers": 8, "users": 24, "sites": {"west": "0-3", "east": "4-7"},
             "links": [{"between": ["west", "east"], "rtt_ms": 100, "mbit_s": 10}],
             "rooms": [{"name": "all", "count": 2, "servers": 8, "users": 20, "weight": 1}],
             "traffic": {"room_zipf": 1, "sender_zipf": 1, "body_bytes": {"median": 55, "p99": 450},
                         "text": "english", "state_change_percent": 0},
             "steps": [{"do": "wait", "seconds": 1}]}
            """);
        StringWriter output = new StringWriter();

        int exitCode = new CommandLine(new ControlPlaneBenchmark())
                .setOut(new PrintWriter(output, true))
                .execute(scenarioFile.toString(), "--start-spread", "1", "--idle", "1");

        List<JsonNode> phases =
                output.toString().lines().map(JsonMapper.shared()::readTree).toList();
        assertThat(exitCode).isZero();
        assertThat(phases)
                .extracting(
                        phase -> phase.get("phase").asString(),
                        phase -> phase.get("joins").asInt())
                .contains(tuple("first_joins", 14), tuple("other_joins", 24));
        assertThat(phases).allMatch(phase -> phase.get("penalties").isEmpty());
    }
}
