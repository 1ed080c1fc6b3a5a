package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;

/**
 * An event that a server holds, and with it all its ancestors.
 *
 * @param id in a {@link Message.Subscribe}, possibly a short ID
 * @param exact whether the reader must not assume that a head beyond its own chain of {@code origin} extends it
 */
public record Head(ServerKey origin, int sequence, EventId id, boolean exact) {
    public static final int MAX_COUNT = 7000;

    static Head read(ByteReader reader) {
        return new Head(ServerKey.read(reader), reader.readVarint(), EventId.read(reader), reader.readBoolean());
    }

    void write(ByteWriter writer) {
        origin.write(writer);
        id.write(writer.writeVarint(sequence));
        writer.writeBoolean(exact);
    }
}
