package org.dunmore.weft.server;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.function.BooleanSupplier;

/**
 * Makes {@code -Xms} a soft limit on the heap. The serial collector fills the heap with garbage up to {@code -Xmx} before
 * its first full collection, so a low {@code -Xmx} would be the only way to bound resident memory, and a peak of live data
 * would then end the process. This thread instead requests a full collection when {@link CollectionPolicy} says so; that
 * collection resizes the heap to fit the live data. See journal/jvm-options.md.
 */
final class HeapGrowthLimiter {
    private static final int MAX_CHECK_INTERVAL_MILLIS = 100;

    private HeapGrowthLimiter() {}

    /** The new thread calls {@code catchingUp}. */
    static void startThread(BooleanSupplier catchingUp) {
        Thread.ofPlatform().name("weft-heap").daemon().start(() -> runCollections(catchingUp));
    }

    private static void runCollections(BooleanSupplier catchingUp) {
        Runtime runtime = Runtime.getRuntime();
        ReferenceQueue<Object> queue = new ReferenceQueue<>();
        CollectionPolicy policy = new CollectionPolicy(runtime.totalMemory(), System.nanoTime());
        try {
            while (true) {
                // The next collection clears this reference, unless it promotes it first; the timeout covers that.
                WeakReference<Object> sentinel = new WeakReference<>(new Object(), queue);
                try {
                    queue.remove(MAX_CHECK_INTERVAL_MILLIS);
                } finally {
                    Reference.reachabilityFence(sentinel);
                }
                long startNanos = System.nanoTime();
                if (catchingUp.getAsBoolean()) {
                    policy.recordCatchUp(startNanos);
                }
                if (policy.isCollectionDue(runtime.totalMemory(), getUsedBytes(runtime), startNanos)) {
                    System.gc();
                    policy.recordCollection(
                            runtime.totalMemory(), getUsedBytes(runtime), startNanos, System.nanoTime());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static long getUsedBytes(Runtime runtime) {
        return runtime.totalMemory() - runtime.freeMemory();
    }
}
