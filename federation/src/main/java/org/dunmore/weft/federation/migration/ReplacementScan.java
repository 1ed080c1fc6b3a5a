package org.dunmore.weft.federation.migration;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.erasure.BackgroundJobs;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Finds the {@link Replacement}s that an earlier release stored without reading them. It runs once, and a crash repeats it. */
public final class ReplacementScan implements BackgroundJobs.Job {
    private static final int EVENTS_PER_SLICE = 1024;
    private static final byte[] MARKER_KEY = Table.EARLIER_REDACTIONS_QUEUED.createKey(1);

    private final KeyValueStore store;
    private final BiConsumer<Room, StoredEvent> visitor;
    private final ArrayDeque<Room> rooms;
    private int nextPosition;

    private ReplacementScan(NodeContext context, BiConsumer<Room, StoredEvent> visitor) {
        this.visitor = visitor;
        store = context.store();
        rooms = new ArrayDeque<>(context.rooms().getRooms());
    }

    /** {@code visitor} receives each erasure event that states a replacement. */
    public static void startScan(NodeContext context, BackgroundJobs jobs, BiConsumer<Room, StoredEvent> visitor) {
        if (context.store().get(MARKER_KEY) == null) {
            ReplacementScan scan = new ReplacementScan(context, visitor);
            // A new data directory gets its marker in the first commit.
            if (!scan.rooms.isEmpty() || scan.runSlice()) {
                jobs.addJob(scan);
            }
        }
    }

    @Override
    public boolean runSlice() {
        Room room = rooms.peek();
        if (room == null) {
            store.put(MARKER_KEY, new byte[0]);
            return false;
        }
        int length = room.isDeleted() ? 0 : room.getLength();
        for (int end = Math.min(length, nextPosition + EVENTS_PER_SLICE); nextPosition < end; nextPosition++) {
            StoredEvent event = room.getEvent(nextPosition);
            if (event.isAccepted()
                    && event.isMerge()
                    && event.getType().equals(EventTypes.ERASURE)
                    && !Replacement.parseBody(event.getBody()).isEmpty()) {
                visitor.accept(room, event);
            }
        }
        if (nextPosition >= length) {
            rooms.remove();
            nextPosition = 0;
        }
        return true;
    }
}
