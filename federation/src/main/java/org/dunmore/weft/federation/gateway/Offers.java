package org.dunmore.weft.federation.gateway;

import java.util.List;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Receipt;

/** Answers other servers' offers. */
public final class Offers {
    private final NodeContext context;

    public Offers(NodeContext context) {
        this.context = context;
    }

    /** Answers whether this server holds the offered event durably. */
    public void answerOffer(Connection connection, Offer offer) {
        Room room = context.rooms().findRoom(offer.roomId());
        if (room == null || room.findPosition(offer.eventId()) < 0) {
            connection.sendMessage(new Receipt(offer.roomId(), offer.eventId(), false, List.of()));
            return;
        }
        Receipt receipt = new Receipt(offer.roomId(), offer.eventId(), true, List.of());
        context.scheduler().runAfterSync(() -> connection.sendMessage(receipt));
    }
}
