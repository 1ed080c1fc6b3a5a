package org.dunmore.weft.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.lab.simulator.SeedRange;
import org.dunmore.weft.lab.simulator.Simulation;
import picocli.CommandLine.Option;

/** Simulates generated networks, and prints a line for each and a summary. */
final class Sweep {
    @Option(
            names = "--threads",
            paramLabel = "T",
            description = "Networks that run at once (default: one for each core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    private final Map<NetworkKind, List<SweepResult>> resultsByKind = new EnumMap<>(NetworkKind.class);
    private final List<SweepResult> results = new ArrayList<>();

    /** Returns false if {@code filter} admits no network. */
    boolean simulateNetworks(NetworkKind kind, SeedRange seeds, Predicate<GeneratedScenario> filter) {
        Simulation.setDebugLog(false);
        seeds.runSeeds(threadCount, seed -> {
            GeneratedScenario generator = kind.generateScenario(seed);
            if (filter.test(generator)) {
                addResult(kind.selectKind(seed), SweepResult.simulateNetwork(generator));
            }
        });
        if (!results.isEmpty()) {
            printSummary();
        }
        return !results.isEmpty();
    }

    double getMissShare(SweepResult.Check check) {
        return (double) countMisses(results, check) / results.size();
    }

    private synchronized void addResult(NetworkKind kind, SweepResult result) {
        results.add(result);
        resultsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(result);
        System.out.printf(Locale.ROOT, "%-10s %s%n", kind, result.formatLine());
    }

    private void printSummary() {
        System.out.println();
        for (GeneratedScenario.Feature feature : GeneratedScenario.Feature.values()) {
            printMisses(
                    feature.toString(),
                    results.stream()
                            .filter(result -> result.features().contains(feature))
                            .toList());
        }
        resultsByKind.forEach((kind, group) -> printMisses("kind " + kind, group));
        printMisses("all", results);
        printDistribution("heal / target", SweepResult::getTimeRatio);
        printDistribution("heal / flow", SweepResult::getFlowRatio);
        printDistribution("bytes / permitted", SweepResult::getByteRatio);
        printDistribution("protocol MiB", SweepResult::getProtocolMib);
        printDistribution("heal p99, s", result -> result.getDeliveryP99Millis("heal") / 1000);
        printDistribution("CPU, s", SweepResult::cpuSeconds);
        resultsByKind
                .keySet()
                .forEach(kind -> System.out.println("replay: ./weft scenario generate --kind " + kind
                        + " --seed N >FILE && ./weft scenario simulate FILE --join-bodies "
                        + kind.generateScenario(0).getBodiesPerEvent()));
    }

    private static long countMisses(List<SweepResult> group, SweepResult.Check check) {
        return group.stream()
                .filter(result -> result.listMisses().contains(check))
                .count();
    }

    private static void printMisses(String name, List<SweepResult> group) {
        String counts = Stream.of(SweepResult.Check.values())
                .map(check -> "%s=%-4d".formatted(check, countMisses(group, check)))
                .collect(Collectors.joining(" "));
        System.out.printf(Locale.ROOT, "%-17s networks=%-4d misses: %s%n", name, group.size(), counts.strip());
    }

    private void printDistribution(String name, ToDoubleFunction<SweepResult> getValue) {
        double[] values = results.stream().mapToDouble(getValue).sorted().toArray();
        System.out.printf(
                Locale.ROOT,
                "%-17s mean=%.2f p50=%.2f p90=%.2f max=%.2f%n",
                name,
                Arrays.stream(values).average().orElseThrow(),
                values[values.length / 2],
                values[values.length * 9 / 10],
                values[values.length - 1]);
    }
}
