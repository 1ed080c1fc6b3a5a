package org.dunmore.weft.federation.mailbox;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;

/** Finds the forwarded series without progress in 30 days of running time. That time is summed over restarts, and needs no clock. */
final class ForwardingExpiry {
    private static final int EXPIRY_DAYS = 30;
    private static final int HOURS_PER_DAY = 24;
    private static final int SLICE_ROW_COUNT = 512;
    private static final long SLICE_INTERVAL_MILLIS = 1000;

    /** The row of the running hours. Each later row has the day of one series' last progress. */
    private static final byte[] HOURS_KEY = Table.MAILBOX_PROGRESS.createKey();

    private final MailboxContext context;
    private final KeyValueStore store;
    private final Consumer<Series> expiryListener;
    private long runningHours;

    ForwardingExpiry(MailboxContext context, Consumer<Series> expiryListener) {
        this.context = context;
        this.expiryListener = expiryListener;
        store = context.getStore();
        byte[] value = store.get(HOURS_KEY);
        runningHours = value == null ? 0 : new ByteReader(value).readVarlong();
    }

    /** Records a new batch or receipt of {@code series}. */
    void recordProgress(Series series) {
        byte[] day = new ByteWriter().writeVarint(runningHours / HOURS_PER_DAY).toByteArray();
        if (!Arrays.equals(day, store.get(createKey(series)))) {
            store.put(createKey(series), day);
        }
    }

    /** Starts the time of a series that an earlier release has stored. */
    void addIfAbsent(Series series) {
        if (store.get(createKey(series)) == null) {
            recordProgress(series);
        }
    }

    /** Call it once an hour. */
    void advanceHour() {
        store.put(HOURS_KEY, new ByteWriter().writeVarint(++runningHours).toByteArray());
        if (runningHours % HOURS_PER_DAY == 0) {
            sweepSlice(HOURS_KEY);
        }
    }

    private void sweepSlice(byte[] previousKey) {
        List<byte[]> keys = store.listKeys(
                Arrays.copyOf(previousKey, previousKey.length + 1),
                KeyValueStore.createEndKey(HOURS_KEY),
                SLICE_ROW_COUNT);
        for (byte[] key : keys) {
            byte[] day = store.get(key);
            if (day != null && runningHours / HOURS_PER_DAY - new ByteReader(day).readVarlong() > EXPIRY_DAYS) {
                ByteReader reader = new ByteReader(key, HOURS_KEY.length, key.length);
                expiryListener.accept(new Series(QueueId.read(reader), reader.readLong()));
                store.delete(key);
            }
        }
        if (keys.size() == SLICE_ROW_COUNT) {
            context.getScheduler()
                    .scheduleAction(
                            context.getScheduler().getNow() + SLICE_INTERVAL_MILLIS, () -> sweepSlice(keys.getLast()));
        }
    }

    private static byte[] createKey(Series series) {
        return series.queueId()
                .write(Table.MAILBOX_PROGRESS.startKey())
                .writeLong(series.startPosition())
                .toByteArray();
    }
}
