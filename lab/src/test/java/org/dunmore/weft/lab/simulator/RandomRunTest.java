package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Tag("slow")
class RandomRunTest {
    @Test
    void keepsPromisesForThreeHundredSeeds() {
        assertThat(new CommandLine(new SimulateCommand()).execute("--seeds", "1-300", "--threads", "2"))
                .isZero();
    }

    @Test
    void keepsPromisesWithEvictions() {
        assertThat(new CommandLine(new SimulateCommand()).execute("--seeds", "1-100", "--evictions", "--threads", "2"))
                .isZero();
    }

    @Test
    void inviteBetweenLocalUsersOutlastsTheLastLocalMember() {
        assertThat(new CommandLine(new SimulateCommand()).execute("--seeds", "985-985", "--evictions"))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {457, 695})
    void directSenderLeavesAnEvictedBacklogToAStream(long seed) {
        assertThat(new RandomRun(seed, true).runSeed().evictedCount()).isPositive();
    }

    @Test
    void seedDeterminesEveryFrame() {
        for (long seed = 1; seed <= 20; seed++) {
            assertThat(recordTrace(seed))
                    .as("seed %d", seed)
                    .hasSizeGreaterThan(100)
                    .isEqualTo(recordTrace(seed));
        }
    }

    private static List<String> recordTrace(long seed) {
        RandomRun run = new RandomRun(seed);
        Simulation simulation = run.getSimulation();
        List<String> trace = new ArrayList<>();
        simulation.setTraceOutput(trace::add);
        simulation.addFrameListener((source, target, frame) ->
                simulation.writeTrace(() -> source + " " + target + " " + Arrays.hashCode(frame)));
        run.runSeed();
        return trace;
    }
}
