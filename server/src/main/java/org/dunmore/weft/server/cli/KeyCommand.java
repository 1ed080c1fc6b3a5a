package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.config.RecoveryKeyFile;
import org.dunmore.weft.server.config.ServerConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "key",
        description = "Replaces this server's key, announces a revoked key, or manages the recovery key.")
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

    @Command(name = "create-recovery", description = "Creates and prints the recovery key of a running server.")
    void createRecoveryKey(
            @Mixin ConfigOption configOption,
            @Option(names = "--replace", description = "Replaces an existing recovery key.") boolean replaces)
            throws IOException {
        ServerConfig config = configOption.loadConfig();
        RecoveryKeyFile file = RecoveryKeyFile.fromConfig(config);
        JsonClient admin = JsonClient.forAdminApi(config);
        if (!admin.get("/status").has("server_log")) {
            throw new ConfigException("the running server is of an earlier release; restart it first");
        }
        if (!replaces && Files.exists(file.file())) {
            throw new ConfigException(
                    file.file() + " exists, so the server has a recovery key; --replace creates another");
        }
        Files.deleteIfExists(file.file());
        file.createKey(spec.commandLine().getOut());
        admin.post("/server_log/reload_recovery_key", Map.of());
    }

    @Command(
            name = "recover",
            description =
                    "Gets the accounts of a lost key back from other servers. Reads the recovery key from standard input.")
    void recoverLogs(
            @Mixin ConfigOption config,
            @Option(
                            names = "--discard",
                            description = "Deletes those accounts for good instead, if the recovery key is lost too.")
                    boolean discards,
            @Option(
                            names = "--keep-passwords",
                            description = "Keeps the passwords and logins although the lost key is revoked.")
                    boolean keepsPasswords)
            throws IOException {
        JsonClient admin = JsonClient.forAdminApi(config.loadConfig());
        PrintWriter out = spec.commandLine().getOut();
        if (discards) {
            JsonNode response = admin.post("/server_log/discard", Map.of("keep_passwords", keepsPasswords));
            out.println("Discarded the accounts of key generations " + response.path("generations"));
            printEndedCredentials(response, out);
            return;
        }
        spec.commandLine().getErr().println("Enter the recovery key from before the loss:");
        String line = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
        // The line may be the one that was printed, with its label.
        String key = Objects.requireNonNullElse(line, "").replaceFirst(".*key:", "");
        JsonNode response =
                admin.post("/server_log/unlock", Map.of("recovery_key", key, "keep_passwords", keepsPasswords));
        out.println("Fetching the accounts of key generation " + response.at("/generations/0")
                + ". \"weft doctor\" shows whether an earlier one needs this command too");
        printEndedCredentials(response, out);
    }

    private static void printEndedCredentials(JsonNode response, PrintWriter out) {
        if (response.path("ended_credentials").asBoolean(false)) {
            out.println("That key is revoked, so all its passwords, logins and registration tokens have ended."
                    + " \"weft user reset-password --all\" prints new passwords");
        }
    }
}
