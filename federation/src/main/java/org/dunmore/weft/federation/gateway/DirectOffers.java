package org.dunmore.weft.federation.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Offers an event to one server until that server holds it, and this server holds all that it had written by then. An
 * honest server writes nothing after that which lacks the event in its past.
 */
public final class DirectOffers {
    private static final long POLL_MILLIS = 1000;
    private static final long OFFER_INTERVAL_MILLIS = 5000;

    /** An honest server answers every offer, whether or not it holds the event. */
    private static final long RECEIPT_TIMEOUT_MILLIS = 60_000;

    private static final class Task {
        final CompletableFuture<Boolean> future = new CompletableFuture<>();
        final Room room;
        final Offer offer;
        final Peer peer;

        /** The contact time that is left. Only time on an open connection counts. */
        long remainingMillis;

        @Nullable
        Connection connection;

        long nextOfferMillis;
        long receiptDeadline;

        /** The peer's tips when it first confirmed the event on {@link #connection}. */
        List<EventId> confirmedTips = List.of();

        Task(Room room, int position, Peer peer, long timeoutMillis) {
            this.room = room;
            this.peer = peer;
            offer = new Offer(room.getId(), room.getEvent(position).getId());
            remainingMillis = timeoutMillis;
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Alarm alarm;
    private final List<Task> tasks = new ArrayList<>();

    public DirectOffers(NodeContext context, PeerManager peers) {
        this.context = context;
        this.peers = peers;
        alarm = new Alarm(context.scheduler(), this::advanceTasks);
    }

    /** Implements {@link RoomGateway#offerEvent}. */
    public CompletableFuture<Boolean> offerEvent(Room room, int position, String serverName, long timeoutMillis) {
        tasks.add(new Task(room, position, peers.getDirectory().getPeer(serverName), timeoutMillis));
        alarm.wakeAfter(POLL_MILLIS);
        return tasks.getLast().future;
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

    public void handleReceipt(Connection connection, Receipt receipt) {
        for (Task task : tasks) {
            if (connection.equals(task.connection) && receipt.eventId().equals(task.offer.eventId())) {
                task.receiptDeadline = context.scheduler().getNow() + RECEIPT_TIMEOUT_MILLIS;
                if (receipt.settled() && task.confirmedTips.isEmpty()) {
                    task.confirmedTips = receipt.tips();
                }
            }
        }
    }

    private void advanceTasks() {
        tasks.removeIf(task -> task.future.isDone());
        for (Task task : List.copyOf(tasks)) {
            advanceTask(task, context.scheduler().getNow());
            alarm.wakeAfter(POLL_MILLIS);
        }
    }

    private void advanceTask(Task task, long now) {
        if (!task.confirmedTips.isEmpty()
                && task.confirmedTips.stream().allMatch(tip -> task.room.findPosition(tip) >= 0)) {
            task.future.complete(true);
            return;
        }
        peers.getDialer().renewDemand(task.peer, Dialer.Demand.LAZY_CONNECT);
        Connection connection = task.peer.getConnection();
        if (connection == null) {
            return;
        }
        // With a full disk this server handles no packs, so the peer cannot deliver.
        task.remainingMillis -= peers.isStorageAvailable() ? POLL_MILLIS : 0;
        if (!connection.equals(task.connection)) {
            task.connection = connection;
            task.nextOfferMillis = now;
            task.receiptDeadline = now + RECEIPT_TIMEOUT_MILLIS;
            task.confirmedTips = List.of();
        }
        if (task.remainingMillis <= 0 || now >= task.receiptDeadline) {
            task.future.complete(false);
        } else if (now >= task.nextOfferMillis) {
            task.nextOfferMillis = now + OFFER_INTERVAL_MILLIS;
            connection.sendMessage(task.offer);
        }
    }
}
