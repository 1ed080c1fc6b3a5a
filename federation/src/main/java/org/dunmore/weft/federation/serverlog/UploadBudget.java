package org.dunmore.weft.federation.serverlog;

import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The share of the server log, and of the links to its replicas, that uploads may take (docs/reference/server-log.md#uploads). */
public final class UploadBudget {
    /** Uploads are added up to this part of a replica's limit, so that small changes of the limit evict nothing. */
    private static final int ADMISSION_PERCENT = 80;

    /** A byte is stored in the database and in its mirror, and leaves one free. */
    private static final int SPARE_BYTES_PER_COPIED_BYTE = 3;

    private static final int WINDOW_BYTES = 256 << 10;

    private final NodeContext context;
    private final Collection<Replica> replicas;
    private final BooleanSupplier mergingInbox;
    private long lastAppendMillis = Scheduler.DISTANT_PAST;
    private long unconfirmedBytes;
    private LongSupplier spareBytes = () -> Long.MAX_VALUE;

    UploadBudget(NodeContext context, Collection<Replica> replicas, BooleanSupplier mergingInbox) {
        this.mergingInbox = mergingInbox;
        this.context = context;
        this.replicas = replicas;
    }

    /** Sets the free space of this disk above its reserve. The log's copies of uploads leave as much of it as they take. */
    public void setSpareBytes(LongSupplier bytes) {
        spareBytes = bytes;
    }

    /**
     * Returns whether a replica that accepts uploads is reachable, and one has confirmed all but a window of the added bytes.
     * Each of the others follows at the pace of its own link.
     */
    public boolean mayAppend() {
        List<Replica> responding = replicas.stream()
                .filter(replica -> replica.acceptsUploads()
                        && !replica.peer.isUnreachable()
                        && replica.getStalledMillis() < Replica.STALL_TIMEOUT_MILLIS)
                .toList();
        if (responding.stream().anyMatch(replica -> replica.getSyncedMillis() > lastAppendMillis)) {
            unconfirmedBytes = 0;
        }
        return !responding.isEmpty() && unconfirmedBytes < WINDOW_BYTES;
    }

    public void recordAppend(int byteCount) {
        unconfirmedBytes += byteCount;
        lastAppendMillis = context.scheduler().getNow();
    }

    /** Returns how many more bytes of uploads both this disk and the replica with the most space take. It may be negative. */
    public long getFreeBytes() {
        return Math.min(
                (spareBytes.getAsLong() - context.store().getIndex().getUploadBytes()) / SPARE_BYTES_PER_COPIED_BYTE,
                replicas.stream()
                        .filter(replica -> replica.isSelected() && replica.getFirstContactMillis() != Scheduler.NEVER)
                        .mapToLong(replica -> replica.getFreeUploadBytes(ADMISSION_PERCENT))
                        .max()
                        .orElse(-1));
    }

    /** Returns whether every selected replica has reported too little space for the uploads in the log. */
    public boolean requiresEviction() {
        List<Replica> selected = replicas.stream().filter(Replica::isSelected).toList();
        return !selected.isEmpty()
                && !areUploadsReturning()
                && selected.stream()
                        .allMatch(replica ->
                                replica.getFirstContactMillis() != Scheduler.NEVER && !replica.acceptsUploads());
    }

    /** Returns whether a connected replica or the inbox may hold chunks of uploads that this run has yet to fetch. */
    public boolean areUploadsReturning() {
        return mergingInbox.getAsBoolean() || replicas.stream().anyMatch(Replica::isReturningUploads);
    }
}
