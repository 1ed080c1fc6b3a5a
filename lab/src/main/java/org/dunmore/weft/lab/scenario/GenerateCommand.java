package org.dunmore.weft.lab.scenario;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./weft scenario generate}. */
@Command(name = "generate", description = "Prints the scenario file of a generated network.")
final class GenerateCommand implements Runnable {
    @Option(names = "--seed", required = true, paramLabel = "N", description = "Determines the whole scenario.")
    private long seed;

    @Override
    public void run() {
        System.out.println(new ScenarioGenerator(seed).getScenario().source().toPrettyString());
    }
}
