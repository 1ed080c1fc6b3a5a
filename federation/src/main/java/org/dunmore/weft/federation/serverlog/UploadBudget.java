package org.dunmore.weft.federation.serverlog;

import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The share of the server log, and of the links to its replicas, that uploads may take (docs/reference/server-log.md#uploads). */
public final class UploadBudget {
    /** An upload is added only if the log then stays within this size. */
    private static final long ADMISSION_BYTES = LogHost.MAX_LOG_BYTES / 2;

    /** Uploads are evicted beyond this size of the log, so that they displace no events. */
    private static final long EVICTION_BYTES = (ADMISSION_BYTES + RoomArchive.MAX_LOG_BYTES) / 2;

    private static final int WINDOW_BYTES = 256 << 10;
    private static final long HEAL_PAUSE_MILLIS = 5000;

    /** A replica without progress for this long no longer delays the others. */
    private static final long STALL_TIMEOUT_MILLIS = 20_000;

    private final NodeContext context;
    private final Collection<Replica> replicas;
    private final LongSupplier lastBulkMillis;
    private long lastAppendMillis = Scheduler.DISTANT_PAST;
    private long unconfirmedBytes;

    UploadBudget(NodeContext context, Collection<Replica> replicas, LongSupplier lastBulkMillis) {
        this.context = context;
        this.replicas = replicas;
        this.lastBulkMillis = lastBulkMillis;
    }

    /** Returns whether a replica is reachable, and the links to all have capacity for further bytes. */
    public boolean mayAppend() {
        List<Replica> responding = replicas.stream()
                .filter(replica -> replica.isSelected()
                        && !replica.peer.isUnreachable()
                        && replica.getStalledMillis() < STALL_TIMEOUT_MILLIS)
                .toList();
        if (responding.isEmpty()
                || usesMeteredLink()
                || lastBulkMillis.getAsLong() > context.scheduler().getNow() - HEAL_PAUSE_MILLIS) {
            return false;
        }
        if (responding.stream().allMatch(replica -> replica.getSyncedMillis() > lastAppendMillis)) {
            unconfirmedBytes = 0;
        }
        return unconfirmedBytes < WINDOW_BYTES;
    }

    public void recordAppend(int byteCount) {
        unconfirmedBytes += byteCount;
        lastAppendMillis = context.scheduler().getNow();
    }

    public boolean hasSpace(long byteCount) {
        return context.store().getIndex().getByteCount() + byteCount <= ADMISSION_BYTES;
    }

    public boolean requiresEviction() {
        return context.store().getIndex().getByteCount() > EVICTION_BYTES || usesMeteredLink();
    }

    /** Returns whether a connected replica may hold chunks of uploads that this run has yet to fetch. */
    public boolean areUploadsReturning() {
        return replicas.stream().anyMatch(Replica::isReturningUploads);
    }

    private boolean usesMeteredLink() {
        return replicas.stream().anyMatch(replica -> replica.isSelected() && replica.usesMeteredLink());
    }
}
