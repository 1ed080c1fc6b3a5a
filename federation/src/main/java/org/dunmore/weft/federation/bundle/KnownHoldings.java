package org.dunmore.weft.federation.bundle;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.reconcile.OfflinePackExport;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;

/** What other servers were last known to hold of each room. A written bundle changes nothing, because it may be lost. */
final class KnownHoldings {
    private record Key(RoomId roomId, String serverName) {}

    private final KeyValueStore store;
    private final Map<Key, List<EventId>> announcedTips = new HashMap<>();

    KnownHoldings(KeyValueStore store) {
        this.store = store;
    }

    void recordTips(RoomId roomId, String serverName, List<EventId> tips) {
        announcedTips.put(new Key(roomId, serverName), tips);
    }

    /** Replaces all earlier knowledge with the {@code heads} of a bundle: its writer may have lost data since. */
    void storeHeads(Room room, String serverName, List<Head> heads) {
        announcedTips.remove(new Key(room.getId(), serverName));
        store.put(
                createPrefix(room.getId()).writeString(serverName).toByteArray(),
                new ByteWriter()
                        .writeInt(room.getLength())
                        .writeBytes(MessageCodec.encode(new Heads(room.getId(), heads)))
                        .toByteArray());
    }

    void removeRoom(Room room) {
        announcedTips.keySet().removeIf(key -> key.roomId.equals(room.getId()));
        store.listKeys(createPrefix(room.getId()).toByteArray()).forEach(store::delete);
    }

    /** Returns whether bundles have named heads of {@code room}, and it holds them all. */
    boolean holdsAllStoredHeads(Room room) {
        List<Head> heads = store.listKeys(createPrefix(room.getId()).toByteArray()).stream()
                .flatMap(key -> decodeHeads(store.get(key)).stream())
                .toList();
        return !heads.isEmpty() && heads.stream().allMatch(head -> room.findPosition(head.id()) >= 0);
    }

    /** Returns whether an imported bundle has covered the room. */
    boolean hasStoredHeads(RoomId roomId) {
        boolean[] found = {false};
        store.scanPrefix(createPrefix(roomId).toByteArray(), (_, _) -> {
            found[0] = true;
            return false;
        });
        return found[0];
    }

    /** Returns whether the last bundle of {@code serverName} that covered {@code room} had heads for it. */
    boolean hasReportedHeads(Room room, String serverName) {
        return !decodeHeads(readValue(room, serverName)).isEmpty();
    }

    /** Returns whether every power event of {@code room} is in the past of the stored heads of {@code serverName}. */
    boolean holdsPowerEvents(Room room, String serverName) {
        StateGraph graph = room.getStateGraph();
        int[] frontiers = decodeHeads(readValue(room, serverName)).stream()
                .mapToInt(head -> room.findPosition(head.id()))
                .filter(position -> position >= 0)
                .map(position -> room.getEvent(position).getFrontierAfter())
                .distinct()
                .toArray();
        return IntStream.range(0, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .filter(StateEvent::isPowerEvent)
                .allMatch(event -> IntStream.of(frontiers).anyMatch(frontier -> graph.includesEvent(frontier, event)));
    }

    /** Opens an export that omits the stored heads, and the past of the server's later events and announced tips. */
    @Nullable
    OfflinePackExport openExport(RoomReplica replica, String serverName) {
        Room room = replica.getRoom();
        byte[] value = readValue(room, serverName);
        int lengthAtImport = value == null ? 0 : ByteReader.getInt(value, 0);
        IntStream authoredPositions = room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(serverName))
                .mapToInt(origin -> origin.getLatestBranch().getHeadPosition())
                .filter(position -> position >= lengthAtImport);
        IntStream tipPositions = announcedTips.getOrDefault(new Key(room.getId(), serverName), List.of()).stream()
                .mapToInt(room::resolveReference)
                .filter(position -> position >= 0);
        return OfflinePackExport.openExport(
                replica,
                serverName,
                decodeHeads(value),
                IntStream.concat(authoredPositions, tipPositions).toArray());
    }

    private byte @Nullable [] readValue(Room room, String serverName) {
        return store.get(createPrefix(room.getId()).writeString(serverName).toByteArray());
    }

    private static List<Head> decodeHeads(byte @Nullable [] value) {
        return value == null
                ? List.of()
                : ((Heads) MessageCodec.decode(Arrays.copyOfRange(value, Integer.BYTES, value.length))).heads();
    }

    private static ByteWriter createPrefix(RoomId roomId) {
        ByteWriter key = Table.BUNDLE_HEADS.startKey();
        roomId.write(key);
        return key;
    }
}
