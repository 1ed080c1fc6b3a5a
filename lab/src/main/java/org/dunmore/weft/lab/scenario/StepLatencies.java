package org.dunmore.weft.lab.scenario;

import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.dunmore.weft.lab.load.LatencyRecorder;
import org.dunmore.weft.lab.load.LatencyRecorder.Metric;
import org.dunmore.weft.lab.load.LatencyRecorder.Phase;

/** Divides the latency samples of a run by the step in which they completed. */
final class StepLatencies {
    /** The first seconds of a split are also in {@link Phase#SPLIT}, and delay across a cut is heal time. */
    private static final Phase[] COUNTED_PHASES = {Phase.NORMAL, Phase.SPLIT, Phase.HEAL};

    private final LatencyRecorder latencies;
    private final Map<Metric, Histogram> earlierSamples = new EnumMap<>(Metric.class);

    StepLatencies(LatencyRecorder latencies) {
        this.latencies = latencies;
    }

    /** Returns the samples recorded since the last call. */
    Map<Metric, Histogram> takeSamples() {
        Map<Metric, Histogram> samples = new EnumMap<>(Metric.class);
        for (Metric metric : Metric.values()) {
            Histogram total =
                    new Histogram(latencies.getHistogram(metric, Phase.NORMAL).getNumberOfSignificantValueDigits());
            for (Phase phase : COUNTED_PHASES) {
                total.add(latencies.getHistogram(metric, phase).copy());
            }
            Histogram earlier = earlierSamples.put(metric, total.copy());
            if (earlier != null) {
                total.subtract(earlier);
            }
            samples.put(metric, total);
        }
        return samples;
    }
}
