package org.dunmore.weft.server.client.abuse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The stored reports, by reporter's server and ID. The operator and the moderators each close a report for themselves. */
public final class ReportQueue {
    static final int MAX_OPEN_PER_USER = 30;
    private static final int MAX_OPEN_PER_SERVER = 200;
    private static final long QUOTA_PERIOD_MILLIS = Duration.ofDays(7).toMillis();
    private static final long EXPIRY_MILLIS = Duration.ofDays(90).toMillis();
    private static final long SWEEP_INTERVAL_HOURS = 12;

    /** What has happened to a report on this server. A flag is never cleared, so copies merge by union. */
    enum Flag {
        OPERATOR_ONLY("operator_only"),
        NOTIFIED("notified"),
        CLOSED_BY_MODERATOR("closed_by_moderator"),
        CLOSED_BY_OPERATOR("closed_by_operator");

        private final String property;

        Flag(String property) {
            this.property = property;
        }
    }

    private static final List<Flag> NO_NOTICE_FLAGS = List.of(Flag.OPERATOR_ONLY, Flag.CLOSED_BY_MODERATOR);

    /**
     * The room ID and event ID of each moderator's notice. A row reaches the replicas before the chunk with that event, so
     * {@link Flag#NOTIFIED} can survive a data loss that the notice does not.
     */
    private static final String NOTICES_PROPERTY = "notices";

    private final ServerContext context;
    private final ReplicatedTable table;

    ReportQueue(ServerContext context) {
        this.context = context;
        table = new ReplicatedTable(context, Table.ABUSE_REPORTS);
        table.setResolver((preferred, other, _) -> other.setAll(preferred));
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(
                        this::deleteExpired, SWEEP_INTERVAL_HOURS, SWEEP_INTERVAL_HOURS, TimeUnit.HOURS);
    }

    /** Returns the open reports of this server's users, the newest first. Throws a 503 while some may be lost. */
    public List<AbuseReport> listForOperator() {
        table.requireAllRows();
        return listReports(
                List.of(Flag.CLOSED_BY_OPERATOR),
                report -> Identifiers.isUserOfServer(report.reporterId(), context.serverName()));
    }

    /** Returns false if {@link #listForOperator} has no report with {@code id}. */
    public boolean closeForOperator(long id) {
        List<AbuseReport> reports = listForOperator().stream()
                .filter(report -> report.computeId() == id)
                .toList();
        reports.forEach(report -> setFlag(report, Flag.CLOSED_BY_OPERATOR));
        return !reports.isEmpty();
    }

    /** Returns the reports of the room that no moderator of this server has closed, the newest first. */
    List<AbuseReport> listForModerators(String roomId) {
        table.requireCurrentLists();
        return listReports(
                List.of(Flag.OPERATOR_ONLY, Flag.CLOSED_BY_MODERATOR), report -> roomId.equals(report.roomId()));
    }

    /**
     * Passes {@code listener} each stored report without {@link Flag#NOTIFIED}, and each report whose notices may be lost:
     * those stored during a recovery, and those that later return from the server log.
     */
    void watchUnnotified(Consumer<AbuseReport> listener) {
        boolean mayLackNotices = context.gateway().getServerLog().mayLackRows();
        listReports(NO_NOTICE_FLAGS, report -> mayLackNotices || !isNotified(report))
                .forEach(listener);
        table.addReturnListener(key -> {
            ObjectNode row = table.findLocal(key);
            if (row != null && lacksFlags(row, NO_NOTICE_FLAGS)) {
                listener.accept(parseRow(row));
            }
        });
    }

    /** Returns whether {@code userId} has yet to get a notice of {@code report}, or this disk lacks the notice's event. */
    boolean needsNotice(AbuseReport report, String userId) {
        ObjectNode row = table.findLocal(createKey(report));
        if (row == null || !lacksFlags(row, NO_NOTICE_FLAGS)) {
            return false;
        }
        JsonNode notice = row.path(NOTICES_PROPERTY).get(userId);
        if (notice == null) {
            return !row.has(Flag.NOTIFIED.property);
        }
        Room room = context.rooms().findRoom(RoomId.parse(notice.get("room_id").stringValue()));
        return room == null
                || room.findPosition(EventId.parse(notice.get("event_id").stringValue())) < 0;
    }

