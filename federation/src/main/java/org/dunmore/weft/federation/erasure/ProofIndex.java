package org.dunmore.weft.federation.erasure;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** The positions of each room's erasure events, and their proofs in pages. */
final class ProofIndex {
    /** The key ends with the position of an erasure event. */
    private static final int EVENT_ROW = 0;

    /** The value is the position below which the room's log, which an earlier release stored, is not yet indexed. */
    private static final int UNINDEXED_ROW = 4;

    private static final int MAX_ROWS_PER_SLICE = 4096;
    private static final int MAX_EVENTS_PER_PAGE = 128;

    /** A page ends with the erasure event in which it has looked up this many targets. */
    private static final int MAX_LOOKUPS_PER_PAGE = 256;

    /** The cost of reading a full page, or of verifying its proofs. */
    static final long PAGE_COST = 3000;

    /** What another server holds of a room. It needs no proof from an erasure event that it holds. */
    record Holdings(Predicate<StoredEvent> holdsEvent, Predicate<StoredEvent> mayHoldEvent) {}

    /**
     * At most {@link ErasureEvents#MAX_PROOFS} proofs.
     *
     * @param nextPosition follows the last erasure event that was read. It is the page's start if there was none
     */
    record Page(List<ProofEntry> proofs, int nextPosition, boolean hasNextPage) {}

    private final NodeContext context;

    ProofIndex(NodeContext context) {
        this.context = context;
    }

    /** {@code listener} is called for each room with an erasure event once its index is complete, and for each new such event. */
    void startIndexing(BackgroundJobs jobs, ObjIntConsumer<Room> listener) {
        byte[] markerKey = Table.PROOF_NOTICES.createKey();
        if (context.store().get(markerKey) == null) {
            context.rooms().getRooms().forEach(room -> storeUnindexedLength(room, room.getLength()));
            context.store().put(markerKey, new byte[0]);
        }
        for (Room room : context.rooms().getRooms()) {
            if (isComplete(room)) {
                reportLastEvent(room, listener);
            } else {
                jobs.addJob(() -> !room.isDeleted() && indexSlice(room, listener));
            }
        }
        context.rooms().addTypeListener(EventTypes.ERASURE, (room, event) -> {
            if (event.isMerge()) {
                context.store().put(createKey(room, EVENT_ROW, event.getPosition()), new byte[0]);
                if (isComplete(room)) {
                    listener.accept(room, event.getPosition());
                }
            }
        });
    }

    boolean isComplete(Room room) {
        return readUnindexedLength(room) == 0;
    }

    /** Returns proofs from the erasure events at {@code startPosition} and later, for targets that {@code serverName} wrote or may hold. */
    Page readPage(Room room, int startPosition, String serverName, Holdings holdings) {
        List<byte[]> keys = context.store()
                .listKeys(
                        createKey(room, EVENT_ROW, startPosition),
                        createKey(room, EVENT_ROW, Integer.MAX_VALUE),
                        MAX_EVENTS_PER_PAGE);
        List<ProofEntry> proofs = new ArrayList<>();
        int nextPosition = startPosition;
        int lookupCount = 0;
        for (byte[] key : keys) {
            StoredEvent event = room.getEvent(Table.getKeyPart(key, 2));
            List<ProofEntry> entries =
                    holdings.holdsEvent.test(event) ? List.of() : ErasureEvents.readProofs(event.getBody());
            if (lookupCount >= MAX_LOOKUPS_PER_PAGE || proofs.size() + entries.size() > ErasureEvents.MAX_PROOFS) {
                return new Page(proofs, nextPosition, true);
            }
            for (ProofEntry entry : entries) {
                int position = room.findPosition(entry.targetId());
                if (position >= 0
                        && (isWrittenBy(room, position, serverName)
                                || holdings.mayHoldEvent.test(room.getEvent(position)))) {
                    proofs.add(entry);
                }
            }
            lookupCount += entries.size();
            nextPosition = event.getPosition() + 1;
        }
        return new Page(proofs, nextPosition, keys.size() == MAX_EVENTS_PER_PAGE);
    }

    static boolean isWrittenBy(Room room, int position, String serverName) {
        return room.getOrigin(room.getEvent(position)).getCertificate().name().equals(serverName);
    }

    /** Returns whether the room's index is complete and has an erasure event. */
    boolean hasEvents(Room room) {
        return isComplete(room) && findLastPosition(room) != null;
    }

    private @Nullable Integer findLastPosition(Room room) {
        return context.store()
                .findLast(
                        createKey(room, EVENT_ROW, 0),
                        createKey(room, EVENT_ROW, Integer.MAX_VALUE),
                        (key, _) -> Table.getKeyPart(key, 2));
    }

    private void reportLastEvent(Room room, ObjIntConsumer<Room> listener) {
        Integer position = findLastPosition(room);
        if (position != null) {
            listener.accept(room, position);
        }
    }

    /** Indexes the last unindexed rows of {@code room}, and returns whether more remain. */
    private boolean indexSlice(Room room, ObjIntConsumer<Room> listener) {
        int endPosition = readUnindexedLength(room);
        int startPosition = Math.max(0, endPosition - MAX_ROWS_PER_SLICE);
        for (int position = startPosition; position < endPosition; position++) {
            StoredEvent event = room.getEvent(position);
            if (event.isMerge() && event.getType().equals(EventTypes.ERASURE)) {
                context.store().put(createKey(room, EVENT_ROW, position), new byte[0]);
            }
        }
        storeUnindexedLength(room, startPosition);
        if (startPosition == 0) {
            reportLastEvent(room, listener);
        }
        return startPosition > 0;
    }

    private int readUnindexedLength(Room room) {
        byte[] value = context.store().get(createKey(room, UNINDEXED_ROW, 0));
        return value == null ? 0 : ByteReader.getInt(value, 0);
    }

    private void storeUnindexedLength(Room room, int length) {
        context.store()
                .put(
                        createKey(room, UNINDEXED_ROW, 0),
                        new ByteWriter().writeInt(length).toByteArray());
    }

    private static byte[] createKey(Room room, int rowType, int position) {
        return Table.PROOF_NOTICES.createKey(room.getNumber(), rowType, position);
    }
}
