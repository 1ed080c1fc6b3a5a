package org.dunmore.weft.server.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.dunmore.weft.core.serverlog.ChunkTable;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLogStatus;
import org.dunmore.weft.federation.wire.LogMessage;

/** The state of the server log, as the status, the metrics and {@code weft doctor} show it. docs/reference/admin-api.md defines the fields. */
public record ServerLogReport(
        long recordCount,
        long byteCount,
        Map<String, Integer> uncopiedRecords,
        int unarchivedRooms,
        int unarchivedUploads,
        List<String> overflowTables,
        List<ReplicaRow> replicas,
        boolean hasRecoveryKey,
        List<Integer> lockedGenerations,
        boolean complete,
        List<String> awaitedServers,
        List<String> lockedUserIds,
        List<String> unconfirmedUserIds,
        List<String> unsupportedServers,
        Map<String, Long> hostedBytes) {
    /** A replica that has not responded for this long is reported. */
    private static final long MAX_STALLED_MILLIS = 10_000;

    private static final int MAX_LISTED_NAMES = 10;

    /** A server that is selected to store the log. */
    public record ReplicaRow(String serverName, boolean atOtherSite, boolean current, long stalledMs) {}

    static ServerLogReport collectReport(AdminContext context) {
        ServerLogStatus status = context.node().getServerLog().getStatus();
        Map<String, Integer> uncopiedRecords = new TreeMap<>();
        status.uncopiedCounts()
                .forEach((table, count) -> uncopiedRecords.put(table.name().toLowerCase(Locale.ROOT), count));
        return new ServerLogReport(
                status.recordCount(),
                status.byteCount(),
                uncopiedRecords,
                status.unarchivedRoomCount(),
                context.mediaApi().getUnarchivedUploadCount(),
                ChunkTable.OVERFLOW_TABLES.values().stream()
                        .filter(table -> hasRows(context.node().getReplicatedStore(), table))
                        .map(table -> table.name().toLowerCase(Locale.ROOT))
                        .toList(),
                status.replicas().stream()
                        .map(replica -> new ReplicaRow(
                                replica.serverName(),
                                replica.atOtherSite(),
                                replica.current(),
                                replica.stalledMillis()))
                        .toList(),
                status.hasRecoveryKey(),
                status.lockedGenerations(),
                status.complete(),
                status.awaitedServerNames(),
                context.clientApi().getAccounts().listLockedUserIds(),
                context.clientApi().getAccounts().listUnconfirmedUserIds(),
                status.unsupportedServerNames(),
                context.node().getLogHost().getBytesByOwner());
    }

    private static boolean hasRows(KeyValueStore store, Table table) {
        return !store.listKeys(table.createKey(), KeyValueStore.createEndKey(table.createKey()), 1)
                .isEmpty();
    }

    public List<String> listRespondingReplicas() {
        return replicas.stream()
                .filter(replica -> replica.stalledMs < MAX_STALLED_MILLIS)
                .map(ReplicaRow::serverName)
                .toList();
    }

    /** Returns one sentence for each condition that needs the operator. */
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        if (!lockedGenerations.isEmpty()) {
            problems.add("Other servers hold the accounts of key generations " + lockedGenerations
                    + ". Run \"weft key recover\".");
        } else if (!complete) {
            problems.add(describeWait());
        }
        if (!lockedUserIds.isEmpty()) {
            problems.add(lockedUserIds.size() + " accounts are locked after a data loss, including "
                    + truncateNames(lockedUserIds) + ". Run \"weft user reset-password\" for their owners.");
        }
        if (!unconfirmedUserIds.isEmpty()) {
            problems.add(
                    unconfirmedUserIds.size() + " added accounts have the user IDs of lost ones, including "
                            + truncateNames(unconfirmedUserIds)
                            + ". Run \"weft user confirm\" for each that went to the same person, and \"weft user reset-password\" for the owners of the others.");
        }
        if (!uncopiedRecords.isEmpty() && listRespondingReplicas().isEmpty()) {
            problems.add("Only this disk holds these records: " + uncopiedRecords
                    + ". Restore contact with another server, or run \"weft backup\".");
        }
        if (uncopiedRecords.isEmpty() && replicas.isEmpty() && complete && recordCount > 0) {
            problems.add(
                    "The server log has no replica left, so only this disk holds its records. Run \"weft backup\".");
        }
        if (!overflowTables.isEmpty()) {
            problems.add(
                    "Only this disk holds the rows of " + overflowTables
                            + ", which exceed their user's or server's share of the server log. Run \"weft backup\" regularly.");
        }
        if (replicas.isEmpty() && !unsupportedServers.isEmpty()) {
            problems.add(truncateNames(unsupportedServers) + " run a release without the feature " + LogMessage.FEATURE
                    + ", so they cannot store this server's accounts. Upgrade one.");
        }
        if (unarchivedRooms > 0) {
            problems.add(
                    "The server log is full or waits for evicted history, so only this disk holds the latest events of "
                            + unarchivedRooms + " rooms. Run \"weft backup\" regularly.");
        }
        if (unarchivedUploads > 0) {
            problems.add(
                    unarchivedUploads + " uploads have no copy in the server log."
                            + " If that lasts, this disk or its replicas lack the space, or the links to those are metered: run \"weft backup\" regularly.");
        }
        if (!hasRecoveryKey) {
            problems.add(
                    "There is no recovery key, so the accounts would be lost with the server's key. Run \"weft key create-recovery\".");
        }
        return problems;
    }

    private String describeWait() {
        return "Accounts may be missing after a data loss, so registrations and unknown logins get status 503. The server waits for "
                + (awaitedServers.isEmpty()
                        ? "the records of other servers"
                        : awaitedServers.size() + " of its peers, including " + truncateNames(awaitedServers))
                + ", for up to 7 days. Restore contact, revoke the key of a server that is gone, or run \"weft accept-data-loss\".";
    }

    private static List<String> truncateNames(List<String> names) {
        return names.stream().limit(MAX_LISTED_NAMES).toList();
    }
}
