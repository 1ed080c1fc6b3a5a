package org.dunmore.weft.server.storage;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.server.storage.Database.Write;
import org.jspecify.annotations.Nullable;

/**
 * Moves the event loop's writes to the database. Between two tasks it takes all uncommitted writes as one atomic batch,
 * which a second thread writes, and syncs if somebody waits for it. Writes that arrive meanwhile form the next batch.
 * Except for {@link #close}, use it on the event loop only.
 */
public final class GroupCommitter implements CommitGate, AutoCloseable {
    /** Below this much free space the server refuses new data, so that flushes and compactions still succeed. */
    public static final long RESERVE_BYTES = SpaceLevel.RESERVED.getMinBytes();

    /** The free space at which it accepts all data again. Joins and copies for peers leave this much. */
    public static final long RESUME_BYTES = SpaceLevel.AMPLE.getResumeBytes();

    /** Writes that nobody waits for are committed at this interval, or once they reach {@link #EAGER_BATCH_BYTES}. */
    private static final int TICK_MILLIS = 250;

    private static final int EAGER_BATCH_BYTES = 512 << 10;

    /** With this much waiting behind a running commit, the event loop blocks until the disk has taken that commit. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private static final int FLUSH_POLL_MILLIS = 10;
    private static final long SLOW_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final CompletableFuture<Void> DURABLE = CompletableFuture.completedFuture(null);

    private final Database database;
    private final EventLoop eventLoop;
    private final Listener listener;
    private final OverlayStore store;
    private final ExecutorService commitThread =
            Executors.newSingleThreadExecutor(task -> new Thread(task, "weft-commit"));

    /** One future a call, because the dependents of a shared future would run in reverse order. */
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private long writeCount;
    private long durableWriteCount;
    private long pendingBytes;
    private long commitCount;
    private long commitNanos;
    private @Nullable Commit runningCommit;
    private boolean checkScheduled;
    private boolean tickScheduled;
    private boolean isFlushPollScheduled;

    /** Whether the last large commit was slow. Before the first, the disk may be. */
    private boolean isDiskSlow = true;

    private SpaceLevel spaceLevel;
    private @Nullable RuntimeException failure;

    public GroupCommitter(Database database, EventLoop eventLoop, Listener listener) {
        this.database = database;
        this.eventLoop = eventLoop;
        this.listener = listener;
        store = new OverlayStore(database, new OverlayStore.Listener() {
            @Override
            public void onWritten(int heapBytes) {
                recordWrite(heapBytes);
            }

            @Override
            public void onReadFailed(StorageException cause) {
                abortCommits(cause);
            }

            @Override
            public void onAborted(Throwable cause) {
                abortCommits(new IllegalStateException("internal error in a task that changes the store", cause));
            }
        });
        spaceLevel = SpaceLevel.AMPLE.selectNextLevel(database.getFreeBytes());
        var _ = eventLoop.scheduleWithFixedDelay(this::checkFreeSpace, 1, 1, TimeUnit.SECONDS);
    }

    public KeyValueStore getStore() {
        return store;
    }

    public long getCommitCount() {
        return commitCount;
    }

    /** Returns the total time that commits have taken on the second thread. */
    public long getCommitNanos() {
        return commitNanos;
    }

    @Override
    public CompletableFuture<Void> awaitDurable() {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        if (durableWriteCount == writeCount && waiters.isEmpty()) {
            return DURABLE;
        }
        Waiter waiter = new Waiter(writeCount, new CompletableFuture<>());
        waiters.add(waiter);
        scheduleCheck();
        return waiter.future();
    }

    @Override
    public boolean isStorageAvailable() {
        return spaceLevel.permitsMessages() && failure == null;
    }

    @Override
    public boolean permitsCleanup() {
        return spaceLevel != SpaceLevel.EXHAUSTED && failure == null;
    }

    public SpaceLevel getSpaceLevel() {
        return spaceLevel;
    }

    /** Returns whether bulk writers should wait for {@link Listener#onBacklogReduced}. On a fast disk, one batch may wait for another. */
    @Override
    public boolean hasBacklog() {
        return pendingBytes >= EAGER_BATCH_BYTES
                || (isDiskSlow && ((runningCommit != null && runningCommit.isLarge()) || awaitsFlush()));
    }

    /** A flush takes half of the disk's bandwidth, and so would double the time of a large commit. */
    private boolean awaitsFlush() {
        if (!isFlushPollScheduled && !eventLoop.isShuttingDown() && database.isFlushing()) {
            isFlushPollScheduled = true;
            Runnable poll = () -> {
                isFlushPollScheduled = false;
                listener.onBacklogReduced();
            };
            var _ = eventLoop.schedule(poll, FLUSH_POLL_MILLIS, TimeUnit.MILLISECONDS);
        }
        return isFlushPollScheduled;
    }

    @Override
    public Consumer<Throwable> startTask() {
        long startWriteCount = writeCount;
        return cause -> {
            if (writeCount > startWriteCount) {
                store.abortWrites(cause);
            }
        };
    }

