package org.dunmore.weft.federation.invite;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Decline;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes declines, and the invites that they have displaced, into the rooms that this server holds. */
final class DeclinePublisher {
    private static final Logger LOG = LoggerFactory.getLogger(DeclinePublisher.class);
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
            boolean isWritable = isWritable(room);
            if (isWritable && needsEvent(room, decline)) {
                context.rooms().authorErasure(room, decline.createBody());
            }
            result.complete(isWritable && peers.isStorageAvailable());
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
            if (!isWritable(room)) {
                scheduleLeaves(room, RETRY_MILLIS);
            } else if (room.getServers().isJoined(context.getServerName())) {
                ownDeclines.listUserIds(room.getId()).forEach(userId -> authorLeave(room, userId));
            }
        });
    }

    /** Writes the own invite {@code inviteId} again if it has lost a merge to a declined invite. */
    void repeatIfDisplaced(Room room, String userId, EventId inviteId) {
        if (findDisplacedInvite(room, userId, inviteId) == null || !publishingInviteIds.add(inviteId)) {
            return;
        }
        scheduleWrite(room, isWritable(room) ? 0 : RETRY_MILLIS, () -> {
            publishingInviteIds.remove(inviteId);
            StateEvent invite = room.isDeleted() ? null : findDisplacedInvite(room, userId, inviteId);
            if (invite != null && isWritable(room)) {
                authorInvite(room, invite);
            } else if (invite != null) {
                repeatIfDisplaced(room, userId, inviteId);
            }
        });
    }

    private @Nullable StateEvent findDisplacedInvite(Room room, String userId, EventId inviteId) {
        if (!Declines.isDeclined(context.store(), room.getCurrentState().get(EventTypes.MEMBER, userId))) {
            return null;
        }
        StateEvent invite = room.getState(
                        room.getEvent(room.findPosition(inviteId)).getFrontierAfter())
                .get(EventTypes.MEMBER, userId);
        return invite != null && Declines.isDisplaced(context.store(), room, invite) ? invite : null;
    }

    private void authorInvite(Room room, StateEvent original) {
        EventBody body = Contents.redactIfTargeted(context.store(), room, original.getPosition());
        try {
            context.rooms().authorEvent(room, StrippedState.createRepetition(body, original.getId()));
        } catch (UnauthorizedException e) {
            LOG.info("cannot repeat the invite {} in {}: {}", original.getId(), room.getId(), e.getMessage());
        }
    }

    private void authorLeave(Room room, String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (member != null
                && member.getMembership() == Membership.INVITE
                && ownDeclines.isDeclined(userId, room.getId(), member.getId())
                && !Declines.isDeclined(context.store(), member)) {
            context.rooms().authorEvent(room, StrippedState.createMemberBody(userId, userId, Membership.LEAVE));
        }
    }

    /** While the server log is returning {@code room}, a later chunk may end an invite that its state shows as pending. */
    private boolean isWritable(Room room) {
        ServerLogGate log = gateway.getServerLog();
        return peers.isStorageAvailable()
                && !(gateway.getRecovery().isRecovering(room.getId())
                        && (log.hasUnreturnedRecords() || !log.isRoomReady(room.getId())));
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
