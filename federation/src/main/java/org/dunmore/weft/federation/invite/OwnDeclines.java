package org.dunmore.weft.federation.invite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.TreeSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The invites that local users have declined. A record is permanent, because a merge or a restore can bring its invite back. */
final class OwnDeclines {
    private final KeyValueStore store;

    OwnDeclines(KeyValueStore store) {
        this.store = store;
    }

    static RoomId readRoomId(byte[] key) {
        return RoomId.read(new ByteReader(key, 1, key.length));
    }

    void addDecline(String userId, RoomId roomId, EventId inviteId) {
        store.put(startKey(roomId).writeBytes(inviteId.toBytes()).toByteArray(), userId.getBytes(UTF_8));
    }

    boolean isDeclined(RoomId roomId, @Nullable EventId inviteId) {
        return inviteId != null
                && store.get(startKey(roomId).writeBytes(inviteId.toBytes()).toByteArray()) != null;
    }

    Set<String> listUserIds(RoomId roomId) {
        Set<String> userIds = new TreeSet<>();
        store.scanPrefix(startKey(roomId).toByteArray(), (_, value) -> {
            userIds.add(new String(value, UTF_8));
            return true;
        });
        return userIds;
    }

    private static ByteWriter startKey(RoomId roomId) {
        return Table.OWN_DECLINES.startKey().writeBytes(roomId.createEventId().toBytes());
    }
}
