package org.dunmore.weft.federation.serverlog;

import java.util.List;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.wire.LogMessage;

/**
 * Adds the logs that a replaced store holds for other servers to a restored or rebuilt one. Their owners may have no other copy.
 * A replica cannot read the versions of records, so where both stores have a record, the later copy of the log decides.
 */
public final class HostedLogMerge {
    /** The relation of the replaced store to the target. */
    public enum Source {
        /** It has the target's lineage and all its own writes. If its copy of a log is later, that copy's deletions apply too. */
        COMPLETE,
        /** It has the target's lineage, but may lack rows. */
        INCOMPLETE,
        /** It has had a data loss, or is damaged. A log that its owner has written since then counts as later, whatever its write count. */
        OTHER_LINEAGE
    }

    private HostedLogMerge() {}

    /** Calls {@link KeyValueStore#commitWritesIfLarge} of {@code target}, whose server must be stopped. */
    public static void mergeLogs(KeyValueStore source, KeyValueStore target, Source relation) {
        for (HostedLog sourceLog : HostedLog.loadLogs(source)) {
            HostedLog targetLog =
                    HostedLog.openLog(target, HostedLog.loadLogs(target), sourceLog.ownerName, sourceLog.logId);
            long writeCount = Math.max(sourceLog.getWriteCount(), targetLog.getWriteCount());
            boolean isLater = sourceLog.isUnchangedSinceRestore()
                    ? sourceLog.getWriteCount() > targetLog.getWriteCount()
                    : relation == Source.OTHER_LINEAGE || sourceLog.getWriteCount() == writeCount;
            boolean appliesDeletions =
                    relation == Source.COMPLETE && sourceLog.getWriteCount() > targetLog.getWriteCount();
            sourceLog.streamIds().map(sourceLog::findRecord).forEach(update -> {
                if (update != null && (isLater || targetLog.findRecord(update.id()) == null)) {
                    applyUpdate(target, targetLog, update, writeCount);
                }
            });
            if (appliesDeletions) {
                targetLog
                        .streamIds()
                        .filter(id -> sourceLog.findRecord(id) == null)
                        .forEach(id ->
                                applyUpdate(target, targetLog, new LogMessage.Update(id, 0, new byte[0]), writeCount));
            }
        }
    }

    /** Call it at the end of a restore, so that a second one does not take this one's logs for later than its backup's. */
    public static void markRestored(KeyValueStore target) {
        HostedLog.loadLogs(target).forEach(HostedLog::markRestored);
    }

    private static void applyUpdate(KeyValueStore target, HostedLog log, LogMessage.Update update, long writeCount) {
        log.setWriteCount(writeCount);
        log.applyUpdates(List.of(update), log.computeGrowth(List.of(update)));
        target.commitWritesIfLarge();
    }
}
