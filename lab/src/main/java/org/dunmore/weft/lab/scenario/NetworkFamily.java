package org.dunmore.weft.lab.scenario;

import picocli.CommandLine.Option;

/** The option that selects a generator. */
final class NetworkFamily {
    @Option(names = "--camps", description = "A hub with camps behind uplinks, in place of a mesh of sites.")
    private boolean drawsCamps;

    GeneratedScenario generateScenario(long seed) {
        return drawsCamps ? new CampScenarioGenerator(seed) : new ScenarioGenerator(seed);
    }

    String formatOption() {
        return drawsCamps ? " --camps" : "";
    }
}
