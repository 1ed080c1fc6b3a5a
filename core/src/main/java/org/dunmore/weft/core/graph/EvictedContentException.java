package org.dunmore.weft.core.graph;

import java.util.concurrent.CompletableFuture;

/** A read needs content that only other servers hold. It is thrown before any write, and its fetch has started. */
public final class EvictedContentException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient CompletableFuture<Boolean> fetch;

    EvictedContentException(int roomNumber, int position, CompletableFuture<Boolean> fetch) {
        super("the content at position " + position + " of room " + roomNumber + " is evicted to an archive");
        this.fetch = fetch;
    }

    private EvictedContentException(EvictedContentException original, CompletableFuture<Boolean> fetch) {
        // It has no cause, because callers take that for the failure inside a CompletionException.
        super(original.getMessage());
        this.fetch = fetch;
    }

    /** Returns a miss whose read can always be repeated, because {@code fallback} runs first if the fetch fails. */
    public EvictedContentException withFallback(Runnable fallback) {
        return new EvictedContentException(this, fetch.thenApply(isFetched -> {
            if (!isFetched) {
                fallback.run();
            }
            return true;
        }));
    }

    /** Completes with true when the read can be repeated, or with false if no holder has answered in time. */
    public CompletableFuture<Boolean> getFetch() {
        return fetch;
    }

    /** Runs {@code action} when the fetch has succeeded or failed. A failure takes seconds, so a retry needs no backoff. */
    public void runAfterFetch(Runnable action) {
        var _ = fetch.thenRun(action);
    }
}
