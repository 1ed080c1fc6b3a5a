package org.dunmore.weft.federation.erasure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomTombstone;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.OfferDelivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ErasureRequest;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link ProofRequests} of other servers. An origin that has left learns of no later demotion, so it signs only
 * for the {@link TopLevelServers}, after the quarantine, and once the requester holds every demotion that the origin holds.
 * After their {@linkplain TopLevelTimeouts timeout} it signs for any member, but only for a redaction that it holds.
 */
public final class ProofSigner {
    /** A requester of an earlier release cancels a request up to 1 s after it has stored the demotion. */
    private static final long REEVALUATION_MILLIS = 1500;

    /** Stands for every deleted room in the keys of timers. */
    private static final int DELETED_ROOM_NUMBER = Integer.MAX_VALUE;

    private record Requester(Room room, String serverName) {}

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Outbox outbox;
    private final TopLevelServers topLevelServers;
    private final TopLevelTimeouts timeouts;
    private final Function<Room, RoomView> views;
    private final ProofPublisher republisher;
    private final StoredTimers timers;
    private final long quarantineMillis;
    private final RequestRelay relay;
    private final Map<Requester, TipsOffer> offers = new HashMap<>();

    ProofSigner(
            NodeContext context,
            RoomGateway gateway,
            Outbox outbox,
            TopLevelServers topLevelServers,
            TopLevelTimeouts timeouts,
            Function<Room, RoomView> views,
            ProofPublisher republisher,
            StoredTimers timers,
            long quarantineMillis) {
        this.context = context;
        this.gateway = gateway;
        this.outbox = outbox;
        this.topLevelServers = topLevelServers;
        this.timeouts = timeouts;
        this.views = views;
        this.republisher = republisher;
        this.timers = timers;
        this.quarantineMillis = quarantineMillis;
        relay = new RequestRelay(context, outbox);
    }

    /** The requester never asks again once it has the proof, so the answer waits until the erasure is durable. */
    void handleRequest(Connection connection, ErasureRequest request) {
        ErasureReceipt receipt =
                answerRequest(connection.getPeer().getName(), request, room -> confirmTips(room, connection));
        context.scheduler().runAfterSync(() -> connection.sendMessage(receipt));
    }

    /** {@code isRequesterInformed} tests whether the requester held the room's power events when it made {@code request}. */
    ErasureReceipt answerRequest(String requesterName, ErasureRequest request, Predicate<Room> isRequesterInformed) {
        Room room = context.rooms().findRoom(request.roomId());
        int position = room == null ? -1 : room.findPosition(request.eventId());
        Event lostTarget = position < 0 ? decodeTarget(request) : null;
        if (lostTarget != null
                ? UpgradeRecords.isRecord(lostTarget.body())
                : room != null && position >= 0 && UpgradeRecords.isRecord(room.getEvent(position))) {
            return createReceipt(request, true, null);
        }
        if (room == null && lostTarget != null) {
            return answerFromTombstone(requesterName, request, lostTarget);
        }
        if (room == null || (position < 0 && lostTarget == null)) {
            return createReceipt(request, false, null);
        }
        if (position >= 0 && !maySign(room, room.getEvent(position))) {
            return answerForOrigin(requesterName, request, room, room.getEvent(position), isRequesterInformed);
        }
        ErasureProof storedProof = position < 0 ? null : room.getEvent(position).getErasureProof();
        if (storedProof != null) {
            return createReceipt(request, true, storedProof);
        }
        // A member receives the redaction, or its own removal. Arriving events can change the top level.
        if (room.getServers().isJoined(context.getServerName())
                || gateway.getRecovery().isRecovering(room.getId())
                || gateway.hasPendingEvents(room.getId())) {
            return createReceipt(request, false, null);
        }
        boolean isTopLevel = topLevelServers.includesServer(room, requesterName);
        if (!isTopLevel
                && !(position >= 0
                        && room.getServers().isJoined(requesterName)
                        && views.apply(room).getRedactions().justifiesErasure(room.getEvent(position)))) {
            return createReceipt(request, true, null);
        }
        boolean isDue = isTopLevel
                ? measureEffectiveMillis(room.getNumber(), request) >= quarantineMillis
                : timeouts.hasExpired(room);
        if (!isDue || !isRequesterInformed.test(room)) {
            return createReceipt(request, false, null);
        }
        return createReceipt(
                request,
                true,
                lostTarget == null
                        ? eraseOwnEvent(room, room.getEvent(position))
                        : ErasureProof.signErasure(context.identity(), lostTarget.origin(), lostTarget.id()));
    }

    /** A departed server that was at the top level at the origin's removal applies an origin's tests, and then asks the origin. */
    private ErasureReceipt answerForOrigin(
            String requesterName,
            ErasureRequest request,
            Room room,
            StoredEvent target,
            Predicate<Room> isRequesterInformed) {
        String serverName = context.getServerName();
        String originName = room.getOrigin(target).getCertificate().name();
        if (originName.equals(serverName)
                || room.getServers().isJoined(serverName)
                || !topLevelServers.includedServerAtRemoval(room, serverName, originName)) {
            return createReceipt(request, true, null);
        }
        if (gateway.getRecovery().isRecovering(room.getId()) || gateway.hasPendingEvents(room.getId())) {
            return createReceipt(request, false, null);
        }
        if (!topLevelServers.includesServer(room, requesterName)) {
            return createReceipt(request, true, null);
        }
        if (target.getErasureProof() != null) {
            return createReceipt(request, true, target.getErasureProof());
        }
        long effectiveMillis = measureEffectiveMillis(room.getNumber(), request);
        boolean isRefused = effectiveMillis >= quarantineMillis
                && isRequesterInformed.test(room)
                && !relay.forwardRequest(room, target, effectiveMillis);
        return createReceipt(request, isRefused, null);
    }