    void recordNotice(AbuseReport report, String userId, RoomId roomId, EventId eventId) {
        ObjectNode row = table.findLocal(createKey(report));
        if (row != null) {
            row.withObjectProperty(NOTICES_PROPERTY)
                    .putObject(userId)
                    .put("room_id", roomId.toString())
                    .put("event_id", eventId.toString());
            table.put(row, createKey(report));
        }
    }

    private boolean isNotified(AbuseReport report) {
        ObjectNode row = table.findLocal(createKey(report));
        return row != null && row.has(Flag.NOTIFIED.property);
    }

    private static boolean lacksFlags(ObjectNode row, List<Flag> flags) {
        return flags.stream().noneMatch(flag -> row.has(flag.property));
    }

    boolean containsReport(AbuseReport report) {
        return table.containsLocal(createKey(report));
    }

    /**
     * Returns whether the recent open reports of the same user, and of the same other server, are below their limits. Older
     * ones do not count, because the reporter's server does not learn when another server's moderator closes a report.
     */
    boolean hasQuota(AbuseReport report) {
        String serverName = Identifiers.getServerName(report.reporterId());
        List<AbuseReport> recentReports = listReports(
                List.of(Flag.CLOSED_BY_MODERATOR, Flag.CLOSED_BY_OPERATOR),
                other -> Math.abs(report.timestamp() - other.timestamp()) < QUOTA_PERIOD_MILLIS,
                serverName);
        return recentReports.stream()
                                .filter(other -> other.reporterId().equals(report.reporterId()))
                                .count()
                        < MAX_OPEN_PER_USER
                && (serverName.equals(context.serverName()) || recentReports.size() < MAX_OPEN_PER_SERVER);
    }

    void addReport(AbuseReport report) {
        table.put(report.toJson(), createKey(report));
    }

    void setFlag(AbuseReport report, Flag flag) {
        ObjectNode row = table.findLocal(createKey(report));
        if (row != null && !row.has(flag.property)) {
            table.put(row.put(flag.property, true), createKey(report));
        }
    }

    private List<AbuseReport> listReports(List<Flag> absentFlags, Predicate<AbuseReport> filter, String... keyPrefix) {
        List<AbuseReport> reports = new ArrayList<>();
        table.forEachLocal(
                row -> {
                    if (lacksFlags(row, absentFlags) && filter.test(parseRow(row))) {
                        reports.add(parseRow(row));
                    }
                },
                keyPrefix);
        reports.sort(Comparator.comparingLong(AbuseReport::timestamp).reversed());
        return reports;
    }

    /** A report that nobody has closed stays, unless it is from another server, whose operator has it too. */
    private void deleteExpired() {
        long minTimestamp = context.time().getWallMillis() - EXPIRY_MILLIS;
        List<String[]> keys = new ArrayList<>();
        table.forEachLocal(row -> {
            AbuseReport report = parseRow(row);
            if (report.timestamp() < minTimestamp
                    && (row.has(Flag.CLOSED_BY_OPERATOR.property)
                            || !Identifiers.isUserOfServer(report.reporterId(), context.serverName()))) {
                keys.add(createKey(report));
            }
        });
        var _ = SlicedLoop.runActions(context, keys, key -> {
            if (context.commitGate().isStorageAvailable()) {
                table.delete(key);
            }
        });
    }

    private static AbuseReport parseRow(ObjectNode row) {
        return AbuseReport.fromJson(new JsonFields(row));
    }

    private static String[] createKey(AbuseReport report) {
        return new String[] {Identifiers.getServerName(report.reporterId()), Long.toString(report.computeId())};
    }
}
