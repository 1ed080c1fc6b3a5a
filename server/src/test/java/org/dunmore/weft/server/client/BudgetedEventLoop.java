package org.dunmore.weft.server.client;

import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** An event loop that reports a task that reads or writes more than {@link #MAX_ROWS_PER_TASK} rows. */
final class BudgetedEventLoop extends DefaultEventLoop {
    /** Permits two passes over a full inbox of a device, and is far more than a slice of 3 ms can use. */
    static final int MAX_ROWS_PER_TASK = 50_000;

    private final AtomicReference<@Nullable AssertionError> violation = new AtomicReference<>();
    private long remainingRowCount;
    private volatile @Nullable List<Runnable> recordedTimers;

    BudgetedEventLoop() {
        super(new DefaultThreadFactory("api-fixture", true));
    }

    @Override
    protected Runnable takeTask() {
        resetBudget();
        return super.takeTask();
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        List<Runnable> timers = recordedTimers;
        if (timers != null && unit.toMinutes(delay) > 0) {
            timers.add(task);
        }
        return super.schedule(task, delay, unit);
    }

    /** Returns the tasks that are scheduled with a delay of at least a minute while {@code action} runs. */
    List<Runnable> recordLongTimers(Runnable action) {
        List<Runnable> timers = new CopyOnWriteArrayList<>();
        recordedTimers = timers;
        try {
            action.run();
        } finally {
            recordedTimers = null;
        }
        return timers;
    }

    void resetBudget() {
        remainingRowCount = MAX_ROWS_PER_TASK;
    }

    /** Exempts the running task, which is a test's own. */
    void exemptTask() {
        remainingRowCount = Long.MAX_VALUE;
    }

    /** Throws the first violation since the last call, with the stack trace of its task. */
    void assertWithinBudget() {
        AssertionError error = violation.getAndSet(null);
        if (error != null) {
            throw error;
        }
    }

    private void countRow() {
        if (inEventLoop() && --remainingRowCount == -1) {
            violation.compareAndSet(null, new AssertionError("a task has used over " + MAX_ROWS_PER_TASK + " rows"));
        }
    }

    /** Returns a view of {@code store} whose rows count toward the budget. */
    KeyValueStore meterStore(KeyValueStore store) {
        return new KeyValueStore() {
            @Override
            public byte @Nullable [] get(byte[] key) {
                countRow();
                return store.get(key);
            }

            @Override
            public void put(byte[] key, byte[] value) {
                countRow();
                store.put(key, value);
            }

            @Override
            public void delete(byte[] key) {
                countRow();
                store.delete(key);
            }

            @Override
            public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
                store.scan(startKey, endKey, meterVisitor(visitor));
            }

            @Override
            public void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor) {
                store.scanBackward(startKey, endKey, meterVisitor(visitor));
            }

            @Override
            public PageCache createPageCache() {
                return store.createPageCache();
            }
        };
    }

    private KeyValueStore.Visitor meterVisitor(KeyValueStore.Visitor visitor) {
        countRow();
        return (key, value) -> {
            countRow();
            return visitor.visit(key, value);
        };
    }
}
