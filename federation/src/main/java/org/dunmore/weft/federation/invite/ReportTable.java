package org.dunmore.weft.federation.invite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.slf4j.LoggerFactory;

/** The {@link StoredReport}s, by user and room, and by source. */
public final class ReportTable {
    private static final int USER_ROW = 0;

    /** The value is the key of the {@link #USER_ROW}. */
    private static final int SOURCE_ROW = 1;

    /** The totals over the reports of one source. */
    record Usage(int pendingBytes, int endedCount, long digest) {
        static final Usage NONE = new Usage(0, 0, 0);
    }

    record UnreadableRow(byte[] key, String sourceName, long number, String violation) {
        String formatDescription() {
            return "an unreadable report of an invite from " + sourceName + " (" + violation + ")";
        }
    }

    private final KeyValueStore store;
    private final Map<String, Usage> usageBySource = new TreeMap<>();
    private long lastNumber;

    ReportTable(KeyValueStore store) {
        this.store = store;
        scanReports(store, value -> countReport(value, 1)).forEach(this::deleteUnreadableRow);
    }

    /** Returns the rows for which {@code decoder} throws {@link MalformedDataException}. Release 0.4.0 could write them. */
    static List<UnreadableRow> scanReports(KeyValueStore store, Consumer<byte[]> decoder) {
        List<UnreadableRow> rows = new ArrayList<>();
        store.scanPrefix(startKey(USER_ROW).toByteArray(), (key, value) -> {
            try {
                decoder.accept(value);
            } catch (MalformedDataException e) {
                ByteReader header = new ByteReader(value);
                rows.add(new UnreadableRow(
                        key, header.readTrustedString(), header.readLong(), String.valueOf(e.getMessage())));
            }
            return true;
        });
        return rows;
    }

    /** The source repeats a report that it still holds, because the digests of the next connection differ. */
    private void deleteUnreadableRow(UnreadableRow row) {
        LoggerFactory.getLogger(ReportTable.class).warn("deleting {}", row.formatDescription());
        store.delete(row.key);
        for (boolean isPending : List.of(true, false)) {
            store.delete(createSourceKey(row.sourceName, isPending, row.number));
        }
    }

    /** Adds to the store of a stopped server, {@code target}, the reports of {@code source} that it lacks or has an earlier version of. */
    public static void mergeReports(KeyValueStore source, KeyValueStore target) {
        ReportTable table = new ReportTable(target);
        for (StoredReport report : new ReportTable(source).readReports(startKey(USER_ROW))) {
            byte[] known = target.get(createUserKey(report));
            if (known == null || StoredReport.PRECEDENCE.compare(report, StoredReport.decode(known)) > 0) {
                table.putReport(new StoredReport(
                        report.sourceName(), table.getNextNumber(), report.isImported(), report.report()));
                target.commitWritesIfLarge();
            }
        }
    }

    Usage getUsage(String sourceName) {
        return usageBySource.getOrDefault(sourceName, Usage.NONE);
    }

    List<String> listSourceNames() {
        return List.copyOf(usageBySource.keySet());
    }

    Set<String> listUserIds() {
        Set<String> userIds = new TreeSet<>();
        store.scanPrefix(startKey(USER_ROW).toByteArray(), (_, value) -> {
            userIds.add(StoredReport.decode(value).getUserId());
            return true;
        });
        return userIds;
    }

    long getNextNumber() {
        return lastNumber + 1;
    }

    List<StoredReport> listReports(String userId) {
        return readReports(startKey(USER_ROW).writeString(userId));
    }

    List<StoredReport> listReports(String userId, RoomId roomId) {
        return readReports(startRoomKey(userId, roomId));
    }

    List<StoredReport> listReports(String userId, RoomId roomId, EventId inviteId) {
        return readReports(startRoomKey(userId, roomId).writeBytes(inviteId.toBytes()));
    }

    /** Returns the reports of all sources about {@code invite}. */
    List<StoredReport> listReports(Invite invite) {
        return listReports(StrippedState.getInvitee(invite), invite.roomId(), invite.eventId());
    }

    /** Returns the oldest pending or ended reports of {@code sourceName}. */
    List<StoredReport> listReportsOfSource(String sourceName, boolean isPending, int maxCount) {
        List<byte[]> keys = new ArrayList<>();
        store.scanPrefix(
                startSourceKey(sourceName, isPending).toByteArray(),
                (_, value) -> keys.add(value) && keys.size() < maxCount);
        return keys.stream()
                .map(store::get)
                .filter(Objects::nonNull)
                .map(StoredReport::decode)
                .toList();
    }

    void putReport(StoredReport report) {
        byte[] key = createUserKey(report);
        byte[] value = report.encode();
        if (!Arrays.equals(store.get(key), value)) {
            // This decodes the value, so an unreadable one is refused before any write.
            countReport(value, 1);
            deleteReport(report);
            store.put(key, value);
            store.put(createSourceKey(report), key);
        }
    }

    /** Deletes the stored report with the source and the invite of {@code report}. */
    void deleteReport(StoredReport report) {
        byte[] value = store.get(createUserKey(report));
        if (value != null) {
            store.delete(createUserKey(report));
            store.delete(createSourceKey(StoredReport.decode(value)));
            countReport(value, -1);
        }
    }

    private void countReport(byte[] value, int sign) {
        StoredReport report = StoredReport.decode(value);
        Usage usage = getUsage(report.sourceName());
        usageBySource.put(
                report.sourceName(),
                new Usage(
                        usage.pendingBytes + (report.isPending() ? sign * value.length : 0),
                        usage.endedCount + (report.isPending() ? 0 : sign),
                        usage.digest + sign * report.computeHash().getDigestTerm()));
        lastNumber = Math.max(lastNumber, report.number());
    }

    /** Returns the reports in the order of their arrival. */
    private List<StoredReport> readReports(ByteWriter prefix) {
        List<StoredReport> reports = new ArrayList<>();
        store.scanPrefix(prefix.toByteArray(), (_, value) -> reports.add(StoredReport.decode(value)));
        reports.sort(Comparator.comparingLong(StoredReport::number));
        return reports;
    }

    private static byte[] createUserKey(StoredReport report) {
        return startRoomKey(report.getUserId(), report.getRoomId())
                .writeBytes(report.getInviteId().toBytes())
                .writeString(report.sourceName())
                .toByteArray();
    }

    private static byte[] createSourceKey(StoredReport report) {
        return createSourceKey(report.sourceName(), report.isPending(), report.number());
    }

    private static byte[] createSourceKey(String sourceName, boolean isPending, long number) {
        return startSourceKey(sourceName, isPending).writeLong(number).toByteArray();
    }

    private static ByteWriter startRoomKey(String userId, RoomId roomId) {
        return startKey(USER_ROW)
                .writeString(userId)
                .writeBytes(roomId.createEventId().toBytes());
    }

    private static ByteWriter startSourceKey(String sourceName, boolean isPending) {
        return startKey(SOURCE_ROW).writeString(sourceName).writeBoolean(isPending);
    }

    private static ByteWriter startKey(int rowType) {
        return Table.INVITE_REPORTS.startKey().writeByte(rowType);
    }
}
