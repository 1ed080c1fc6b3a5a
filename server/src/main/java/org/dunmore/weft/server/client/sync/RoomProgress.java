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
 * @param hasPartialCounts whether the client's unread counts were sent before they were complete
 */
record RoomProgress(
        long changeNumber, long streamPosition, @Nullable RoomCursor cursor, boolean hasPartialCounts) {
    private static final int CURSOR_FLAG = 1;
    private static final int PARTIAL_COUNTS_FLAG = 2;

    RoomProgress(long changeNumber, long streamPosition, @Nullable RoomCursor cursor) {
        this(changeNumber, streamPosition, cursor, false);
    }

    static RoomProgress read(ByteReader reader) {
        long changeNumber = reader.readSignedVarlong();
        long streamPosition = reader.readVarlong();
        int flags = reader.readByte();
        return new RoomProgress(
                changeNumber,
                streamPosition,
                (flags & CURSOR_FLAG) != 0 ? RoomCursor.read(reader) : null,
                (flags & PARTIAL_COUNTS_FLAG) != 0);
    }

    void write(ByteWriter writer) {
        writer.writeSignedVarint(changeNumber)
                .writeVarint(streamPosition)
                .writeByte((cursor == null ? 0 : CURSOR_FLAG) | (hasPartialCounts ? PARTIAL_COUNTS_FLAG : 0));
        if (cursor != null) {
            cursor.write(writer);
        }
    }

    boolean isInitial() {
        return changeNumber == SyncToken.INITIAL_NUMBER && cursor == null;
    }

    RoomProgress withCursor(@Nullable RoomCursor newCursor) {
        return new RoomProgress(changeNumber, streamPosition, newCursor, hasPartialCounts);
    }
}
