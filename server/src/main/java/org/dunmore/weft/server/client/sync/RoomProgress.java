package org.dunmore.weft.server.client.sync;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.server.feed.ChangeLog;
import org.jspecify.annotations.Nullable;

/**
 * How far a client has read one room.
 *
 * @param changeNumber the number in the {@link ChangeLog} at which the client last had all of the room, or {@link
 *     SyncToken#INITIAL_NUMBER}
 * @param streamPosition the position up to which it has the room's account data and receipts
 * @param cursor null if the client does not list the room as joined
 */
record RoomProgress(
        long changeNumber, long streamPosition, @Nullable RoomCursor cursor) {
    static RoomProgress read(ByteReader reader) {
        return new RoomProgress(
                reader.readSignedVarlong(),
                reader.readVarlong(),
                reader.readBoolean() ? RoomCursor.read(reader) : null);
    }

    void write(ByteWriter writer) {
        writer.writeSignedVarint(changeNumber).writeVarint(streamPosition).writeBoolean(cursor != null);
        if (cursor != null) {
            cursor.write(writer);
        }
    }

    boolean isInitial() {
        return changeNumber == SyncToken.INITIAL_NUMBER && cursor == null;
    }

    RoomProgress withCursor(@Nullable RoomCursor newCursor) {
        return new RoomProgress(changeNumber, streamPosition, newCursor);
    }
}
