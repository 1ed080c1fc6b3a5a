package org.dunmore.weft.federation.serverlog;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.serverlog.LogQuota;
import org.dunmore.weft.core.serverlog.RecordId;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.LogMessage;
import org.dunmore.weft.federation.wire.Message;

/** Stores the logs of other servers, within quotas, and serves each to its owner only. */
public final class LogHost {
    /** All owners together may store this much, however small the pool is. */
    private static final long MIN_TOTAL_BYTES = 2L << 30;

    /** A few hub servers hold the logs of all camps. */
    private static final int MAX_OWNER_COUNT = 1024;

    // Each kind of record grows to at most this fraction of the spare space. A write of rows alone may use twice as
    // much.
    private static final int SPARE_BYTES_PER_CHUNK_BYTE = 4;
    private static final int SPARE_BYTES_PER_ROW_BYTE = 2;

    private static final int REQUEST_COST = 100;
    private static final int RANGE_COST = 40;
    private static final int RECORD_COST = 5;

    /** An owner can read a log about this many times a day before the responses count toward its overhead budget. */
    private static final int FREE_READS_PER_DAY = 3;

    private final NodeContext context;
    private final BooleanSupplier storageAvailable;
    private final List<HostedLog> logs;
    private final Map<String, Long> servedBytesByOwner = new HashMap<>();
    private LongSupplier poolBytes = () -> LogQuota.MIN_BYTES;
    private LongSupplier spareBytes = () -> Long.MAX_VALUE;
    private long dayNumber;

    public LogHost(NodeContext context, BooleanSupplier storageAvailable) {
        this.context = context;
        this.storageAvailable = storageAvailable;
        logs = HostedLog.loadLogs(context.store());
        logs.forEach(log -> log.revision = context.store().createUniqueNumber());
    }

    /** Sets the part of this disk that is offered to all owners together: once for uploads, and once for other records. */
    public void setPoolSize(LongSupplier bytes) {
        poolBytes = bytes;
    }

    /** Sets the free space of this disk above its reserve. The logs leave most of it to this server's own users. */
    public void setSpareBytes(LongSupplier bytes) {
        spareBytes = bytes;
    }

    /** Names the peer's logs, because it may have lost the list of its replicas. */
    public void handleConnected(Connection connection) {
        LogMessage.LogList list = listLogs(connection.getPeer().getName());
        if (!list.revisions().isEmpty()) {
            connection.sendMessage(new Message.ServerLog(list));
        }
    }

    /** Returns the cost. Throws {@link MalformedDataException}. */
    public long handleRequest(Connection connection, LogMessage.Request request) {
        String ownerName = connection.getPeer().getName();
        Consumer<LogMessage.Response> responder = response -> connection.sendMessage(new Message.ServerLog(response));
        connection.markUsed();
        return switch (request) {
            case LogMessage.ListLogs _ -> {
                responder.accept(listLogs(ownerName));
                yield REQUEST_COST;
            }
            case LogMessage.Compare compare -> {
                LogMessage.Differences differences =
                        openLog(ownerName, compare.logId()).compareRanges(compare);
                exemptResponse(connection, differences.digests().size() * (RecordId.BYTES + Long.BYTES));
                responder.accept(differences);
                yield REQUEST_COST
                        + (long) RANGE_COST * compare.ranges().size()
                        + differences.digests().size() / 4;
            }
            case LogMessage.Fetch fetch -> {
                LogMessage.Records records = openLog(ownerName, fetch.logId()).readRecords(fetch);
                exemptResponse(
                        connection,
                        records.records().stream()
                                .mapToInt(bytes -> bytes.length)
                                .sum());
                responder.accept(records);
                yield REQUEST_COST + (long) RECORD_COST * records.records().size();
            }
            case LogMessage.Write write -> {
                LogMessage.Written written =
                        new LogMessage.Written(applyWrite(ownerName, write), computeQuota(ownerName));
                context.scheduler().runAfterSync(() -> responder.accept(written));
                yield REQUEST_COST
                        + write.updates().stream()
                                .mapToLong(update -> RECORD_COST + update.sealed().length / 1024)
                                .sum();
            }
            case LogMessage.Drop drop -> {
                HostedLog log = openLog(ownerName, drop.logId());
                if (log.revision == drop.revision()) {
                    log.dropRecords();
                    logs.removeIf(other -> other.getByteCount() == 0);
                }
                responder.accept(listLogs(ownerName));
                yield REQUEST_COST + (long) RECORD_COST * LogMessage.MAX_RECORD_COUNT;
            }
        };
    }

