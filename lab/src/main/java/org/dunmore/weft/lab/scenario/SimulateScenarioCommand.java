package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.dunmore.weft.lab.simulator.Simulation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** {@code ./weft scenario simulate}. */
@Command(
        name = "simulate",
        description = "Runs a scenario in simulated time, and prints its figures as JSON. Exits with 1 on a timeout.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required parameters.
final class SimulateScenarioCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The scenario file.")
    private Path scenarioFile;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the file's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies the sizes of fills and the rates of loads and links (default: 1).")
    private double scale = 1;

    @Option(
            names = "--interrupt",
            paramLabel = "FAULT",
            description = "Stops one end of the first large transfer of a heal. One of ${COMPLETION-CANDIDATES}.")
    private SimulatedRun.Interruption interruption = SimulatedRun.Interruption.NONE;

    @Option(names = "--idle", description = "Measure idle traffic after the last step.")
    private boolean measuresIdle;

    @Option(names = "--frames", description = "Print every step and frame, and the servers' debug log.")
    private boolean printsFrames;

    @Override
    public Integer call() throws IOException {
        if (!(scale >= 0.001 && scale <= 1000)) {
            throw new IllegalArgumentException("--scale is " + scale + ", expected 0.001 to 1000");
        }
        Simulation.setDebugLog(printsFrames);
        Scenario scenario = ScenarioParser.readScenario(scenarioFile);
        if (seed != null) {
            scenario = ScenarioParser.parseScenario(
                    ((ObjectNode) scenario.source()).put("seed", seed).toString());
        }
        SimulatedRun run = new SimulatedRun(scenario, new SimulatedRun.Options(scale, interruption, measuresIdle));
        if (printsFrames) {
            run.getSimulation().setTraceOutput(System.out::println);
            run.getSimulation().traceFrames();
        }
        ObjectNode report = run.runScenario();
        System.out.println(report);
        return report.has("failure") ? 1 : 0;
    }
}
