package org.dunmore.weft.federation.invite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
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

    /** The key includes the user, because a hostile server can report one invite ID for several. In data format 7 it does not. */
    void addDecline(String userId, RoomId roomId, EventId inviteId) {
        store.put(startKey(roomId, inviteId).writeString(userId).toByteArray(), userId.getBytes(UTF_8));
    }

    boolean isDeclined(String userId, RoomId roomId, @Nullable EventId inviteId) {
        return inviteId != null
                && Stream.of(startKey(roomId, inviteId).writeString(userId), startKey(roomId, inviteId))
                        .anyMatch(key -> Arrays.equals(store.get(key.toByteArray()), userId.getBytes(UTF_8)));
    }

    Set<String> listUserIds(RoomId roomId) {
        Set<String> userIds = new TreeSet<>();
        store.scanPrefix(startKey(roomId).toByteArray(), (_, value) -> {
            userIds.add(new String(value, UTF_8));
            return true;
        });
        return userIds;
    }

    private static ByteWriter startKey(RoomId roomId, EventId inviteId) {
        return startKey(roomId).writeBytes(inviteId.toBytes());
    }

    private static ByteWriter startKey(RoomId roomId) {
        return Table.OWN_DECLINES.startKey().writeBytes(roomId.createEventId().toBytes());
    }
}
