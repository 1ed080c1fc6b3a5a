package org.dunmore.weft.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The independent program that checks a run record against the promises. */
record Checker(Path executable) {
    /** Fails before a run starts if the checker is absent. */
    static Checker findChecker() throws IOException {
        Path executable = Path.of(Objects.requireNonNullElse(System.getenv("WEFT_ROOT"), "."), "checker", "check");
        if (!Files.isExecutable(executable)) {
            throw new IOException("the checker " + executable + " is not an executable file; run ./weft in a checkout");
        }
        return new Checker(executable);
    }

    /** Adds the findings on {@code runDirectory} to {@code report}. A checker that fails without listing any is a violation too. */
    void checkRun(Path runDirectory, ObjectNode report) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(executable.toString(), runDirectory.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitCode = process.waitFor();
        try {
            JsonNode result = JsonMapper.shared().readTree(output);
            JsonNode violations = result.path("violations");
            if (violations.isArray() && violations.isEmpty() == (exitCode == 0)) {
                report.withArrayProperty("violations").addAll(violations.values());
                report.set("checker", ((ObjectNode) result).without("violations"));
                return;
            }
        } catch (JacksonException _) {
            // Reported below with the output.
        }
        String message = executable + " exited with code " + exitCode + " and printed '" + output.strip() + "'";
        report.withArrayProperty("violations")
                .addObject()
                .put("check", "checker")
                .put("message", message);
    }
}
