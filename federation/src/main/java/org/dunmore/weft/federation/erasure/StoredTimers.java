package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Timers of running time, which is the sum of the monotonic time of all processes on this store. A timer is a row whose
 * value is the running time at its start. A row with a value of any other length is a stopped timer.
 */
public final class StoredTimers {
    /** The interval doubles after each start, so a crash loses at most half of a run, and at most the longest interval. */
    private static final long MIN_SAVE_INTERVAL_MILLIS = 1000;

    private static final long MAX_SAVE_INTERVAL_MILLIS = 600_000;
    private static final byte[] CLOCK_KEY = Table.RUNNING_TIME.createKey();

    private final KeyValueStore store;
    private final Scheduler scheduler;
    private final BooleanSupplier storageAvailable;
    private final BooleanSupplier lossSuspected;
    private final Alarm saveAlarm;

    /** The running time minus the monotonic time. */
    private final long clockOffsetMillis;

    /** The running time at the last data loss. No timer counts earlier time. */
    private long resetMillis;

    private boolean hasResetSinceStart;
    private long saveIntervalMillis = MIN_SAVE_INTERVAL_MILLIS;

    StoredTimers(NodeContext context, BooleanSupplier storageAvailable, BooleanSupplier lossSuspected) {
        this.storageAvailable = storageAvailable;
        this.lossSuspected = lossSuspected;
        store = context.store();
        scheduler = context.scheduler();
        saveAlarm = new Alarm(scheduler, this::saveClockPeriodically);
        byte[] value = store.get(CLOCK_KEY);
        clockOffsetMillis = (value == null ? 0 : ByteReader.getLong(value, 0)) - scheduler.getNow();
        if (value != null) {
            resetMillis = ByteReader.getLong(value, Long.BYTES);
            saveAlarm.wakeAfter(saveIntervalMillis);
        }
    }

    /** Returns the running time since the start of the timer {@code key}, and starts it if it is stopped or absent. */
    public long measureElapsedMillis(byte[] key) {
        resetAfterLoss();
        long runningMillis = getRunningMillis();
        byte[] value = store.get(key);
        long startMillis = value != null && value.length == Long.BYTES ? ByteReader.getLong(value, 0) : Long.MAX_VALUE;
        if (startMillis <= runningMillis) {
            return runningMillis - Math.max(startMillis, resetMillis);
        }
        if (storageAvailable.getAsBoolean()) {
            startTimer(key, 0);
        }
        return 0;
    }

    /** Sets the timer {@code key} as if it had started {@code ageMillis} ago. */
    public void startTimer(byte[] key, long ageMillis) {
        store.put(
                key, new ByteWriter().writeLong(getRunningMillis() - ageMillis).toByteArray());
        saveClock();
        saveAlarm.wakeAfter(saveIntervalMillis);
    }

    /** Returns the running time since the start of the running timer {@code key}, including that before a data loss. */
    public long getAgeMillis(byte[] key) {
        return getRunningMillis() - ByteReader.getLong(requireNonNull(store.get(key)), 0);
    }

    boolean isRunning(byte[] key) {
        byte[] value = store.get(key);
        return value != null && value.length == Long.BYTES;
    }

    public void stopTimer(byte[] key) {
        if (isRunning(key)) {
            store.put(key, new byte[0]);
        }
    }

    private long getRunningMillis() {
        return clockOffsetMillis + scheduler.getNow();
    }

    /** The lost data may have stopped a timer. */
    private void resetAfterLoss() {
        if (!hasResetSinceStart && lossSuspected.getAsBoolean()) {
            hasResetSinceStart = true;
            resetMillis = getRunningMillis();
        }
    }

    private void saveClockPeriodically() {
        resetAfterLoss();
        if (storageAvailable.getAsBoolean()) {
            saveClock();
            scheduler.runAfterSync(() -> {});
        }
        saveAlarm.wakeAfter(saveIntervalMillis);
        saveIntervalMillis = Math.min(2 * saveIntervalMillis, MAX_SAVE_INTERVAL_MILLIS);
    }

    private void saveClock() {
        store.put(
                CLOCK_KEY,
                new ByteWriter()
                        .writeLong(getRunningMillis())
                        .writeLong(resetMillis)
                        .toByteArray());
    }
}
