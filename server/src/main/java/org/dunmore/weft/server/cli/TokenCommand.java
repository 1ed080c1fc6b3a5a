package org.dunmore.weft.server.cli;

import java.util.Map;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.ServerConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "token", description = "Manages the registration tokens of a running server.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class TokenCommand {
    @Spec
    CommandSpec spec;

    @Command(
            name = "create",
            showDefaultValues = true,
            description = "Prints a token with which people register themselves.")
    void createToken(
            @Mixin ConfigOption configOption,
            @Option(names = "--uses", paramLabel = "COUNT", defaultValue = "1") int useCount,
            @Option(names = "--hours", paramLabel = "LIFETIME", defaultValue = "168") int lifetimeHours) {
        ServerConfig config = configOption.loadConfig();
        if (config.client().registration() != ServerConfig.Registration.TOKEN) {
            throw new ConfigException(
                    configOption.file + ": client.registration must be \"token\" for a token to have an effect");
        }
        JsonNode response = JsonClient.forAdminApi(config)
                .post("/registration_tokens", Map.of("use_count", useCount, "lifetime_hours", lifetimeHours));
        spec.commandLine().getOut().println(response.path("token").asString());
    }

    @Command(name = "delete", description = "Invalidates a token.")
    void deleteToken(@Mixin ConfigOption config, @Parameters(paramLabel = "TOKEN") String token) {
        JsonClient.forAdminApi(config.loadConfig()).post("/registration_tokens/delete", Map.of("token", token));
    }
}
