package org.dunmore.weft.server.admin;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.report.ReportedServer.Contact;
import org.dunmore.weft.federation.report.ServerHealth;
import org.dunmore.weft.server.admin.FederationOverview.ServerRow;

/** The text of a {@link FederationOverview}, which the page and the command share. */
public final class OverviewTable {
    public static final List<String> HEADINGS =
            List.of("Server", "Site", "Release", "Last contact", "Backlog", "Disk", "Damage");

    /** The text of one cell, and whether it needs the operator. */
    public record Cell(String text, boolean isProblem) {
        Cell(String text) {
            this(text, false);
        }
    }

    private OverviewTable() {}

    public static String formatSummary(FederationOverview overview) {
        String releases = overview.servers().stream()
                .collect(Collectors.groupingBy(OverviewTable::formatRelease, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> entry.getKey() + " on " + entry.getValue())
                .collect(Collectors.joining(", "));
        return Html.formatCount(overview.servers().size(), "server") + ": "
                + overview.listNames(Contact.REACHABLE).size() + " in contact, "
                + overview.listNames(Contact.UNREACHABLE).size() + " unreachable, "
                + overview.listNames(Contact.UNKNOWN).size() + " unknown. Releases: " + releases + "."
                + (overview.upToDate() ? "" : " Reports are still arriving, so rows may be outdated.");
    }

    /** Returns one cell for each of the {@link #HEADINGS}. */
    public static List<Cell> listCells(ServerRow row, long nowMillis) {
        ServerHealth health = row.health();
        return List.of(
                new Cell(row.name()),
                new Cell((row.site() + (row.metered() ? " (metered)" : "")).strip()),
                new Cell(formatRelease(row)),
                new Cell(formatContact(row, nowMillis), row.contact() == Contact.UNREACHABLE),
                new Cell(health == null ? "no report" : Html.formatCount(health.backlogEventCount(), "event")),
                new Cell(health == null ? "" : formatDisk(health), row.hasFewDiskDaysLeft()),
                new Cell(health == null ? "" : formatDamage(health.damage()), row.hasDamage()));
    }

    private static String formatRelease(ServerRow row) {
        return Objects.requireNonNullElse(row.release(), "unknown");
    }

    private static String formatContact(ServerRow row, long nowMillis) {
        Long lastContactMillis = row.lastContactMs();
        return switch (row.contact()) {
            case REACHABLE -> "now";
            case UNKNOWN -> "unknown";
            case UNREACHABLE ->
                lastContactMillis == null
                        ? "unreachable"
                        : "unreachable " + Html.formatPeriod(lastContactMillis, nowMillis);
        };
    }

    private static String formatDisk(ServerHealth health) {
        return String.format(
                Locale.ROOT,
                "%,d MiB, %s",
                health.diskFreeMebibytes(),
                switch (health.diskHoursLeft()) {
                    case 0 -> "full";
                    case ServerHealth.MAX_DISK_HOURS -> "not full within a year";
                    default -> "full in " + Html.formatDuration(Duration.ofHours(health.diskHoursLeft()));
                });
    }

    private static String formatDamage(ServerHealth.Damage damage) {
        return damage.equals(ServerHealth.Damage.NONE)
                ? "none"
                : damage.lost() + " lost, " + damage.damaged() + " damaged, " + damage.repaired() + " repaired";
    }
}
