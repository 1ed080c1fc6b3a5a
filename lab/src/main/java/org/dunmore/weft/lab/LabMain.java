package org.dunmore.weft.lab;

import java.io.IOException;
import java.nio.file.FileSystemException;
import org.dunmore.weft.lab.cluster.ClusterCommand;
import org.dunmore.weft.lab.demo.DemoCommand;
import org.dunmore.weft.lab.scenario.ScenarioCommand;
import org.dunmore.weft.lab.simulator.SimulateCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The subcommands of {@code ./weft} that run many servers. */
@Command(
        name = "weft",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {DemoCommand.class, ScenarioCommand.class, ClusterCommand.class, SimulateCommand.class})
public final class LabMain {
    private LabMain() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LabMain())
                .setExecutionExceptionHandler((exception, _, _) -> {
                    if (!(exception instanceof IOException || exception instanceof IllegalArgumentException)) {
                        throw exception;
                    }
                    System.err.println(
                            "weft: " + (exception instanceof FileSystemException ? exception : exception.getMessage()));
                    return 1;
                })
                .execute(arguments));
    }
}
