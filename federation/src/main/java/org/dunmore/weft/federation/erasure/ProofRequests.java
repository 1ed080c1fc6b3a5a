package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.EvictedContentException;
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

/** Obtains proofs from origins that have left a room. Their {@link ProofSigner} answers. */
final class ProofRequests {
    private static final int MAX_PENDING_REQUESTS_PER_ORIGIN = 1024;

    /** Receives the outcomes of requests. */
    interface Listener {
        /** Returns for how long the redaction at {@code redactionPosition} has justified a request, or null if it does not. */
        @Nullable
        Long measureEffectiveMillis(Room room, int redactionPosition, StoredEvent target);

        /** This server has received and verified {@code proof}. */
        void onProof(Room room, StoredEvent target, ErasureProof proof);

        void onRefused(Room room, int redactionPosition);

        /** A request was canceled, because it was no longer due when it was to be sent. */
        void onPostponed(Room room, int redactionPosition);

        /** One origin has answered all requests, so those that exceeded the limit can be repeated. */
        void onDrained();
    }

    private final NodeContext context;
    private final Outbox outbox;
    private final Listener listener;
    private final TopLevelServers topLevelServers;
    private final Map<String, Map<EventId, RequestDelivery>> deliveriesByOrigin = new HashMap<>();

    ProofRequests(NodeContext context, Outbox outbox, TopLevelServers topLevelServers, Listener listener) {
        this.context = context;
        this.outbox = outbox;
        this.topLevelServers = topLevelServers;
        this.listener = listener;
        context.rooms()
                .addDeletionListener(room -> deliveriesByOrigin.values().stream()
                        .flatMap(deliveries -> deliveries.values().stream())
                        .filter(delivery -> delivery.room.equals(room))
                        .toList()
                        .forEach(RequestDelivery::cancelDelivery));
    }

    /** Asks the origin of {@code target} for a proof, if it has left and this server is joined, or was at the top level at its removal. */
    void requestProof(Room room, StoredEvent redaction, StoredEvent target) {
        ServerCertificate origin = room.getOrigin(target).getCertificate();
        if (room.getServers().isJoined(origin.name())
                || !(room.getServers().isJoined(context.getServerName())
                        || topLevelServers.includedServerAtRemoval(room, context.getServerName(), origin.name()))) {
            return;
        }
        Map<EventId, RequestDelivery> deliveries = getDeliveries(origin.name());
        if (deliveries.size() < MAX_PENDING_REQUESTS_PER_ORIGIN && !deliveries.containsKey(target.getId())) {
            new RequestDelivery(room, origin, origin.name(), redaction.getPosition(), target).startDelivery();
        }
    }

    /** Cancels the request that the redaction at {@code redactionPosition} started, if it is pending. */
    void cancelRequest(Room room, int redactionPosition, StoredEvent target) {
        RequestDelivery delivery =
                getDeliveries(room.getOrigin(target).getCertificate().name()).get(target.getId());
        if (delivery != null && delivery.redactionPosition == redactionPosition) {
            delivery.cancelDelivery();
        }
    }

    List<ErasureRequest> listRequests(String recipientName) {
        return deliveriesByOrigin.values().stream()
                .flatMap(deliveries -> deliveries.values().stream())
                .filter(delivery -> delivery.recipientName.equals(recipientName))
                .flatMap(delivery -> Stream.ofNullable(delivery.createRequest()))
                .toList();
    }

    void applyReceipt(String writerName, ErasureReceipt receipt) {
        RequestDelivery delivery = deliveriesByOrigin.values().stream()
                .flatMap(deliveries -> Stream.ofNullable(deliveries.get(receipt.eventId())))
                .filter(candidate -> candidate.recipientName.equals(writerName))
                .findFirst()
                .orElse(null);
        if (delivery != null && delivery.handleAnswer(receipt)) {
            outbox.cancelDelivery(delivery);
        }
    }

    /** Without an encoding an origin that lacks the event leaves the request unsettled, so it is repeated after the fetch. */
    static byte[] encodeTarget(Room room, StoredEvent target) {
        try {
            return new EventCodec().encode(room.rebuildEvent(target));
        } catch (EvictedContentException _) {
            return new byte[0];
        }
    }

    private Map<EventId, RequestDelivery> getDeliveries(String originName) {
        return deliveriesByOrigin.getOrDefault(originName, Map.of());
    }

    private final class RequestDelivery extends Delivery {
        private final Room room;
        private final ServerCertificate origin;
        private final String recipientName;
        private final int redactionPosition;
        private final int targetPosition;

        RequestDelivery(
                Room room, ServerCertificate origin, String recipientName, int redactionPosition, StoredEvent target) {
            super(Kind.ERASURE_REQUEST, recipientName, target.getId());
            this.recipientName = recipientName;
            this.room = room;
            this.origin = origin;
            this.redactionPosition = redactionPosition;
            targetPosition = target.getPosition();
        }

        @Override
        protected void sendMessage(Connection connection) {
            ErasureRequest request = createRequest();
            if (request != null) {
                connection.sendMessage(request);
            } else {
                listener.onPostponed(room, redactionPosition);
                cancelDelivery();
            }
        }

        void startDelivery() {
            deliveriesByOrigin
                    .computeIfAbsent(origin.name(), _ -> new HashMap<>())
                    .put(eventId, this);
            outbox.addDelivery(this, Delivery.Priority.NORMAL);
        }

        /** After a refusal, returns the next of the departed servers that the origin takes for the top level, or null. */
        private @Nullable String findNextRelay() {
            return topLevelServers.getServerNamesAtRemoval(room, origin.name()).stream()
                    .filter(name -> !room.getServers().isJoined(name)
                            && !name.equals(origin.name())
                            && (recipientName.equals(origin.name()) || name.compareTo(recipientName) > 0)
                            && !name.equals(context.getServerName())
                            && topLevelServers.includedServerAtRemoval(room, context.getServerName(), name))
                    .min(Comparator.naturalOrder())
                    .orElse(null);
        }

        void cancelDelivery() {
            outbox.cancelDelivery(this);
            finishDelivery();
        }

        /** Returns null if the redaction no longer justifies a request. */
        @Nullable
        ErasureRequest createRequest() {
            StoredEvent target = room.getEvent(targetPosition);
            Long effectiveMillis = listener.measureEffectiveMillis(room, redactionPosition, target);
            return effectiveMillis == null
                    ? null
                    : new ErasureRequest(room.getId(), eventId, effectiveMillis, encodeTarget(room, target));
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            if (!(answer instanceof ErasureReceipt receipt) || !receipt.settled()) {
                return false;
            }
            ErasureProof proof = receipt.proof();
            if (proof != null && proof.isValidFor(eventId, origin, context.trustRoot())) {
                listener.onProof(room, room.getEvent(targetPosition), proof);
            } else {
                String relayName = findNextRelay();
                if (relayName != null) {
                    new RequestDelivery(room, origin, relayName, redactionPosition, room.getEvent(targetPosition))
                            .startDelivery();
                    return true;
                }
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
