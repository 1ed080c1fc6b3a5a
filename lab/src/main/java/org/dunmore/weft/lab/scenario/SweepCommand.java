package org.dunmore.weft.lab.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.lab.simulator.SeedRange;
import org.dunmore.weft.lab.simulator.Simulation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./weft scenario sweep}. */
@Command(
        name = "sweep",
        description =
                "Simulates generated networks, and prints a line for each and a summary. Exits with 1 if one breaks P4.")
final class SweepCommand implements Callable<Integer> {
    @Option(names = "--seeds", required = true, paramLabel = "A-B", description = "The seeds of the networks.")
    private String seeds = "";

    @Option(
            names = "--threads",
            paramLabel = "T",
            description = "Networks that run at once (default: one for each core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--with",
            split = ",",
            paramLabel = "FEATURE",
            description = "Skip networks that lack one of these: ${COMPLETION-CANDIDATES}.")
    private List<GeneratedScenario.Feature> requiredFeatures = new ArrayList<>();

    @Option(
            names = "--without",
            split = ",",
            paramLabel = "FEATURE",
            description = "Skip networks that have one of these.")
    private List<GeneratedScenario.Feature> excludedFeatures = new ArrayList<>();

    @Option(names = "--max-servers", paramLabel = "N", description = "Skip larger networks.")
    private int maxServerCount = Integer.MAX_VALUE;

    @Mixin
    private NetworkFamily family = new NetworkFamily();

    private final List<SweepResult> results = new ArrayList<>();

    @Override
    public Integer call() {
        Simulation.setDebugLog(false);
        SeedRange.parseRange(seeds).runSeeds(threadCount, seed -> {
            GeneratedScenario generator = family.generateScenario(seed);
            if (generator.getFeatures().containsAll(requiredFeatures)
                    && Collections.disjoint(generator.getFeatures(), excludedFeatures)
                    && generator.getScenario().cluster().serverCount <= maxServerCount) {
                addResult(SweepResult.simulateNetwork(generator));
            }
        });
        if (results.isEmpty()) {
            throw new IllegalArgumentException(
                    "--with, --without and --max-servers skip every network of --seeds " + seeds);
        }
        printSummary();
        return results.stream().anyMatch(result -> result.listMisses().contains(SweepResult.Check.P4)) ? 1 : 0;
    }

    private synchronized void addResult(SweepResult result) {
        results.add(result);
        System.out.println(result.formatLine());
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
        printMisses("all", results);
        printDistribution("heal / target", SweepResult::getTimeRatio);
        printDistribution("heal / flow", SweepResult::getFlowRatio);
        printDistribution("bytes / permitted", SweepResult::getByteRatio);
        printDistribution("protocol MiB", SweepResult::getProtocolMib);
        printDistribution("heal p99, s", result -> result.getDeliveryP99Millis("heal") / 1000);
        printDistribution("CPU, s", SweepResult::cpuSeconds);
        System.out.println("replay: ./weft scenario generate" + family.formatOption()
                + " --seed N >FILE && ./weft scenario simulate FILE --join-bodies "
                + family.generateScenario(0).getBodiesPerEvent());
    }

    private static void printMisses(String name, List<SweepResult> group) {
        String counts = Stream.of(SweepResult.Check.values())
                .map(check -> "%s=%-4d"
                        .formatted(
                                check,
                                group.stream()
                                        .filter(result -> result.listMisses().contains(check))
                                        .count()))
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
