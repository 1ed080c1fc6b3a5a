package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.TextFiles;
import org.dunmore.weft.server.storage.StorageException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The operator's command line. */
@Command(
        name = "weft",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = Main.VersionProvider.class,
        description =
                "Weft, a federated chat server. The launcher adds the commands demo, cluster, scenario, simulate and prepare.",
        subcommands = {
            FederationCommand.class,
            InitCommand.class,
            ServerCommand.class,
            UserCommand.class,
            RoomCommand.class,
            ReportCommand.class,
            TokenCommand.class,
            KeyCommand.class,
            DataCommand.Backup.class,
            RestoreCommand.class,
            DataCommand.Verify.class,
            DataCommand.AcceptWithheldRows.class,
            AcceptDataLossCommand.class,
            BundleCommand.class,
            EraseCommand.class,
            ContainCommand.class,
            RetireCommand.class,
            AuditCommand.class,
            OverviewCommand.class,
            DoctorCommand.class
        })
public final class Main {
    private Main() {}

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Weft " + Release.CURRENT};
        }
    }

    public static void main(String[] arguments) throws Exception {
        // The ahead-of-time cache cannot hold picocli's old class files, so a supervisor's command line bypasses the
        // parser. That saves a third of a start (journal/jvm-options.md).
        if (arguments.length == 3 && arguments[0].equals("server") && arguments[1].equals("--config")) {
            try {
                ServerCommand.runServer(Path.of(arguments[2]));
            } catch (IOException | RuntimeException e) {
                System.err.println(describeFailure(e));
                System.exit(1);
            }
        } else {
            System.exit(createCommandLine().execute(arguments));
        }
    }

    /** Rethrows an exception that is a bug, so that its stack trace is printed. */
    private static String describeFailure(Exception exception) throws Exception {
        return "weft: "
                + switch (exception) {
                    case ConfigException _, StorageException _ -> String.valueOf(exception.getMessage());
                    case FileSystemException failure ->
                        failure.getFile() + (failure.getOtherFile() == null ? "" : " -> " + failure.getOtherFile())
                                + ": " + TextFiles.describeFailure(failure);
                    case IOException failure -> TextFiles.describeFailure(failure);
                    default -> throw exception;
                };
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new Main())
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((exception, command, _) -> {
                    command.getErr().println(describeFailure(exception));
                    return 1;
                });
    }
}
