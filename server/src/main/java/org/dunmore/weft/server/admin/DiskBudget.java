package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.serverlog.LogIndex;
import org.dunmore.weft.federation.archive.Archives;
import org.dunmore.weft.federation.runtime.DiskState;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.room.TransactionSweep;
import org.dunmore.weft.server.client.search.BlockFilters;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.SpaceLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the database within {@code storage.budget_mib}: it evicts the oldest history, and purges the files. Use it on the event loop only. */
public final class DiskBudget {
    public static final String SUSPENDED_MIRROR_PROBLEM =
            "The database has no mirror, because storage.budget_mib leaves no space for one.";

    private static final Logger LOG = LoggerFactory.getLogger(DiskBudget.class);

    /** The default budget is this share of the database and the free space together. Files and backups need the rest. */
    private static final double DEFAULT_DISK_SHARE = 0.75;

    // Eviction starts at the first share of the budget, and aims at the second.
    private static final double START_SHARE = 0.85;
    private static final double TARGET_SHARE = 0.65;

    /** An evicted byte was in a row and mostly in a pack, and each of those in the mirror too. */
    private static final int FREED_BYTES_PER_EVICTED_BYTE = 3;

    /** A purge rewrites the whole database, so it waits until it frees the size of that divided by this. */
    private static final int MAX_WRITE_AMPLIFICATION = 16;

    private static final int CHECK_INTERVAL_SECONDS = 2;
    private static final int RETRY_INTERVAL_SECONDS = 10;

    private final ServerContext context;
    private final Database database;
    private final Archives archives;
    private long unpurgedBytes;
    private boolean isMirrorSuspended;
    private String obstacle = "";

    /** The field {@code storage} of the status. docs/reference/admin-api.md defines it. */
    public record Report(
            long budgetBytes,
            long usedBytes,
            List<String> archives,
            long evictedEvents,
            Map<String, Long> hostedBytes,
            List<String> problems) {}

    public DiskBudget(ServerContext context, Database database, Archives archives) {
        this.context = context;
        this.database = database;
        this.archives = archives;
        // A busy server builds no search filters, and a search would then fetch all evicted history.
        archives.setEvictionListener((room, position) ->
                new BlockFilters(context.store()).prepareEviction(room, position / BlockFilters.BLOCK_EVENT_COUNT));
    }

    Archives getArchives() {
        return archives;
    }

