package org.dunmore.weft.server.cli;

import java.nio.file.Path;
import org.dunmore.weft.server.config.ServerConfig;
import picocli.CommandLine.Option;

/** The {@code --config} option of every command that concerns one server. */
final class ConfigOption {
    static final String DEFAULT_FILE_NAME = "weft.toml";

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The server's configuration. Default: ${DEFAULT-VALUE}")
    Path file = Path.of(DEFAULT_FILE_NAME);

    ServerConfig loadConfig() {
        return ServerConfig.load(file);
    }
}
