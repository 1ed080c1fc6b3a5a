package org.dunmore.weft.server.http;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.jspecify.annotations.Nullable;

/** Repeats a read that has met evicted history once that is fetched. Use it on the event loop only. */
public final class EvictedReads {
    /** Ends a read that needs more chunks at once than their cache holds, or a search over a slow link. */
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private EvictedReads() {}

    /** Calls {@code read} until it needs no further chunk. Fails with {@link EvictedContentException} if no holder delivers one. */
    public static <T> CompletableFuture<T> retryRead(Supplier<CompletableFuture<T>> read) {
        return retryRead(read, System.nanoTime() + TIMEOUT.toNanos());
    }

    private static <T> CompletableFuture<T> retryRead(Supplier<CompletableFuture<T>> read, long deadlineNanos) {
        CompletableFuture<T> attempt;
        try {
            attempt = read.get();
        } catch (EvictedContentException e) {
            attempt = CompletableFuture.failedFuture(e);
        }
        return attempt.exceptionallyCompose(failure -> requireNonNullElse(failure.getCause(), failure)
                                instanceof EvictedContentException miss
                        && System.nanoTime() - deadlineNanos < 0
                ? miss.getFetch()
                        .thenCompose(isFetched ->
                                isFetched ? retryRead(read, deadlineNanos) : CompletableFuture.failedFuture(miss))
                : CompletableFuture.failedFuture(failure));
    }

    /** Returns the chunks of {@code reader}, which must be unchanged by a call that throws. */
    public static Response.ChunkSource retryChunks(Response.ChunkSource reader) {
        return new Response.ChunkSource() {
            private byte @Nullable [] chunk;

            @Override
            public CompletableFuture<Void> prepareChunk() {
                return CompletableFuture.completedFuture(reader)
                        .thenCompose(_ -> retryRead(() -> {
                            chunk = reader.readChunk();
                            return CompletableFuture.completedFuture(null);
                        }));
            }

            @Override
            public byte @Nullable [] readChunk() {
                return chunk;
            }
        };
    }
}
