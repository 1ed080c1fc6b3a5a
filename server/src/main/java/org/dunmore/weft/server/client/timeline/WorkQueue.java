package org.dunmore.weft.server.client.timeline;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedCollection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.dunmore.weft.federation.RoomGateway;
import org.jspecify.annotations.Nullable;

/**
 * Runs reading work in short turns, between which the event loop serves its sockets. Live tasks go ahead of bulk tasks,
 * which take turns in order. A request has at most one task in each, so the connection limit bounds the queues.
 */
final class WorkQueue {
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** While a gap arrives, bulk tasks pause for this multiple of their time: other servers may share the host's cores. */
    private static final int RECEIVING_PAUSE_FACTOR = 6;

    /** While packs wait for the CPU, the time of bulk tasks adds to the heal time of every server further down. */
    private static final int IMPORTING_PAUSE_FACTOR = 30;

    /** Bounds the delay of initial syncs and history requests after a long turn. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** More bulk tasks than this do not fit in one turn. */
    private static final int MAX_UNDELAYED_BULK_TASKS = 4;

    private final EventLoop eventLoop;
    private final ArrayDeque<Runnable> liveTasks = new ArrayDeque<>();
    private final LinkedHashSet<Runnable> bulkTasks = new LinkedHashSet<>();
    private final Supplier<RoomGateway.CatchUpState> catchUpState;
    private boolean scheduled;
    private boolean bulkPaused;
    private boolean catchingUp;

    WorkQueue(EventLoop eventLoop, Supplier<RoomGateway.CatchUpState> catchUpState) {
        this.catchUpState = catchUpState;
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

    void removeBulkTask(Runnable task) {
        bulkTasks.remove(task);
    }

    /** Returns whether the last queued bulk task has to wait for a pause to end. */
    boolean isBulkDelayed() {
        return bulkPaused || (catchingUp && bulkTasks.size() > MAX_UNDELAYED_BULK_TASKS);
    }

    /** Calls {@code slice} now, and then as a bulk task until it returns a result or the future is canceled. */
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
            runTasks(liveTasks);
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
        runTasks(bulkTasks);
        long turnNanos = System.nanoTime() - startNanos;
        long pauseNanos = switch (catchUpState.get()) {
            case NONE -> 0;
            case RECEIVING -> RECEIVING_PAUSE_FACTOR * turnNanos;
            case IMPORTING -> IMPORTING_PAUSE_FACTOR * turnNanos;
        };
        catchingUp = pauseNanos > 0;
        if (catchingUp) {
            bulkPaused = true;
            var _ = eventLoop.schedule(
                    this::resumeBulkTasks, Math.min(pauseNanos, MAX_PAUSE_NANOS), TimeUnit.NANOSECONDS);
        }
    }

    private void resumeBulkTasks() {
        bulkPaused = false;
        scheduleTurn();
    }

    private static void runTasks(SequencedCollection<Runnable> tasks) {
        long startNanos = System.nanoTime();
        while (!tasks.isEmpty() && System.nanoTime() - startNanos < TURN_NANOS) {
            tasks.removeFirst().run();
        }
    }
}
