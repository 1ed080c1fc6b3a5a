package org.dunmore.weft.federation.gateway;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Writes a new invite in place of one that was withdrawn and has returned to the room's state. The invitee's server
 * drops a withdrawn event ID for good, because it cannot order an invite and its withdrawal.
 */
public final class InviteRenewal {
    private static final long RETRY_MILLIS = 500;

    /** A peer can announce events without ever sending them. */
    private static final long MAX_BACKLOG_WAIT_MILLIS = 30_000;

    /** The limit while a backlog keeps arriving. A hostile peer can trickle one. */
    private static final long MAX_TRANSFER_WAIT_MILLIS = 3_600_000;

    private final NodeContext context;
    private final Replicator replicator;
    private final RoomGateway gateway;

    public InviteRenewal(NodeContext context, Replicator replicator, RoomGateway gateway) {
        this.context = context;
        this.replicator = replicator;
        this.gateway = gateway;
    }

    /** Replaces {@code invite} once {@code room} has caught up, if it is still current then, and runs {@code callback}. */
    void renewInvite(Room room, StateEvent invite, Runnable callback) {
        long now = context.scheduler().getNow();
        scheduleAttempt(room, invite, callback, now, now);
    }

    private void scheduleAttempt(
            Room room, StateEvent invite, Runnable callback, long startMillis, long progressMillis) {
        long previousMillis = context.scheduler().getNow();
        context.scheduler().scheduleAction(previousMillis + RETRY_MILLIS, () -> {
            long now = context.scheduler().getNow();
            RoomReplica replica = replicator.findReplica(room.getId());
            long newProgressMillis =
                    replica != null && replica.hasReceivedBacklogSince(previousMillis) ? now : progressMillis;
            if (gateway.getRecovery().isRecovering(room.getId())
                    || (now - newProgressMillis < MAX_BACKLOG_WAIT_MILLIS
                            && now - startMillis < MAX_TRANSFER_WAIT_MILLIS
                            && gateway.hasPendingEvents(room.getId()))) {
                scheduleAttempt(room, invite, callback, startMillis, newProgressMillis);
            } else {
                var _ = gateway.prepareSend(room.getId())
                        .thenRun(() -> authorInvite(room, invite))
                        .whenComplete((_, _) -> callback.run());
            }
        });
    }

    /** The new event copies no text, because an erasure of the old one would miss it. */
    private void authorInvite(Room room, StateEvent invite) {
        if (invite.equals(room.getCurrentState().get(EventTypes.MEMBER, invite.getStateKey()))) {
            try {
                context.rooms()
                        .authorEvent(
                                room,
                                StrippedState.createMemberBody(
                                        invite.getSender(), invite.getStateKey(), Membership.INVITE));
            } catch (UnauthorizedException _) {
                // The inviter has left or lost the right to invite. The invite stays current, and is reported as
                // dropped.
            }
        }
    }
}
