package org.dunmore.weft.federation.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * The invites that other servers have withdrawn. A room that this server no longer follows keeps such an invite in its
 * state, and an invite can arrive after its withdrawal.
 */
final class WithdrawnInvites {
    /** Beyond this many for one peer, a record is deleted unless a stored room holds its invite. */
    private static final int MAX_RECENT_COUNT = 256;

    private record Key(RoomId roomId, EventId eventId) {
        byte[] encode() {
            ByteWriter key = Table.WITHDRAWN_INVITES.startKey();
            roomId.write(key);
            eventId.write(key);
            return key.toByteArray();
        }
    }

    private final NodeContext context;

    /** The records whose stored value is the peer's name. The value of a permanent record is empty. */
    private final Map<String, ArrayDeque<Key>> recentKeysByPeer = new HashMap<>();

    WithdrawnInvites(NodeContext context) {
        this.context = context;
        context.store().scanPrefix(Table.WITHDRAWN_INVITES.createKey(), (key, value) -> {
            if (value.length > 0) {
                ByteReader reader = new ByteReader(key, 1, key.length);
                getRecentKeys(new String(value, UTF_8)).add(new Key(RoomId.read(reader), EventId.read(reader)));
            }
            return true;
        });
    }

    boolean isWithdrawn(RoomId roomId, EventId eventId) {
        return context.store().get(new Key(roomId, eventId).encode()) != null;
    }

    void addWithdrawal(String peerName, RoomId roomId, EventId eventId) {
        if (isWithdrawn(roomId, eventId)) {
            return;
        }
        ArrayDeque<Key> recentKeys = getRecentKeys(peerName);
        recentKeys.add(new Key(roomId, eventId));
        context.store().put(recentKeys.getLast().encode(), peerName.getBytes(UTF_8));
        if (recentKeys.size() > MAX_RECENT_COUNT) {
            Key oldest = recentKeys.remove();
            Room room = context.rooms().findRoom(oldest.roomId);
            if (room != null && room.findPosition(oldest.eventId) >= 0) {
                context.store().put(oldest.encode(), new byte[0]);
            } else {
                context.store().delete(oldest.encode());
            }
        }
    }

    private ArrayDeque<Key> getRecentKeys(String peerName) {
        return recentKeysByPeer.computeIfAbsent(peerName, _ -> new ArrayDeque<>());
    }
}
