package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.dunmore.weft.lab.load.LatencyRecorder;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Collects a run's figures and violations, and merges those of all hosts into the report. */
final class RunReport {
    /** A failure that affects every server is listed for this many. */
    private static final int MAX_LISTED_PROBLEMS = 20;

    record HostTotals(
            UsageMeter.Usage usage, Map<String, Long> sendCounts, int syncClientCount, long clockErrorMicros) {}

    private final RunContext context;
    private final List<AwaitReport> awaits = new ArrayList<>();
    private final List<JsonNode> partialViews = new ArrayList<>();
    private final List<JsonNode> deliveries = new ArrayList<>();
    private final List<JsonNode> idleWaits = new ArrayList<>();
    private final List<JsonNode> violations = new ArrayList<>();
    private final List<Map<LatencyRecorder.Metric, Histogram>> stepLatencies = new ArrayList<>();

    RunReport(RunContext context) {
        this.context = context;
    }

    /** Adds this host's latency samples of the next step. */
    void addStepLatencies(Map<LatencyRecorder.Metric, Histogram> samples) {
        stepLatencies.add(samples);
    }

    void addAwait(AwaitReport await) {
        awaits.add(await);
    }

    void addPartialViews(PartialViewReport views) {
        if (!views.results().isEmpty()) {
            ObjectNode json = views.formatJson();
            partialViews.add(json);
            addViolations("timeout", views.describeTimeouts());
            context.printProgress(
                    "%d clients with a partial view showed the newest messages at most %s s after their servers"
                            .formatted(views.results().size(), json.get("max_seconds_after_server")));
        }
    }

    void addDelivery(JsonNode figures) {
        deliveries.add(figures);
    }

    /** Adds the federation traffic of each honest, running server during a wait without load. */
    void addIdleWait(int stepIndex, boolean isSplit, List<Double> bitsPerSecond, List<Double> meteredBitsPerSecond) {
        ObjectNode json = MatrixClient.createObject().put("step", stepIndex).put("split", isSplit);
        json.set("bit_s", summarizeValues(bitsPerSecond));
        json.set("metered_bit_s", summarizeValues(meteredBitsPerSecond));
        idleWaits.add(json);
    }

    void addViolations(String check, List<String> messages) {
        for (String message : messages.subList(0, Math.min(messages.size(), MAX_LISTED_PROBLEMS))) {
            violations.add(MatrixClient.createObject().put("check", check).put("message", message));
        }
    }

    /** Returns the report without the checker's violations. Every host must call this method. */
    ObjectNode gatherReport(HostTotals localTotals, LatencyRecorder latencies, double setupSeconds) throws IOException {
        List<HostTotals> totals = context.hosts().gatherValues(localTotals, HostTotals.class);
        List<ObjectNode> awaitReports = awaits.stream()
                .map(await -> await.formatJson(context.accounts()))
                .toList();
        ObjectNode json = MatrixClient.createObject()
                .put("scenario", context.scenario().name())
                .put("heal_seconds", findMaximum(awaitReports, "seconds"))
                .put("client_catch_up_seconds", findMaximum(awaitReports, "client_catch_up_seconds"))
                .put("setup_seconds", setupSeconds);
        json.putArray("violations").addAll(violations);
        for (String field : List.of("cut_bytes", "missing_events", "body_bytes_compressed")) {
            json.put(
                    field,
                    awaitReports.stream()
                            .map(await -> await.path(field).asLong(0))
                            .reduce(0L, (earlier, later) -> later > 0 ? later : earlier));
        }
        json.set("confirm_latency_ms", gatherLatencies(latencies, LatencyRecorder.Metric.CONFIRM));
        json.set("delivery_latency_ms", gatherLatencies(latencies, LatencyRecorder.Metric.DELIVERY));
        json.set("step_latency_ms", gatherStepLatencies());
        putUsage(json, totals.stream().map(HostTotals::usage).toList());
        ObjectNode sendCounts = json.putObject("send_counts");
        totals.forEach(host -> new TreeMap<>(host.sendCounts)
                .forEach((name, count) ->
                        sendCounts.put(name, sendCounts.path(name).asLong(0) + count)));
        json.put(
                        "syncing_clients",
                        totals.stream().mapToInt(HostTotals::syncClientCount).sum())
                .put(
                        "syncing_clients_scope",
                        "each syncs all its rooms; client_catch_up_seconds covers one observer on every honest server")
                .put("method", context.cluster().describeMethod())
                .put("congestion_control", context.cluster().readCongestionControl())
                .put("installer_window", context.scenario().cluster().appliesInitialWindow())
                .put("link_rates_stated", context.scenario().cluster().stateLinkRates)
                .put("pinned_to_one_core", context.scenario().cluster().pinToOneCore)
                .put("host_count", totals.size())
                .put("host_0_cores", Runtime.getRuntime().availableProcessors())
                .put(
                        "clock_error_ms",
                        totals.stream()
                                        .mapToLong(HostTotals::clockErrorMicros)
                                        .max()
                                        .orElseThrow()
                                / 1e3);
        json.putArray("idle_waits").addAll(idleWaits);
        json.putArray("partial_views").addAll(partialViews);
        json.putArray("deliveries").addAll(deliveries);
        json.putArray("awaits").addAll(awaitReports);
        return json;
    }

