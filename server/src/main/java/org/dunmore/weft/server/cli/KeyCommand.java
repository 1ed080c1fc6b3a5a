package org.dunmore.weft.server.cli;

import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import org.dunmore.weft.server.config.PemFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "key", description = "Replaces this server's key, or announces a revoked key.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class KeyCommand {
    @Spec
    CommandSpec spec;

    @Command(name = "request", description = "Creates a replacement key PREFIX.key and its request PREFIX.csr.")
    void requestKey(
            @Parameters(paramLabel = "NAME", description = "The server's name.") String serverName,
            @Option(names = "--output", required = true, paramLabel = "PREFIX") Path prefix) {
        KeyRequests.createFiles(serverName, prefix, spec.commandLine().getOut());
    }

    @Command(name = "announce-revocation", description = "Gives a revocation to a running server, which spreads it.")
    void announceRevocation(
            @Mixin ConfigOption config,
            @Parameters(paramLabel = "FILE", description = "The output of \"weft federation revoke\".") Path file) {
        String encoded = PemFiles.read(
                file, "revocation", FederationCommand.REVOCATION_LABEL, Base64.getEncoder()::encodeToString);
        JsonNode response =
                JsonClient.forAdminApi(config.loadConfig()).post("/revocations", Map.of("revocation", encoded));
        spec.commandLine()
                .getOut()
                .println("Revoked the key " + response.path("key").asString());
    }
}
