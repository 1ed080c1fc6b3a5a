package org.dunmore.weft.lab.scenario;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./weft scenario generate}. */
@Command(name = "generate", description = "Prints the scenario file of a generated network.")
final class GenerateCommand implements Runnable {
    @Option(names = "--seed", required = true, paramLabel = "N", description = "Determines the whole scenario.")
    private long seed;

    @Mixin
    private NetworkFamily family = new NetworkFamily();

    @Override
    public void run() {
        System.out.println(
                family.getKind().generateScenario(seed).getScenario().source().toPrettyString());
    }
}
