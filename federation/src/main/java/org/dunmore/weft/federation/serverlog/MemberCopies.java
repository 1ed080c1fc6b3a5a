package org.dunmore.weft.federation.serverlog;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.OfferDelivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** Which of this server's events another member provably holds: those in the past of its own events, or of one that it has confirmed. */
final class MemberCopies {
    /** A receipt is requested after this many own events, which bounds the held events that an outage adds to the server log. */
    private static final int RECEIPT_INTERVAL_EVENTS = 1024;

    /** An event is offered once it is this old, so that the offer causes no fetch. An unanswered offer is replaced after this time. */
    private static final long OFFER_DELAY_MILLIS = 30_000;

    /** A longer tail of a room that this server has left would take the quota of rooms without another holder. */
    private static final int MAX_DEPARTED_TAIL_EVENTS = 1024;

    /** The pending confirmation of the own event at {@code position}. The last {@code unsubscribedCount} checks found no subscriber. */
    private record Request(
            Room room,
            int position,
            long dueMillis,
            @Nullable OfferDelivery offer,
            int unsubscribedCount) {
        /** The first of those checks has sent an offer, and the second has found it unconfirmed. */
        boolean isStalled() {
            return unsubscribedCount > 1;
        }
    }

    private final NodeContext context;
    private final Directory directory;
    private final Replicator replicator;
    private final Outbox outbox;
    private final AbsentServers absentServers;
    private final ChunkIndex index;
    private final ObjIntConsumer<Room> receiptListener;
    private final Consumer<Room> changeListener;
    private final BiPredicate<Room, Peer> takesBatches;
    private final Alarm alarm;
    private final Map<RoomId, Request> requests = new LinkedHashMap<>();

    /** The last own event of each room that a member has confirmed in this run, or that its stream has taken. */
    private final Map<RoomId, Integer> checkedPositions = new HashMap<>();

    /**
     * @param receiptListener gets the position of each own event that a member has confirmed
     * @param changeListener gets a room whose request has stalled, or has ended without a receipt
     */
    MemberCopies(
            NodeContext context,
            Directory directory,
            Replicator replicator,
            Outbox outbox,
            AbsentServers absentServers,
            BiPredicate<Room, Peer> takesBatches,
            ObjIntConsumer<Room> receiptListener,
            Consumer<Room> changeListener) {
        this.context = context;
        this.directory = directory;
        this.replicator = replicator;
        this.outbox = outbox;
        this.absentServers = absentServers;
        this.takesBatches = takesBatches;
        this.receiptListener = receiptListener;
        this.changeListener = changeListener;
        index = new ChunkIndex(context.store());
        alarm = new Alarm(context.scheduler(), this::sendOffers);
    }

    /** Returns whether {@code room} has another joined server that is not absent. */
    boolean hasHolder(Room room) {
        return room.getServers().getJoinedServers().stream().anyMatch(name -> isHolder(room, name));
    }

    /** Returns whether no other joined server of {@code room} is connected, and a dial of one has failed that takes no batches now. */
    boolean isIsolated(Room room) {
        return streamMembers(room).noneMatch(Peer::isConnected)
                && streamMembers(room).anyMatch(peer -> peer.isUnreachable() && !takesBatches.test(room, peer));
    }

    /** Returns whether no member subscribes to {@code room} or confirms an own event, as when its disk is full. */
    boolean isStalled(Room room) {
        Request request = requests.get(room.getId());
        return request != null && request.isStalled();
    }

    /** Returns the position of this server's last event in {@code room}, or -1. */
    int findLastOwnPosition(Room room) {
        Branch branch = room.getServers().findLatestBranch(context.getServerName());
        return branch == null ? -1 : branch.getHeadPosition();
    }

