package org.dunmore.weft.server.client.common;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.FairScheduler;

/** Runs one step for each element of a long sequence on the event loop, and lets other work run between slices of steps. */
public final class SlicedLoop<T> {
    private final ServerContext context;
    private final Iterator<T> elements;
    private final Function<T, CompletableFuture<Void>> step;
    private final CompletableFuture<Void> result = new CompletableFuture<>();

    private SlicedLoop(ServerContext context, Iterator<T> elements, Function<T, CompletableFuture<Void>> step) {
        this.context = context;
        this.elements = elements;
        this.step = step;
    }

    /** Starts each step when the previous one has completed. The result fails with the first step that fails. */
    public static <T> CompletableFuture<Void> runSteps(
            ServerContext context, Iterable<T> elements, Function<T, CompletableFuture<Void>> step) {
        SlicedLoop<T> loop = new SlicedLoop<>(context, elements.iterator(), step);
        loop.runSlice();
        return loop.result;
    }

    /** Like {@link #runSteps}, for steps that do not wait. */
    public static <T> CompletableFuture<Void> runActions(
            ServerContext context, Iterable<T> elements, Consumer<T> action) {
        return runSteps(context, elements, element -> {
            action.accept(element);
            return CompletableFuture.completedFuture(null);
        });
    }

    private void runSlice() {
        long startNanos = System.nanoTime();
        while (elements.hasNext()) {
            CompletableFuture<Void> future =
                    CompletableFuture.completedFuture(elements.next()).thenCompose(step);
            if (!future.isDone()
                    || future.isCompletedExceptionally()
                    || System.nanoTime() - startNanos > FairScheduler.SLICE_NANOS) {
                var _ = future.whenComplete((_, failure) -> {
                    if (failure == null) {
                        var _ = context.eventLoop().schedule(this::runSlice, 1, TimeUnit.MILLISECONDS);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
                return;
            }
        }
        result.complete(null);
    }
}
