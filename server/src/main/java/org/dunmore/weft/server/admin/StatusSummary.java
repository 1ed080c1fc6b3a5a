package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.admin.ServerStatus.PeerRow;
import org.dunmore.weft.server.admin.ServerStatus.RecoveryRow;
import org.dunmore.weft.server.admin.ServerStatus.RoomRow;
import org.dunmore.weft.server.admin.ServerStatus.ThrottleRow;

/** The top of the status page: one line for the links, one for the lag, and one for each further problem. */
final class StatusSummary {
    private static final int MAX_LISTED_SERVERS = 10;

    private final ServerStatus status;
    private final List<Html> lines = new ArrayList<>();

    StatusSummary(ServerStatus status) {
        this.status = status;
        addLinkLine();
        addLagLine();
        addRecoveryLine();
        addDamageLines();
        addWireFormatLine();
        status.serverLog().listProblems().forEach(problem -> addLine("warning", "{}", problem));
        requireNonNull(status.storage()).problems().forEach(problem -> addLine("warning", "{}", problem));
        addRoomVersionLines();
        if (!status.storageAvailable()) {
            addLine("bad", "The disk is full, so messages are refused.");
        } else if (status.hasFewDiskDaysLeft()) {
            addLine(
                    "warning",
                    "The disk has {} MiB free{}.",
                    status.diskFreeBytes() >> 20,
                    status.formatDiskDaysLeft());
        }
        if (!status.keyCurrent()) {
            addLine(
                    "bad",
                    "The key of generation {} is revoked or replaced, so peers refuse this server.",
                    status.generation());
        }
        status.duplicatedServers()
                .forEach(name -> addLine("bad", "Two processes use the key of {}. Stop one of them.", name));
        long throttledCount = status.throttles().stream()
                .map(ThrottleRow::serverName)
                .distinct()
                .count();
        if (throttledCount > 0) {
            addLine("warning", "{} throttled.", Html.formatCount(throttledCount, "server"));
        }
    }

    Html renderList() {
        return Html.format("<ul id=summary>{}</ul>", Html.join(lines.stream()));
    }

    private void addLinkLine() {
        List<PeerRow> peers = status.peers();
        List<Long> outageStarts = peers.stream()
                .map(PeerRow::unreachableSince)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        long reachableCount = peers.stream().filter(PeerRow::reachable).count();
        String servers = Html.formatCount(peers.size(), "other server");
        if (outageStarts.isEmpty() && reachableCount == 0) {
            addLine("warning", "In contact with no other server.");
        } else if (outageStarts.isEmpty()) {
            addLine("good", "In contact with {} of {}; none is known to be unreachable.", reachableCount, servers);
        } else if (reachableCount == 0) {
            addLine(
                    "bad",
                    "Cut off from all other servers {}: {}.",
                    Html.formatPeriod(outageStarts.getLast(), status.time()),
                    listUnreachableNames());
        } else {
            addLine(
                    "bad",
                    "{} of {} unreachable{} {}: {}.",
                    outageStarts.size(),
                    servers,
                    outageStarts.size() > 1 ? ", the first" : "",
                    Html.formatPeriod(outageStarts.getFirst(), status.time()),
                    listUnreachableNames());
        }
    }

    private String listUnreachableNames() {
        return formatNames(status.peers().stream()
                .filter(peer -> peer.unreachableSince() != null)
                .map(PeerRow::name)
                .toList());
    }

    private static String formatNames(List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_SERVERS;
        return omittedCount > 0
                ? String.join(", ", names.subList(0, MAX_LISTED_SERVERS)) + " and " + omittedCount + " more"
                : String.join(", ", names);
    }

    private void addLagLine() {
        List<RoomRow> rooms = status.rooms();
        long laggingCount =
                rooms.stream().filter(room -> room.pendingEventCount() > 0).count();
        long splitCount =
                rooms.stream().filter(room -> room.unreachableServerCount() > 0).count();
        if (laggingCount > 0) {
            addLine(
                    "warning",
                    "Catching up: {} to fetch in {}.",
                    Html.formatCount(
                            rooms.stream().mapToLong(RoomRow::pendingEventCount).sum(), "event"),
                    Html.formatCount(laggingCount, "room"));
        }
        if (splitCount > 0) {
            addLine(
                    "warning",
                    "The lag is unknown in {} of {}: unreachable servers may hold newer events.",
                    splitCount,
                    Html.formatCount(rooms.size(), "room"));
        } else if (laggingCount == 0) {
            addLine("good", "No known lag in {}.", Html.formatCount(rooms.size(), "room"));
        }
    }

    private void addDamageLines() {
        for (DamageReport report : requireNonNull(status.damage()).reports()) {
            if (report.isRecentAt(status.time())) {
                addLine(
                        report.outcome() == DamageReport.Outcome.REPAIRED ? "warning" : "bad",
                        "Disk damage at {}: {} {}.",
                        Html.formatTime(report.detectedMs()),
                        report.subject(),
                        report.detail());
            }
        }
    }

    private void addRecoveryLine() {
        RecoveryRow recovery = status.recovery();
        List<String> serverNames = recovery.uncomparedServers();
        if (!serverNames.isEmpty()) {
            addLine(
                    "note",
                    "{} may hold events that this server has lost, first {}. Restore contact, or revoke a server that is gone.",
                    Html.formatCount(serverNames.size(), "server"),
                    serverNames.getFirst());
        }
        if (recovery.dataLoss() == null) {
            return;
        }
        Html loss = Html.format(
                "This server lost data ({}, detected at {}).",
                recovery.dataLoss().replace('_', ' '),
                Html.formatTime(requireNonNull(recovery.detectedMs())));
        if (recovery.recovering()) {
            addLine(
                    "bad",
                    "{} It is recovering from the other servers: {} not yet compared, {} incomplete.",
                    loss,
                    Html.formatCount(recovery.uncomparedRooms(), "room"),
                    recovery.incompleteRooms());
        } else {
            addLine(
                    "note",
                    "{} Its rooms are complete again. Events and account changes that reached no other server may be missing.",
                    loss);
        }
    }

    private void addWireFormatLine() {
        Map<String, String> formats = status.otherWireFormats();
        if (!formats.isEmpty()) {
            addLine(
                    "bad",
                    "This server speaks {}, and cannot connect to {} of another wire format, including {}.",
                    status.wireFormat(),
                    Html.formatCount(formats.size(), "server"),
                    formats.entrySet().stream()
                            .limit(MAX_LISTED_SERVERS)
                            .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
                            .collect(Collectors.joining(", ")));
        }
    }

    private void addRoomVersionLines() {
        status.peers().stream()
                .filter(peer -> !peer.missingRoomVersions().isEmpty())
                .collect(Collectors.groupingBy(
                        peer -> String.join(", ", peer.missingRoomVersions()),
                        TreeMap::new,
                        Collectors.mapping(peer -> peer.name() + " (" + peer.release() + ")", Collectors.toList())))
                .forEach((versions, names) -> addLine(
                        "warning",
                        "{} cannot join rooms of version {} before an upgrade: {}. This server runs {}.",
                        Html.formatCount(names.size(), "outdated server"),
                        versions,
                        formatNames(names),
                        Release.CURRENT));
    }

    private void addLine(String className, String template, Object... values) {
        lines.add(Html.format("<li class={}>{}</li>", className, Html.format(template, values)));
    }
}
