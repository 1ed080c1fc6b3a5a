package org.dunmore.weft.server.client.common;

import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.http.FairScheduler;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.storage.CommitGate;
import org.jspecify.annotations.Nullable;

/**
 * Runs reading work in short turns, shared fairly among users. Live tasks do not wait behind bulk tasks, which yield to
 * a heal. A request has at most one task of each kind, so the connection limit bounds the queues.
 */
public final class WorkQueue {
    public static final long TURN_NANOS = FairScheduler.SLICE_NANOS;

    /** The client ID for work that serves no particular user. */
    private static final String SERVER_ID = "";

    /** While a gap arrives, bulk tasks pause for this multiple of their time: other servers may share the host's cores. */
    private static final int RECEIVING_PAUSE_FACTOR = 6;

    /** While packs wait for the CPU, the time of bulk tasks adds to the heal time of every server further down. */
    private static final int IMPORTING_PAUSE_FACTOR = 30;

    /** The cost of a turn's iteration of the event loop, which its measured time omits. */
    private static final long MIN_TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    /** Bounds the delay of initial syncs and history requests after a long turn. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Finding that no room catches up visits every room, so that result is reused for this long. */
    private static final long IDLE_STATE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** More bulk tasks than this do not fit in one turn. */
    private static final int MAX_UNDELAYED_BULK_TASKS = 4;

    private final CommitGate commitGate;
    private final FairScheduler liveTasks;
    private final FairScheduler bulkTasks;
    private final Supplier<RoomGateway.CatchUpState> catchUpState;
    private boolean catchingUp;
    private long stateNanos = System.nanoTime() - IDLE_STATE_NANOS;

    public WorkQueue(EventLoop eventLoop, CommitGate commitGate, Supplier<RoomGateway.CatchUpState> catchUpState) {
        this.commitGate = commitGate;
        this.catchUpState = catchUpState;
        liveTasks = new FairScheduler(eventLoop, TURN_NANOS, _ -> 0);
        bulkTasks = new FairScheduler(eventLoop, TURN_NANOS, this::computePauseNanos);
    }

    public void addLiveTask(String userId, Runnable task) {
        liveTasks.appendTask(userId, task);
    }

    /** Adds a task that serves no particular user. */
    public void addLiveTask(Runnable task) {
        addLiveTask(SERVER_ID, task);
    }

    public void addBulkTask(String userId, Runnable task) {
        bulkTasks.appendTask(userId, task);
    }

    /** Adds a task that serves no particular user. */
    public void addBulkTask(Runnable task) {
        addBulkTask(SERVER_ID, task);
    }

    public void removeLiveTask(String userId, Runnable task) {
        liveTasks.removeTask(userId, task);
    }

    public void removeBulkTask(String userId, Runnable task) {
        bulkTasks.removeTask(userId, task);
    }

    /** Returns whether the last queued bulk task has to wait for a pause to end. */
    public boolean isBulkDelayed() {
        return bulkTasks.isPaused() || (catchingUp && bulkTasks.getTaskCount() > MAX_UNDELAYED_BULK_TASKS);
    }

    /**
     * Calls {@code slice} until it returns a result or the future is canceled, at once unless {@code userId} has bulk
     * tasks. A user's jobs run one after another, so that few of them hold a partial result.
     */
    public <T> CompletableFuture<T> runSlices(String userId, Supplier<@Nullable T> slice) {
        CompletableFuture<T> future = new CompletableFuture<>();
        Runnable task = new Runnable() {
            @Override
            public void run() {
                Consumer<Throwable> failureHandler = commitGate.startTask();
                try {
                    T result = slice.get();
                    if (result != null) {
                        future.complete(result);
                    } else {
                        bulkTasks.prependTask(userId, this);
                    }
                } catch (MatrixException | EvictedContentException e) {
                    future.completeExceptionally(e);
                } catch (RuntimeException | LinkageError | StackOverflowError e) {
                    failureHandler.accept(e);
                    future.completeExceptionally(e);
                }
            }
        };
        var _ = future.whenComplete((_, failure) -> {
            if (failure != null) {
                removeBulkTask(userId, task);
            }
        });
        if (bulkTasks.hasTasks(userId)) {
            addBulkTask(userId, task);
        } else {
            task.run();
        }
        return future;
    }

    /** Runs a job that serves no particular user. */
    public <T> CompletableFuture<T> runSlices(Supplier<@Nullable T> slice) {
        return runSlices(SERVER_ID, slice);
    }

    private long computePauseNanos(long turnNanos) {
        if (!catchingUp && System.nanoTime() - stateNanos < IDLE_STATE_NANOS) {
            return 0;
        }
        RoomGateway.CatchUpState state = catchUpState.get();
        stateNanos = System.nanoTime();
        catchingUp = state != RoomGateway.CatchUpState.NONE;
        int pauseFactor = switch (state) {
            case NONE -> 0;
            case RECEIVING -> RECEIVING_PAUSE_FACTOR;
            case IMPORTING -> IMPORTING_PAUSE_FACTOR;
        };
        return Math.min(pauseFactor * Math.max(turnNanos, MIN_TURN_NANOS), MAX_PAUSE_NANOS);
    }
}
