package org.dunmore.weft.federation.serverlog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;

/**
 * The peers that have received the whole log, as rows of that log. A replica is <em>complete</em> if the log lacked nothing
 * at that time.
 */
final class ReplicaRoster {
    private final ReplicatedStore store;
    private final Map<String, Boolean> completenessByName = new TreeMap<>();

    ReplicaRoster(ReplicatedStore store) {
        this.store = store;
        store.listKeys(Table.LOG_REPLICAS.createKey()).forEach(this::loadRow);
        store.addListener(Table.LOG_REPLICAS, this::loadRow);
    }

    List<String> listNames() {
        return List.copyOf(completenessByName.keySet());
    }

    List<String> listCompleteNames() {
        return listNames().stream().filter(completenessByName::get).toList();
    }

    boolean containsPeer(Peer peer) {
        return completenessByName.containsKey(peer.getName());
    }

    boolean isComplete(Peer peer) {
        return completenessByName.getOrDefault(peer.getName(), false);
    }

    void addPeer(Peer peer, boolean complete) {
        if (!containsPeer(peer) || (complete && !isComplete(peer))) {
            completenessByName.put(peer.getName(), complete);
            store.put(
                    createKey(peer.getName()),
                    new ByteWriter().writeBoolean(complete).toByteArray());
        }
    }

    void removeName(String name) {
        completenessByName.remove(name);
        store.delete(createKey(name));
    }

    private void loadRow(byte[] key) {
        byte[] value = store.get(key);
        completenessByName.compute(
                new ByteReader(key, 1, key.length).readTrustedString(),
                (_, _) -> value == null ? null : new ByteReader(value).readBoolean());
    }

    private static byte[] createKey(String name) {
        return Table.LOG_REPLICAS.startKey().writeString(name).toByteArray();
    }
}
