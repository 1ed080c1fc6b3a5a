package org.dunmore.weft.server.cli;

import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "server", description = "Runs a server until it receives SIGTERM or SIGINT.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class ServerCommand implements Runnable {
    @Mixin
    ConfigOption config;

    @Override
    public void run() {
        Server.start(config.loadConfig(), new SystemTime()).runUntilShutdown();
    }
}
