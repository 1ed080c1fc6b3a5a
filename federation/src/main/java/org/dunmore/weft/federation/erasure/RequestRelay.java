package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.Map;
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

/** Repeats the request of this server's successor at the top level to an origin that knows only this server as such. */
final class RequestRelay {
    /** Only the requester can judge the redaction, so a request is forwarded for this long after it last arrived. */
    private static final long REQUEST_TIMEOUT_MILLIS = 15_000;

    private final NodeContext context;
    private final Outbox outbox;
    private final Map<EventId, RelayDelivery> deliveries = new HashMap<>();

    RequestRelay(NodeContext context, Outbox outbox) {
        this.context = context;
        this.outbox = outbox;
    }

    /** Erases {@code target} once its origin returns a proof. Returns false if the origin has refused an earlier call. */
    boolean forwardRequest(Room room, StoredEvent target, long effectiveMillis) {
        RelayDelivery delivery = deliveries.get(target.getId());
        if (delivery != null && delivery.isRefused) {
            deliveries.remove(target.getId());
            return false;
        }
        if (delivery == null) {
            delivery = new RelayDelivery(room, target, room.getOrigin(target).getCertificate(), effectiveMillis);
            deliveries.put(target.getId(), delivery);
            outbox.addDelivery(delivery, Delivery.Priority.NORMAL);
        }
        delivery.effectiveMillis = effectiveMillis;
        delivery.requestMillis = context.scheduler().getNow();
        return true;
    }

    private final class RelayDelivery extends Delivery {
        private final Room room;
        private final int targetPosition;
        private final ServerCertificate origin;
        private long effectiveMillis;
        private long requestMillis = context.scheduler().getNow();
        private boolean isRefused;

        RelayDelivery(Room room, StoredEvent target, ServerCertificate origin, long effectiveMillis) {
            super(Kind.ERASURE_REQUEST, origin.name(), target.getId());
            this.room = room;
            targetPosition = target.getPosition();
            this.origin = origin;
            this.effectiveMillis = effectiveMillis;
        }

        @Override
        protected void sendMessage(Connection connection) {
            if (room.isDeleted() || context.scheduler().getNow() - requestMillis > REQUEST_TIMEOUT_MILLIS) {
                deliveries.remove(eventId);
                outbox.cancelDelivery(this);
            } else {
                connection.sendMessage(new ErasureRequest(
                        room.getId(),
                        eventId,
                        effectiveMillis,
                        ProofRequests.encodeTarget(room, room.getEvent(targetPosition))));
            }
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            if (!(answer instanceof ErasureReceipt receipt) || !receipt.settled()) {
                return false;
            }
            ErasureProof proof = receipt.proof();
            if (proof == null || !proof.isValidFor(eventId, origin, context.trustRoot())) {
                isRefused = true;
                return true;
            }
            deliveries.remove(eventId);
            if (!room.isDeleted() && room.getEvent(targetPosition).getErasureProof() == null) {
                room.eraseContent(targetPosition, proof);
            }
            return true;
        }
    }
}
