package org.dunmore.weft.federation.erasure;

import java.util.LinkedHashSet;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;

/** Runs jobs in turns, one slice each, in at most a quarter of the event loop's time. A full disk pauses them. */
public final class BackgroundJobs {
    private static final int PAUSE_FACTOR = 3;
    private static final long FULL_DISK_RETRY_MILLIS = 1000;

    /** Work that takes a few milliseconds a slice. Equal jobs share one turn. */
    public interface Job {
        /** Returns whether more work may remain. */
        boolean runSlice();
    }

    private final Scheduler scheduler;
    private final BooleanSupplier storageAvailable;
    private final Alarm alarm;
    private final LinkedHashSet<Job> jobs = new LinkedHashSet<>();
    private long nextSliceMillis = Scheduler.DISTANT_PAST;

    BackgroundJobs(Scheduler scheduler, BooleanSupplier storageAvailable) {
        this.scheduler = scheduler;
        this.storageAvailable = storageAvailable;
        alarm = new Alarm(scheduler, this::runNextSlice);
    }

    public void addJob(Job job) {
        jobs.add(job);
        alarm.wakeAt(nextSliceMillis);
    }

    boolean isIdle() {
        return jobs.isEmpty();
    }

    private void runNextSlice() {
        if (jobs.isEmpty()) {
            return;
        }
        long startMillis = scheduler.getNow();
        if (!storageAvailable.getAsBoolean()) {
            nextSliceMillis = startMillis + FULL_DISK_RETRY_MILLIS;
        } else if (startMillis >= nextSliceMillis) {
            Job job = jobs.removeFirst();
            if (job.runSlice()) {
                jobs.add(job);
            }
            long endMillis = scheduler.getNow();
            nextSliceMillis = endMillis + PAUSE_FACTOR * (endMillis - startMillis);
        }
        alarm.wakeAt(nextSliceMillis);
    }
}
