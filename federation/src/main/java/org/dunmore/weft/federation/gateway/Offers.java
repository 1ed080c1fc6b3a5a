package org.dunmore.weft.federation.gateway;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.jspecify.annotations.Nullable;

/** Answers other servers' offers, and makes the offers that precede an automatic seal. */
public final class Offers {
    private static final long CHECK_INTERVAL_MILLIS = 1000;

    /** An honest server answers every offer, whether or not it holds the event. */
    private static final long RECEIPT_TIMEOUT_MILLIS = 60_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final Outbox outbox;

    public Offers(NodeContext context, PeerManager peers, Outbox outbox) {
        this.context = context;
        this.peers = peers;
        this.outbox = outbox;
    }

    /** Implements {@link RoomGateway#offerEvent}. */
    public CompletableFuture<Boolean> offerEvent(Room room, int position, String serverName, long timeoutMillis) {
        TimedOffer offer = new TimedOffer(room, room.getEvent(position).getId(), serverName, timeoutMillis);
        outbox.addDelivery(offer, Delivery.Priority.BACKGROUND);
        var _ = offer.future.whenComplete((_, _) -> outbox.cancelDelivery(offer));
        return offer.future;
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

    /**
     * Lasts until the recipient holds the event, and this server holds all that the recipient had written by then. An
     * honest server writes nothing after that which lacks the event in its past.
     */
    private final class TimedOffer extends Delivery {
        final CompletableFuture<Boolean> future = new CompletableFuture<>();

        private final Room room;
        private final Alarm alarm = new Alarm(context.scheduler(), this::checkProgress);

        /** The contact time that is left. Only time on an open connection counts. */
        private long remainingMillis;

        private @Nullable Connection lastConnection;
        private long receiptDeadline;

        /** The recipient's tips when it first confirmed the event on {@link #lastConnection}. */
        private List<EventId> confirmedTips = List.of();

        TimedOffer(Room room, EventId eventId, String serverName, long timeoutMillis) {
            super(Delivery.Kind.PERIODIC_OFFER, serverName, eventId);
            this.room = room;
            remainingMillis = timeoutMillis;
        }

        @Override
        protected void sendMessage(Connection connection) {
            if (!connection.equals(lastConnection)) {
                lastConnection = connection;
                receiptDeadline = context.scheduler().getNow() + RECEIPT_TIMEOUT_MILLIS;
                confirmedTips = List.of();
                alarm.wakeNow();
            }
            connection.sendMessage(new Offer(room.getId(), eventId));
        }

        @Override
        protected boolean handleAnswer(Message.Answer answer) {
            receiptDeadline = context.scheduler().getNow() + RECEIPT_TIMEOUT_MILLIS;
            if (answer instanceof Receipt receipt && receipt.settled() && confirmedTips.isEmpty()) {
                confirmedTips = receipt.tips();
            }
            return false;
        }

        private void checkProgress() {
            if (!confirmedTips.isEmpty() && confirmedTips.stream().allMatch(tip -> room.findPosition(tip) >= 0)) {
                future.complete(true);
            }
            if (future.isDone() || lastConnection == null || !lastConnection.isOpen()) {
                return;
            }
            // With a full disk this server handles no packs, so the recipient cannot deliver.
            remainingMillis -= peers.isStorageAvailable() ? CHECK_INTERVAL_MILLIS : 0;
            if (remainingMillis <= 0 || context.scheduler().getNow() >= receiptDeadline) {
                future.complete(false);
            } else {
                alarm.wakeAfter(CHECK_INTERVAL_MILLIS);
            }
        }
    }
}
