package org.dunmore.weft.federation.erasure;

import java.time.Duration;
import java.util.List;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Deletes each stored pack after a week of running time. Few gaps are older, and their packs are encoded on demand. */
final class PackExpiry implements BackgroundJobs.Job {
    private static final Duration LIFETIME = Duration.ofDays(7);
    private static final Duration START_DELAY = Duration.ofMinutes(30);
    private static final Duration PASS_INTERVAL = Duration.ofHours(6);
    private static final int PACKS_PER_SLICE = 128;

    /** The second key part of {@link Table#ROOM_DELETION_TIMERS}. {@link ForgottenRoomDeleter} has the lower ones. */
    private static final int PACK_TIMER = 2;

    private final KeyValueStore store;
    private final StoredTimers timers;
    private final Alarm alarm;
    private byte[] nextKey = Table.PACK_RANGES.createKey();

    private PackExpiry(NodeContext context, BackgroundJobs jobs, StoredTimers timers) {
        this.timers = timers;
        store = context.store();
        alarm = new Alarm(context.scheduler(), () -> jobs.addJob(this));
    }

    static void startExpiring(NodeContext context, BackgroundJobs jobs, StoredTimers timers) {
        new PackExpiry(context, jobs, timers).alarm.wakeAfter(START_DELAY.toMillis());
    }

    @Override
    public boolean runSlice() {
        List<byte[]> keys = store.listKeys(nextKey, Table.PACK_RANGES.createKey(Integer.MAX_VALUE), PACKS_PER_SLICE);
        keys.forEach(key -> expirePack(Table.getKeyPart(key, 0), Table.getKeyPart(key, 1)));
        if (keys.size() == PACKS_PER_SLICE) {
            nextKey = Table.PACK_RANGES.createKey(
                    Table.getKeyPart(keys.getLast(), 0), Table.getKeyPart(keys.getLast(), 1) + 1);
            return true;
        }
        nextKey = Table.PACK_RANGES.createKey();
        alarm.wakeAfter(PASS_INTERVAL.toMillis());
        return false;
    }

    private void expirePack(int roomNumber, int startPosition) {
        byte[] timerKey = Table.ROOM_DELETION_TIMERS.createKey(roomNumber, PACK_TIMER, startPosition);
        if (timers.measureElapsedMillis(timerKey) >= LIFETIME.toMillis()) {
            store.delete(Table.PACK_RANGES.createKey(roomNumber, startPosition));
            store.delete(Table.PACKS.createKey(roomNumber, startPosition));
            store.delete(timerKey);
        }
    }
}
