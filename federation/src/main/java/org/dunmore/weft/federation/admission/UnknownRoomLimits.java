package org.dunmore.weft.federation.admission;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.dunmore.weft.core.event.RoomId;

/**
 * One peer's {@link RequestLimit}s for the rooms that this server lacks. Without them a flood would be refused only by a room's
 * members, and fill a link through the other servers behind it. An honest peer can name thousands of rooms, but each only a few times.
 */
public final class UnknownRoomLimits {
    private static final int MAX_ROOM_COUNT = 8;

    /** The least recently used is first. */
    private final SequencedMap<RoomId, RequestLimit> limits = new LinkedHashMap<>();

    public RequestLimit getLimit(RoomId roomId) {
        RequestLimit limit = limits.putLast(roomId, limits.computeIfAbsent(roomId, _ -> new RequestLimit()));
        if (limits.size() > MAX_ROOM_COUNT) {
            limits.pollFirstEntry();
        }
        return requireNonNull(limit);
    }
}
