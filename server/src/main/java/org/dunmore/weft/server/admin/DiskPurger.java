package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.ErasureScrubber;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased content from the data directory, about once a day and on demand (docs/spec/erasure.md). The schedule does not
 * depend on erasures, because replaced invites can hold redacted text too. Use it on the event loop only.
 */
final class DiskPurger {
    private static final Logger LOG = LoggerFactory.getLogger(DiskPurger.class);

    /** Leaves time within a day for the hourly check to repeat a failed purge. */
    private static final int PURGE_INTERVAL_HOURS = 20;

    /** With less free space, the deletion of a room starts a purge. */
    private static final long LOW_SPACE_BYTES = 1L << 30;

    /** A room with fewer events takes under 4 MiB. */
    private static final int MIN_DELETED_EVENT_COUNT = 64;

    /** The pause between two purges for deleted rooms, as a multiple of the duration of the first. */
    private static final int PAUSE_FACTOR = 4;

    private static final int POLL_MILLIS = 50;

    /** A peer's flood of erasure events must not block a backup or a purge. */
    static final int ERASER_TIMEOUT_MILLIS = 30_000;

    private final AdminContext context;
    private final KeyValueStore store;
    private final EventLoop eventLoop;
    private CompletableFuture<Void> lastPurge = CompletableFuture.completedFuture(null);
    private boolean hasDeletedRoom;
    private boolean isFreeingSpace;

    DiskPurger(AdminContext context) {
        this.context = context;
        store = context.server().store();
        eventLoop = context.server().eventLoop();
    }

    void startSchedule() {
        if (store.get(Table.PURGE_SCHEDULE.createKey()) == null) {
            storeSchedule(context.server().time().getWallMillis(), 0);
        }
        var _ = eventLoop.scheduleWithFixedDelay(this::purgeIfDue, 10, 3600, TimeUnit.SECONDS);
        context.server().rooms().addDeletionListener(room -> {
            if (room.getLength() >= MIN_DELETED_EVENT_COUNT
                    && context.database().getFreeBytes() < LOW_SPACE_BYTES) {
                hasDeletedRoom = true;
                eventLoop.execute(this::freeDeletedRooms);
            }
        });
    }

    private void freeDeletedRooms() {
        if (!hasDeletedRoom || isFreeingSpace) {
            return;
        }
        hasDeletedRoom = false;
        isFreeingSpace = true;
        long startNanos = System.nanoTime();
        Runnable endPause = () -> {
            isFreeingSpace = false;
            freeDeletedRooms();
        };
        var _ = purgeDisk().whenComplete((_, _) -> {
            var _ = eventLoop.schedule(endPause, PAUSE_FACTOR * (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
        });
    }

    /** Completes when the eraser has handled the stored events, or after {@code timeoutMillis}. */
    CompletableFuture<Void> awaitEraser(int timeoutMillis) {
        return awaitCondition(context.eraser()::isIdle, timeoutMillis);
    }

    /** Completes when {@code condition} holds, or after {@code timeoutMillis}. */
    CompletableFuture<Void> awaitCondition(BooleanSupplier condition, int timeoutMillis) {
        int[] pollCount = {0};
        return repeatSlice(
                () -> !condition.getAsBoolean() && pollCount[0]++ < timeoutMillis / POLL_MILLIS, POLL_MILLIS);
    }

    /** Completes when no current value of the store holds erased content, and that is durable. */
    CompletableFuture<Void> scrubStore() {
        return awaitEraser(ERASER_TIMEOUT_MILLIS)
                .thenCompose(_ ->
                        repeatSlice(new ErasureScrubber(store, context.server().rooms())::scrubSlice, 1))
                .thenCompose(_ -> context.committer().awaitDurable());
    }

    /** Completes when no file holds content that was erased before the call. Purges run one at a time. */
    CompletableFuture<Void> purgeDisk() {
        lastPurge = lastPurge
                .exceptionally(_ -> null)
                .thenCompose(_ -> scrubStore())
                .thenRunAsync(
                        () -> {
                            context.database().purgeDeletedData();
                            context.database().awaitCheckpointRelease();
                        },
                        Thread.ofPlatform().name("weft-purge")::start)
                .whenCompleteAsync((_, failure) -> finishPurge(failure), eventLoop);
        return lastPurge;
    }

    /** Runs {@code slice} on the event loop, with {@code pauseMillis} between two runs, until it returns false. */
    CompletableFuture<Void> repeatSlice(BooleanSupplier slice, int pauseMillis) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        var timer = eventLoop.scheduleWithFixedDelay(
                () -> {
                    try {
                        if (!slice.getAsBoolean()) {
                            result.complete(null);
                        }
                    } catch (RuntimeException e) {
                        context.committer().abortCommits(e);
                        result.completeExceptionally(e);
                    }
                },
                0,
                pauseMillis,
                TimeUnit.MILLISECONDS);
        return result.whenComplete((_, _) -> timer.cancel(false));
    }

    /** The wall clock covers a server that is mostly off, and the count of checks one whose clock is wrong. */
    private void purgeIfDue() {
        long nowMillis = context.server().time().getWallMillis();
        ByteReader schedule = new ByteReader(requireNonNull(store.get(Table.PURGE_SCHEDULE.createKey())));
        long lastPurgeMillis = schedule.readLong();
        int checkCount = schedule.readInt() + 1;
        storeSchedule(lastPurgeMillis, checkCount);
        long elapsedHours = TimeUnit.MILLISECONDS.toHours(Math.abs(nowMillis - lastPurgeMillis));
        if (Math.max(elapsedHours, checkCount) >= PURGE_INTERVAL_HOURS && lastPurge.isDone()) {
            var _ = purgeDisk();
        }
    }

    private void finishPurge(@Nullable Throwable failure) {
        if (failure == null) {
            storeSchedule(context.server().time().getWallMillis(), 0);
            LOG.info("purged erased content from data_directory");
        } else {
            LOG.error("cannot purge erased content from data_directory", failure);
        }
    }

    private void storeSchedule(long lastPurgeMillis, int checkCount) {
        store.put(
                Table.PURGE_SCHEDULE.createKey(),
                new ByteWriter().writeLong(lastPurgeMillis).writeInt(checkCount).toByteArray());
    }
}
