package org.dunmore.weft.server.storage;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Tells the event loop's code when its writes to the store are safe. Use it on the event loop only. */
public interface CommitGate {
    /**
     * Completes, on the event loop, when every earlier write is durable; it is already complete if none is pending.
     * Futures complete in the order of the calls. It fails if the disk refuses a write; the server then closes its
     * connections and rebuilds all state, with a new {@code ServerContext}, from the disk.
     */
    CompletableFuture<Void> awaitDurable();

    /** Returns false while the disk is nearly full. Requests that would write must then be refused. */
    boolean isStorageAvailable();

    /** Returns whether a bulk writer should wait, because a confirmation waits for all earlier writes. */
    default boolean hasBacklog() {
        return false;
    }

    /** Returns whether a request that can free space may write, as it may on most full disks. */
    default boolean permitsCleanup() {
        return isStorageAvailable();
    }

    /**
     * Returns the handler for an unexpected exception of the task that starts now, which must be called before that task
     * ends. If the task has written by then, none of its writes is committed, and the server reloads.
     */
    default Consumer<Throwable> startTask() {
        return _ -> {};
    }
}
