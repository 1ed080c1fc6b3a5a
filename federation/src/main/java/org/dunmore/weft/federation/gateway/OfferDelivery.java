package org.dunmore.weft.federation.gateway;

import java.util.function.Consumer;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Receipt;

/** Asks a server to fetch an event, until it confirms that it has stored the event. */
public final class OfferDelivery extends Delivery {
    private final RoomId roomId;
    private final Consumer<OfferDelivery> completionListener;

    public OfferDelivery(
            RoomId roomId, EventId eventId, String serverName, Consumer<OfferDelivery> completionListener) {
        super(Delivery.Kind.OFFER, serverName, eventId);
        this.roomId = roomId;
        this.completionListener = completionListener;
    }

    @Override
    protected void sendMessage(Connection connection) {
        connection.sendMessage(new Offer(roomId, eventId));
    }

    @Override
    protected boolean handleAnswer(Message.Answer answer) {
        boolean settled = answer instanceof Receipt receipt && receipt.settled();
        if (settled) {
            completionListener.accept(this);
        }
        return settled;
    }
}
