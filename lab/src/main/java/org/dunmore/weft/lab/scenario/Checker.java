package org.dunmore.weft.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    /** Returns the findings on this host's record. A checker that fails without listing any is a violation too. */
    ObjectNode checkRun(Path runDirectory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(executable.toString(), runDirectory.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitCode = process.waitFor();
        try {
            JsonNode result = JsonMapper.shared().readTree(output);
            JsonNode violations = result.path("violations");
            if (violations.isArray() && violations.isEmpty() == (exitCode == 0)) {
                return (ObjectNode) result;
            }
        } catch (JacksonException _) {
            // Reported below with the output.
        }
        ObjectNode result = JsonMapper.shared().createObjectNode();
        result.putArray("violations")
                .addObject()
                .put("check", "checker")
                .put("message", executable + " exited with code " + exitCode + " and printed '" + output.strip() + "'");
        return result;
    }

    /** Adds each host's violations to {@code report}, and the sums of their counts. */
    static void addFindings(List<ObjectNode> findingsByHost, ObjectNode report) {
        for (int host = 0; host < findingsByHost.size(); host++) {
            ObjectNode findings = findingsByHost.get(host);
            for (JsonNode violation : findings.required("violations")) {
                report.withArrayProperty("violations").add(((ObjectNode) violation).put("host", host));
            }
            for (String field : List.of("violation_counts", "counts")) {
                ObjectNode sums = report.withObjectProperty("checker").withObjectProperty(field);
                findings.path(field)
                        .forEachEntry(
                                (name, count) -> sums.put(name, sums.path(name).asLong(0) + count.asLong()));
            }
        }
    }
}
