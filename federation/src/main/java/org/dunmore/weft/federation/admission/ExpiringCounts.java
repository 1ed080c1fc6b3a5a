package org.dunmore.weft.federation.admission;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Counts by name that survive a restart. Each falls by 1 for every hour of running time since it was last set. No clock is
 * stored, so a restart can only lengthen that time, by up to {@link #SAVE_INTERVAL_MILLIS}.
 */
final class ExpiringCounts {
    static final long EXPIRY_MILLIS = 3_600_000;

    private static final long SAVE_INTERVAL_MILLIS = 300_000;

    private final KeyValueStore store;
    private final byte[] keyPrefix;
    private final Scheduler scheduler;
    private final Alarm saveAlarm;
    private final Map<String, Entry> entries = new TreeMap<>();

    private record Entry(int count, long setMillis) {}

    ExpiringCounts(KeyValueStore store, byte[] keyPrefix, Scheduler scheduler) {
        this.store = store;
        this.keyPrefix = keyPrefix;
        this.scheduler = scheduler;
        saveAlarm = new Alarm(scheduler, () -> List.copyOf(entries.keySet()).forEach(this::saveEntry));
        store.scanPrefix(keyPrefix, (key, value) -> {
            ByteReader reader = new ByteReader(value);
            entries.put(
                    new ByteReader(key, keyPrefix.length, key.length).readString(key.length, "name"),
                    new Entry(reader.readVarint(), scheduler.getNow() - reader.readLong()));
            saveAlarm.wakeAfter(SAVE_INTERVAL_MILLIS);
            return true;
        });
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    int getCount(String name) {
        Entry entry = entries.get(name);
        return entry == null
                ? 0
                : (int) Math.max(0, entry.count - (scheduler.getNow() - entry.setMillis) / EXPIRY_MILLIS);
    }

    /** Returns when the count was last set, if that was to more than {@code limit}, or else {@link Scheduler#DISTANT_PAST}. */
    long getExcessMillis(String name, int limit) {
        Entry entry = entries.get(name);
        return entry != null && entry.count > limit ? entry.setMillis : Scheduler.DISTANT_PAST;
    }

    void setCount(String name, int count) {
        entries.put(name, new Entry(count, scheduler.getNow()));
        saveEntry(name);
    }

    private void saveEntry(String name) {
        byte[] key = new ByteWriter().writeBytes(keyPrefix).writeString(name).toByteArray();
        Entry entry = entries.get(name);
        if (entry == null || getCount(name) == 0) {
            entries.remove(name);
            store.delete(key);
        } else {
            store.put(
                    key,
                    new ByteWriter()
                            .writeVarint(entry.count)
                            .writeLong(scheduler.getNow() - entry.setMillis)
                            .toByteArray());
            saveAlarm.wakeAfter(SAVE_INTERVAL_MILLIS);
        }
    }
}
