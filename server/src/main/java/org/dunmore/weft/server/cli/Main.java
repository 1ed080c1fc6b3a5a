package org.dunmore.weft.server.cli;

import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.storage.StorageException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The operator's command line. */
@Command(
        name = "weft",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        version = "Weft 0.1.0",
        subcommands = {ServerCommand.class})
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new Main())
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((exception, command, _) -> {
                    if (!(exception instanceof ConfigException || exception instanceof StorageException)) {
                        throw exception;
                    }
                    command.getErr().println("weft: " + exception.getMessage());
                    return 1;
                });
    }
}
