package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.dunmore.weft.lab.simulator.Simulation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code ./weft scenario simulate}. */
@Command(
        name = "simulate",
        description =
                "Runs a scenario in simulated time, and prints its figures as JSON. Exits with 1 on a timeout or a late heal.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required parameters.
final class SimulateScenarioCommand implements Callable<Integer> {
    /** A fault of one end of the first large transfer after a heal. */
    enum Interruption {
        NONE,
        KILL_FETCHER,
        KILL_SOURCE,
        PAUSE_FETCHER,
        PAUSE_SOURCE
    }

    private static final int INTERRUPT_TIMEOUT_SECONDS = 60;

    @Mixin
    private ScenarioOptions scenarioOptions;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies the sizes of fills and the rates of loads and links (default: 1).")
    private double scale = 1;

    @Option(
            names = "--interrupt",
            paramLabel = "FAULT",
            description = "Stops one end of the first large transfer of a heal. One of ${COMPLETION-CANDIDATES}.")
    private Interruption interruption = Interruption.NONE;

    @Option(
            names = "--join-bodies",
            paramLabel = "N",
            description =
                    "Joins N messages of a fill into one event, which saves time and keeps the gap's size (default: 1).")
    private int bodiesPerEvent = 1;

    @Option(
            names = "--fill-run-length",
            paramLabel = "N",
            description = "The most events of a fill that one server writes in a row (default: ${DEFAULT-VALUE}).")
    private int fillRunLength = SimulatedTraffic.FILL_RUN_LENGTH;

    @Option(
            names = "--cpu-cost",
            paramLabel = "FACTOR",
            description = "Multiplies the simulated time that work takes; 0 makes it free (default: 1, one core).")
    private double cpuCostFactor = 1;

    @Option(names = "--idle", description = "Measure idle traffic after the last step.")
    private boolean measuresIdle;

    @Option(names = "--frames", description = "Print every step and frame, and the servers' debug log.")
    private boolean printsFrames;

    @Override
    public Integer call() throws IOException {
        if (!(scale >= 0.001 && scale <= 1000)) {
            throw new IllegalArgumentException("--scale is " + scale + ", expected 0.001 to 1000");
        }
        if (bodiesPerEvent < 1 || bodiesPerEvent > 64) {
            throw new IllegalArgumentException("--join-bodies is " + bodiesPerEvent + ", expected 1 to 64");
        }
        if (fillRunLength < 1) {
            throw new IllegalArgumentException("--fill-run-length is " + fillRunLength + ", expected at least 1");
        }
        if (!(cpuCostFactor >= 0 && cpuCostFactor <= 1000)) {
            throw new IllegalArgumentException("--cpu-cost is " + cpuCostFactor + ", expected 0 to 1000");
        }
        Simulation.setDebugLog(printsFrames);
        Scenario scenario = scenarioOptions.readScenario();
        SimulatedRun run = new SimulatedRun(
                interruption == Interruption.NONE ? scenario : addInterruptStep(scenario),
                new SimulatedRun.Options(scale, bodiesPerEvent, cpuCostFactor, measuresIdle, fillRunLength));
        if (printsFrames) {
            run.getSimulation().setTraceOutput(System.out::println);
            run.getSimulation().traceFrames();
        }
        ObjectNode report = run.runScenario();
        System.out.println(report);
        return report.has("failure") ? 1 : 0;
    }

    private Scenario addInterruptStep(Scenario scenario) {
        int healIndex = scenario.steps().indexOf(new Step.Heal());
        List<ObjectNode> fills = ScenarioOptions.listSteps(scenario.source(), "fill");
        if (healIndex < 0 || fills.isEmpty()) {
            throw new IllegalArgumentException("--interrupt needs a scenario with a 'fill' and a 'heal' step");
        }
        String[] faultAndEnd = interruption.name().toLowerCase(Locale.ROOT).split("_", 2);
        scenario.source()
                .withArrayProperty("steps")
                .insertObject(healIndex + 1)
                .put("do", "interrupt")
                .put("fault", faultAndEnd[0])
                .put("end", faultAndEnd[1])
                .put(
                        "after_bytes",
                        Math.round(fills.getFirst().required("events").asInt()
                                * scale
                                * SimulatedRun.LARGE_TRANSFER_BYTES_PER_MESSAGE))
                .put("timeout_s", INTERRUPT_TIMEOUT_SECONDS);
        return ScenarioParser.parseScenario(scenario.source().toString());
    }
}
