package org.dunmore.weft.lab.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs blocking functions on virtual threads. */
public final class Tasks {
    private Tasks() {}

    public interface Mapper<T, R> {
        R mapItem(T item) throws Exception;
    }

    public interface Action<T> {
        void processItem(T item) throws Exception;
    }

    /**
     * Returns the results in the order of {@code items}. After a failure it starts no further task, and throws that failure
     * once the running tasks have ended.
     */
    public static <T, R> List<R> mapItems(Collection<T> items, int maxConcurrency, Mapper<T, R> mapper) {
        Semaphore permits = new Semaphore(maxConcurrency);
        AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
        List<Callable<R>> tasks = new ArrayList<>();
        for (T item : items) {
            tasks.add(() -> {
                permits.acquire();
                try {
                    Exception failure = firstFailure.get();
                    if (failure != null) {
                        throw failure;
                    }
                    return mapper.mapItem(item);
                } catch (Exception exception) {
                    firstFailure.compareAndSet(null, exception);
                    throw requireNonNull(firstFailure.get());
                } finally {
                    permits.release();
                }
            });
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<R> results = new ArrayList<>();
            for (Future<R> future : executor.invokeAll(tasks)) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException exception) {
            throw new IllegalStateException(requireNonNull(exception.getCause()).getMessage(), exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for " + items.size() + " tasks", exception);
        }
    }

    public static <T> void processItems(Collection<T> items, int maxConcurrency, Action<T> action) {
        mapItems(items, maxConcurrency, item -> {
            action.processItem(item);
            return item;
        });
    }
}
