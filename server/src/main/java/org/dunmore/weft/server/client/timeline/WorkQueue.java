package org.dunmore.weft.server.client.timeline;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs reading work in short turns, between which the event loop serves its sockets. Live tasks go ahead of bulk tasks,
 * which take turns in order. A request has at most one task here, so the connection limit bounds the queues.
 */
final class WorkQueue {
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** During a catch-up, bulk tasks pause for this multiple of their time: servers further down wait for this one. */
    private static final int CATCH_UP_PAUSE_FACTOR = 6;

    /** A turn in a catch-up is longer than {@link #TURN_NANOS} if imports have extended the pause before it. */
    private static final long MAX_CATCH_UP_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    private final EventLoop eventLoop;
    private final ArrayDeque<Runnable> liveTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> bulkTasks = new ArrayDeque<>();
    private final BooleanSupplier catchingUp;
    private boolean scheduled;
    private boolean bulkPaused;

    /** The time that the next turn of bulk tasks may take. */
    private long bulkTurnNanos = TURN_NANOS;

    WorkQueue(EventLoop eventLoop, BooleanSupplier catchingUp) {
        this.catchingUp = catchingUp;
        this.eventLoop = eventLoop;
    }

    void addLiveTask(Runnable task) {
        liveTasks.add(task);
        scheduleTurn();
    }

    void addBulkTask(Runnable task) {
        bulkTasks.add(task);
        scheduleTurn();
    }

    /** Calls {@code slice} now, and then as a bulk task until it returns a result or the future is cancelled. */
    <T> CompletableFuture<T> runSlices(Supplier<@Nullable T> slice) {
        CompletableFuture<T> future = new CompletableFuture<>();
        runSlice(slice, future);
        return future;
    }

    private <T> void runSlice(Supplier<@Nullable T> slice, CompletableFuture<T> future) {
        try {
            T result = future.isDone() ? null : slice.get();
            if (result != null) {
                future.complete(result);
            } else if (!future.isDone()) {
                addBulkTask(() -> runSlice(slice, future));
            }
        } catch (RuntimeException e) {
            future.completeExceptionally(e);
        }
    }

    private void scheduleTurn() {
        if (!scheduled) {
            scheduled = true;
            // Unlike a task from execute(), a scheduled task runs only after the loop has polled its sockets.
            var _ = eventLoop.schedule(this::runTurn, 1, TimeUnit.NANOSECONDS);
        }
    }

    private void runTurn() {
        try {
            runTasks(liveTasks, TURN_NANOS);
            if (!bulkPaused && !bulkTasks.isEmpty()) {
                runBulkTasks();
            }
        } finally {
            scheduled = false;
            if (!liveTasks.isEmpty() || (!bulkPaused && !bulkTasks.isEmpty())) {
                scheduleTurn();
            }
        }
    }

    private void runBulkTasks() {
        long startNanos = System.nanoTime();
        runTasks(bulkTasks, bulkTurnNanos);
        bulkTurnNanos = TURN_NANOS;
        if (catchingUp.getAsBoolean()) {
            bulkPaused = true;
            long endNanos = System.nanoTime();
            var _ = eventLoop.schedule(
                    () -> resumeBulkTasks(endNanos),
                    CATCH_UP_PAUSE_FACTOR * (endNanos - startNanos),
                    TimeUnit.NANOSECONDS);
        }
    }

    private void resumeBulkTasks(long pauseStartNanos) {
        bulkPaused = false;
        bulkTurnNanos = Math.clamp(
                (System.nanoTime() - pauseStartNanos) / CATCH_UP_PAUSE_FACTOR, TURN_NANOS, MAX_CATCH_UP_TURN_NANOS);
        scheduleTurn();
    }

    private static void runTasks(ArrayDeque<Runnable> tasks, long turnNanos) {
        long startNanos = System.nanoTime();
        while (!tasks.isEmpty() && System.nanoTime() - startNanos < turnNanos) {
            tasks.remove().run();
        }
    }
}
