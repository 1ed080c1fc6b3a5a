package org.dunmore.weft.server;

import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * Makes {@code -Xms} a soft limit on the heap. The serial collector fills the heap with garbage up to {@code -Xmx} before
 * its first full collection, so a low {@code -Xmx} would be the only way to bound resident memory, and a peak of live data
 * would then end the process. This thread instead requests a full collection when {@link CollectionPolicy} says so; that
 * collection resizes the heap to fit the live data. See journal/jvm-options.md.
 */
final class HeapGrowthLimiter {
    private static final int MAX_CHECK_INTERVAL_MILLIS = 100;
    private static final int IDLE_CHECK_INTERVAL_MILLIS = 2000;
    private static final String RESIDENT_FIELD = "VmRSS:";

    private HeapGrowthLimiter() {}

    /** The new thread calls {@code catchingUp}. */
    static void startThread(BooleanSupplier catchingUp) {
        Thread.ofPlatform().name("weft-heap").daemon().start(() -> runCollections(catchingUp));
    }

    private static void runCollections(BooleanSupplier catchingUp) {
        Runtime runtime = Runtime.getRuntime();
        ReferenceQueue<Object> queue = new ReferenceQueue<>();
        CollectionPolicy policy =
                new CollectionPolicy(runtime.totalMemory(), HeapGrowthLimiter::readResidentBytes, System.nanoTime());
        long lastUsedBytes = 0;
        boolean idle = false;
        try {
            while (true) {
                // The next collection clears this reference, unless it promotes it first; the timeout covers that.
                WeakReference<Object> sentinel = new WeakReference<>(new Object(), queue);
                try {
                    queue.remove(idle ? IDLE_CHECK_INTERVAL_MILLIS : MAX_CHECK_INTERVAL_MILLIS);
                } finally {
                    Reference.reachabilityFence(sentinel);
                }
                long startNanos = System.nanoTime();
                if (catchingUp.getAsBoolean()) {
                    policy.recordCatchUp(startNanos);
                }
                long usedBytes = getUsedBytes(runtime);
                idle = usedBytes == lastUsedBytes;
                lastUsedBytes = usedBytes;
                if (policy.isCollectionDue(runtime.totalMemory(), usedBytes, startNanos)) {
                    System.gc();
                    policy.recordCollection(
                            runtime.totalMemory(), getUsedBytes(runtime), startNanos, System.nanoTime());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns {@link Long#MAX_VALUE}, which forfeits a catch-up's reserve, if no file can be opened. */
    static long readResidentBytes() {
        try {
            String status = Files.readString(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1);
            int startIndex = status.indexOf(RESIDENT_FIELD) + RESIDENT_FIELD.length();
            return Long.parseLong(status.substring(startIndex, status.indexOf(" kB", startIndex))
                            .strip())
                    << 10;
        } catch (IOException e) {
            return Long.MAX_VALUE;
        }
    }

    private static long getUsedBytes(Runtime runtime) {
        return runtime.totalMemory() - runtime.freeMemory();
    }
}
