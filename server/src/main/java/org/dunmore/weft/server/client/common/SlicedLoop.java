package org.dunmore.weft.server.client.common;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.FairScheduler;

/**
 * Runs one step for each element of a long sequence on the event loop, and lets other work run between slices of steps. The
 * later slices of all loops take turns, so the delay of other work does not grow with the number of loops.
 */
public final class SlicedLoop<T> {
    private final ServerContext context;
    private final Iterator<T> elements;
    private final Function<T, CompletableFuture<Void>> step;

    /** The class of the caller's lambda. Many loops of one caller then delay those of another as little as one loop does. */
    private final Class<?> kind;

    private final CompletableFuture<Void> result = new CompletableFuture<>();

    private SlicedLoop(
            ServerContext context, Iterator<T> elements, Function<T, CompletableFuture<Void>> step, Class<?> kind) {
        this.context = context;
        this.kind = kind;
        this.elements = elements;
        this.step = step;
    }

    /** Starts each step when the previous one has completed. The result fails with the first step that fails. */
    public static <T> CompletableFuture<Void> runSteps(
            ServerContext context, Iterable<T> elements, Function<T, CompletableFuture<Void>> step) {
        return new SlicedLoop<>(context, elements.iterator(), step, step.getClass()).startLoop();
    }

    /** Like {@link #runSteps}, for steps that do not wait. */
    public static <T> CompletableFuture<Void> runActions(
            ServerContext context, Iterable<T> elements, Consumer<T> action) {
        Function<T, CompletableFuture<Void>> step = element -> {
            action.accept(element);
            return CompletableFuture.completedFuture(null);
        };
        return new SlicedLoop<>(context, elements.iterator(), step, action.getClass()).startLoop();
    }

    private CompletableFuture<Void> startLoop() {
        runSlice();
        return result;
    }

    private void queueSlice() {
        context.backgroundTasks().appendTask(kind.getName(), this::runSlice);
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
                        var _ = context.eventLoop().schedule(this::queueSlice, 1, TimeUnit.MILLISECONDS);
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
