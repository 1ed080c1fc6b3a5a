package org.dunmore.weft.lab.simulator;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;

/** Runs a slow simulation with many seeds, on a quarter of the cores. */
public final class ParallelSeeds {
    private ParallelSeeds() {}

    /** Starts no further seed after a failure, and throws that of the lowest seed. */
    public static void assertSeedsPass(long firstSeed, int seedCount, LongConsumer runSeed) {
        NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
        new SeedRange(firstSeed, firstSeed + seedCount - 1).runSeeds(threadCount, seed -> {
            try {
                if (failures.isEmpty()) {
                    runSeed.accept(seed);
                }
            } catch (AssertionError | RuntimeException e) {
                failures.put(seed, e);
            }
        });
        Map.Entry<Long, Throwable> failure = failures.firstEntry();
        if (failure != null) {
            throw new AssertionError(
                    "seed " + failure.getKey() + ": " + failure.getValue().getMessage(), failure.getValue());
        }
    }
}
