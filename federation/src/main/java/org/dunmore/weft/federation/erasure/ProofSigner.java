package org.dunmore.weft.federation.erasure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.OfferDelivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ErasureRequest;

/**
 * Answers the {@link ProofRequests} of other servers. An origin that has left learns of no later demotion, so it signs only
 * for the {@link TopLevelServers}, and only once the requester holds every demotion that the origin holds.
 */
final class ProofSigner {
    /** A requester of an earlier release cancels a request up to 1 s after it has stored the demotion. */
    private static final long REEVALUATION_MILLIS = 1500;

    private record Requester(Room room, String serverName) {}

    private final NodeContext context;
    private final ConfirmationGate gate;
    private final RedactionSources sources;
    private final Outbox outbox;
    private final Function<Room, RoomView> views;
    private final TopLevelServers topLevelServers;
    private final ProofPublisher republisher;
    private final Map<Requester, TipsOffer> offers = new HashMap<>();

    ProofSigner(
            NodeContext context,
            ConfirmationGate gate,
            RedactionSources sources,
            Outbox outbox,
            Function<Room, RoomView> views,
            TopLevelServers topLevelServers,
            ProofPublisher republisher) {
        this.context = context;
        this.gate = gate;
        this.sources = sources;
        this.outbox = outbox;
        this.views = views;
        this.topLevelServers = topLevelServers;
        this.republisher = republisher;
    }

    /** The requester never asks again once it has the proof, so the answer waits until the erasure is durable. */
    void handleRequest(Connection connection, ErasureRequest request) {
        String requesterName = connection.getPeer().getName();
        ErasureReceipt receipt =
                answerRequest(requesterName, request, room -> confirmTips(room, connection), Set.of(requesterName));
        context.scheduler().runAfterSync(() -> connection.sendMessage(receipt));
    }

    /** {@code isRequesterInformed} tests whether the requester held the room's power events when it made {@code request}. */
    ErasureReceipt answerRequest(String requesterName, ErasureRequest request, Predicate<Room> isRequesterInformed) {
        // A bundle's request can be older than the heads of its writer that this server lacks.
        return answerRequest(requesterName, request, isRequesterInformed, Set.of());
    }

    private ErasureReceipt answerRequest(
            String requesterName, ErasureRequest request, Predicate<Room> isRequesterInformed, Set<String> judgeNames) {
        Room room = context.rooms().findRoom(request.roomId());
        int position = room == null ? -1 : room.findPosition(request.eventId());
        if (room == null || position < 0) {
            return new ErasureReceipt(request.roomId(), request.eventId(), false, null);
        }
        boolean settled = settleRequest(requesterName, room, room.getEvent(position), isRequesterInformed, judgeNames);
        StoredEvent target = room.getEvent(position);
        return new ErasureReceipt(
                request.roomId(), request.eventId(), settled, maySign(room, target) ? target.getErasureProof() : null);
    }

    boolean maySign(Room room, StoredEvent target) {
        return target.isErasable()
                && target.hasVerifiableRemnant()
                && ErasureProof.maySign(
                        context.identity().certificate(), room.getOrigin(target).getCertificate());
    }

    /** Erases this server's copy of {@code target}, and queues the proof for an erasure event. Requires {@link #maySign}. */
    void eraseOwnEvent(Room room, StoredEvent target) {
        room.eraseContent(
                target.getPosition(),
                ErasureProof.signErasure(
                        context.identity(),
                        room.getOrigin(target).getCertificate().key(),
                        target.getId()));
        republisher.addEntry(room, target.getPosition());
    }

    /** Erases {@code target} if that is permitted now, and returns whether the answer is final. */
    private boolean settleRequest(
            String requesterName,
            Room room,
            StoredEvent target,
            Predicate<Room> isRequesterInformed,
            Set<String> judgeNames) {
        if (!maySign(room, target) || target.getErasureProof() != null) {
            return true;
        }
        // A member receives the redaction, or its own removal.
        if (room.getServers().isJoined(context.getServerName())) {
            return false;
        }
        boolean isTopLevel = topLevelServers.includesServer(room, requesterName);
        // The offer of the tips overlaps the wait for missing events, during which the requester's backoff grows.
        boolean informed = isTopLevel && isRequesterInformed.test(room);
        // Missing events may include a demotion.
        if (!gate.isComplete(room, judgeNames)) {
            return false;
        }
        if (!isTopLevel) {
            // This server may be about to confirm a redaction that it holds.
            RoomView view = views.apply(room);
            StoredEvent redaction = view.showContent(target.getPosition(), view.createDependencies())
                    .redaction();
            if (redaction != null) {
                sources.recordRequest(room, redaction, requesterName);
            }
            return redaction == null;
        }
        if (informed) {
            eraseOwnEvent(room, target);
        }
        return informed;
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
