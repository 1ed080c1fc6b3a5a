package org.dunmore.weft.server.client.status;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events that reached this server long after their timestamps. It stores the arrival time only of appends
 * that may hold such an event, so it writes nothing while the network is whole (journal/late-arrivals.md).
 */
public final class LateArrivals {
    static final long MIN_DELAY_MILLIS = 10_000;

    /** A longer append is recorded without a check of its events, which keeps the cost off the catch-up path. */
    private static final int MAX_CHECKED_EVENTS = 64;

    private static final int MAX_SCANNED_EVENTS = 10_000;

    private final ServerContext context;
    private final Int2IntOpenHashMap lengthsByRoomNumber = new Int2IntOpenHashMap();

    public LateArrivals(ServerContext context) {
        this.context = context;
        context.rooms().getRooms().forEach(room -> lengthsByRoomNumber.put(room.getNumber(), room.getLength()));
        context.rooms().addAppendListener(this::recordAppend);
    }

    /**
     * Lists late messages between two log positions, latest arrival first.
     *
     * @param endPosition exclusive
     */
    Page listMessages(Room room, int startPosition, int endPosition, int maxCount) {
        List<LateMessage> messages = new ArrayList<>();
        int position = endPosition - 1;
        int scannedCount = 0;
        for (Append append = findAppend(room, position); append != null; append = findAppend(room, position)) {
            for (position = Math.min(position, append.endPosition() - 1);
                    position >= append.startPosition();
                    position--) {
                if (position < startPosition) {
                    return new Page(messages, 0);
                }
                if (messages.size() == maxCount || scannedCount++ == MAX_SCANNED_EVENTS) {
                    return new Page(messages, position + 1);
                }
                StoredEvent event = room.getEvent(position);
                if (isLateMessage(event, append.arrivalMillis())) {
                    messages.add(new LateMessage(event, append.arrivalMillis()));
                }
            }
        }
        return new Page(messages, 0);
    }

    private void recordAppend(Room room) {
        int endPosition = room.getLength();
        int startPosition = lengthsByRoomNumber.put(room.getNumber(), endPosition);
        long nowMillis = context.time().getWallMillis();
        boolean mayBeLate = endPosition - startPosition > MAX_CHECKED_EVENTS;
        for (int position = startPosition; position < endPosition && !mayBeLate; position++) {
            mayBeLate = isLateMessage(room.getEvent(position), nowMillis);
        }
        if (mayBeLate) {
            context.store()
                    .put(
                            Table.LATE_ARRIVALS.createKey(room.getNumber(), startPosition),
                            new ByteWriter(12)
                                    .writeInt(endPosition)
                                    .writeLong(nowMillis)
                                    .toByteArray());
        }
    }

    /** Returns the last recorded append that starts at or before {@code position}. */
    private @Nullable Append findAppend(Room room, int position) {
        return context.store()
                .findLast(
                        Table.LATE_ARRIVALS.createKey(room.getNumber()),
                        Table.LATE_ARRIVALS.createKey(room.getNumber(), position + 1),
                        (key, value) -> {
                            int startPosition = ByteReader.getInt(key, key.length - Integer.BYTES);
                            ByteReader reader = new ByteReader(value);
                            return new Append(startPosition, reader.readInt(), reader.readLong());
                        });
    }

    private static boolean isLateMessage(StoredEvent event, long arrivalMillis) {
        return arrivalMillis - event.getTimestamp() >= MIN_DELAY_MILLIS
                && event.isAccepted()
                && !event.isMerge()
                && !event.isState();
    }

    record LateMessage(StoredEvent event, long arrivalMillis) {}

    /** Some late messages, and the {@code endPosition} of the next page, which is 0 after the last. */
    record Page(List<LateMessage> messages, int nextEndPosition) {}

    private record Append(int startPosition, int endPosition, long arrivalMillis) {}
}
