package org.dunmore.weft.server.client.levels;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.server.client.common.LruMap;
import org.jspecify.annotations.Nullable;

/** The states whose power levels each device was last sent. It is a cache, and covers only users who may change the levels. */
public final class DeliveredLevels {
    private static final int MAX_DELIVERIES = 16_384;

    private final Map<Key, Delivery> deliveries = new LruMap<>(MAX_DELIVERIES);

    /** By token hash, the hash of the {@code since} parameter of the last sync request. */
    private final Map<String, Integer> sinceHashes = new LruMap<>(MAX_DELIVERIES);

    private record Key(String tokenHash, int roomNumber) {}

    /** The device may still hold {@code previousFrontier} until it syncs with another token than that of {@code sinceHash}. */
    private record Delivery(int frontier, int previousFrontier, int sinceHash) {}

    public void recordSyncRequest(String tokenHash, @Nullable String since) {
        sinceHashes.put(tokenHash, Objects.hashCode(since));
    }

    /** Records a response that moves the device from {@code previousFrontier}, which may be the empty one, to {@code frontier}. */
    public void recordDelivery(String userId, String tokenHash, Room room, int previousFrontier, int frontier) {
        if (!LevelDocument.storesDeltas(room)) {
            return;
        }
        Key key = new Key(tokenHash, room.getNumber());
        PowerLevels levels = room.getState(frontier).getPowerLevels();
        if (levels.getUserLevel(userId) >= levels.getRequiredLevel(EventTypes.POWER_LEVELS, true)) {
            deliveries.put(key, new Delivery(frontier, previousFrontier, sinceHashes.getOrDefault(tokenHash, 0)));
        } else {
            deliveries.remove(key);
        }
    }

    /** Returns the frontiers whose levels the device may hold, newest first. It is empty if they are unknown. */
    List<Integer> listFrontiers(String tokenHash, Room room) {
        Delivery delivery = deliveries.get(new Key(tokenHash, room.getNumber()));
        if (delivery == null) {
            return List.of();
        }
        return delivery.previousFrontier != StateGraph.EMPTY_FRONTIER
                        && delivery.sinceHash == sinceHashes.getOrDefault(tokenHash, 0)
                ? List.of(delivery.frontier, delivery.previousFrontier)
                : List.of(delivery.frontier);
    }
}
