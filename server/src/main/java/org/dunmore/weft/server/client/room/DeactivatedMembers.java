package org.dunmore.weft.server.client.room;

import static java.util.Objects.requireNonNull;
import static org.dunmore.weft.core.view.Memberships.findDeparture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the leaves for the memberships and invites that a deactivation has ended. The sweep repeats, because
 * a restart or a full disk can interrupt it, and a heal or a restore can bring a membership back.
 */
final class DeactivatedMembers {
    private static final Logger LOG = LoggerFactory.getLogger(DeactivatedMembers.class);
    private static final int SWEEP_PERIOD_SECONDS = 5;

    private final ServerContext context;
    private final Accounts accounts;
    private final Memberships memberships;

    /** The state frontier at which each room last had no ended membership. */
    private final Map<RoomId, Integer> sweptFrontiers = new HashMap<>();

    private final Set<Leave> pendingLeaves = new HashSet<>();

    private record Leave(String userId, RoomId roomId) {}

    DeactivatedMembers(ServerContext context, Accounts accounts, Memberships memberships) {
        this.context = context;
        this.accounts = accounts;
        this.memberships = memberships;
    }

    void startSweeps() {
        accounts.setDeactivationListener(() -> {
            sweptFrontiers.clear();
            sweepRooms();
        });
        var _ = context.eventLoop().scheduleWithFixedDelay(this::sweepRooms, 0, SWEEP_PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private void sweepRooms() {
        List<String> userIds = accounts.listUsersWithEndedMemberships();
        if (userIds.isEmpty() || !context.commitGate().isStorageAvailable()) {
            return;
        }
        for (String userId : userIds) {
            context.gateway().getInvites(userId).forEach(invite -> scheduleLeave(new Leave(userId, invite.roomId())));
        }
        for (Room room : context.rooms().getRooms()) {
            if (!Objects.equals(sweptFrontiers.get(room.getId()), room.getCurrentFrontier())) {
                userIds.forEach(userId -> forgetEndedJoin(userId, room));
                List<String> memberIds = userIds.stream()
                        .filter(userId -> needsLeave(userId, room))
                        .toList();
                memberIds.forEach(userId -> scheduleLeave(new Leave(userId, room.getId())));
                if (memberIds.isEmpty()) {
                    sweptFrontiers.put(room.getId(), room.getCurrentFrontier());
                }
            }
        }
    }

    /** An account that data format 6 has reactivated must not read its earlier rooms as a former member. */
    private void forgetEndedJoin(String userId, Room room) {
        StateEvent departure = accounts.canBeMember(userId)
                ? findDeparture(room.getCurrentState().get(EventTypes.MEMBER, userId))
                : null;
        if (departure != null
                && requireNonNull(departure.getReplacedEvent()).getPosition() <= room.findLastEndedPosition(userId)
                && !memberships.isForgotten(userId, room)) {
            memberships.forgottenRooms.markForgotten(room, userId);
        }
    }

    private boolean needsLeave(String userId, Room room) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null
                && Memberships.isPresent(member.getMembership())
                && (!accounts.canBeMember(userId) || room.hasEndedMembership(userId))
                && !(member.getMembership() == Membership.INVITE && memberships.isInviteDeclined(userId, room));
    }

    private boolean isDue(Leave leave) {
        Room room = context.rooms().findRoom(leave.roomId);
        return memberships
                .findRemoteInvite(leave.userId, leave.roomId)
                .map(invite -> accounts.isMembershipEnded(leave.userId, invite.eventId()))
                .orElseGet(
                        () -> room != null && needsLeave(leave.userId, room) && !awaitsLostEvents(leave.userId, room));
    }

    /**
     * A leave cancels the user's lost redactions and invites, because it is concurrent with them. After a data loss it thus
     * waits for one server of the room, and for all of them if the user may write such events.
     */
    private boolean awaitsLostEvents(String userId, Room room) {
        RecoveryGate recovery = context.gateway().getRecovery();
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        return recovery.isRecovering(room.getId())
                || (recovery.mayLackEvents(room.getId())
                        && (levels.permitsRedaction(userId) || levels.getUserLevel(userId) >= levels.getInviteLevel())
                        && recovery.getStatus().uncomparedServerNames().stream().anyMatch(room.getServers()::isJoined));
    }

    /** Leaves are a millisecond apart, so that a user with many rooms does not stall the event loop. */
    private void scheduleLeave(Leave leave) {
        if (isDue(leave) && pendingLeaves.add(leave)) {
            var _ = context.eventLoop()
                    .schedule(() -> authorLeave(leave), pendingLeaves.size() - 1, TimeUnit.MILLISECONDS);
        }
    }

    private void authorLeave(Leave leave) {
        var _ = context.gateway()
                .prepareSend(leave.roomId)
                .thenCompose(_ -> leaveIfEnded(leave))
                .thenRun(() -> Optional.ofNullable(context.rooms().findRoom(leave.roomId))
                        .ifPresent(room -> forgetEndedJoin(leave.userId, room)))
                .whenComplete((_, failure) -> {
                    pendingLeaves.remove(leave);
                    if (failure != null) {
                        LOG.warn(
                                "cannot write the leave of deactivated user {} in {}",
                                leave.userId,
                                leave.roomId,
                                failure);
                    }
                });
    }

    /** The wait for the room can return later events, or reveal a data loss. */
    private CompletableFuture<Void> leaveIfEnded(Leave leave) {
        return isDue(leave)
                ? memberships.leaveRoom(leave.roomId, leave.userId, null)
                : CompletableFuture.completedFuture(null);
    }
}
