package org.dunmore.weft.federation.retention;

import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.erasure.StoredTimers;

/** Upper bounds on when events arrived here. A <em>mark</em> is a timer that started when a room's log had some length. */
record ArrivalTimes(KeyValueStore store, StoredTimers timers) {
    /** Marks the room's length if that has grown, and the last mark is at least {@code minIntervalMillis} old. */
    void markLength(Room room, long minIntervalMillis) {
        byte[] lastKey = store.findLast(createKey(room, 0), createKey(room, Integer.MAX_VALUE), (key, _) -> key);
        if (!room.isDeleted() && (lastKey == null || timers.getAgeMillis(lastKey) >= minIntervalMillis)) {
            timers.measureElapsedMillis(createKey(room, room.getLength()));
        }
    }

    /** Records that each event below {@code endPosition} arrived at least {@code ageMillis} ago. */
    void backdateEvents(Room room, int endPosition, long ageMillis) {
        int olderEndPosition = findEndPosition(room, ageMillis);
        if (olderEndPosition < endPosition) {
            store.listKeys(createKey(room, olderEndPosition + 1), createKey(room, endPosition), Integer.MAX_VALUE)
                    .forEach(store::delete);
            timers.startTimer(createKey(room, endPosition), ageMillis);
        }
    }

    /** Returns a position below which each event arrived at least {@code minAgeMillis} of running time ago. */
    int findEndPosition(Room room, long minAgeMillis) {
        int lowPosition = 0;
        for (int highPosition = room.getLength(); lowPosition < highPosition; ) {
            int middlePosition = (lowPosition + highPosition + 1) >>> 1;
            List<byte[]> keys = store.listKeys(createKey(room, middlePosition), createKey(room, highPosition + 1), 1);
            if (!keys.isEmpty() && timers.getAgeMillis(keys.getFirst()) >= minAgeMillis) {
                lowPosition = Table.getKeyPart(keys.getFirst(), 1);
            } else {
                highPosition = middlePosition - 1;
            }
        }
        return lowPosition;
    }

    private static byte[] createKey(Room room, int length) {
        return Table.ARRIVAL_TIMES.createKey(room.getNumber(), length);
    }
}
