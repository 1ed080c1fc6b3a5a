package org.dunmore.weft.federation.migration;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Reads the events of an earlier release once more, because it indexed no inline image, and only eight files of an event. */
public final class CitationBackfill {
    private static final int MAX_EVENTS_PER_SLICE = 1024;
    private static final int MAX_CITING_EVENTS_PER_SLICE = 32;
    private static final long PAUSE_MILLIS = 10;
    private static final long FULL_DISK_RETRY_MILLIS = 1000;

    private final NodeContext context;
    private final BooleanSupplier storageAvailable;
    private final BiConsumer<Room, StoredEvent> indexer;
    private final Alarm alarm;

    public CitationBackfill(
            NodeContext context, BooleanSupplier storageAvailable, BiConsumer<Room, StoredEvent> indexer) {
        this.context = context;
        this.storageAvailable = storageAvailable;
        this.indexer = indexer;
        alarm = new Alarm(context.scheduler(), this::indexSlice);
    }

    public static List<Room> listUnindexedRooms(NodeContext context) {
        return context.rooms().getRooms().stream()
                .filter(room -> context.store().get(Table.CITATION_BACKFILL.createKey(room.getNumber())) != null)
                .toList();
    }

    public void startBackfill() {
        byte[] markerKey = Table.CITATION_BACKFILL.createKey();
        if (context.store().get(markerKey) == null) {
            context.rooms().getRooms().forEach(room -> storeUnreadLength(room, room.getLength()));
            context.store().put(markerKey, new byte[0]);
        }
        alarm.wakeNow();
    }

    /** The newest events come first, because their uploads have not yet expired. */
    private void indexSlice() {
        if (!storageAvailable.getAsBoolean()) {
            alarm.wakeAfter(FULL_DISK_RETRY_MILLIS);
            return;
        }
        List<byte[]> keys = context.store()
                .listKeys(
                        Table.CITATION_BACKFILL.createKey(0), Table.CITATION_BACKFILL.createKey(Integer.MAX_VALUE), 1);
        for (byte[] key : keys) {
            int unreadLength = ByteReader.getInt(requireNonNull(context.store().get(key)), 0);
            Room room = context.rooms().findRoom(Table.getKeyPart(key, 0));
            if (room == null || unreadLength == 0) {
                context.store().delete(key);
            } else {
                storeUnreadLength(room, indexEventsBefore(room, Math.min(unreadLength, room.getLength())));
            }
            alarm.wakeAfter(PAUSE_MILLIS);
        }
    }

    /** Returns the lowest position that was read. */
    private int indexEventsBefore(Room room, int endPosition) {
        int position = endPosition;
        int citingCount = 0;
        while (position > Math.max(0, endPosition - MAX_EVENTS_PER_SLICE)
                && citingCount < MAX_CITING_EVENTS_PER_SLICE) {
            StoredEvent event = room.getEvent(--position);
            if (event.isAccepted() && !event.isMerge() && event.getPackedBody().mayHaveMediaUri()) {
                indexer.accept(room, event);
                citingCount++;
            }
        }
        return position;
    }

    private void storeUnreadLength(Room room, int length) {
        context.store()
                .put(
                        Table.CITATION_BACKFILL.createKey(room.getNumber()),
                        new ByteWriter().writeInt(length).toByteArray());
    }
}
