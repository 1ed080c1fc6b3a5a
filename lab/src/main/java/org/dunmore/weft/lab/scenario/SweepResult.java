package org.dunmore.weft.lab.scenario;

import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The simulated run of one generated network, judged against the targets and guards. */
record SweepResult(Scenario scenario, Set<GeneratedScenario.Feature> features, JsonNode report, double cpuSeconds) {
    static final int BODIES_PER_EVENT = 32;

    private static final double MAX_DELIVERY_P99_MILLIS = 2000;

    /** What a server of 256 MiB can spare beside its runtime and the rooms' caches. */
    private static final double MAX_PROTOCOL_MIB = 64;

    /** What a run can miss. {@link #P4} covers a late heal, a timeout, a failed set-up and an exception. */
    enum Check {
        P4,
        TARGET,
        FLOW,
        BYTES,
        MEMORY,
        DELIVERY,
        SPLIT_DELIVERY,
        PENALTY
    }

    static SweepResult simulateNetwork(GeneratedScenario generator) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        Scenario scenario = generator.getScenario();
        JsonNode report;
        try {
            report = new SimulatedRun(scenario, new SimulatedRun.Options(1, generator.getBodiesPerEvent(), 1, false))
                    .runScenario();
        } catch (RuntimeException e) {
            report = JsonMapper.shared().createObjectNode().put("failure", e.toString());
        }
        return new SweepResult(
                scenario,
                generator.getFeatures(),
                report,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e9);
    }

    List<Check> listMisses() {
        return Stream.of(Check.values())
                .filter(check -> switch (check) {
                    case P4 -> report.has("failure");
                    case TARGET -> missesTarget("meets_target");
                    case FLOW -> missesTarget("meets_flow_target");
                    case BYTES -> getByteRatio() > 1;
                    case MEMORY -> getProtocolMib() > MAX_PROTOCOL_MIB;
                    case DELIVERY -> getDeliveryP99Millis("heal") > MAX_DELIVERY_P99_MILLIS;
                    case SPLIT_DELIVERY ->
                        report.path("split_delivery")
                                .valueStream()
                                .anyMatch(side -> !side.required("meets_bound").asBoolean());
                    case PENALTY -> !report.path("penalties").isEmpty();
                })
                .toList();
    }

    private boolean missesTarget(String field) {
        return report.has("failure")
                || streamAwaits().anyMatch(await -> !await.required(field).asBoolean());
    }

    /** Returns the highest ratio of an await's time to 10 s + 1.25 times its flow floor. */
    double getFlowRatio() {
        return streamAwaits()
                .mapToDouble(await -> await.path("seconds").asDouble(0)
                        / await.path("flow_target_seconds").asDouble(1))
                .max()
                .orElse(0);
    }

    /** Returns the highest ratio of an await's time to its target. */
    double getTimeRatio() {
        return getTimeRatio(findWorstAwait());
    }

    private static double getTimeRatio(JsonNode await) {
        return await.path("seconds").asDouble(0) / await.path("target_seconds").asDouble(1);
    }

    /** Returns the highest ratio of a link's bytes to those permitted, in any await. */
    double getByteRatio() {
        return streamAwaits()
                .flatMap(await -> await.path("links").valueStream())
                .mapToDouble(link -> link.path("over_permitted").asDouble(0))
                .max()
                .orElse(0);
    }

    double getProtocolMib() {
        return report.path("peak_protocol_mib").asDouble(0);
    }

    double getDeliveryP99Millis(String phase) {
        return report.at("/delivery_latency_ms/" + phase + "/p99").asDouble(0);
    }

    String formatLine() {
        JsonNode await = findWorstAwait();
        return String.format(
                        Locale.ROOT,
                        "seed=%-5d servers=%-3d sites=%d heal_s=%-5.1f target_s=%-5.1f floor_s=%-4.1f flow_floor_s=%-4.1f flow_target_s=%-5.1f bytes=%-5.2f mib=%-5.1f p99_ms=%.0f/%.0f/%.0f cpu_s=%.1f %s %s %s",
                        scenario.cluster().seed,
                        scenario.cluster().serverCount,
                        scenario.cluster().sites.size(),
                        await.path("seconds").asDouble(0),
                        await.path("target_seconds").asDouble(0),
                        await.path("floor_seconds").asDouble(0),
                        await.path("flow_floor_seconds").asDouble(0),
                        await.path("flow_target_seconds").asDouble(0),
                        getByteRatio(),
                        getProtocolMib(),
                        getDeliveryP99Millis("normal"),
                        getDeliveryP99Millis("split"),
                        getDeliveryP99Millis("heal"),
                        cpuSeconds,
                        features,
                        listMisses().isEmpty() ? "ok" : "MISS " + listMisses(),
                        report.path("failure").asString(""))
                .strip();
    }

    private JsonNode findWorstAwait() {
        return streamAwaits()
                .max(Comparator.comparingDouble(await -> getTimeRatio(await)))
                .orElse(JsonMapper.shared().missingNode());
    }

    private Stream<JsonNode> streamAwaits() {
        return report.path("awaits").valueStream();
    }
}
