package org.dunmore.weft.server.transport;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link PollInterval} with the kernel's scheduling statistics of the event loop's thread. */
public final class LoadSampler {
    private static final Logger LOG = LoggerFactory.getLogger(LoadSampler.class);
    private static final int PERIOD_MILLIS = 250;

    // Below this share of a core, the next sample follows after a number of polls, so that it causes no wake-up.
    private static final double IDLE_RUN_SHARE = 0.02;
    private static final int IDLE_POLL_COUNT = 32;

    /** Starts with the nanoseconds that the thread has run, and those that it has waited for a core. */
    static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

    private final EventLoop eventLoop;
    private final PollInterval interval;
    private final BooleanSupplier catchingUp;
    private final BooleanSupplier batching;
    private final Runnable sampleListener;

    private record Sample(long timeNanos, long runNanos, long waitNanos) {}

    public LoadSampler(
            EventLoop eventLoop,
            PollInterval interval,
            BooleanSupplier catchingUp,
            BooleanSupplier batching,
            Runnable sampleListener) {
        this.eventLoop = eventLoop;
        this.interval = interval;
        this.catchingUp = catchingUp;
        this.batching = batching;
        this.sampleListener = sampleListener;
    }

    /** Samples until the event loop stops. Call it on that loop. */
    public void startSampling() {
        try {
            scheduleSample(readSample());
        } catch (IOException e) {
            LOG.warn("cannot read {}, so the server will not batch its work under load", STATISTICS_FILE);
        }
    }

    private void scheduleSample(Sample previous) {
        long delayNanos = previous.timeNanos + TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS) - System.nanoTime();
        var _ = eventLoop.schedule(() -> recordSample(previous), delayNanos, TimeUnit.NANOSECONDS);
    }

    private void recordSample(Sample previous) {
        Sample sample = previous;
        try {
            sample = readSample();
            double periodNanos = (double) (sample.timeNanos - previous.timeNanos);
            double runShare = (sample.runNanos - previous.runNanos) / periodNanos;
            boolean isCatchingUp = catchingUp.getAsBoolean();
            interval.setBatching(batching.getAsBoolean());
            interval.recordSample(runShare, (sample.waitNanos - previous.waitNanos) / periodNanos, isCatchingUp);
            sampleListener.run();
            if (runShare < IDLE_RUN_SHARE && !isCatchingUp && interval.getNanos() == 0) {
                Sample idleSample = sample;
                interval.runAfterPolls(IDLE_POLL_COUNT, () -> scheduleSample(idleSample));
                return;
            }
        } catch (IOException e) {
            // The process has no free file descriptor. The next sample covers this period too.
        }
        scheduleSample(sample);
    }

    private static Sample readSample() throws IOException {
        String[] fields = Files.readString(STATISTICS_FILE).split(" ", -1);
        return new Sample(System.nanoTime(), Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }
}
