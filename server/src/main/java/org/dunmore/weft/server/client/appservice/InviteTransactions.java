package org.dunmore.weft.server.client.appservice;

import java.util.Collections;
import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.render.RemoteInvites;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the invites of one service's users to rooms whose log this server does not follow. The gateway stores an invite until
 * it is answered, so nothing is stored here, and a restart repeats the unanswered ones.
 */
final class InviteTransactions {
    private static final int MAX_REMEMBERED_INVITES = 16_384;

    private final ServerContext context;
    private final Set<InviteKey> acknowledgedKeys = Collections.newSetFromMap(new LruMap<>(MAX_REMEMBERED_INVITES));

    /** A peer can report any event ID, so that alone identifies no invite. */
    private record InviteKey(RoomId roomId, String userId, EventId eventId) {}

    InviteTransactions(ServerContext context) {
        this.context = context;
    }

    TransactionSource getSource(String userId) {
        return new InviteSource(this, userId);
    }

    /** Returns whether the service has this invite already. It arrives again with the room's log. */
    boolean isAcknowledged(RoomId roomId, String userId, EventId eventId) {
        return acknowledgedKeys.contains(new InviteKey(roomId, userId, eventId));
    }

    private record InviteSource(InviteTransactions transactions, String userId) implements TransactionSource {
        @Override
        public @Nullable Transaction readTransaction() {
            return transactions.context.gateway().getInvites(userId).stream()
                    .filter(invite -> !transactions.isAcknowledged(invite.roomId(), userId, invite.eventId()))
                    .findFirst()
                    .map(invite -> transactions.createTransaction(userId, invite))
                    .orElse(null);
        }
    }

    private Transaction createTransaction(String userId, RoomGateway.RemoteInvite invite) {
        ObjectNode event = RemoteInvites.renderEvent(invite, context.time().getWallMillis());
        Transaction transaction = new Transaction();
        // The index makes the ID differ from that of the same event in the log.
        transaction.addIdInput(-1);
        transaction.addIdInput(invite.eventId());
        transaction.addIdInput(invite.roomId().createEventId());
        transaction.addIdInput(userId.hashCode());
        transaction.addEvent(invite.roomId(), JsonFields.serializeValue(event));
        transaction.addInvitee(userId);
        return transaction.setAcknowledgement(
                () -> acknowledgedKeys.add(new InviteKey(invite.roomId(), userId, invite.eventId())));
    }
}
