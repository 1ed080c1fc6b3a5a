package org.dunmore.weft.core.event;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerKey;

/**
 * An event as it is hashed and exchanged. {@link EventCodec} creates instances and computes {@code id}.
 *
 * @param format {@link #LEGACY_FORMAT} or {@link #CURRENT_FORMAT}
 * @param roomReference the ID of the room's create event; {@link EventId#ZERO} in the create event itself
 * @param sequence the 1-based index in the origin's chain
 * @param previous the origin's previous event in the room; {@link EventId#ZERO} if {@code sequence} is 1
 * @param parents the further parents, ascending and without {@code previous}
 * @param timestamp milliseconds since the Unix epoch by the origin's clock
 */
public record Event(
        EventId id,
        int format,
        EventId roomReference,
        ServerKey origin,
        int sequence,
        EventId previous,
        EventId[] parents,
        long timestamp,
        EventBody body) {
    /** An event of this format, with only such ancestors, is authorized under unamended state resolution v2.1. */
    public static final int LEGACY_FORMAT = 1;

    /** The format of every event that this release writes. */
    public static final int CURRENT_FORMAT = 2;

    public static final int MAX_PARENTS = 64;
    public static final long MAX_TIMESTAMP = (1L << 53) - 1;

    /** Returns whether this is the event without parents from which the room's ID derives. */
    public boolean isRoot() {
        return roomReference.equals(EventId.ZERO);
    }

    /** Returns {@code previous}, if there is one, then {@code parents}. */
    public List<EventId> getCitedIds() {
        return Stream.concat(Stream.of(previous).filter(_ -> sequence > 1), Arrays.stream(parents))
                .toList();
    }

    /** Returns a copy with {@code replacement} and the same {@code id}, which the caller must verify. */
    public Event replaceBody(EventBody replacement) {
        return new Event(id, format, roomReference, origin, sequence, previous, parents, timestamp, replacement);
    }

    public RoomId getRoomId() {
        return new RoomId(isRoot() ? id : roomReference);
    }
}
