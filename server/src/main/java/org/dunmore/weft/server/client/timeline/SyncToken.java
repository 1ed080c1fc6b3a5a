package org.dunmore.weft.server.client.timeline;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;

/**
 * What a client has received from /sync.
 *
 * @param latestJoinTimestamp the greatest timestamp among the user's joins that the client was told of
 * @param replayTimestamp 0, or the {@code latestJoinTimestamp} at which the server was found to have lost data: a room
 *     that the user joined up to then is sent from its start when it reappears
 * @param streamPosition the position in the stream of account data and receipts
 * @param cursors of the joined rooms
 * @param invites for each room with a pending invite or knock, the hash code of that event's ID
 */
record SyncToken(
        long latestJoinTimestamp,
        long replayTimestamp,
        long streamPosition,
        RoomCursors cursors,
        Map<RoomId, Integer> invites) {
    static final SyncToken EMPTY = new SyncToken(0, 0, 0, RoomCursors.EMPTY, Map.of());

    SyncToken {
        // A waiting request holds its token, and this copy is a fraction of the size of a hash map.
        invites = invites.isEmpty() ? Map.of() : Map.copyOf(invites);
    }

    static SyncToken read(ByteReader reader) {
        long latestJoinTimestamp = reader.readVarlong();
        long replayTimestamp = reader.readVarlong();
        long streamPosition = reader.readVarlong();
        RoomCursors cursors = RoomCursors.read(reader);
        Map<RoomId, Integer> invites = new HashMap<>();
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            invites.put(RoomId.read(reader), reader.readInt());
        }
        return new SyncToken(latestJoinTimestamp, replayTimestamp, streamPosition, cursors, invites);
    }

    void write(ByteWriter writer) {
        writer.writeVarint(latestJoinTimestamp).writeVarint(replayTimestamp).writeVarint(streamPosition);
        cursors.write(writer);
        writer.writeList(invites.entrySet(), (entry, _) -> {
            entry.getKey().write(writer);
            writer.writeInt(entry.getValue());
        });
    }
}
