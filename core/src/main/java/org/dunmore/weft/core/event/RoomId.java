package org.dunmore.weft.core.event;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** A room's identity: the ID of its create event. */
public record RoomId(EventId createEventId) {
    public static RoomId read(ByteReader reader) {
        return new RoomId(EventId.read(reader));
    }

    /** Parses the form that clients see: {@code !} and 43 characters of unpadded base64url. */
    public static RoomId parse(String text) {
        return new RoomId(EventId.parse('!', text));
    }

    public void write(ByteWriter writer) {
        createEventId.write(writer);
    }

    @Override
    public String toString() {
        return createEventId.format('!');
    }
}
