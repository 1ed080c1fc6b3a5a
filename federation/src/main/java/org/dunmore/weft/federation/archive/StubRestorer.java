package org.dunmore.weft.federation.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Stores the events of chunks again, and deletes the chunks' keys. That finishes the erasure of an evicted event, and takes
 * history back from a sole archive.
 */
final class StubRestorer {
    private static final long RETRY_MILLIS = 10_000;
    private static final long LOST_CHUNK_RETRY_MILLIS = 600_000;

    /**
     * The value in {@link Table#ERASED_STUBS} once every archive has answered that it lacks the chunk. The key then decrypts
     * nothing. It stays for the chunk's other events, which the restore of an archive can return.
     */
    private static final byte[] LOST_CHUNK_VALUE = {1};

    private final NodeContext context;
    private final KeyValueStore store;
    private final BooleanSupplier storageAvailable;
    private final Function<ChunkReference, CompletableFuture<Boolean>> isChunkLost;
    private final Scan erasureScan;
    private final Scan lostChunkScan;
    private final Scan historyScan;

    StubRestorer(
            NodeContext context,
            BooleanSupplier storageAvailable,
            Function<ChunkReference, CompletableFuture<Boolean>> isChunkLost) {
        this.context = context;
        store = context.store();
        this.storageAvailable = storageAvailable;
        this.isChunkLost = isChunkLost;
        erasureScan = new Scan(Table.ERASED_STUBS, value -> value.length == 0, RETRY_MILLIS);
        lostChunkScan = new Scan(Table.ERASED_STUBS, value -> value.length > 0, LOST_CHUNK_RETRY_MILLIS);
        historyScan = new Scan(Table.EVICTED_CHUNKS, _ -> true, RETRY_MILLIS);
        context.rooms().addErasureListener((room, position, _) -> {
            if (room.getEvent(position).isEvicted()) {
                erasureScan.alarm.wakeNow();
            }
        });
        erasureScan.setEnabled(true);
        lostChunkScan.setEnabled(true);
        context.scheduler().scheduleAction(0, this::notifyErasures);
    }

    /** Runs as a task, because other components add their listeners after this one is constructed. */
    private void notifyErasures() {
        for (byte[] key : store.listKeys(Table.UNNOTIFIED_ERASURES.createKey())) {
            Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
            byte[] formerSummary = store.get(key);
            if (room != null && formerSummary != null) {
                room.getEvictedHistory().notifyErasure(Table.getKeyPart(key, 1), formerSummary);
            }
            store.delete(key);
        }
    }

    boolean hasUnfinishedErasures() {
        return erasureScan.hasRows();
    }

    void setRestoringHistory(boolean isEnabled) {
        historyScan.setEnabled(isEnabled);
    }

    private void markErasuresIfLost(ChunkReference reference, boolean isLost) {
        if (isLost) {
            store.listKeys(
                            Table.ERASED_STUBS.createKey(reference.roomNumber(), reference.startPosition()),
                            Table.ERASED_STUBS.createKey(reference.roomNumber(), reference.endPosition()),
                            Integer.MAX_VALUE)
                    .forEach(key -> {
                        store.put(key, LOST_CHUNK_VALUE);
                        lostChunkScan.alarm.wakeAfter(LOST_CHUNK_RETRY_MILLIS);
                    });
        }
    }

    /** Restores the chunk of each selected row of a table whose keys are a room number and a position, and deletes the row. */
    private final class Scan {
        final Alarm alarm = new Alarm(context.scheduler(), this::restoreNextChunk);

        private final Table table;
        private final Predicate<byte[]> isSelectedValue;
        private final long retryMillis;
        private byte[] nextKey;
        private boolean isEnabled;
        private boolean isFetching;

        Scan(Table table, Predicate<byte[]> isSelectedValue, long retryMillis) {
            this.table = table;
            this.isSelectedValue = isSelectedValue;
            this.retryMillis = retryMillis;
            nextKey = table.createKey();
        }

        void setEnabled(boolean value) {
            if (value && !isEnabled && hasRows()) {
                alarm.wakeNow();
            }
            isEnabled = value;
        }

        boolean hasRows() {
            return findKey(table.createKey()) != null;
        }

        private byte @Nullable [] findKey(byte[] startKey) {
            List<byte[]> keys = new ArrayList<>();
            store.scan(
                    startKey,
                    table.createKey(Integer.MAX_VALUE),
                    (key, value) -> !(isSelectedValue.test(value) && keys.add(key)));
            return keys.isEmpty() ? null : keys.getFirst();
        }

        /** A chunk that no archive delivers waits for the next pass, so it delays no other. */
        private void restoreNextChunk() {
            if (isFetching || !isEnabled) {
                return;
            }
            byte[] key = findKey(nextKey);
            if (key == null || !storageAvailable.getAsBoolean()) {
                nextKey = table.createKey();
                if (hasRows()) {
                    alarm.wakeAfter(retryMillis);
                }
                return;
            }
            Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
            try {
                if (room != null) {
                    room.getEvictedHistory().restoreChunk(Table.getKeyPart(key, 1));
                }
                store.delete(key);
                alarm.wakeAfter(1);
            } catch (EvictedContentException e) {
                isFetching = true;
                var _ = e.getFetch()
                        .thenCompose(isFetched -> isFetched ? CompletableFuture.completedFuture(null) : skipChunk(key))
                        .thenRun(() -> {
                            isFetching = false;
                            alarm.wakeNow();
                        });
            }
        }

        private CompletableFuture<Void> skipChunk(byte[] key) {
            ChunkReference reference =
                    ChunkReference.findReference(store, Table.getKeyPart(key, 0), Table.getKeyPart(key, 1));
            if (reference == null) {
                return CompletableFuture.completedFuture(null);
            }
            nextKey = table.createKey(reference.roomNumber(), reference.endPosition());
            return isChunkLost.apply(reference).thenAccept(isLost -> markErasuresIfLost(reference, isLost));
        }
    }
}