    private static double findMaximum(List<ObjectNode> objects, String field) {
        return objects.stream()
                .mapToDouble(object -> object.required(field).asDouble())
                .max()
                .orElse(0);
    }

    static void putUsage(ObjectNode json, List<UsageMeter.Usage> hosts) {
        List<Double> cpuSeconds =
                hosts.stream().flatMap(host -> host.cpuSeconds().stream()).toList();
        List<Double> peakRssMib =
                hosts.stream().flatMap(host -> host.peakRssMib().stream()).toList();
        json.put("peak_rss_mib", roundValue(Collections.max(peakRssMib)))
                .put(
                        "cpu_seconds",
                        roundValue(
                                cpuSeconds.stream().mapToDouble(value -> value).sum()))
                .put(
                        "host_cpu_percent",
                        roundValue(hosts.stream()
                                .mapToDouble(UsageMeter.Usage::hostCpuPercent)
                                .max()
                                .orElseThrow()))
                .put(
                        "host_steal_percent",
                        roundValue(hosts.stream()
                                .mapToDouble(UsageMeter.Usage::hostStealPercent)
                                .max()
                                .orElseThrow()))
                .put(
                        "runner_cpu_seconds",
                        roundValue(hosts.stream()
                                .mapToDouble(UsageMeter.Usage::runnerCpuSeconds)
                                .sum()));
        json.set("server_cpu_seconds", summarizeValues(cpuSeconds));
        json.set("server_peak_rss_mib", summarizeValues(peakRssMib));
    }

    static double roundValue(double value) {
        return Math.round(value * 100) / 100.0;
    }

    static ObjectNode summarizeValues(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        ObjectNode json = MatrixClient.createObject();
        return sorted.isEmpty()
                ? json
                : json.put("median", roundValue(sorted.get(sorted.size() / 2)))
                        .put("max", roundValue(sorted.getLast()));
    }

    private ObjectNode gatherLatencies(LatencyRecorder latencies, LatencyRecorder.Metric metric) throws IOException {
        ObjectNode json = MatrixClient.createObject();
        for (LatencyRecorder.Phase phase : LatencyRecorder.Phase.values()) {
            json.set(
                    phase.name().toLowerCase(Locale.ROOT),
                    gatherPercentiles(latencies.getHistogram(metric, phase).copy()));
        }
        return json;
    }

    /** Returns the latencies of the steps that have samples, by step index. */
    private ObjectNode gatherStepLatencies() throws IOException {
        ObjectNode json = MatrixClient.createObject();
        for (int step = 0; step < stepLatencies.size(); step++) {
            for (var entry : stepLatencies.get(step).entrySet()) {
                ObjectNode figures = gatherPercentiles(entry.getValue());
                if (figures.required("count").asLong() > 0) {
                    json.withObjectProperty(Integer.toString(step))
                            .set(entry.getKey().name().toLowerCase(Locale.ROOT), figures);
                }
            }
        }
        return json;
    }

    /** Merges the histograms of all hosts. */
    private ObjectNode gatherPercentiles(Histogram local) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(local.getNeededByteBufferCapacity());
        int length = local.encodeIntoCompressedByteBuffer(buffer);
        Histogram total = new Histogram(local.getNumberOfSignificantValueDigits());
        for (byte[] encoded : context.hosts().gatherValues(Arrays.copyOf(buffer.array(), length), byte[].class)) {
            try {
                total.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
            } catch (DataFormatException exception) {
                throw new IOException("a host sent a malformed latency histogram", exception);
            }
        }
        return formatPercentiles(total);
    }

    /** Converts microseconds to milliseconds. Without samples the percentiles are null. */
    static ObjectNode formatPercentiles(Histogram total) {
        ObjectNode figures = MatrixClient.createObject().put("count", total.getTotalCount());
        for (int percentile : new int[] {50, 99, 100}) {
            Double millis =
                    total.getTotalCount() == 0 ? null : roundValue(total.getValueAtPercentile(percentile) / 1e3);
            figures.put(percentile == 100 ? "max" : "p" + percentile, millis);
        }
        return figures;
    }
}
