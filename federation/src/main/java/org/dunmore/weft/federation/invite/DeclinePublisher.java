package org.dunmore.weft.federation.invite;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;

/** Writes declines into the rooms that this server holds. */
final class DeclinePublisher {
    private static final long RETRY_MILLIS = 10_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final RoomGateway gateway;
    private final OwnDeclines ownDeclines;
    private final Set<EventId> publishingInviteIds = new HashSet<>();
    private final Set<RoomId> scheduledRoomIds = new HashSet<>();

    DeclinePublisher(NodeContext context, PeerManager peers, RoomGateway gateway, OwnDeclines ownDeclines) {
        this.context = context;
        this.peers = peers;
        this.gateway = gateway;
        this.ownDeclines = ownDeclines;
    }

    /** Publishes a valid decline of a pending invite. Completes with false if {@code message} must be repeated. */
    CompletableFuture<Boolean> publishDecline(Message.InviteDecline message) {
        Room room = context.rooms().findRoom(message.roomId());
        Decline decline = message.decline();
        if (room == null || !needsEvent(room, decline)) {
            return CompletableFuture.completedFuture(gateway.getRecovery().isReady(message.roomId()));
        }
        if (!publishingInviteIds.add(decline.inviteId())) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        scheduleWrite(room, 0, () -> {
            publishingInviteIds.remove(decline.inviteId());
            if (peers.isStorageAvailable() && needsEvent(room, decline)) {
                context.rooms().authorErasure(room, decline.createBody());
            }
            result.complete(peers.isStorageAvailable());
        });
        return result;
    }

    /** Has a member of {@code room} write ordinary leaves for its users' declines that no other server has published. */
    void scheduleLeaves(Room room, long delayMillis) {
        if (ownDeclines.listUserIds(room.getId()).isEmpty() || !scheduledRoomIds.add(room.getId())) {
            return;
        }
        scheduleWrite(room, delayMillis, () -> {
            scheduledRoomIds.remove(room.getId());
            if (!peers.isStorageAvailable()) {
                scheduleLeaves(room, RETRY_MILLIS);
            } else if (room.getServers().isJoined(context.getServerName())) {
                ownDeclines.listUserIds(room.getId()).forEach(userId -> authorLeave(room, userId));
            }
        });
    }

    private void authorLeave(Room room, String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (member != null
                && member.getMembership() == Membership.INVITE
                && ownDeclines.isDeclined(room.getId(), member.getId())
                && !Declines.isDeclined(context.store(), member)) {
            context.rooms().authorEvent(room, StrippedState.createMemberBody(userId, userId, Membership.LEAVE));
        }
    }

    private boolean needsEvent(Room room, Decline decline) {
        StateEvent invite = Declines.findInvite(context.trustRoot(), room, room.getCurrentFrontier(), decline);
        return invite != null
                && !Declines.isDeclined(context.store(), invite)
                && context.rooms().canMerge(room);
    }

    /** Runs {@code action} from a timer, because neither a message handler nor an append listener may append events. */
    private void scheduleWrite(Room room, long delayMillis, Runnable action) {
        context.scheduler().scheduleAction(context.scheduler().getNow() + delayMillis, () -> {
            CompletableFuture<Void> permit = gateway.prepareSend(room.getId());
            if (permit.isDone()) {
                action.run();
            } else {
                var _ = permit.thenRun(action);
            }
        });
    }
}
