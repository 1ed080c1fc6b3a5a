package org.dunmore.weft.lab.scenario;

import picocli.CommandLine.Command;

/** {@code ./weft scenario}. */
@Command(name = "scenario", description = "Runs scenario files on real servers.", subcommands = RunCommand.class)
public final class ScenarioCommand {}
