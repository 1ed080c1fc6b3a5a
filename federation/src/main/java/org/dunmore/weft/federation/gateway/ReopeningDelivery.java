package org.dunmore.weft.federation.gateway;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.LastServers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Offer;

/**
 * Offers this server's join of an empty room to the room's {@link LastServers}, which then refer later joiners to it and
 * pass on the joins that they have admitted. The offers follow from the log, and only their completion is stored.
 */
final class ReopeningDelivery {
    private final NodeContext context;
    private final Outbox outbox;
    private final Map<String, Map<RoomId, OfferDelivery>> offersByServer = new HashMap<>();

    ReopeningDelivery(NodeContext context, Outbox outbox) {
        this.context = context;
        this.outbox = outbox;
        context.rooms().addDeletionListener(this::cancelOffers);
    }

    private void cancelOffers(Room room) {
        offersByServer
                .values()
                .forEach(offers ->
                        Optional.ofNullable(offers.remove(room.getId())).ifPresent(outbox::cancelDelivery));
    }

    /** Repeats the peer's offers once, because a restore of its disk may have undone them. */
    void handleConnected(Connection connection) {
        offersByServer
                .getOrDefault(connection.getPeer().getName(), Map.of())
                .forEach((roomId, offer) -> connection.sendMessage(new Offer(roomId, offer.eventId)));
    }

    /** Starts the offers that are due. It resolves state, so append listeners must not call it. */
    void startOffers(RoomReplica replica) {
        LastServers.findReopeningJoins(replica.getRoom(), context.getServerName())
                .forEach((serverName, position) -> offerJoin(replica, position, serverName));
    }

    private void offerJoin(RoomReplica replica, int position, String serverName) {
        Room room = replica.getRoom();
        EventId joinId = room.getEvent(position).getId();
        Map<RoomId, OfferDelivery> offers = offersByServer.computeIfAbsent(serverName, _ -> new LinkedHashMap<>());
        OfferDelivery replaced = offers.get(room.getId());
        if (replaced != null) {
            if (replaced.eventId.equals(joinId)) {
                return;
            }
            outbox.cancelDelivery(replaced);
        }
        replica.grantPast(serverName, position);
        byte[] key = Table.HANDED_OVER_ROOMS
                .startKey()
                .writeInt(room.getNumber())
                .writeString(serverName)
                .toByteArray();
        OfferDelivery offer = new OfferDelivery(
                room.getId(), joinId, serverName, _ -> context.store().put(key, joinId.toBytes()));
        offers.put(room.getId(), offer);
        if (!Arrays.equals(context.store().get(key), joinId.toBytes())) {
            outbox.addDelivery(offer, Delivery.Priority.URGENT);
        }
    }
}
