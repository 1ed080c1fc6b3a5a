package org.dunmore.weft.server.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.dunmore.weft.server.config.ConfigException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "retire",
        description =
                "Hands this server's rooms over, deactivates all users, and waits until the other servers have its events.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class RetireCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ConfigOption configOption;

    @Option(names = "--to", paramLabel = "USER_ID", description = "The preferred administrators, if they are members.")
    List<String> successorIds = List.of();

    @Option(
            names = "--confirm",
            paramLabel = "NAME",
            description = "This server's name. Without it, the command only prints its plan. It cannot be undone.")
    @Nullable
    String confirmedName;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}")
    int timeoutSeconds = 600;

    @Override
    public Integer call() throws InterruptedException {
        JsonClient admin = JsonClient.forAdminApi(configOption.loadConfig());
        PrintWriter output = spec.commandLine().getOut();
        JsonNode status = admin.get("/status");
        String serverName = status.path("server_name").asString();
        if (confirmedName != null && !confirmedName.equals(serverName)) {
            throw new ConfigException("--confirm: this server is " + serverName + ", not " + confirmedName);
        }
        JsonNode report = admin.postWithoutTimeout(
                "/retirement", Map.of("successors", successorIds, "dry_run", confirmedName == null));
        for (JsonNode room : report.path("rooms")) {
            output.println(RoomCommand.formatRoom(room) + ": " + describeOutcome(room));
            room.path("aliases")
                    .forEach(alias -> output.println("  Only its members' servers will resolve " + alias.asString()));
        }
        status.at("/storage/hosted_bytes")
                .propertyNames()
                .forEach(name -> output.println(
                        "Warning: " + name + " has evicted history to this server; first give it another archive"));
        if (confirmedName == null) {
            output.printf(
                    "Nothing was changed. --confirm %s does this, and deactivates %s users for good.%n",
                    serverName, report.get("user_count"));
            return 0;
        }
        output.println("Deactivated all users. Waiting for the other servers.");
        output.flush();
        if (!admin.pollUntil(
                "/retirement", response -> response.path("pending_room_ids").isEmpty(), timeoutSeconds)) {
            throw new ConfigException(
                    "the members of " + admin.get("/retirement").path("pending_room_ids")
                            + " have not confirmed this server's last events; keep it running, and repeat the command");
        }
        output.println("The other servers have all events. Stop this server, and revoke its key.");
        return 0;
    }

    private static String describeOutcome(JsonNode room) {
        return switch (room.path("outcome").asString()) {
            case "handed_over" -> "new administrator " + room.path("user_id").asString();
            case "without_administrator" -> "NO ADMINISTRATOR remains; name a member with --to";
            case "lost" -> "LOST, because no other server is in it; \"weft room export\" saves its text";
            default -> "continues";
        };
    }
}