    /** Returns the stored bytes of each owner. */
    public Map<String, Long> getBytesByOwner() {
        return logs.stream()
                .collect(Collectors.toMap(log -> log.ownerName, HostedLog::getByteCount, Long::sum, TreeMap::new));
    }

    /** Returns the resulting revision. */
    long applyWrite(String ownerName, LogMessage.Write write) {
        HostedLog log = openLog(ownerName, write.logId());
        long growth = log.computeGrowth(write.updates());
        long uploadGrowth = log.computeUploadGrowth(write.updates());
        long maxKindBytes =
                spareBytes.getAsLong() / (write.hasChunks() ? SPARE_BYTES_PER_CHUNK_BYTE : SPARE_BYTES_PER_ROW_BYTE);
        if (log.revision == write.expectedRevision()
                && (growth <= 0
                        || (permitsLog(log)
                                && permitsGrowth(log, false, growth - uploadGrowth, maxKindBytes)
                                && permitsGrowth(log, true, uploadGrowth, maxKindBytes)))) {
            log.applyUpdates(write.updates(), growth);
            log.revision = write.newRevision();
            if (!logs.contains(log)) {
                logs.add(log);
            }
            logs.removeIf(other -> other.getByteCount() == 0);
        }
        return log.revision;
    }

    private boolean permitsLog(HostedLog log) {
        long logCount = streamLogs(log.ownerName).count();
        return storageAvailable.getAsBoolean()
                && (logCount > 0 || getBytesByOwner().size() < MAX_OWNER_COUNT)
                && (logs.contains(log) || logCount < LogMessage.LogList.MAX_LOG_COUNT);
    }

    /** The limits exceed those of {@link #computeQuota}, because a refusal also costs an honest owner the copy of its accounts. */
    private boolean permitsGrowth(HostedLog log, boolean isUpload, long growth, long maxKindBytes) {
        long maxLogBytes = Math.max(LogQuota.MIN_BYTES, poolBytes.getAsLong());
        return growth <= 0
                || (log.getByteCount(isUpload) + growth <= maxLogBytes
                        && sumBytes(streamLogs(log.ownerName), isUpload) + growth <= 2 * maxLogBytes
                        && sumBytes(logs.stream(), isUpload) + growth
                                <= Math.min(maxKindBytes, Math.max(MIN_TOTAL_BYTES, 2 * maxLogBytes)));
    }

    /** The quota for uploads always covers the stored ones, by the owner's upper bound, so that no other owner displaces them. */
    private LogMessage.Quota computeQuota(String ownerName) {
        return new LogMessage.Quota(
                Math.max(LogQuota.MIN_BYTES, computeShare(ownerName, false)),
                Math.max(sumBytes(streamLogs(ownerName), true) * 6 / 5, computeShare(ownerName, true)));
    }

    /** Returns half of what the other owners leave of the pool, which may be negative. */
    private long computeShare(String ownerName, boolean isUpload) {
        return (poolBytes.getAsLong()
                        - sumBytes(logs.stream().filter(log -> !log.ownerName.equals(ownerName)), isUpload))
                / 2;
    }

    private static long sumBytes(Stream<HostedLog> selectedLogs, boolean isUpload) {
        return selectedLogs.mapToLong(log -> log.getByteCount(isUpload)).sum();
    }

    private HostedLog openLog(String ownerName, long logId) {
        return HostedLog.openLog(context.store(), logs, ownerName, logId);
    }

    LogMessage.LogList listLogs(String ownerName) {
        return new LogMessage.LogList(
                streamLogs(ownerName)
                        .collect(Collectors.toMap(
                                log -> log.logId, log -> log.revision, (first, _) -> first, TreeMap::new)),
                computeQuota(ownerName));
    }

    private Stream<HostedLog> streamLogs(String ownerName) {
        return logs.stream().filter(log -> log.ownerName.equals(ownerName));
    }

    private void exemptResponse(Connection connection, int byteCount) {
        long today = Duration.ofMillis(context.scheduler().getNow()).toDays();
        if (today != dayNumber) {
            dayNumber = today;
            servedBytesByOwner.clear();
        }
        String ownerName = connection.getPeer().getName();
        long storedBytes =
                streamLogs(ownerName).mapToLong(HostedLog::getByteCount).sum();
        if (servedBytesByOwner.merge(ownerName, (long) byteCount, Long::sum) <= FREE_READS_PER_DAY * storedBytes) {
            connection.grantResponseAllowance(byteCount);
        }
    }
}
