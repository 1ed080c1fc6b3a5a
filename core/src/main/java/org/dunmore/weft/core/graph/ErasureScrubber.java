package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * One pass that removes erased content from the values that no read returns any more: text blocks and superseded rows.
 * It is deferred until a purge or a backup, so that many erasures in one block rewrite it once.
 */
public final class ErasureScrubber {
    private final KeyValueStore store;
    private final RoomRegistry rooms;
    private byte[] nextKey = Table.UNSCRUBBED_ERASURES.createKey();

    public ErasureScrubber(KeyValueStore store, RoomRegistry rooms) {
        this.store = store;
        this.rooms = rooms;
    }

    /** Rewrites at most one block. Returns false once no value holds content that was erased before the pass began. */
    public boolean scrubSlice() {
        List<byte[]> firstKeys = store.listKeys(nextKey, Table.UNSCRUBBED_ERASURES.createKey(Integer.MAX_VALUE), 1);
        if (firstKeys.isEmpty()) {
            return rooms.getDeletedRooms().sweepSlice();
        }
        int roomNumber = Table.getKeyPart(firstKeys.getFirst(), 0);
        int position = Table.getKeyPart(firstKeys.getFirst(), 1);
        Room room = rooms.findRoom(roomNumber);
        if (room == null) {
            nextKey = Table.UNSCRUBBED_ERASURES.createKey(roomNumber + 1);
            return true;
        }
        EventLog log = room.getLog();
        scrubBlockOf(log, position);
        log.deleteSupersededRows();
        byte[] endKey = Table.UNSCRUBBED_ERASURES.createKey(roomNumber, log.texts.findBlockAfter(position));
        List<byte[]> scrubbedKeys = store.listKeys(nextKey, endKey, Pack.MAX_EVENTS);
        scrubbedKeys.forEach(store::delete);
        nextKey = scrubbedKeys.size() < Pack.MAX_EVENTS ? endKey : scrubbedKeys.getLast();
        return true;
    }

    /** A block has the content of every event of its pack, including those whose rows do not point into it. */
    private static void scrubBlockOf(EventLog log, int position) {
        int blockPosition = log.texts.findBlockBefore(position);
        if (blockPosition < 0) {
            return;
        }
        List<StoredEvent> events = new ArrayList<>();
        do {
            events.add(log.getEvent(blockPosition + events.size()));
        } while (!events.getLast().isCutPoint());
        if (position <= events.getLast().getPosition()) {
            log.texts.scrubBlock(blockPosition, events);
        }
    }
}