    /** Returns a position after a cut point, below which members hold every event. It is the room's length if they hold all own events. */
    int findUnconfirmedStart(Room room) {
        int ownPosition = findLastOwnPosition(room);
        if (ownPosition < 0) {
            return room.getLength();
        }
        IntStream headPositions = room.getChains().getOrigins().stream()
                .filter(origin -> isHolder(room, origin.getCertificate().name()))
                .mapToInt(origin -> origin.getLatestBranch().getHeadPosition());
        EventSet heldEvents = EventSet.computeCausalPast(
                room,
                IntStream.concat(headPositions, IntStream.of(findConfirmedPosition(room)))
                        .filter(position -> position >= 0)
                        .toArray());
        return heldEvents.contains(room.getEvent(ownPosition)) ? room.getLength() : findStartOutside(room, heldEvents);
    }

    /**
     * Returns the start of the events that members will not return, although they hold this server's removal: they serve only
     * its past. It is the room's length unless this server has since written a merge or erasure event.
     */
    int findUnreturnableStart(Room room) {
        int ownPosition = findLastOwnPosition(room);
        if (ownPosition < 0
                || room.getServers().isJoined(context.getServerName())
                || !room.getEvent(ownPosition).isMerge()) {
            return room.getLength();
        }
        int removalPosition = room.getServers().findRemovalPosition(context.getServerName());
        if (removalPosition < 0 || removalPosition > ownPosition || findUnconfirmedStart(room) <= removalPosition) {
            return room.getLength();
        }
        int position = findStartOutside(room, EventSet.computeCausalPast(room, removalPosition));
        return room.getLength() - position <= MAX_DEPARTED_TAIL_EVENTS ? position : room.getLength();
    }

    /** Returns the last position after a cut point below which {@code heldEvents}, which must lack an event, has every event. */
    private static int findStartOutside(Room room, EventSet heldEvents) {
        int position = heldEvents.findFirstGapBound();
        while (heldEvents.contains(room.getEvent(position))) {
            position++;
        }
        while (position > 0 && !room.getEvent(position - 1).isCutPoint()) {
            position--;
        }
        return position;
    }

    /** Returns whether {@link #RECEIPT_INTERVAL_EVENTS} own events follow the last confirmed one. */
    private boolean isReceiptDue(Room room) {
        Origin origin =
                room.getChains().findOrigin(context.identity().certificate().key());
        int sequence = origin == null ? 0 : origin.getLatestBranch().getHeadSequence();
        if (sequence < RECEIPT_INTERVAL_EVENTS) {
            return false;
        }
        int position = findConfirmedPosition(room);
        return position < 0 || Math.abs(sequence - room.getEvent(position).getSequence()) >= RECEIPT_INTERVAL_EVENTS;
    }

    /**
     * Checks that a member takes the last own event, unless a request is pending. That needs a receipt if the room has a tail or no
     * subscriber, or if {@link #isReceiptDue}. A request that has not stalled ends if no member is connected.
     */
    void requestReceipt(Room room) {
        int position = requests.containsKey(room.getId()) ? -1 : findLastOwnPosition(room);
        if (position >= 0
                && (position != checkedPositions.getOrDefault(room.getId(), -1)
                        || index.findSkippedRange(room) != null
                        || isReceiptDue(room))) {
            long dueMillis = context.scheduler().getNow() + OFFER_DELAY_MILLIS;
            requests.put(room.getId(), new Request(room, position, dueMillis, null, 0));
            alarm.wakeAt(dueMillis);
        }
    }

    /** Records that {@code serverName} has said that it holds the own event at {@code position}. */
    void recordConfirmation(Room room, String serverName, int position) {
        if (isHolder(room, serverName) && position > findConfirmedPosition(room)) {
            cancelRequest(room);
            confirmEvent(room, serverName, position);
        }
    }

    /** Records that {@code serverName} lacks events, although it may have confirmed them. */
    void revokeReceipt(Room room, String serverName) {
        ChunkIndex.Receipt receipt = index.findReceipt(room);
        if (receipt != null && receipt.serverName().equals(serverName)) {
            index.putReceipt(room, new ChunkIndex.Receipt(serverName, 0));
            checkedPositions.remove(room.getId());
            changeListener.accept(room);
        }
    }

