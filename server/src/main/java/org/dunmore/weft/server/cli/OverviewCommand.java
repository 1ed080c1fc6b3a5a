package org.dunmore.weft.server.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.server.admin.FederationOverview;
import org.dunmore.weft.server.admin.OverviewTable;
import org.dunmore.weft.server.admin.ServerStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "overview",
        description = "Lists every server of the federation as a running server knows it, those with a problem first.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class OverviewCommand implements Runnable {
    /** A longer cell, such as another server's site label, does not widen its column. */
    private static final int MAX_COLUMN_WIDTH = 64;

    @Spec
    CommandSpec spec;

    @Mixin
    ConfigOption configOption;

    @Option(names = "--json", description = "Prints the response of the admin API instead of a table.")
    boolean printsJson;

    @Override
    public void run() {
        JsonNode response = JsonClient.forAdminApi(configOption.loadConfig()).get("/federation");
        PrintWriter output = spec.commandLine().getOut();
        if (printsJson) {
            output.println(response);
            return;
        }
        FederationOverview overview = ServerStatus.MAPPER.treeToValue(response, FederationOverview.class);
        List<List<String>> rows = new ArrayList<>(List.of(OverviewTable.HEADINGS));
        overview.servers()
                .forEach(server -> rows.add(OverviewTable.listCells(server, overview.time()).stream()
                        .map(cell -> cell.text().replaceAll("\\p{Cc}", "?"))
                        .toList()));
        String rowFormat = IntStream.range(0, OverviewTable.HEADINGS.size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + Math.min(width, MAX_COLUMN_WIDTH) + "s")
                .collect(Collectors.joining("  "));
        rows.forEach(row -> output.println(rowFormat.formatted(row.toArray()).stripTrailing()));
        output.println(OverviewTable.formatSummary(overview));
    }
}
