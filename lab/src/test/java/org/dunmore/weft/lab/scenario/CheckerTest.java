package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.dunmore.weft.lab.matrix.MatrixClient;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
        new Checker(script).checkRun(directory, report);
        assertThat(String.join(",", report.findValuesAsString("check"))).isEqualTo(expectedChecks);
    }
}