    void startEnforcing(DiskPurger purger) {
        if (permitsEviction()) {
            // Otherwise each start would copy the files again that the last run had no space for.
            long usedBytes = measureUsedBytes();
            long unmirroredBytes = excludeUploads(database.countUnmirroredBytes());
            setMirrorSuspended(
                    unmirroredBytes > usedBytes / 4 && usedBytes + unmirroredBytes > computeBudgetBytes(usedBytes));
            scheduleCheck(purger);
        } else if (!getArchiveNames().isEmpty()) {
            var _ = context.eventLoop()
                    .scheduleWithFixedDelay(this::restoreHistoryIfSpare, 0, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** A sole archive may have the only copy of evicted history, so that returns, also beyond a configured budget. */
    private void restoreHistoryIfSpare() {
        long usedBytes = database.measureFileBytes();
        archives.setRestoringHistory(
                usedBytes + database.countUnmirroredBytes() < computeDefaultBudgetBytes(usedBytes));
    }

    Report collectReport(DiskState diskState) {
        long usedBytes = measureUsedBytes();
        long budgetBytes = computeBudgetBytes(usedBytes);
        long evictedCount = context.rooms().getRooms().stream()
                .mapToLong(room -> room.getEvictedHistory().findEndPosition())
                .sum();
        List<String> problems = new ArrayList<>();
        if (permitsEviction() ? !obstacle.isEmpty() : usedBytes > budgetBytes) {
            problems.add("The database takes %d MiB of its budget of %d MiB, and %s."
                    .formatted(
                            usedBytes >> 20,
                            budgetBytes >> 20,
                            permitsEviction()
                                    ? obstacle
                                    : "nothing is evicted, because storage.archives names fewer than two servers"));
        }
        if (diskState.isShortOfSpace() && context.commitGate().isStorageAvailable()) {
            problems.add(
                    "The disk is nearly full. Its last space is reserved for this server's users, so events of other servers are refused until %d MiB are free."
                            .formatted(SpaceLevel.AMPLE.getResumeBytes() >> 20));
        }
        if (isMirrorSuspended) {
            problems.add(SUSPENDED_MIRROR_PROBLEM);
        }
        if (getArchiveNames().isEmpty() && evictedCount > 0) {
            problems.add("History is evicted, but storage.archives names no server. Name its archive again.");
        }
        if (getArchiveNames().size() == 1) {
            problems.add("Eviction needs two archives, but storage.archives names one. "
                    + (evictedCount > 0 ? "It may have the only copy of the history that is still evicted. " : "")
                    + "Name a second.");
        }
        archives.listUnverifiedArchives()
                .forEach(name -> problems.add(
                        "The archive %s is not yet known to hold all chunks of evicted history. Keep the other archives until it is."
                                .formatted(name)));
        archives.getMissingChunkCounts()
                .forEach((name, count) -> problems.add(
                        "The archive %s has lost %d chunks of evicted history, or has not received them. Restore it from a backup, unless another archive holds them."
                                .formatted(name, count)));
        return new Report(
                budgetBytes, usedBytes, getArchiveNames(), evictedCount, archives.getHostedBytesByOwner(), problems);
    }

    private long measureUsedBytes() {
        return excludeUploads(database.measureFileBytes());
    }

    /** The server log's copies of uploads are attachments, which the budget does not cover. They are stored uncompressed. */
    private long excludeUploads(long byteCount) {
        long uploadBytes = context.gateway().getReplicatedStore().getIndex().getUploadBytes();
        if (uploadBytes == 0) {
            return byteCount;
        }
        double dataBytes = (database.measureFileBytes() + database.countUnmirroredBytes()) / 2.0;
        return (long) (byteCount * Math.max(0, 1 - uploadBytes / dataBytes));
    }

    private List<String> getArchiveNames() {
        return context.config().storage().archives().archiveNames();
    }

    private long computeBudgetBytes(long usedBytes) {
        long configuredBytes = context.config().storage().budgetBytes();
        return configuredBytes > 0 ? configuredBytes : computeDefaultBudgetBytes(usedBytes);
    }

    private long computeDefaultBudgetBytes(long usedBytes) {
        return (long) (DEFAULT_DISK_SHARE * (usedBytes + database.getFreeBytes()));
    }

    private boolean permitsEviction() {
        return context.config().storage().archives().permitsEviction();
    }

    private void scheduleCheck(DiskPurger purger) {
        var _ = context.eventLoop()
                .schedule(
                        () -> {
                            var _ = CompletableFuture.completedFuture(purger)
                                    .thenCompose(this::enforceBudget)
                                    .whenComplete((_, failure) -> {
                                        if (context.eventLoop().isShuttingDown()) {
                                            return;
                                        }
                                        if (failure != null) {
                                            setObstacle("freeing space has failed: "
                                                    + requireNonNull(failure.getCause())
                                                            .getMessage());
                                        }
                                        scheduleCheck(purger);
                                    });
                        },
                        obstacle.isEmpty() ? CHECK_INTERVAL_SECONDS : RETRY_INTERVAL_SECONDS,
                        TimeUnit.SECONDS);
    }

    private CompletableFuture<Void> enforceBudget(DiskPurger purger) {
        long usedBytes = measureUsedBytes();
        long budgetBytes = computeBudgetBytes(usedBytes);
        LogIndex index = context.gateway().getReplicatedStore().getIndex();
        long deletedUploadBytes = index.getDeletedUploadBytes();
        if (isMirrorSuspended && 2 * usedBytes < (long) (TARGET_SHARE * budgetBytes)) {
            setMirrorSuspended(false);
        }
        if (usedBytes < (long) (START_SHARE * budgetBytes)) {
            setObstacle("");
            return CompletableFuture.completedFuture(null);
        }
        if (deletedUploadBytes > usedBytes / (2 * MAX_WRITE_AMPLIFICATION)
                && context.commitGate().isStorageAvailable()) {
            // A deleted copy and its mirror count as used until a purge. After a failed purge, the next check evicts.
            // After a stop, the purge fails on its own thread, which must not read the closed database.
            return purger.purgeDisk()
                    .whenCompleteAsync((_, _) -> index.addDeletedUploadBytes(-deletedUploadBytes), context.eventLoop());
        }
        return archives.evictHistory((usedBytes - (long) (TARGET_SHARE * budgetBytes)) / FREED_BYTES_PER_EVICTED_BYTE)
                .thenCompose(report -> {
                    setObstacle(report.obstacle());
                    unpurgedBytes += FREED_BYTES_PER_EVICTED_BYTE * report.evictedBytes();
                    return purgeIfWorthwhile(purger).thenRun(() -> {
                        if (report.isExhausted() && measureUsedBytes() >= (long) (START_SHARE * budgetBytes)) {
                            setMirrorSuspended(true);
                        }
                    });
                });
    }

    private CompletableFuture<Void> purgeIfWorthwhile(DiskPurger purger) {
        if (unpurgedBytes < database.measureFileBytes() / MAX_WRITE_AMPLIFICATION
                || !context.commitGate().isStorageAvailable()) {
            return CompletableFuture.completedFuture(null);
        }
        return purger.repeatSlice(new TransactionSweep(context)::sweepSlice, 1)
                .thenCompose(_ -> purger.purgeDisk())
                .thenRun(() -> unpurgedBytes = 0);
    }

    /** The mirror takes only space that is spare. Under the default budget, the disk's free space decides that. */
    private void setMirrorSuspended(boolean isSuspended) {
        isMirrorSuspended = isSuspended && context.config().storage().budgetBytes() > 0;
        database.setMirrorSuspended(isMirrorSuspended);
    }

    private void setObstacle(String text) {
        if (!text.isEmpty() && !text.equals(obstacle)) {
            LOG.warn("the database is near or over storage.budget_mib, and {}", text);
        }
        obstacle = text;
    }
}
