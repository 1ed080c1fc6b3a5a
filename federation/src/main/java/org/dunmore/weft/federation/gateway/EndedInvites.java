package org.dunmore.weft.federation.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway.EndedInvite;

/** The rooms of each user's latest ended invites from other servers, for clients whose list of invites this disk has lost. */
final class EndedInvites {
    /** As many as a client lists. */
    private static final int MAX_COUNT_PER_USER = 64;

    private final KeyValueStore store;

    /** The number of each user's first ended invite since the start of the server. */
    private final Map<String, Integer> firstNumbersByUser = new HashMap<>();

    EndedInvites(KeyValueStore store) {
        this.store = store;
    }

    void addInvite(String userId, RoomId roomId) {
        Integer lastNumber =
                store.findLast(createKey(userId, 0), createKey(userId, Integer.MAX_VALUE), (key, _) -> readNumber(key));
        int number = lastNumber == null ? 0 : lastNumber + 1;
        firstNumbersByUser.putIfAbsent(userId, number);
        ByteWriter value = new ByteWriter();
        roomId.write(value);
        store.put(createKey(userId, number), value.toByteArray());
        if (number >= MAX_COUNT_PER_USER) {
            store.delete(createKey(userId, number - MAX_COUNT_PER_USER));
        }
    }

    List<EndedInvite> listInvites(String userId, int startNumber) {
        List<EndedInvite> invites = new ArrayList<>();
        int firstNumber = firstNumbersByUser.getOrDefault(userId, Integer.MAX_VALUE);
        store.scan(
                createKey(userId, startNumber),
                createKey(userId, Integer.MAX_VALUE),
                (key, value) -> invites.add(new EndedInvite(
                        readNumber(key), RoomId.read(new ByteReader(value)), readNumber(key) >= firstNumber)));
        return invites;
    }

    private static int readNumber(byte[] key) {
        return ByteReader.getInt(key, key.length - Integer.BYTES);
    }

    private static byte[] createKey(String userId, int number) {
        return Table.ENDED_INVITES
                .startKey()
                .writeString(userId)
                .writeInt(number)
                .toByteArray();
    }
}
