package org.dunmore.weft.server.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Collects metrics, and renders them in the text format of Prometheus. Texts of different metrics can be concatenated. */
final class MetricList {
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    void addMetric(MetricSnapshot snapshot) {
        snapshots.metricSnapshot(snapshot);
    }

    void addGauge(String name, String help, Number value) {
        snapshots.metricSnapshot(GaugeSnapshot.builder()
                .name("weft_" + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }

    void addReleases(Map<String, String> releasesByServer) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("weft_server_release").help("1 for each server whose release is known");
        releasesByServer.forEach((name, release) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(Labels.of("server", name, "release", release))
                .value(1)
                .build()));
        snapshots.metricSnapshot(gauge.build());
    }

    void addOutages(Map<String, Double> secondsByServer) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("weft_server_unreachable_seconds")
                .help("The time since each unreachable server was last in contact");
        secondsByServer.forEach((name, seconds) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(Labels.of("server", name))
                .value(seconds)
                .build()));
        snapshots.metricSnapshot(gauge.build());
    }

    void addCounter(String name, String help, Number value) {
        snapshots.metricSnapshot(CounterSnapshot.builder()
                .name("weft_" + name)
                .help(help)
                .dataPoint(CounterDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }

    byte[] renderText() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(body, snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return body.toByteArray();
    }
}
