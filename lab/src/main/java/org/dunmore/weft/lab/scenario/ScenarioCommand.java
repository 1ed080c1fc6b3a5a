package org.dunmore.weft.lab.scenario;

import picocli.CommandLine.Command;

/** {@code ./weft scenario}. */
@Command(
        name = "scenario",
        description = "Runs scenario files.",
        subcommands = {
            RunCommand.class,
            SimulateScenarioCommand.class,
            ControlPlaneBenchmark.class,
            GenerateCommand.class,
            SweepCommand.class,
            GateCommand.class
        })
public final class ScenarioCommand {}
