package org.dunmore.weft.server.media;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.server.http.MatrixException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread for blocking work, which starts with its first task. Tasks run and complete in order. */
final class MediaWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MediaWorker.class);

    /** A task without a result. */
    @FunctionalInterface
    interface Action {
        void run() throws IOException;
    }

    private final ExecutorService executor;
    private final Executor completionExecutor;
    private volatile boolean closed;

    MediaWorker(String threadName, Executor completionExecutor) {
        executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
        this.completionExecutor = completionExecutor;
    }

    <T> CompletableFuture<T> submitTask(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        executor.execute(() -> {
            Runnable completion = closed ? () -> {} : runTask(task, result);
            try {
                completionExecutor.execute(completion);
            } catch (RejectedExecutionException _) {
                // The server is stopping.
            }
        });
        return result;
    }

    CompletableFuture<?> submitAction(Action action) {
        return submitTask(() -> {
            action.run();
            return true;
        });
    }

    /** Skips the queued tasks, and waits for the running one. */
    @Override
    public void close() {
        closed = true;
        executor.close();
    }

    private static <T> Runnable runTask(Callable<T> task, CompletableFuture<T> result) {
        try {
            T value = task.call();
            return () -> result.complete(value);
        } catch (Exception e) {
            if (!(e instanceof MatrixException || e instanceof MalformedDataException)) {
                LOG.error("an operation on the media directory failed", e);
            }
            return () -> result.completeExceptionally(e);
        }
    }
}
