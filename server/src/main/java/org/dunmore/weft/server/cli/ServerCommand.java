package org.dunmore.weft.server.cli;

import java.nio.file.Path;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ServerConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "server", description = "Runs a server until it receives SIGTERM or SIGINT.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class ServerCommand implements Runnable {
    @Mixin
    ConfigOption config;

    @Override
    public void run() {
        runServer(config.file);
    }

    static void runServer(Path configFile) {
        Server.start(ServerConfig.load(configFile), new SystemTime()).runUntilShutdown();
    }
}
