package org.dunmore.weft.federation.archive;

import java.util.List;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** Finishes the erasure of evicted events: it stores the rest of each one's chunk again, and deletes the chunk's key. */
final class StubRestorer {
    private static final long RETRY_MILLIS = 10_000;

    private final NodeContext context;
    private final Alarm alarm;
    private byte[] nextKey = Table.ERASED_STUBS.createKey();
    private boolean isFetching;

    StubRestorer(NodeContext context) {
        this.context = context;
        alarm = new Alarm(context.scheduler(), this::restoreNextChunk);
        context.rooms().addErasureListener((room, position, _) -> {
            if (room.getEvent(position).isEvicted()) {
                alarm.wakeNow();
            }
        });
        if (!isIdle()) {
            alarm.wakeNow();
        }
    }

    boolean isIdle() {
        return findKey(Table.ERASED_STUBS.createKey()) == null;
    }

    private byte @Nullable [] findKey(byte[] startKey) {
        List<byte[]> keys = context.store().listKeys(startKey, Table.ERASED_STUBS.createKey(Integer.MAX_VALUE), 1);
        return keys.isEmpty() ? null : keys.getFirst();
    }

    /** A chunk that no archive delivers waits for the next pass, so it delays no other. */
    private void restoreNextChunk() {
        if (isFetching || isIdle()) {
            return;
        }
        byte[] key = findKey(nextKey);
        if (key == null) {
            nextKey = Table.ERASED_STUBS.createKey();
            alarm.wakeAfter(RETRY_MILLIS);
            return;
        }
        Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
        try {
            if (room != null) {
                room.getEvictedHistory().restoreChunk(Table.getKeyPart(key, 1));
            }
            context.store().delete(key);
            alarm.wakeAfter(1);
        } catch (EvictedContentException e) {
            isFetching = true;
            var _ = e.getFetch().thenAccept(isFetched -> {
                isFetching = false;
                nextKey = isFetched ? nextKey : KeyValueStore.createEndKey(key);
                alarm.wakeNow();
            });
        }
    }
}
