package org.dunmore.weft.server.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "contain",
        description =
                "Hides what a thief wrote with a server's revoked key, seals that server, and replaces the rooms that it controls.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class ContainCommand implements Callable<Integer> {
    private static final int INCOMPLETE_STATUS = 3;

    @Spec
    CommandSpec spec;

    @Mixin
    ConfigOption configOption;

    @Parameters(paramLabel = "SERVER")
    String serverName;

    @Option(
            names = "--since",
            required = true,
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "The earliest time of the theft: " + TimeConverter.FORMATS)
    long startMillis;

    @Option(names = "--dry-run", description = "Only prints what it would do.")
    boolean isDryRun;

    @Option(names = "--lift", description = "Hides the thief's later arrivals, and then unseals the rebuilt server.")
    boolean liftsSeals;

    @Override
    public Integer call() {
        JsonNode report = JsonClient.forAdminApi(configOption.loadConfig())
                .postWithoutTimeout(
                        "/containments",
                        Map.of(
                                "server_name", serverName,
                                "since_ts", startMillis,
                                "dry_run", isDryRun,
                                "lift", liftsSeals));
        PrintWriter output = spec.commandLine().getOut();
        int incompleteCount = 0;
        for (JsonNode room : report.path("rooms")) {
            output.println(RoomCommand.formatRoom(room));
            listResults(room).forEach(line -> output.println("  " + RoomCommand.removeControlCharacters(line)));
            List<String> problems = listProblems(room);
            problems.forEach(line -> output.println("  Not done: " + line));
            incompleteCount += problems.isEmpty() ? 0 : 1;
        }
        output.printf(
                "%s%d rooms, %d not done.%n",
                isDryRun ? "Dry run, which changed nothing: " : "",
                report.path("rooms").size(),
                incompleteCount);
        boolean hasAllRooms = report.path("complete").asBoolean();
        if (!hasAllRooms) {
            output.println("This server is still recovering rooms. Repeat the command afterwards.");
        }
        return incompleteCount == 0 && hasAllRooms ? 0 : INCOMPLETE_STATUS;
    }

    private static List<String> listResults(JsonNode room) {
        List<String> lines = new ArrayList<>();
        lines.add("Hidden events: " + room.path("hidden_count").asInt(0));
        String seal = room.path("seal").asString("");
        if (seal.equals("set") || seal.equals("lifted")) {
            lines.add("Seal " + seal);
        }
        if (room.has("replacement_room")) {
            lines.add("Replacement: %s, created by %s%s"
                    .formatted(
                            room.get("replacement_room").stringValue("a new room"),
                            room.get("creator").asString(),
                            room.path("moves_members").asBoolean(true)
                                    ? ""
                                    : ". Its members must accept their invites"));
            room.path("aliases").forEach(alias -> lines.add("Its alias: " + alias.asString()));
        } else {
            if (seal.equals("impossible")) {
                lines.add("No seal can bind its creator, so repeat this command after a heal");
            }
            room.path("changes").forEach(key -> lines.add("Check the thief's change of " + key.asString()));
        }
        if (room.has("redaction_count")) {
            lines.add("The thief's redactions, which stay in force: " + room.get("redaction_count"));
        }
        return lines;
    }

    private static List<String> listProblems(JsonNode room) {
        List<String> problems = new ArrayList<>();
        if (room.has("shown_count")) {
            problems.add("no user of this server may redact, so these events stay: " + room.get("shown_count"));
        }
        if (room.path("seal").asString("").equals("forbidden")) {
            problems.add("no user of this server may change the seal");
        }
        if (room.has("error")) {
            problems.add(room.get("error").asString());
        }
        return problems;
    }
}
