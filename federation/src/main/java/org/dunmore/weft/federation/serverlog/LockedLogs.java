package org.dunmore.weft.federation.serverlog;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.serverlog.LogHeader;
import org.dunmore.weft.core.serverlog.PreviousLogs;
import org.dunmore.weft.core.serverlog.RecoveryKey;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The logs of this server's previous keys that replicas have shown, and the operator's commands on them. */
public final class LockedLogs {
    private static final Logger LOG = LoggerFactory.getLogger(LockedLogs.class);

    /** The time for the peers to show that the disk on which a key was replaced is an old one. */
    private static final long REOPEN_PERIOD_MILLIS = 30_000;

    /** An unlocked log accepts records for at least this long after each start. */
    private static final long MIN_UNLOCKED_MILLIS = 86_400_000;

    private record LogCopy(Peer replica, long logId) {}

    private final NodeContext context;
    private final PreviousLogs previousLogs;
    private final Runnable unlockListener;

    /** Each replica's own header, because an outdated one names an earlier recovery key, or none. */
    private final Map<LogCopy, LogHeader> headers = new HashMap<>();

    /** The logs that were locked after a known loss, or on an empty disk, by ID. They are stored. */
    private final Map<Long, LogHeader> lostHeaders = new HashMap<>();

    private @Nullable Long replacedLogId;
    private boolean hasReplacedLog;
    private long unlockedMillis = Scheduler.DISTANT_PAST;

    LockedLogs(NodeContext context, Runnable unlockListener) {
        this.unlockListener = unlockListener;
        this.context = context;
        previousLogs = new PreviousLogs(context.store());
        replacedLogId = context.store().findReplacedLogId();
        hasReplacedLog = !previousLogs.listReplacedLogIds().isEmpty();
        previousLogs.listStoredHeaders().forEach(header -> lostHeaders.put(header.getLogId(), header));
    }

    /** Returns the key generations whose logs await {@link #unlockLog} or {@link #discardLogs}. */
    public List<Integer> listGenerations() {
        return streamLockedHeaders()
                .map(header -> header.certificate().generation())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns whether a locked log belongs to a key that passes {@code keyFilter}. */
    public boolean hasLockedKey(Predicate<ServerKey> keyFilter) {
        return streamLockedHeaders()
                .anyMatch(header -> keyFilter.test(header.certificate().key()));
    }

    /**
     * Starts to merge the newest log that {@code recoveryKey} opens, and returns whether there is one. That log says which
     * older ones are closed, and their keys may have been stolen.
     */
    public boolean unlockLog(RecoveryKey recoveryKey) {
        boolean unlocked = streamLockedHeaders()
                .sorted(Comparator.comparingInt(header -> -header.certificate().generation()))
                .anyMatch(header -> previousLogs.unlockLog(header, recoveryKey));
        if (unlocked) {
            unlockedMillis = context.scheduler().getNow();
            unlockListener.run();
        }
        return unlocked;
    }

    /** Lets the replicas delete the locked logs unread. */
    public void discardLogs() {
        streamLockedHeaders().forEach(header -> previousLogs.closeLog(header.getLogId()));
    }

    /**
     * Locks the log that this start has replaced if the disk may be old, and closes the unlocked logs once nothing can return.
     * Only with {@code hasLostRows} does a locked log suspend credentials, because a moved data directory is a suspected loss too.
     */
    void reviewLogs(long uptimeMillis, boolean lossSuspected, boolean hasLostRows, boolean recoveryFinished) {
        if (replacedLogId != null && lossSuspected) {
            previousLogs.lockLog(replacedLogId);
        }
        if (hasLostRows) {
            for (LogHeader header : streamLockedHeaders().toList()) {
                if (lostHeaders.putIfAbsent(header.getLogId(), header) == null) {
                    previousLogs.storeHeader(header);
                }
            }
        }
        if (lossSuspected || uptimeMillis > REOPEN_PERIOD_MILLIS) {
            replacedLogId = null;
        }
        if (recoveryFinished
                && Math.min(uptimeMillis, context.scheduler().getNow() - unlockedMillis) > MIN_UNLOCKED_MILLIS) {
            previousLogs.listUnlockedLogIds().forEach(previousLogs::closeLog);
        }
    }

    /** Call it once the replicas hold the whole current log. An earlier closure could return without the records that justify it. */
    void closeReplacedLogs() {
        if (hasReplacedLog) {
            hasReplacedLog = false;
            previousLogs.listReplacedLogIds().forEach(previousLogs::closeLog);
        }
    }

    /** Returns whether the key was replaced on a disk without a sign of a loss, and the replicas still lack the new log. */
    boolean hasReplacedLog() {
        return hasReplacedLog;
    }

    /** Stores whether a loss has begun, or all its records have returned. */
    void recordLossState(boolean hasLoss, boolean hasAllRecords) {
        if (hasLoss || hasAllRecords) {
            previousLogs.setReturning(!hasAllRecords);
        }
    }

    /** See {@link PreviousLogs#isReturning}. */
    boolean isReturning() {
        return previousLogs.isReturning();
    }

    boolean mayReopenLog() {
        return replacedLogId != null;
    }

    boolean hasLockedLog() {
        return hidesLostRows()
                || (!headers.isEmpty() && streamLockedHeaders().findAny().isPresent());
    }

    /** Without a loss, a locked log has nothing to revoke, and its header may come from a thief of its key. */
    boolean hidesLostRows() {
        return !lostHeaders.isEmpty() && lostHeaders.keySet().stream().anyMatch(previousLogs::isLocked);
    }

    long getUnlockedMillis() {
        return unlockedMillis;
    }

    boolean needsHeader(Peer replica, long logId) {
        return !headers.containsKey(new LogCopy(replica, logId)) && previousLogs.isLocked(logId);
    }

    boolean awaitsRecoveryKey(long logId) {
        return streamLockedHeaders().anyMatch(header -> header.getLogId() == logId);
    }

    /** Throws {@link MalformedDataException} unless a key of this server with {@code logId} has signed {@code encoded}. */
    void addHeader(Peer replica, long logId, byte[] encoded) {
        LogHeader header = LogHeader.decodeHeader(encoded, context.trustRoot());
        ServerCertificate certificate = header.certificate();
        if (!certificate.name().equals(context.getServerName()) || header.getLogId() != logId) {
            throw new MalformedDataException("the header belongs to the log of key " + certificate.key());
        }
        headers.put(new LogCopy(replica, logId), header);
        if (awaitsRecoveryKey(logId)) {
            LOG.warn(
                    "{} holds the accounts of this server's key of generation {}; run \"weft key recover\"",
                    replica.getName(),
                    certificate.generation());
        }
    }

    private Stream<LogHeader> streamLockedHeaders() {
        return Stream.concat(headers.values().stream(), lostHeaders.values().stream())
                .filter(header -> header.hasRecoveryKey() && previousLogs.isLocked(header.getLogId()));
    }
}
