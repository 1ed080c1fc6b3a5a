package org.dunmore.weft.federation.retention;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedExpiry;
import org.dunmore.weft.core.graph.SalvagedExpiry.ChainEnd;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Keeps each room's expired events in the server log, so that they stay hidden after the loss of the disk, and its ignored policies. */
record ReplicatedExpiries(NodeContext context) {
    // These keep a row below the size limit of the server log.
    private static final int MAX_ORIGIN_COUNT = 2048;
    private static final int MAX_POLICY_COUNT = 256;

    /** Registers a callback for each row with expired events that a replica has returned. */
    void addReturnListener(BiConsumer<RoomId, SalvagedExpiry> listener) {
        context.store().addListener(Table.REPLICATED_EXPIRIES, key -> {
            byte[] value = context.store().get(key);
            SalvagedExpiry expiry =
                    value == null || isIgnoredPolicyKey(key) ? null : SalvagedExpiry.decodeExpiry(value);
            if (expiry != null && !expiry.chainEnds().isEmpty()) {
                listener.accept(RoomId.read(new ByteReader(key, 1, key.length)), expiry);
            }
        });
    }

    /** Registers a callback for the room of each ignored policy that a replica has returned. */
    void addIgnoredPolicyListener(Consumer<RoomId> listener) {
        context.store().addListener(Table.REPLICATED_EXPIRIES, key -> {
            if (isIgnoredPolicyKey(key)) {
                listener.accept(RoomId.read(new ByteReader(key, 1, key.length)));
            }
        });
    }

    private static boolean isIgnoredPolicyKey(byte[] key) {
        return key.length > 1 + EventId.BYTES;
    }

    /** Marks the stored policies of {@code room} as ignored, which an import after a data loss would otherwise activate. */
    void storeIgnoredPolicies(Room room) {
        room.getStateGraph().listEventsOfKey(RetentionPolicies.EVENT_TYPE, "").reversed().stream()
                .limit(MAX_POLICY_COUNT)
                .filter(policy -> !RetentionPolicies.isIgnored(context.store(), room, policy))
                .forEach(policy ->
                        context.store().put(RetentionPolicies.createIgnoredKey(room, policy.getId()), new byte[0]));
    }

    void deleteIgnoredPolicies(RoomId roomId) {
        context.store().listKeys(createKey(roomId)).stream()
                .filter(ReplicatedExpiries::isIgnoredPolicyKey)
                .forEach(context.store()::delete);
    }

    void storeExpiry(RoomView view, StateEvent policy, long lifetimeMillis) {
        Room room = view.getRoom();
        Map<ServerKey, ChainEnd> chainEnds = new LinkedHashMap<>();
        view
                .getExpiredEvents()
                .computeChainEnds(room, context.scheduler().getWallMillis() - lifetimeMillis)
                .entrySet()
                .stream()
                .limit(MAX_ORIGIN_COUNT)
                .forEach(entry -> chainEnds.put(entry.getKey(), entry.getValue()));
        List<EventId> earlierPolicyIds =
                room.getStateGraph().listEventsOfKey(RetentionPolicies.EVENT_TYPE, "").reversed().stream()
                        .filter(event -> !event.equals(policy))
                        .limit(MAX_POLICY_COUNT)
                        .map(StateEvent::getId)
                        .toList();
        byte[] value =
                new SalvagedExpiry(policy.getId(), EventId.ZERO, earlierPolicyIds, chainEnds, List.of()).encodeExpiry();
        context.store().runDeferrableWrites(() -> context.store().put(createKey(room.getId()), value));
    }

    void deleteExpiry(RoomId roomId) {
        if (context.store().get(createKey(roomId)) != null) {
            context.store().delete(createKey(roomId));
        }
    }

    private static byte[] createKey(RoomId roomId) {
        ByteWriter key = Table.REPLICATED_EXPIRIES.startKey();
        roomId.write(key);
        return key.toByteArray();
    }
}
