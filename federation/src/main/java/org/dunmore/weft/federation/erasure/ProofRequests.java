package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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
        /** {@code proof} is verified, or null if the origin has refused. */
        void onAnswered(Room room, int redactionPosition, int targetPosition, @Nullable ErasureProof proof);

        /** One origin has answered all requests, so those that exceeded the limit can be repeated. */
        void onDrained();
    }

    private final NodeContext context;
    private final Outbox outbox;
    private final Listener listener;
    private final TopLevelServers topLevelServers = new TopLevelServers();
    private final Map<String, Set<EventId>> pendingIdsByOrigin = new HashMap<>();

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
        Set<EventId> pendingIds = pendingIdsByOrigin.computeIfAbsent(origin.name(), _ -> new HashSet<>());
        if (pendingIds.size() < MAX_PENDING_REQUESTS_PER_ORIGIN && pendingIds.add(target.getId())) {
            outbox.addDelivery(
                    new RequestDelivery(room, origin, redactionPosition, target, pendingIds), Delivery.Priority.NORMAL);
        }
    }

    void answerRequest(Connection connection, ErasureRequest request) {
        Room room = context.rooms().findRoom(request.roomId());
        ErasureProof proof = room != null
                        && topLevelServers.includesServer(
                                room, connection.getPeer().getName())
                ? signOwnEvent(room, request.eventId())
                : null;
        // Until this server has received its removal, its state may change.
        boolean settled = proof != null || (room != null && !room.getServers().isJoined(context.getServerName()));
        connection.sendMessage(new ErasureReceipt(request.roomId(), request.eventId(), settled, proof));
    }

    private @Nullable ErasureProof signOwnEvent(Room room, EventId eventId) {
        int position = room.findPosition(eventId);
        ServerCertificate origin =
                position < 0 ? null : room.getOrigin(room.getEvent(position)).getCertificate();
        return origin != null && ErasureProof.maySign(context.identity().certificate(), origin)
                ? ErasureProof.signErasure(context.identity(), origin.key(), eventId)
                : null;
    }

    private final class RequestDelivery extends Delivery {
        private final Room room;
        private final ServerCertificate origin;
        private final int redactionPosition;
        private final int targetPosition;
        private final Set<EventId> pendingIds;

        RequestDelivery(
                Room room,
                ServerCertificate origin,
                int redactionPosition,
                StoredEvent target,
                Set<EventId> pendingIds) {
            super(Kind.ERASURE_REQUEST, origin.name(), target.getId());
            this.room = room;
            this.origin = origin;
            this.redactionPosition = redactionPosition;
            this.pendingIds = pendingIds;
            targetPosition = target.getPosition();
        }

        @Override
        protected void sendMessage(Connection connection) {
            connection.sendMessage(new ErasureRequest(room.getId(), eventId));
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            if (!(answer instanceof ErasureReceipt receipt) || !receipt.settled()) {
                return false;
            }
            ErasureProof proof = receipt.proof();
            boolean valid = proof != null && proof.isValidFor(eventId, origin, context.trustRoot());
            listener.onAnswered(room, redactionPosition, targetPosition, valid ? proof : null);
            pendingIds.remove(eventId);
            if (pendingIds.isEmpty()) {
                pendingIdsByOrigin.remove(origin.name());
                listener.onDrained();
            }
            return true;
        }
    }
}
