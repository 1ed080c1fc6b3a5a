package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.server.client.upgrade.RoomUpgrades;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "room", description = "Manages the rooms of a running server.", subcommands = RoomCommand.Upgrade.class)
@SuppressWarnings("NullAway.Init") // picocli assigns the field.
final class RoomCommand {
    private static final int DELETION_TIMEOUT_SECONDS = 60;

    @Spec
    CommandSpec spec;

    @Command(name = "list", description = "Lists the stored rooms, with their members here and in all.")
    void listRooms(
            @Mixin ConfigOption config,
            @Parameters(
                            paramLabel = "TEXT",
                            arity = "0..1",
                            defaultValue = "",
                            description = "A part of a name, alias or ID.")
                    String searchTerm) {
        JsonNode page = JsonClient.forSynapseApi(config.loadConfig())
                .get("/v1/rooms?limit=" + Integer.MAX_VALUE + "&search_term=" + URLEncoder.encode(searchTerm, UTF_8));
        for (JsonNode room : page.path("rooms")) {
            printLine("%s: %s of %s members, %s events%s"
                    .formatted(
                            formatRoom(room),
                            room.get("joined_local_members"),
                            room.get("joined_members"),
                            room.get("event_count"),
                            room.path("blocked").asBoolean() ? ", closed" : ""));
        }
        if (!page.path("complete").asBoolean()) {
            throw new ConfigException(
                    "the list may lack rooms after a data loss; \"weft doctor\" says what the server waits for");
        }
    }

    @Command(name = "members", description = "Lists a room's members with their power levels, the highest first.")
    void listMembers(@Mixin RoomArgument room) {
        JsonNode response = room.createSynapseClient().get("/members");
        for (JsonNode userId : response.path("members")) {
            JsonNode level = response.path("levels").path(userId.asString());
            printLine(userId.asString() + " " + (level.isNull() ? "creator" : level.asString("0")));
        }
    }

    @Command(name = "make-admin", description = "Appoints an administrator, in the name of a local user who may do so.")
    void makeAdministrator(@Mixin RoomArgument room, @Parameters(paramLabel = "USER_ID", index = "1") String userId) {
        JsonNode response = room.createSynapseClient().post("/make_room_admin", Map.of("user_id", userId));
        printLine("Appointed " + userId + " as " + response.path("sender").asString());
    }

    @Command(
            name = "close",
            description = "Removes this server's users and aliases from a room, and refuses their joins.")
    void closeRoom(
            @Mixin RoomArgument room,
            @Option(names = "--forget", description = "Also ends their access to its history.") boolean forgets) {
        JsonNode response =
                room.createSynapseClient().sendRequest("DELETE", "", Map.of("block", true, "purge", forgets));
        response.path("kicked_users").forEach(userId -> printLine("Removed " + userId.asString()));
        response.path("local_aliases").forEach(alias -> printLine("Deleted " + alias.asString()));
        printLine("Closed " + room.roomId + " on this server");
    }

    @Command(name = "reopen", description = "Lets this server's users join a closed room again.")
    void reopenRoom(@Mixin RoomArgument room) {
        room.createSynapseClient().sendRequest("PUT", "/block", Map.of("block", false));
        printLine("Reopened " + room.roomId);
    }

    @Command(
            name = "retire",
            description = "Deletes this server's copy of a replaced room that two other servers hold.")
    void retireRoom(
            @Mixin RoomArgument room,
            @Parameters(paramLabel = "SERVER", index = "1..*", arity = "2..*") List<String> serverNames)
            throws InterruptedException {
        room.createAdminClient().postWithoutTimeout("/retire", Map.of("servers", serverNames));
        ServerConfig config = room.configOption.loadConfig();
        if (!JsonClient.forSynapseApi(config)
                .pollUntil(
                        "/v1/rooms?search_term=" + room.roomId,
                        page -> !page.findValuesAsString("room_id").contains(room.roomId),
                        DELETION_TIMEOUT_SECONDS)) {
            throw new ConfigException("the users have left, but the room is not deleted yet: members must confirm the"
                    + " leaves, and no local user's invite or redaction may be pending; repeat the command later");
        }
        JsonClient.forAdminApi(config).postWithoutTimeout("/purges");
        printLine("Deleted " + room.roomId + ", which " + String.join(" and ", serverNames) + " keep");
    }