    private void confirmEvent(Room room, String serverName, int position) {
        checkedPositions.put(room.getId(), position);
        index.putReceipt(room, new ChunkIndex.Receipt(serverName, position));
        receiptListener.accept(room, position);
    }

    void removeRoom(Room room) {
        cancelRequest(room);
        checkedPositions.remove(room.getId());
    }

    private void cancelRequest(Room room) {
        Request request = requests.remove(room.getId());
        if (request != null && request.offer != null) {
            outbox.cancelDelivery(request.offer);
        }
    }

    private void sendOffers() {
        long now = context.scheduler().getNow();
        for (Request request : List.copyOf(requests.values())) {
            if (request.dueMillis <= now) {
                cancelRequest(request.room);
                advanceRequest(request, now);
            }
        }
        requests.values().forEach(request -> alarm.wakeAt(request.dueMillis));
    }

    private void advanceRequest(Request request, long now) {
        Room room = request.room;
        if (!hasHolder(room) || !(request.isStalled() || streamMembers(room).anyMatch(Peer::isConnected))) {
            if (isIsolated(room)) {
                changeListener.accept(room);
            }
            return;
        }
        List<RoomLink> links = replicator.openReplica(room.getId()).getLinks().stream()
                .filter(link -> link.getPeer().isConnected()
                        && isHolder(room, link.getPeer().getName())
                        && !room.isWithheldFrom(link.getPeer().getName()))
                .toList();
        boolean hasSubscriber = links.stream().anyMatch(link -> link.findHeldEvents() != null);
        int position = hasSubscriber ? request.position : findLastOwnPosition(room);
        // Empty while the stream to each subscriber has yet to reach the event.
        List<Peer> members = links.stream()
                .filter(link -> {
                    EventSet heldEvents = link.findHeldEvents();
                    return heldEvents == null ? !hasSubscriber : heldEvents.contains(room.getEvent(position));
                })
                .map(RoomLink::getPeer)
                .sorted(Comparator.comparing(Peer::isShared))
                .toList();
        if (index.findSkippedRange(room) == null
                && !isReceiptDue(room)
                && (hasSubscriber ? !members.isEmpty() : findUnconfirmedStart(room) > position)) {
            checkedPositions.put(room.getId(), position);
            changeListener.accept(room);
            return;
        }
        OfferDelivery offer = members.isEmpty()
                ? null
                : startOffer(room, position, members.get(request.unsubscribedCount % members.size()));
        Request next = new Request(
                room, position, now + OFFER_DELAY_MILLIS, offer, hasSubscriber ? 0 : request.unsubscribedCount + 1);
        requests.put(room.getId(), next);
        if (next.isStalled() && !request.isStalled()) {
            changeListener.accept(room);
        }
    }

    private OfferDelivery startOffer(Room room, int position, Peer member) {
        OfferDelivery offer =
                new OfferDelivery(room.getId(), room.getEvent(position).getId(), member.getName(), _ -> {
                    requests.remove(room.getId());
                    confirmEvent(room, member.getName(), position);
                });
        outbox.addDelivery(offer, Delivery.Priority.BACKGROUND);
        return offer;
    }

    private int findConfirmedPosition(Room room) {
        ChunkIndex.Receipt receipt = index.findReceipt(room);
        return receipt != null && isHolder(room, receipt.serverName()) ? receipt.position() : -1;
    }

    private boolean isHolder(Room room, String serverName) {
        return !serverName.equals(context.getServerName())
                && room.getServers().isJoined(serverName)
                && !absentServers.containsName(serverName);
    }

    private Stream<Peer> streamMembers(Room room) {
        return room.getServers().getJoinedServers().stream()
                .filter(name -> !name.equals(context.getServerName()))
                .map(directory::findPeer)
                .filter(Objects::nonNull);
    }
}
