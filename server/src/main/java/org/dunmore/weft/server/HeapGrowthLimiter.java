package org.dunmore.weft.server;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;

/**
 * Makes {@code -Xms} a soft limit on the heap. The serial collector fills the heap with garbage up to {@code -Xmx} before
 * its first full collection, so a low {@code -Xmx} would be the only way to bound resident memory, and a peak of live data
 * would then end the process. This thread instead requests a full collection whenever the heap has grown; that collection
 * resizes the heap to fit the live data. See journal/jvm-options.md.
 */
final class HeapGrowthLimiter {
    private static final int MAX_CHECK_INTERVAL_MILLIS = 100;

    private HeapGrowthLimiter() {}

    static void startThread() {
        Thread.ofPlatform().name("weft-heap").daemon().start(HeapGrowthLimiter::collectOnGrowth);
    }

    private static void collectOnGrowth() {
        Runtime runtime = Runtime.getRuntime();
        ReferenceQueue<Object> queue = new ReferenceQueue<>();
        long acceptedBytes = runtime.totalMemory();
        try {
            while (true) {
                // The next collection clears this reference, unless it promotes it first; the timeout covers that.
                WeakReference<Object> sentinel = new WeakReference<>(new Object(), queue);
                try {
                    queue.remove(MAX_CHECK_INTERVAL_MILLIS);
                } finally {
                    Reference.reachabilityFence(sentinel);
                }
                if (runtime.totalMemory() > acceptedBytes) {
                    System.gc();
                    acceptedBytes = runtime.totalMemory();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
