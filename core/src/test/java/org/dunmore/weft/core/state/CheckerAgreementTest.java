package org.dunmore.weft.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

/** Compares the resolutions with the checker's, which were written from docs/spec/resolution.md and docs/spec/registers.md alone. */
@Tag("slow")
class CheckerAgreementTest {
    private static final int GRAPH_COUNT = 200;

    @Test
    void agreesOnRandomGraphs(@TempDir Path directory) throws IOException, InterruptedException {
        assertAgreement(directory, RandomGraphExport::exportGraph);
    }

    @Test
    void agreesOnModeratedSplitsWithForks(@TempDir Path directory) throws IOException, InterruptedException {
        assertAgreement(directory, RandomGraphExport::exportModeratedGraph);
    }

    @Test
    void agreesOnForksThatRevokeAWitness(@TempDir Path directory) throws IOException, InterruptedException {
        assertAgreement(directory, RandomGraphExport::exportWitnessedSplit);
    }

    @Test
    void agreesOnSplitsThatCancelADeputy(@TempDir Path directory) throws IOException, InterruptedException {
        assertAgreement(directory, RandomGraphExport::exportDeputySplit);
    }

    @ParameterizedTest
    @EnumSource(names = {"WEFT_2", "WEFT_3"})
    void agreesOnRegisters(RoomVersion version, @TempDir Path directory) throws IOException, InterruptedException {
        assertAgreement(directory, seed -> RandomGraphExport.exportRegisterHistory(version, seed));
    }

    private static void assertAgreement(Path directory, IntFunction<ObjectNode> exporter)
            throws IOException, InterruptedException {
        Path graphs = Files.write(
                directory.resolve("graphs.jsonl"),
                IntStream.range(0, GRAPH_COUNT)
                        .mapToObj(seed -> exporter.apply(seed).toString())
                        .toList());
        Process checker = startChecker(graphs);

        assertThat(new String(checker.getInputStream().readAllBytes(), UTF_8))
                .isEqualTo("0 of %d graphs differ\n", GRAPH_COUNT);
        assertThat(checker.waitFor()).isZero();
    }

    private static Process startChecker(Path graphs) {
        try {
            return new ProcessBuilder("node", "../checker/test/compare-graphs.js")
                    .redirectInput(graphs.toFile())
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException e) {
            return abort("skipped: needs Node.js: " + e.getMessage());
        }
    }
}
