package org.dunmore.weft.server.client.timeline;

import java.util.LinkedHashMap;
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
 * @param cursors by room number
 * @param invites for each room with a pending invite or knock, the hash code of that event's ID
 */
record SyncToken(
        long latestJoinTimestamp,
        long replayTimestamp,
        long streamPosition,
        Map<Integer, RoomCursor> cursors,
        Map<RoomId, Integer> invites) {
    static final SyncToken EMPTY = new SyncToken(0, 0, 0, Map.of(), Map.of());

    static SyncToken read(ByteReader reader) {
        SyncToken token = new SyncToken(
                reader.readVarlong(),
                reader.readVarlong(),
                reader.readVarlong(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>());
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            token.cursors.put(reader.readVarint(), RoomCursor.read(reader));
        }
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            token.invites.put(RoomId.read(reader), reader.readInt());
        }
        return token;
    }

    void write(ByteWriter writer) {
        writer.writeVarint(latestJoinTimestamp).writeVarint(replayTimestamp).writeVarint(streamPosition);
        writer.writeList(cursors.entrySet(), (entry, _) -> entry.getValue().write(writer.writeVarint(entry.getKey())));
        writer.writeList(invites.entrySet(), (entry, _) -> {
            entry.getKey().write(writer);
            writer.writeInt(entry.getValue());
        });
    }
}
