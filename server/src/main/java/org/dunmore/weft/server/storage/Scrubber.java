package org.dunmore.weft.server.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds and repairs damage in an open database: when a read fails, and in passes on a thread of its own. That thread also
 * maintains the {@link Mirror}.
 */
final class Scrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** Below this much free space the mirror is reduced, before the server would refuse messages. */
    static final long MIN_FREE_BYTES = 128 << 20;

    private static final Duration TICK = Duration.ofSeconds(1);
    private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(30);
    private static final Duration MAX_PASS_INTERVAL = Duration.ofHours(20);

    /** The interval between two passes, as a multiple of the working time of the first. */
    private static final int INTERVAL_FACTOR = 1000;

    /** A pass alternates between work and pauses of these lengths. */
    private static final Duration SLICE = Duration.ofMillis(5);

    private static final Duration PAUSE = Duration.ofMillis(45);

    private final Database database;
    private final Mirror mirror;
    private final Thread thread =
            Thread.ofPlatform().name("weft-scrub").daemon().unstarted(this::runTicks);
    private final CountDownLatch stopped = new CountDownLatch(1);
    private long sliceStartNanos;
    private long workNanos;

    /** Whether the mirror lacks pages, or took some from files that may have been damaged by then. */
    private boolean hasUnverifiedPages;

    /** Whether the disk budget has no space for the mirror. */
    private volatile boolean isOverBudget;

    Scrubber(Database database, Mirror mirror) {
        this.database = database;
        this.mirror = mirror;
    }

    void startThread() {
        thread.start();
    }

    /** Repairs the file that {@code failure} names, or else every file. Returns whether any was damaged. */
    boolean repairDamage(StorageException failure) {
        String message = String.valueOf(failure.getMessage());
        List<String> names = mirror.listRepairableNames().stream()
                .filter(name -> message.contains("/" + name))
                .toList();
        try {
            boolean hasRepaired = false;
            for (String name : names.isEmpty() ? mirror.listRepairableNames() : names) {
                hasRepaired |= database.repairFile(name, () -> true).damagedPageCount > 0;
            }
            return hasRepaired;
        } catch (IOException e) {
            LOG.error("cannot repair the damage: {}", e.toString());
            return false;
        }
    }

    /** Compares every file with its copy. Where that proves nothing, it reads every row, which verifies RocksDB's checksums. */
    void runPass() throws IOException {
        sliceStartNanos = System.nanoTime();
        workNanos = 0;
        for (String name : mirror.listRepairableNames()) {
            if (!pauseIfDue()) {
                return;
            }
            hasUnverifiedPages |= database.repairFile(name, this::pauseIfDue).damagedCopyPageCount > 0;
        }
        if (hasUnverifiedPages || mirror.isReduced()) {
            database.readAllRows(this::pauseIfDue);
            hasUnverifiedPages = false;
        }
    }

    void setOverBudget(boolean value) {
        isOverBudget = value;
    }

    /** Gives the mirror only the space that messages do not need, and copies the files that it lacks. */
    void maintainMirror(LongSupplier freeBytes) throws IOException {
        sliceStartNanos = System.nanoTime();
        if (mirror.isReduced()
                && !isOverBudget
                && freeBytes.getAsLong() - mirror.countUncopiedBytes() >= Database.MIRROR_RESUME_BYTES) {
            mirror.setReduced(false);
        }
        while (pauseIfDue()) {
            if (!mirror.isReduced()
                    && (isOverBudget || freeBytes.getAsLong() - mirror.countUncopiedBytes() < MIN_FREE_BYTES)) {
                mirror.setReduced(true);
            }
            if (mirror.mayHaveObsoleteCopies()) {
                mirror.deleteObsoleteCopies(database::listLiveFiles);
            }
            if (!mirror.copyBacklogFile(freeBytes.getAsLong())) {
                return;
            }
            hasUnverifiedPages = true;
        }
    }

    @Override
    public void close() {
        stopped.countDown();
        try {
            thread.join();
        } catch (InterruptedException _) {
            // RocksDB must stay open while the thread uses it.
            close();
            Thread.currentThread().interrupt();
        }
    }

    private void runTicks() {
        long nextPassNanos = System.nanoTime() + MIN_PASS_INTERVAL.toNanos();
        Duration delay = TICK;
        while (awaitDelay(delay)) {
            try {
                maintainMirror(database::getFreeBytes);
                database.updateCompactionTrigger();
                database.writeBackMirror();
                database.storeReports();
                // Damage in one file makes damage in others likely.
                if (mirror.pollRepairs() || System.nanoTime() - nextPassNanos >= 0) {
                    runPass();
                    mirror.pollRepairs();
                    nextPassNanos = System.nanoTime()
                            + Math.clamp(
                                    workNanos * INTERVAL_FACTOR,
                                    MIN_PASS_INTERVAL.toNanos(),
                                    MAX_PASS_INTERVAL.toNanos());
                }
                delay = TICK;
            } catch (IOException | StorageException e) {
                LOG.warn("the scrub failed: {}", e.toString());
                delay = MIN_PASS_INTERVAL;
            }
        }
    }

    /** Returns false after {@link #close}. */
    private boolean pauseIfDue() {
        long elapsedNanos = System.nanoTime() - sliceStartNanos;
        if (elapsedNanos >= SLICE.toNanos() && awaitDelay(PAUSE)) {
            workNanos += elapsedNanos;
            sliceStartNanos = System.nanoTime();
        }
        return stopped.getCount() > 0;
    }

    private boolean awaitDelay(Duration delay) {
        try {
            return !stopped.await(delay.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
