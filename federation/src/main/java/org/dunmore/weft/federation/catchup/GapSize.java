package org.dunmore.weft.federation.catchup;

import org.dunmore.weft.core.graph.ContentLengths;
import org.dunmore.weft.core.graph.Room;

/** Estimates how many bytes events take in a gap. */
public final class GapSize {
    /** Against a gap of this size, a handshake or a list of chain lengths is cheap. */
    public static final int LARGE_BYTES = 48_000;

    public static final int TYPICAL_EVENT_BYTES = 48;

    /** Fewer events never count as a large gap. */
    private static final int MIN_EVENT_COUNT = 16;

    private GapSize() {}

    /** Returns whether the events of {@code room} from {@code startPosition} on are a large gap. */
    public static boolean isLarge(Room room, int startPosition) {
        return hasMinBytes(room, startPosition, LARGE_BYTES);
    }

    /** Returns whether the events of {@code room} from {@code startPosition} on take at least {@code minBytes} in a gap. */
    public static boolean hasMinBytes(Room room, int startPosition, int minBytes) {
        int eventCount = room.getLength() - startPosition;
        if (eventCount < MIN_EVENT_COUNT || eventCount >= minBytes / TYPICAL_EVENT_BYTES) {
            return eventCount >= MIN_EVENT_COUNT;
        }
        return (long) estimateEventBytes(room, eventCount) * eventCount >= minBytes;
    }

    /** Returns about the bytes that one of the last {@code eventCount} events of {@code room} takes in a pack. */
    public static int estimateEventBytes(Room room, int eventCount) {
        // Text compresses to about half.
        return ContentLengths.estimateMeanLength(room, eventCount) / 2;
    }
}
