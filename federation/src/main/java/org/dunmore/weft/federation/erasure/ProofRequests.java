package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.StateChange.Kind;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Answer;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ErasureRequest;
import org.jspecify.annotations.Nullable;

/**
 * Obtains proofs from origins that have left a room, and so receive no redaction. Such an origin also learns of no
 * demotion, so it signs only for the {@link TopLevelServers}, whose users no member can demote.
 */
final class ProofRequests {
    private static final int MAX_PENDING_REQUESTS_PER_ORIGIN = 1024;

    /** Receives the outcomes of requests. */
    interface Listener {
        /** This server has signed {@code proof} as the origin, or has received and verified it. */
        void onProof(Room room, StoredEvent target, ErasureProof proof, boolean received);

        void onRefused(Room room, int redactionPosition);

        /** One origin has answered all requests, so those that exceeded the limit can be repeated. */
        void onDrained();
    }

    private final NodeContext context;
    private final Outbox outbox;
    private final Listener listener;
    private final TopLevelServers topLevelServers = new TopLevelServers();
    private final Map<String, Map<EventId, RequestDelivery>> deliveriesByOrigin = new HashMap<>();

    ProofRequests(NodeContext context, Outbox outbox, Listener listener) {
        this.context = context;
        this.outbox = outbox;
        this.listener = listener;
    }

    /** Asks the origin of {@code target} for a proof, if it has left and this server is at the top level. */
    void requestProof(Room room, int redactionPosition, StoredEvent target) {
        ServerCertificate origin = room.getOrigin(target).getCertificate();
        if (room.getServers().isJoined(origin.name())
                || !topLevelServers.includesServer(room, context.getServerName())) {
            return;
        }
        Map<EventId, RequestDelivery> deliveries =
                deliveriesByOrigin.computeIfAbsent(origin.name(), _ -> new HashMap<>());
        if (deliveries.size() < MAX_PENDING_REQUESTS_PER_ORIGIN && !deliveries.containsKey(target.getId())) {
            RequestDelivery delivery = new RequestDelivery(room, origin, redactionPosition, target);
            deliveries.put(target.getId(), delivery);
            outbox.addDelivery(delivery, Delivery.Priority.NORMAL);
        }
    }

    /** Cancels the request that the redaction at {@code redactionPosition} started, if it is pending. */
    void cancelRequest(Room room, int redactionPosition, StoredEvent target) {
        RequestDelivery delivery =
                getDeliveries(room.getOrigin(target).getCertificate().name()).get(target.getId());
        if (delivery != null && delivery.redactionPosition == redactionPosition) {
            outbox.cancelDelivery(delivery);
            delivery.finishDelivery();
        }
    }

    List<ErasureRequest> listRequests(String originName) {
        return getDeliveries(originName).values().stream()
                .map(RequestDelivery::createRequest)
                .toList();
    }

    void applyReceipt(String originName, ErasureReceipt receipt) {
        RequestDelivery delivery = getDeliveries(originName).get(receipt.eventId());
        if (delivery != null && delivery.handleAnswer(receipt)) {
            outbox.cancelDelivery(delivery);
        }
    }

    ErasureReceipt answerRequest(String requesterName, ErasureRequest request) {
        Room room = context.rooms().findRoom(request.roomId());
        int position = room == null ? -1 : room.findPosition(request.eventId());
        ErasureProof proof = room != null && position >= 0 && topLevelServers.includesServer(room, requesterName)
                ? eraseOwnEvent(room, room.getEvent(position))
                : null;
        // Until this server has received its removal, its state may change.
        boolean settled = proof != null
                || (room != null && position >= 0 && !room.getServers().isJoined(context.getServerName()));
        return new ErasureReceipt(request.roomId(), request.eventId(), settled, proof);
    }

    private Map<EventId, RequestDelivery> getDeliveries(String originName) {
        return deliveriesByOrigin.getOrDefault(originName, Map.of());
    }

    private @Nullable ErasureProof eraseOwnEvent(Room room, StoredEvent target) {
        ServerCertificate origin = room.getOrigin(target).getCertificate();
        if (!ErasureProof.maySign(context.identity().certificate(), origin)
                || !target.isErasable()
                || !target.hasVerifiableRemnant()) {
            return null;
        }
        ErasureProof proof = ErasureProof.signErasure(context.identity(), origin.key(), target.getId());
        listener.onProof(room, target, proof, false);
        return proof;
    }

    private final class RequestDelivery extends Delivery {
        private final Room room;
        private final ServerCertificate origin;
        private final int redactionPosition;
        private final int targetPosition;

        RequestDelivery(Room room, ServerCertificate origin, int redactionPosition, StoredEvent target) {
            super(Kind.ERASURE_REQUEST, origin.name(), target.getId());
            this.room = room;
            this.origin = origin;
            this.redactionPosition = redactionPosition;
            targetPosition = target.getPosition();
        }

        @Override
        protected void sendMessage(Connection connection) {
            connection.sendMessage(createRequest());
        }

        ErasureRequest createRequest() {
            return new ErasureRequest(room.getId(), eventId);
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            if (!(answer instanceof ErasureReceipt receipt) || !receipt.settled()) {
                return false;
            }
            ErasureProof proof = receipt.proof();
            if (proof != null && proof.isValidFor(eventId, origin, context.trustRoot())) {
                listener.onProof(room, room.getEvent(targetPosition), proof, true);
            } else {
                listener.onRefused(room, redactionPosition);
            }
            finishDelivery();
            return true;
        }

        void finishDelivery() {
            requireNonNull(deliveriesByOrigin.get(origin.name())).remove(eventId);
            if (deliveriesByOrigin.remove(origin.name(), Map.of())) {
                listener.onDrained();
            }
        }
    }
}