    @Command(name = "export", description = "Prints a room's history as text, without what is removed or sealed.")
    void exportRoom(
            @Mixin RoomArgument room,
            @Option(names = "--sender", paramLabel = "USER_ID") @Nullable String senderId,
            @Option(
                            names = "--since",
                            paramLabel = "TIME",
                            converter = TimeConverter.class,
                            description = TimeConverter.FORMATS)
                    @Nullable
                    Long startMillis,
            @Option(names = "--until", paramLabel = "TIME", converter = TimeConverter.class) @Nullable Long endMillis)
            throws IOException {
        StringJoiner path = new StringJoiner("&", "/transcript?", "");
        Optional.ofNullable(senderId).ifPresent(userId -> path.add("sender=" + URLEncoder.encode(userId, UTF_8)));
        Optional.ofNullable(startMillis).ifPresent(millis -> path.add("since_ts=" + millis));
        Optional.ofNullable(endMillis).ifPresent(millis -> path.add("until_ts=" + millis));
        PrintWriter output = spec.commandLine().getOut();
        room.createAdminClient()
                .readLines(path.toString(), line -> output.append(line).append('\n'));
        if (output.checkError()) {
            throw new ConfigException("cannot write the export to standard output");
        }
    }

    /** Returns the ID, name and alias of a room in a response. */
    static String formatRoom(JsonNode room) {
        return removeControlCharacters(Stream.of("room_id", "name", "canonical_alias")
                .map(property -> room.path(property).stringValue(null))
                .filter(Objects::nonNull)
                .collect(Collectors.joining(" ")));
    }

    /** Users wrote the texts, so control characters must not reach the terminal. */
    static String removeControlCharacters(String text) {
        return text.replaceAll("\\p{Cc}", " ");
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }

    @Command(
            name = "upgrade",
            description = "Replaces a room with one of a new version, in the name of a local user who may do so.")
    @SuppressWarnings("NullAway.Init") // picocli assigns the fields.
    static final class Upgrade implements Runnable {
        @Spec
        CommandSpec spec;

        @Mixin
        RoomArgument room;

        @Option(names = "--to", paramLabel = "VERSION", description = "Default: client.default_room_version.")
        @Nullable
        String version;

        @Option(names = "--dry-run", description = "Only lists the member servers that are outdated.")
        boolean isDryRun;

        @Option(
                names = "--force",
                description = "Upgrades although a member server is outdated, or the room has that version.")
        boolean isForced;

        @Override
        public void run() {
            Map<String, Object> options = new HashMap<>(Map.of("dry_run", isDryRun, "force", isForced));
            if (version != null) {
                options.put("new_version", version);
            }
            JsonNode report = room.createAdminClient().post("/upgrade", options);
            PrintWriter output = spec.commandLine().getOut();
            output.printf(
                    "%s %s to version %s as %s%n",
                    isDryRun ? "Would upgrade" : "Upgraded",
                    room.roomId,
                    report.path("new_version").asString(),
                    report.path("user_id").asString());
            if (!isDryRun) {
                output.println("New room: " + report.path("replacement_room").asString());
            }
            report.path(RoomUpgrades.OUTDATED_SERVERS)
                    .forEach(name ->
                            output.println("Outdated, so its users move only after its upgrade: " + name.asString()));
            report.path(RoomUpgrades.UNCHECKED_SERVERS)
                    .forEach(name -> output.println("Not reached, so its release is unknown: " + name.asString()));
        }
    }
}
