package org.dunmore.weft.server.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.storage.Database;
import org.jspecify.annotations.Nullable;

/** Estimates when a full disk will refuse messages, from one sample of the available space for each hour of running time. */
final class DiskForecast {
    private static final int DAY_HOURS = 24;
    private static final int WEEK_HOURS = 7 * DAY_HOURS;
    private static final byte[] KEY = Table.DISK_SAMPLES.createKey();

    private final KeyValueStore store;
    private final String diskId;
    private final List<Long> samples = new ArrayList<>();

    /** Ignores the samples that were stored with another {@code diskId}. */
    DiskForecast(KeyValueStore store, String diskId) {
        this.store = store;
        this.diskId = diskId;
        byte[] value = store.get(KEY);
        if (value != null) {
            ByteReader reader = new ByteReader(value);
            boolean isSameDisk = reader.readString(value.length, "disk ID").equals(diskId);
            while (isSameDisk && reader.getRemaining() > 0) {
                samples.add(reader.readLong());
            }
        }
    }

    static DiskForecast loadForecast(AdminContext context) {
        return new DiskForecast(context.server().store(), context.database().getLineageId());
    }

    static void startSampling(AdminContext context) {
        DiskForecast forecast = loadForecast(context);
        Database database = context.database();
        var _ = context.server()
                .eventLoop()
                .scheduleWithFixedDelay(
                        // The temporary files of a purge are no growth.
                        () -> forecast.addSample(
                                database.isPurging() && !forecast.samples.isEmpty()
                                        ? forecast.samples.getLast()
                                        : database.measureAvailableBytes()),
                        forecast.samples.isEmpty() ? 0 : 1,
                        1,
                        TimeUnit.HOURS);
    }

    void addSample(long availableBytes) {
        samples.add(availableBytes);
        if (samples.size() > WEEK_HOURS + 1) {
            samples.removeFirst();
        }
        ByteWriter writer = new ByteWriter().writeString(diskId);
        samples.forEach(writer::writeLong);
        store.put(KEY, writer.toByteArray());
    }

    /**
     * Returns the days that {@code availableBytes} last at the last day's or the last week's rate, whichever is higher, rounded
     * down to a tenth. Returns null if neither period shows growth.
     */
    @Nullable
    Double estimateDaysLeft(long availableBytes) {
        double bytesPerDay = Math.max(computeBytesPerDay(DAY_HOURS), computeBytesPerDay(WEEK_HOURS));
        return bytesPerDay > 0 ? Math.floor(10 * (availableBytes / bytesPerDay)) / 10 : null;
    }

    private double computeBytesPerDay(int maxHourCount) {
        int hourCount = Math.min(maxHourCount, samples.size() - 1);
        return hourCount < 1
                ? 0
                : (double) (samples.get(samples.size() - 1 - hourCount) - samples.getLast()) * DAY_HOURS / hourCount;
    }
}
