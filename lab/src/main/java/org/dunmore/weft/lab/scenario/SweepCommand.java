package org.dunmore.weft.lab.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.dunmore.weft.lab.simulator.SeedRange;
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

    @Mixin
    private Sweep sweep = new Sweep();

    @Override
    public Integer call() {
        if (!sweep.simulateNetworks(family.getKind(), SeedRange.parseRange(seeds), this::admitsNetwork)) {
            throw new IllegalArgumentException(
                    "--with, --without and --max-servers skip every network of --seeds " + seeds);
        }
        return sweep.getMissShare(SweepResult.Check.P4) > 0 ? 1 : 0;
    }

    private boolean admitsNetwork(GeneratedScenario generator) {
        return generator.getFeatures().containsAll(requiredFeatures)
                && Collections.disjoint(generator.getFeatures(), excludedFeatures)
                && generator.getScenario().cluster().serverCount <= maxServerCount;
    }
}
