package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The scenario file of a command, and the options that change it before it runs. */
@SuppressWarnings("NullAway.Init") // Picocli sets the required parameters.
final class ScenarioOptions {
    @Parameters(paramLabel = "FILE", description = "The scenario file.")
    private Path scenarioFile;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the file's seed.")
    private @Nullable Long seed;

    @Option(names = "--fill-rate", paramLabel = "RATE", description = "Replaces the rate of each fill.")
    private @Nullable Double fillRate;

    @Option(names = "--max-wait", paramLabel = "SECONDS", description = "Shortens each longer wait.")
    private double maxWaitSeconds = Double.POSITIVE_INFINITY;

    @Option(names = "--max-timeout", paramLabel = "SECONDS", description = "Shortens each longer timeout of an await.")
    private double maxTimeoutSeconds = Double.POSITIVE_INFINITY;

    Scenario readScenario() throws IOException {
        ObjectNode source =
                (ObjectNode) ScenarioParser.readScenario(scenarioFile).source();
        if (seed != null) {
            source.put("seed", seed);
        }
        if (fillRate != null) {
            listSteps(source, "fill").forEach(step -> step.put("rate", fillRate));
        }
        limitField(listSteps(source, "wait"), "seconds", maxWaitSeconds);
        limitField(listSteps(source, "await_convergence"), "timeout_s", maxTimeoutSeconds);
        return ScenarioParser.parseScenario(source.toString());
    }

    static List<ObjectNode> listSteps(JsonNode source, String name) {
        return source.required("steps")
                .valueStream()
                .filter(step -> step.required("do").asString().equals(name))
                .map(ObjectNode.class::cast)
                .toList();
    }

    private static void limitField(List<ObjectNode> steps, String field, double maxValue) {
        steps.stream()
                .filter(step -> step.required(field).asDouble() > maxValue)
                .forEach(step -> step.put(field, maxValue));
    }
}
