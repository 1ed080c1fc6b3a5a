package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.server.config.FirstStartFile;
import org.dunmore.weft.server.config.RecoveryKeyFile;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.config.TextFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        showDefaultValues = true,
        description = "Creates a server's configuration, key, certificate request, admin token and recovery key.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class InitCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(
            paramLabel = "NAME",
            description = "The server's permanent name: the part of its user IDs after the colon.")
    String serverName;

    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "Where to create the files.")
    Path directory = Path.of(".");

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            description = "Where other servers reach this one. Omit it behind NAT.")
    List<String> addresses = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "HOST:PORT", description = "The address of another server.")
    List<String> seeds = new ArrayList<>();

    @Option(names = "--federation-listen", paramLabel = "IP:PORT", description = "The listener for other servers.")
    String federationListen = ServerConfig.Federation.DEFAULT_LISTEN;

    @Option(names = "--client-listen", paramLabel = "IP:PORT", description = "The listener for clients.")
    String clientListen = ServerConfig.Client.DEFAULT_LISTEN;

    @Option(names = "--admin-listen", paramLabel = "IP:PORT", description = "The listener for the admin API.")
    String adminListen = ServerConfig.Admin.DEFAULT_LISTEN;

    @Override
    public Integer call() throws IOException {
        Path configFile = directory.resolve(ConfigOption.DEFAULT_FILE_NAME).normalize();
        String configText = renderConfig();
        ServerConfig config = ServerConfig.parse(configFile, configText);
        Path tokenFile = config.admin().tokenFile();
        RecoveryKeyFile recoveryFile = RecoveryKeyFile.fromConfig(config);
        TextFiles.requireAbsent(configFile, tokenFile, recoveryFile.file());
        KeyRequests.createFiles(
                serverName,
                configFile.resolveSibling("server"),
                spec.commandLine().getOut());
        config.admin().createToken();
        TextFiles.createPublic(configFile, configText);
        FirstStartFile.fromKeyFile(config.keyFile()).createFile();
        spec.commandLine().getOut().println("Put the server.crt and root.crt that you get back beside " + configFile);
        recoveryFile.createKey(spec.commandLine().getOut());
        return 0;
    }

    private String renderConfig() throws IOException {
        Map<String, Object> values = Map.of(
                "federation.listen", federationListen,
                "federation.addresses", addresses,
                "federation.seeds", seeds,
                "client.listen", clientListen,
                "admin.listen", adminListen);
        try (InputStream template = InitCommand.class.getResourceAsStream("weft.toml")) {
            // A JSON string or array of strings is also valid TOML.
            return Pattern.compile("\\$\\{([a-z.]+)}")
                    .matcher(new String(template.readAllBytes(), UTF_8))
                    .replaceAll(match ->
                            Matcher.quoteReplacement(Json.MAPPER.writeValueAsString(values.get(match.group(1)))));
        }
    }
}
