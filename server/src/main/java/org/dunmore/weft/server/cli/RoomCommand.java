package org.dunmore.weft.server.cli;

import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.client.upgrade.RoomUpgrades;
import org.dunmore.weft.server.config.ConfigException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "room", description = "Manages the rooms of a running server.", subcommands = RoomCommand.Upgrade.class)
final class RoomCommand {
    private RoomCommand() {}

    @Command(
            name = "upgrade",
            description = "Replaces a room with one of a new version, in the name of a local user who may do so.")
    @SuppressWarnings("NullAway.Init") // picocli assigns the fields.
    static final class Upgrade implements Runnable {
        @Spec
        CommandSpec spec;

        @Mixin
        ConfigOption configOption;

        @Parameters(paramLabel = "ROOM_ID")
        String roomId;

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
            String path = "/rooms/" + parseRoomId() + "/upgrade";
            Map<String, Object> options = new HashMap<>(Map.of("dry_run", isDryRun, "force", isForced));
            if (version != null) {
                options.put("new_version", version);
            }
            JsonNode report = JsonClient.forAdminApi(configOption.loadConfig()).post(path, options);
            PrintWriter output = spec.commandLine().getOut();
            output.printf(
                    "%s %s to version %s as %s%n",
                    isDryRun ? "Would upgrade" : "Upgraded",
                    roomId,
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

        private RoomId parseRoomId() {
            try {
                return RoomId.parse(roomId);
            } catch (MalformedDataException e) {
                throw new ConfigException(
                        "invalid ROOM_ID: " + e.getMessage() + "; put it in single quotes, because a shell expands !",
                        e);
            }
        }
    }
}
