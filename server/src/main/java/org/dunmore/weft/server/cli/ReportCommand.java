package org.dunmore.weft.server.cli;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "report", description = "Manages the abuse reports of this server's users.")
@SuppressWarnings("NullAway.Init") // picocli assigns the field.
final class ReportCommand {
    private static final List<Map.Entry<String, String>> LABELS_BY_PROPERTY = List.of(
            Map.entry("sender", "user"),
            Map.entry("room_id", "room"),
            Map.entry("name", "room name"),
            Map.entry("event_id", "event"),
            Map.entry("reason", "reason"));

    @Spec
    CommandSpec spec;

    @Command(name = "list", description = "Prints the open reports, the newest first.")
    void listReports(@Mixin ConfigOption configOption) {
        JsonClient client = JsonClient.forAdminApi(configOption.loadConfig());
        PrintWriter output = spec.commandLine().getOut();
        JsonNode page = client.get("/reports");
        output.println("Open reports: " + page.path("total").intValue());
        page.path("reports").forEach(report -> printReport(report, output));
        while (page.has("next_token")) {
            page = client.get("/reports?from=" + page.get("next_token").intValue());
            page.path("reports").forEach(report -> printReport(report, output));
        }
    }

    @Command(name = "close", description = "Removes a report from the list. The room's moderators keep their copies.")
    void closeReport(@Mixin ConfigOption configOption, @Parameters(paramLabel = "ID") long id) {
        var _ = JsonClient.forAdminApi(configOption.loadConfig()).post("/reports/" + id + "/close", Map.of());
        spec.commandLine().getOut().println("Closed report " + id);
    }

    private static void printReport(JsonNode report, PrintWriter output) {
        output.printf(
                "%n%d, from %s at %s%n",
                report.get("id").longValue(),
                report.get("user_id").stringValue(),
                Instant.ofEpochMilli(report.get("received_ts").longValue()).truncatedTo(ChronoUnit.SECONDS));
        for (Map.Entry<String, String> entry : LABELS_BY_PROPERTY) {
            String text = report.path(entry.getKey()).stringValue("");
            if (text != null && !text.isEmpty()) {
                output.printf("  %s: %s%n", entry.getValue(), RoomCommand.removeControlCharacters(text));
            }
        }
    }
}
