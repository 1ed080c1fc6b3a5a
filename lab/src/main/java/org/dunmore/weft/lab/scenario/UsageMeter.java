package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.dunmore.weft.lab.cluster.ResourceUsage;

/** Measures this host, its honest servers and the runner, from construction until {@link #finishMeasurement}. */
final class UsageMeter {
    private static final int RSS_SAMPLE_INTERVAL_MILLIS = 250;

    /** Lists have one element for each honest server of the host. */
    record Usage(
            List<Double> cpuSeconds,
            List<Double> peakRssMib,
            double hostCpuPercent,
            double hostStealPercent,
            double runnerCpuSeconds) {}

    private record HostTicks(long busy, long steal, long total) {}

    private final RunContext context;
    private final Map<Integer, ResourceUsage> initialUsage;
    private final HostTicks initialTicks = readHostTicks();
    private final double initialRunnerSeconds = readRunnerCpuSeconds();
    private final Map<Integer, Double> peakRssMib = new ConcurrentHashMap<>();
    private volatile boolean isFinished;

    UsageMeter(RunContext context) {
        this.context = context;
        initialUsage = sampleUsage();
    }

    /** Samples resident memory in the background, because the kernel's peak covers a process's whole life. */
    UsageMeter startSampling() {
        Thread.ofPlatform().daemon().name("usage").start(() -> {
            while (!isFinished) {
                sampleUsage();
                context.clock().sleepMillis(RSS_SAMPLE_INTERVAL_MILLIS);
            }
        });
        return this;
    }

    Usage finishMeasurement() {
        isFinished = true;
        Map<Integer, ResourceUsage> usage = sampleUsage();
        HostTicks ticks = readHostTicks();
        double percentPerTick = 100.0 / Math.max(1, ticks.total - initialTicks.total);
        List<Integer> servers = context.accounts().listHonestLocalServers();
        return new Usage(
                servers.stream()
                        .map(server -> requireNonNull(usage.get(server)).cpuSeconds()
                                - requireNonNull(initialUsage.get(server)).cpuSeconds())
                        .toList(),
                servers.stream()
                        .map(server -> peakRssMib.getOrDefault(server, 0.0))
                        .toList(),
                percentPerTick * (ticks.busy - initialTicks.busy),
                percentPerTick * (ticks.steal - initialTicks.steal),
                readRunnerCpuSeconds() - initialRunnerSeconds);
    }

    private Map<Integer, ResourceUsage> sampleUsage() {
        Map<Integer, ResourceUsage> usage = context.cluster().readResourceUsage();
        usage.forEach((server, sample) -> peakRssMib.merge(server, sample.rssMib(), Math::max));
        return usage;
    }

    private static double readRunnerCpuSeconds() {
        return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
                        .getProcessCpuTime()
                / 1e9;
    }

    /** The first line of /proc/stat has user, nice, system, idle, iowait, irq, softirq and steal ticks. */
    private static HostTicks readHostTicks() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
            long[] ticks = Arrays.stream(lines.findFirst().orElseThrow().split(" +"))
                    .skip(1)
                    .limit(8)
                    .mapToLong(Long::parseLong)
                    .toArray();
            long total = Arrays.stream(ticks).sum();
            return new HostTicks(total - ticks[3] - ticks[4], ticks[7], total);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
