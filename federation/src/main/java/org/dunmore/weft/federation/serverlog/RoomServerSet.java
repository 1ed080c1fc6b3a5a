package org.dunmore.weft.federation.serverlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.TreeSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The servers that have ever shared a room with this one, as one row of the server log that only grows. After a loss, no
 * other server can hold a lost event. The row has a flag and a 32-bit hash of each name, so a collision only adds a server.
 */
final class RoomServerSet {
    private static final byte[] KEY = Table.ROOM_SERVERS.createKey();

    private final ReplicatedStore store;
    private final Set<Integer> nameHashes = new TreeSet<>();

    /** Whether the row was ever written without a pending loss. Otherwise it may lack the servers of lost rooms. */
    private boolean exhaustive;

    private boolean changed;

    RoomServerSet(NodeContext context, Runnable changeListener) {
        store = context.store();
        mergeValue(store.get(KEY));
        store.addListener(Table.ROOM_SERVERS, _ -> mergeValue(store.get(KEY)));
        store.setResolver(Table.ROOM_SERVERS, conflict -> {
            mergeValue(conflict.preferred());
            mergeValue(conflict.other());
            return encodeValue();
        });
        context.rooms()
                .getRooms()
                .forEach(room -> room.getServers().getJoinedServers().forEach(this::addName));
        context.rooms().addTypeListener(EventTypes.MEMBER, (_, event) -> {
            if (event.isAccepted() && addName(Identifiers.getServerName(event.getSender()))) {
                changeListener.run();
            }
        });
    }

    /** Returns false only if {@code serverName} never shared a room. That is final only while the log is complete. */
    boolean mayContainName(String serverName) {
        return !exhaustive || nameHashes.contains(hashName(serverName));
    }

    /** Writes the row if it has changed. {@code hasAllRooms} says that no loss is pending. */
    void storeChanges(boolean hasAllRooms) {
        if (changed || (hasAllRooms && !exhaustive)) {
            exhaustive |= hasAllRooms;
            changed = false;
            store.put(KEY, encodeValue());
        }
    }

    private boolean addName(String serverName) {
        boolean isNew = nameHashes.add(hashName(serverName));
        changed |= isNew;
        return isNew;
    }

    private void mergeValue(byte @Nullable [] value) {
        if (value != null) {
            ByteReader in = new ByteReader(value);
            exhaustive |= in.readBoolean();
            while (in.getRemaining() > 0) {
                nameHashes.add(in.readInt());
            }
        }
    }

    private byte[] encodeValue() {
        ByteWriter out = new ByteWriter().writeBoolean(exhaustive);
        nameHashes.forEach(out::writeInt);
        return out.toByteArray();
    }

    private static int hashName(String serverName) {
        return ByteReader.getInt(Sha256.hash(serverName.getBytes(UTF_8)), 0);
    }
}
