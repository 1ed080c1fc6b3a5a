package org.dunmore.weft.lab.simulator;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The seeds that a {@code --seeds} option names, both ends included. */
public record SeedRange(long firstSeed, long lastSeed) {
    private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

    public static SeedRange parseRange(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches() || Long.parseLong(matcher.group(1)) > Long.parseLong(matcher.group(2))) {
            throw new IllegalArgumentException("--seeds is '" + text + "', expected A-B with A at most B");
        }
        return new SeedRange(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }

    /** Calls {@code runSeed} once for each seed, on {@code threadCount} threads, and returns when all calls have. */
    public void runSeeds(int threadCount, LongConsumer runSeed) {
        if (threadCount < 1) {
            throw new IllegalArgumentException("--threads is " + threadCount + ", expected at least 1");
        }
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            Runnable worker = () -> {
                for (long seed = nextSeed.getAndIncrement(); seed <= lastSeed; seed = nextSeed.getAndIncrement()) {
                    runSeed.accept(seed);
                }
            };
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                    .limit(threadCount)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