    /** Stops all further commits and fails the waiters, because the state in the heap can no longer be trusted. */
    public void abortCommits(RuntimeException cause) {
        if (failure == null) {
            failure = cause;
            while (!waiters.isEmpty()) {
                waiters.remove().future().completeExceptionally(cause);
            }
            listener.onFailed(cause);
        }
    }

    /** Makes the remaining writes durable, unless aborted. Call it after the event loop has terminated. */
    @Override
    public void close() {
        commitThread.close();
        if (failure == null && durableWriteCount < writeCount) {
            database.writeBatch(store.copyWrites(), true);
        }
    }

    private void recordWrite(int heapBytes) {
        writeCount++;
        pendingBytes += heapBytes;
        if (pendingBytes >= EAGER_BATCH_BYTES) {
            scheduleCheck();
        }
        scheduleTick();
        listener.onWritten();
    }

    private void scheduleCheck() {
        if (!checkScheduled && (runningCommit == null || pendingBytes >= MAX_PENDING_BYTES)) {
            checkScheduled = true;
            eventLoop.execute(this::startCommitIfDue);
        }
    }

    private void startCommitIfDue() {
        checkScheduled = false;
        if (pendingBytes >= EAGER_BATCH_BYTES) {
            // An import can write much of the reserve between two ticks.
            checkFreeSpace();
        }
        if (runningCommit != null && pendingBytes >= MAX_PENDING_BYTES) {
            finishCommit(runningCommit);
        } else if (!waiters.isEmpty() || pendingBytes >= EAGER_BATCH_BYTES) {
            startCommit();
        }
    }

    private void scheduleTick() {
        if (!tickScheduled && !eventLoop.isShuttingDown()) {
            tickScheduled = true;
            var _ = eventLoop.schedule(this::runTick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void runTick() {
        tickScheduled = false;
        checkFreeSpace();
        if (pendingBytes > 0 && runningCommit == null) {
            startCommit();
        } else if (pendingBytes > 0) {
            scheduleTick();
        }
    }

    private void checkFreeSpace() {
        SpaceLevel level = spaceLevel.selectNextLevel(database.getFreeBytes());
        if (level != spaceLevel) {
            spaceLevel = level;
            listener.onAvailabilityChanged(level.permitsMessages());
        }
    }

    private void startCommit() {
        if (runningCommit != null || failure != null || eventLoop.isShuttingDown()) {
            return;
        }
        List<Write> writes = store.copyWrites();
        boolean isLarge = pendingBytes >= ValueLog.MIN_BATCH_BYTES;
        // Otherwise the next confirmation would wait for all large batches since the last one.
        boolean sync = !waiters.isEmpty() || (isLarge && isDiskSlow);
        Commit commit = new Commit(writes, isLarge, sync ? writeCount : durableWriteCount, new CompletableFuture<>());
        runningCommit = commit;
        pendingBytes = 0;
        if (commit.isLarge()) {
            listener.onBacklogReduced();
        }
        commitThread.execute(() -> {
            long startNanos = System.nanoTime();
            try {
                database.writeBatch(writes, sync);
                commit.durationNanos().complete(System.nanoTime() - startNanos);
            } catch (RuntimeException e) {
                commit.durationNanos().completeExceptionally(e);
            }
            try {
                eventLoop.execute(() -> finishCommit(commit));
            } catch (RejectedExecutionException e) {
                // The event loop has terminated, and close() commits these writes again.
            }
        });
    }

    /** Blocks if {@code commit} is still running. */
    @SuppressWarnings("ReferenceEquality")
    private void finishCommit(Commit commit) {
        if (commit != runningCommit) {
            return;
        }
        try {
            commitNanos += commit.durationNanos().join();
        } catch (CompletionException e) {
            abortCommits((RuntimeException) requireNonNull(e.getCause()));
            return;
        }
        if (commit.isLarge()) {
            isDiskSlow = commit.durationNanos().join() > SLOW_COMMIT_NANOS;
        }
        commitCount++;
        runningCommit = null;
        store.removeCommitted(commit.writes());
        durableWriteCount = commit.durableWriteCount();
        while (!waiters.isEmpty() && waiters.element().writeCount() <= durableWriteCount) {
            waiters.remove().future().complete(null);
        }
        startCommitIfDue();
        if (commit.isLarge()) {
            listener.onBacklogReduced();
        }
    }

    /** Receives notifications on the event loop. */
    public interface Listener {
        /** Called inside every put and delete, so it may only schedule work. */
        void onWritten();

        /** Called when {@link #hasBacklog} may have become false. */
        default void onBacklogReduced() {}

        /** Called at each change of {@link #getSpaceLevel}, with the result of {@link #isStorageAvailable}. */
        void onAvailabilityChanged(boolean available);

        /** Called once. Nothing is committed afterwards; the owner must rebuild all state from the database. */
        void onFailed(RuntimeException cause);
    }

    private record Waiter(long writeCount, CompletableFuture<Void> future) {}

    private record Commit(
            List<Write> writes, boolean isLarge, long durableWriteCount, CompletableFuture<Long> durationNanos) {}
}
