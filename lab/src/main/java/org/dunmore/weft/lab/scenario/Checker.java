package org.dunmore.weft.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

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

    /** Returns the violations in {@code runDirectory}. A checker that fails without listing any is a violation too. */
    List<JsonNode> checkRun(Path runDirectory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(executable.toString(), runDirectory.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitCode = process.waitFor();
        try {
            JsonNode violations = JsonMapper.shared().readTree(output).path("violations");
            if (violations.isArray() && violations.isEmpty() == (exitCode == 0)) {
                return List.copyOf(violations.values());
            }
        } catch (JacksonException _) {
            // Reported below with the output.
        }
        String message = executable + " exited with code " + exitCode + " and printed '" + output.strip() + "'";
        return List.of(MatrixClient.createObject().put("check", "checker").put("message", message));
    }
}
