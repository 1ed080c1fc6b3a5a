package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class CheckerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"violations": []}                 | 0 | ''
            {"violations": [{"check": "P1"}]}  | 1 | P1
            {"violations": []}                 | 1 | checker
            {"violations": [{"check": "P1"}]}  | 0 | checker
            out of memory                      | 0 | checker
            ''                                 | 0 | checker
            """)
    void passesOnlyOnAnEmptyListAndExitCodeZero(
            String output, int exitCode, String expectedChecks, @TempDir Path directory)
            throws IOException, InterruptedException {
        Path script =
                Files.writeString(directory.resolve("check"), "#!/bin/sh\necho '" + output + "'\nexit " + exitCode);
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        ObjectNode report = MatrixClient.createObject();
        Checker.addFindings(List.of(new Checker(script).checkRun(directory)), report);
        assertThat(String.join(",", report.findValuesAsString("check"))).isEqualTo(expectedChecks);
    }

    @Test
    void reportsTheViolationsAndCountsOfEveryHost() {
        ObjectNode report = MatrixClient.createObject();
        Checker.addFindings(
                List.of(
                        parseObject("{'violations': [], 'counts': {'events': 3000000000}}"),
                        parseObject(
                                "{'violations': [{'check': 'a'}], 'violation_counts': {'a': 4}, 'counts': {'events': 1}}")),
                report);
        assertThat(parseObject(report.toString())).isEqualTo(parseObject("""
                {'violations': [{'check': 'a', 'host': 1}],
                 'checker': {'violation_counts': {'a': 4}, 'counts': {'events': 3000000001}}}"""));
    }

    private static ObjectNode parseObject(String json) {
        return JsonMapper.shared().readValue(json.replace('\'', '"'), ObjectNode.class);
    }
}
