package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ServerConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "server", description = "Runs a server until it receives SIGTERM or SIGINT.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class ServerCommand implements Callable<Integer> {
    @Mixin
    ConfigOption config;

    @Override
    public Integer call() throws IOException {
        runServer(config.file);
        return 0;
    }

    static void runServer(Path configFile) throws IOException {
        ServerConfig config = ServerConfig.load(configFile);
        FileOwnership.rejectRootUnlessOwner(config.dataDirectory());
        Server server = Server.start(config, new SystemTime());
        // systemd sets the variable for a unit of Type=notify, and "systemctl start" then waits for this notification.
        if (System.getenv("NOTIFY_SOCKET") != null) {
            new ProcessBuilder("systemd-notify", "--ready").inheritIO().start();
        }
        server.runUntilShutdown();
    }
}
