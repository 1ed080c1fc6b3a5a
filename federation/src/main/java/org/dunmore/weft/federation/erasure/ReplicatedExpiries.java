package org.dunmore.weft.federation.erasure;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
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

/** Keeps each room's expired events in the server log, so that they stay hidden after the loss of the disk. */
record ReplicatedExpiries(NodeContext context) {
    // These keep a row below the size limit of the server log.
    private static final int MAX_ORIGIN_COUNT = 2048;
    private static final int MAX_POLICY_COUNT = 256;

    /** Registers a callback for each row with expired events that a replica has returned. */
    void addReturnListener(BiConsumer<RoomId, SalvagedExpiry> listener) {
        context.store().addListener(Table.REPLICATED_EXPIRIES, key -> {
            byte[] value = context.store().get(key);
            SalvagedExpiry expiry = value == null ? null : SalvagedExpiry.decodeExpiry(value);
            if (expiry != null && !expiry.chainEnds().isEmpty()) {
                listener.accept(RoomId.read(new ByteReader(key, 1, key.length)), expiry);
            }
        });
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
