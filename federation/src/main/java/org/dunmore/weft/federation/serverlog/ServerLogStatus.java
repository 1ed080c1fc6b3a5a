package org.dunmore.weft.federation.serverlog;

import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.store.Table;

/**
 * How safe a server's own data is.
 *
 * @param uncopiedCounts the records that no replica has confirmed, for each table that has any
 * @param unarchivedRoomCount the rooms without another server whose latest events are not in the log, because that is full
 * @param lockedGenerations the previous keys whose logs await the recovery key
 * @param complete false while {@link ServerLogGate#mayRowsReturn} after a loss
 * @param awaitedServerNames the servers that must answer before the log is complete
 * @param unsupportedServerNames the contacted servers whose release stores no logs
 */
public record ServerLogStatus(
        long recordCount,
        long byteCount,
        Map<Table, Integer> uncopiedCounts,
        int unarchivedRoomCount,
        List<ReplicaStatus> replicas,
        boolean hasRecoveryKey,
        List<Integer> lockedGenerations,
        boolean complete,
        List<String> awaitedServerNames,
        List<String> unsupportedServerNames) {

    /**
     * One selected replica.
     *
     * @param current whether it has confirmed every record
     * @param stalledMillis for how long records have waited for it without progress
     */
    public record ReplicaStatus(String serverName, boolean atOtherSite, boolean current, long stalledMillis) {}

    public int getUncopiedCount() {
        return uncopiedCounts.values().stream().mapToInt(Integer::intValue).sum();
    }
}
