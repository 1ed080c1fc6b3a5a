package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.dunmore.weft.lab.load.LatencyRecorder;
import org.dunmore.weft.lab.load.LatencyRecorder.Metric;
import org.dunmore.weft.lab.load.LatencyRecorder.Phase;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.RunClock;
import org.dunmore.weft.lab.load.Topology;
import org.junit.jupiter.api.Test;

class StepLatenciesTest {
    @Test
    void countsEachSampleInOneStep() {
        LatencyRecorder recorder =
                new LatencyRecorder(new RunClock()::getMicros, new Topology(new Population(1, 1, Set.of(), List.of())));
        StepLatencies steps = new StepLatencies(recorder);
        recorder.getHistogram(Metric.DELIVERY, Phase.NORMAL).recordValue(9_000_000);
        assertThat(steps.takeSamples().get(Metric.DELIVERY).getTotalCount()).isEqualTo(1);

        for (Phase phase : List.of(Phase.SPLIT, Phase.SPLIT_FIRST_SECONDS, Phase.HEAL_ACROSS_CUT)) {
            recorder.getHistogram(Metric.DELIVERY, phase).recordValue(500);
        }
        Histogram samples = steps.takeSamples().get(Metric.DELIVERY);
        assertThat(samples.getTotalCount()).isEqualTo(1);
        assertThat(samples.getMaxValue()).isEqualTo(500);
    }
}
