package org.dunmore.weft.federation.gateway;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Receipt;

/** Answers other servers' offers. */
public final class Offers {
    private final NodeContext context;

    public Offers(NodeContext context) {
        this.context = context;
    }

    /** Answers whether this server holds the offered event durably. A member is also told this server's tips. */
    public void answerOffer(Connection connection, Offer offer) {
        Room room = context.rooms().findRoom(offer.roomId());
        if (room == null || room.findPosition(offer.eventId()) < 0) {
            connection.sendMessage(new Receipt(offer.roomId(), offer.eventId(), false, List.of()));
            return;
        }
        List<EventId> tips = room.getTipIds();
        boolean listsTips = tips.size() <= Announce.MAX_TIPS
                && room.getServers().isJoined(connection.getPeer().getName());
        Receipt receipt = new Receipt(offer.roomId(), offer.eventId(), true, listsTips ? tips : List.of());
        context.scheduler().runAfterSync(() -> connection.sendMessage(receipt));
    }
}
