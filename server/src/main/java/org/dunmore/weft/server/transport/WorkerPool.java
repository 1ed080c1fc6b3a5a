package org.dunmore.weft.server.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads that run the protocol's computations beside the event loop. See journal/parallel-import.md. */
public final class WorkerPool {
    /** The event loop cannot store packs faster than this many threads hash them. */
    private static final int MAX_THREAD_COUNT = 2;

    /** One for each core but the event loop's. */
    public static final int THREAD_COUNT = Math.min(Runtime.getRuntime().availableProcessors() - 1, MAX_THREAD_COUNT);

    /** Starts its threads on demand. */
    static final Executor EXECUTOR = Executors.newFixedThreadPool(
            MAX_THREAD_COUNT,
            Thread.ofPlatform().name("weft-worker-", 0).daemon().factory());

    private WorkerPool() {}
}