    /** Members had held this server's demotions for a whole quarantine when it deleted the room, so it offers no tips. */
    private ErasureReceipt answerFromTombstone(String requesterName, ErasureRequest request, Event target) {
        RoomTombstone tombstone = RoomTombstone.readFrom(context.store(), request.roomId());
        if (tombstone == null || !tombstone.topLevelServerNames().contains(requesterName)) {
            return createReceipt(request, tombstone != null, null);
        }
        if (measureEffectiveMillis(DELETED_ROOM_NUMBER, request) < quarantineMillis) {
            return createReceipt(request, false, null);
        }
        context.store().delete(createTimerKey(DELETED_ROOM_NUMBER, target.id()));
        return createReceipt(request, true, ErasureProof.signErasure(context.identity(), target.origin(), target.id()));
    }

    public boolean maySign(Room room, StoredEvent target) {
        return target.isErasable()
                && target.hasVerifiableRemnant()
                && ErasureProof.maySign(
                        context.identity().certificate(), room.getOrigin(target).getCertificate());
    }

    /** Erases this server's copy of {@code target}, and queues the proof for an erasure event. Requires {@link #maySign}. */
    public ErasureProof eraseOwnEvent(Room room, StoredEvent target) {
        ErasureProof proof = ErasureProof.signErasure(
                context.identity(), room.getOrigin(target).getCertificate().key(), target.getId());
        room.eraseContent(target.getPosition(), proof);
        republisher.addEntry(room, target.getPosition());
        if (!room.getServers().isJoined(context.getServerName())) {
            // A restore repeats this erasure, although this server may not read the erasure event.
            context.rooms().getErasureCodes().recordErasure(room.getId(), room.getEvent(target.getPosition()));
        }
        context.store().delete(createTimerKey(room.getNumber(), target.getId()));
        return proof;
    }

    /** A requester of an earlier release applies no quarantine, so this server counts it from the first request. */
    private long measureEffectiveMillis(int roomNumber, ErasureRequest request) {
        Long statedMillis = request.effectiveMillis();
        return statedMillis != null
                ? statedMillis
                : timers.measureElapsedMillis(createTimerKey(roomNumber, request.eventId()));
    }

    private static byte[] createTimerKey(int roomNumber, EventId targetId) {
        return Table.ERASURE_REQUEST_TIMERS
                .startKey()
                .writeInt(roomNumber)
                .writeBytes(targetId.toBytes())
                .toByteArray();
    }

    /** Returns null unless the encoding proves the event's room. An ID alone could be of a room in which the requester has no rights. */
    private static @Nullable Event decodeTarget(ErasureRequest request) {
        Event event = request.encodedEvent().length == 0 ? null : new EventCodec().decode(request.encodedEvent());
        return event != null
                        && event.id().equals(request.eventId())
                        && event.getRoomId().equals(request.roomId())
                ? event
                : null;
    }

    private static ErasureReceipt createReceipt(
            ErasureRequest request, boolean isSettled, @Nullable ErasureProof proof) {
        return new ErasureReceipt(request.roomId(), request.eventId(), isSettled, proof);
    }

    /** Offers the room's tips unless that was done, and returns whether the peer has had time to act on them. */
    private boolean confirmTips(Room room, Connection connection) {
        Requester requester = new Requester(room, connection.getPeer().getName());
        TipsOffer offer = offers.get(requester);
        // On a new connection the requester may run on a restored disk.
        if (offer == null || offer.frontier != room.getCurrentFrontier() || !offer.connection.equals(connection)) {
            if (offer != null) {
                offer.unconfirmedOffers.forEach(outbox::cancelDelivery);
            }
            offer = new TipsOffer(room, connection);
            offers.put(requester, offer);
        }
        return offer.unconfirmedOffers.isEmpty()
                && context.scheduler().getNow() - offer.confirmedMillis >= REEVALUATION_MILLIS;
    }

    /** The offers to one requester of the tips that a room had at {@link #frontier}. */
    private final class TipsOffer {
        final Connection connection;
        final int frontier;
        final List<Delivery> unconfirmedOffers = new ArrayList<>();
        long confirmedMillis = Scheduler.DISTANT_PAST;

        TipsOffer(Room room, Connection connection) {
            this.connection = connection;
            frontier = room.getCurrentFrontier();
            for (EventId tipId : room.getTipIds()) {
                unconfirmedOffers.add(new OfferDelivery(
                        room.getId(), tipId, connection.getPeer().getName(), offer -> {
                            unconfirmedOffers.remove(offer);
                            confirmedMillis = context.scheduler().getNow();
                        }));
                outbox.addDelivery(unconfirmedOffers.getLast(), Delivery.Priority.BACKGROUND);
            }
        }
    }
}
