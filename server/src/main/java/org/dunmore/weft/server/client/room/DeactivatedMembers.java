package org.dunmore.weft.server.client.room;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes deactivated users leave their rooms and decline their invites. The sweep repeats, because a restart or a full
 * disk can interrupt it, and a later invite, a join in progress or a heal can bring a membership back.
 */
final class DeactivatedMembers {
    private static final Logger LOG = LoggerFactory.getLogger(DeactivatedMembers.class);
    private static final int SWEEP_PERIOD_SECONDS = 5;

    private final ServerContext context;
    private final Accounts accounts;
    private final Memberships memberships;

    /** The state frontier at which each room last had no deactivated member. */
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
        accounts.setMembershipPredicate(this::hasMembership);
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(this::sweepRooms, SWEEP_PERIOD_SECONDS, SWEEP_PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private void sweepRooms() {
        List<String> userIds = accounts.listConfirmedDeactivations();
        if (userIds.isEmpty() || !context.commitGate().isStorageAvailable()) {
            return;
        }
        for (String userId : userIds) {
            context.gateway().getInvites(userId).forEach(invite -> scheduleLeave(new Leave(userId, invite.roomId())));
        }
        for (Room room : context.rooms().getRooms()) {
            if (!Objects.equals(sweptFrontiers.get(room.getId()), room.getCurrentFrontier())) {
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

    private boolean hasMembership(String userId) {
        return !context.gateway().getInvites(userId).isEmpty()
                || context.rooms().getRooms().stream().anyMatch(room -> needsLeave(userId, room));
    }

    private boolean needsLeave(String userId, Room room) {
        Membership membership = room.getCurrentState().getMembership(userId);
        return Memberships.isPresent(membership)
                && !(membership == Membership.INVITE && memberships.isInviteDeclined(userId, room));
    }

    /** Leaves are a millisecond apart, so that a user with many rooms does not stall the event loop. */
    private void scheduleLeave(Leave leave) {
        if (pendingLeaves.add(leave)) {
            var _ = context.eventLoop()
                    .schedule(() -> authorLeave(leave), pendingLeaves.size() - 1, TimeUnit.MILLISECONDS);
        }
    }

    /** The recovery of the room can return a join that makes the deactivation doubtful. */
    private void authorLeave(Leave leave) {
        var _ = context.gateway()
                .prepareSend(leave.roomId)
                .thenCompose(_ -> accounts.isDeactivationConfirmed(leave.userId)
                        ? memberships.leaveRoom(leave.roomId, leave.userId, null)
                        : CompletableFuture.completedFuture(null))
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
}
