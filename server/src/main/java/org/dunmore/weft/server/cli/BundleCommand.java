package org.dunmore.weft.server.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.DurableFiles;
import org.dunmore.weft.server.config.PartialOutput;
import org.dunmore.weft.server.config.PemFiles;
import org.dunmore.weft.server.http.HttpLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "bundle", description = "Moves history between running servers in a file, when they have no link.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class BundleCommand {
    private static final long PROGRESS_INTERVAL_NANOS = 1_000_000_000;

    @Spec
    CommandSpec spec;

    @Command(name = "export", description = "Writes what SERVER lacks to a new FILE that only SERVER can read.")
    void exportBundle(
            @Mixin ConfigOption config,
            @Parameters(paramLabel = "SERVER", description = "The name of the server that will import the bundle.")
                    String serverName,
            @Parameters(paramLabel = "FILE") Path file,
            @Option(
                            names = "--all",
                            description = "Includes what SERVER was last known to hold, as after a loss of its disk.")
                    boolean wholeHistory,
            @Option(
                            names = "--certificate",
                            paramLabel = "CRT",
                            description =
                                    "The certificate of SERVER, if this server has never heard of it or of its new key.")
                    @Nullable
                    Path certificateFile)
            throws IOException {
        if (Files.exists(file)) {
            throw new ConfigException(file + " already exists; name a new file");
        }
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        if (!Files.isDirectory(directory)) {
            throw new ConfigException(directory + " is not a directory");
        }
        Map<String, Object> request = new HashMap<>(Map.of("server_name", serverName, "whole_history", wholeHistory));
        if (certificateFile != null) {
            request.put(
                    "certificate",
                    PemFiles.read(
                            certificateFile,
                            "--certificate",
                            PemFiles.CERTIFICATE,
                            Base64.getEncoder()::encodeToString));
        }
        JsonClient client = JsonClient.forAdminApi(config.loadConfig());
        String path = "/bundle_exports/"
                + client.post("/bundle_exports", request).path("id").asString();
        try (InputStream content = client.openStream(path);
                PartialOutput output = new PartialOutput(file)) {
            long byteCount = DurableFiles.copyStream(content, "the server's bundle", output.getFile());
            JsonNode summary = client.post(path + "/finish", Map.of());
            if (!summary.path("complete").asBoolean()) {
                throw new ConfigException("the server ended the bundle early; its log has the cause");
            }
            output.publishFile();
            printLine(
                    "Wrote %s for %s: %s events of %s rooms, %s invites, %s bytes",
                    file,
                    serverName,
                    summary.path("event_count"),
                    summary.path("room_count"),
                    summary.path("invite_count"),
                    byteCount);
            for (JsonNode roomId : summary.path("incomplete_room_ids")) {
                printLine(
                        "Incomplete: %s: no archive has delivered its evicted history. Unless %s holds that, export again when one is reachable",
                        roomId.asString(), serverName);
            }
        }
    }

    @Command(name = "import", description = "Imports a bundle. Exits with status 1 if any of it is missing or refused.")
    void importBundle(@Mixin ConfigOption config, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        JsonNode report = uploadBundle(JsonClient.forAdminApi(config.loadConfig()), file);
        String writer = report.path("writer").stringValue("");
        String failure = report.path("failure").stringValue("");
        if (writer.isEmpty()) {
            throw new ConfigException(file + ": " + removeControls(failure) + "; nothing was imported");
        }
        printLine(
                "Imported from %s: %s new events (%s already held) of %s rooms, %s invites",
                writer,
                report.path("new_event_count"),
                report.path("duplicate_event_count"),
                report.path("room_count"),
                report.path("invite_count"));
        JsonNode incompleteRooms = report.path("incomplete_rooms");
        for (JsonNode room : incompleteRooms) {
            printLine(
                    "Incomplete: %s: %s",
                    room.path("room_id").asString(),
                    removeControls(room.path("reason").asString()));
        }
        int refusedInviteCount = report.path("refused_invite_count").asInt();
        if (refusedInviteCount > 0) {
            printLine("Refused %s invites: too many from %s are unanswered", refusedInviteCount, writer);
        }
        if (!failure.isEmpty() || !incompleteRooms.isEmpty() || refusedInviteCount > 0) {
            throw new ConfigException(
                    file + ": " + (failure.isEmpty() ? "the import is incomplete" : removeControls(failure))
                            + ". What was imported stays. Take a bundle to " + writer
                            + ", so that its next one holds the rest");
        }
    }

    private JsonNode uploadBundle(JsonClient client, Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new ConfigException(file + " is a directory; name the bundle file in it");
        }
        try (InputStream content = Files.newInputStream(file)) {
            String path = "/bundle_imports/"
                    + client.post("/bundle_imports", Map.of()).path("id").asString();
            long byteCount = 0;
            long lastProgressNanos = System.nanoTime();
            while (true) {
                byte[] part = content.readNBytes(HttpLimits.DEFAULT.maxBodyBytes());
                JsonNode progress = client.postBytes(path, part);
                if (part.length == 0 || progress.path("ended").asBoolean()) {
                    return client.post(path + "/finish", Map.of());
                }
                byteCount += part.length;
                if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
                    lastProgressNanos = System.nanoTime();
                    printLine(
                            "Read %s of %s bytes: %s new events",
                            byteCount, Files.size(file), progress.path("new_event_count"));
                }
            }
        }
    }

    /** An error can quote the writer's data, which must not control the terminal. */
    private static String removeControls(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void printLine(String format, Object... values) {
        spec.commandLine().getOut().println(format.formatted(values));
    }
}
