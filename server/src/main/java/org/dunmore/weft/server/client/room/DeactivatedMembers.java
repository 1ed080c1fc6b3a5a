package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.RoomGateway.RemoteInvite;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the leaves for the memberships and invites that a deactivation has ended. The sweep repeats, also after a
 * reactivation, because a restart or a full disk can interrupt it, and a heal or a restore can bring a membership back.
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
        accounts.setMembershipPredicate(this::hasMembership);
        accounts.setReactivationListener(this::recordEndedEvents);
        context.rooms()
                .setHiddenMemberPredicate(
                        (room, member) -> accounts.isReactivated(member.getStateKey()) && isEnded(room, member));
        context.rooms().addTypeListener(EventTypes.MEMBER, this::forgetEndedJoin);
        var _ = context.eventLoop().scheduleWithFixedDelay(this::sweepRooms, 0, SWEEP_PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /** As a former member, a reactivated user could read what arrived between the deactivation and a late leave or kick. */
    private void forgetEndedJoin(Room room, StoredEvent event) {
        String userId = event.getBody().stateKey();
        if (userId == null || !accounts.isReactivated(userId)) {
            return;
        }
        StateEvent member = room.getStateGraph().getStateEvent(event.getFrontierAfter(), EventTypes.MEMBER, userId);
        StateEvent replaced =
                member == null || Memberships.isPresent(member.getMembership()) ? null : member.getReplacedEvent();
        if (replaced != null && replaced.getMembership() == Membership.JOIN && isEnded(room, replaced)) {
            memberships.markForgotten(room, userId, event.getPosition() + 1);
        }
    }

    private void sweepRooms() {
        List<String> userIds = accounts.listUsersWithDeactivations();
        if (userIds.isEmpty() || !context.commitGate().isStorageAvailable()) {
            return;
        }
        for (String userId : userIds) {
            accounts.clampLossCutoff(userId);
            for (RemoteInvite invite : List.copyOf(context.gateway().getInvites(userId))) {
                if (!isEnded(userId, invite)) {
                    continue;
                }
                if (accounts.isReactivated(userId)) {
                    // This hides the invite at once. The leave follows the room's history, and spares a later
                    // membership.
                    var _ = memberships.leaveRoom(invite.roomId(), userId, null);
                } else {
                    scheduleLeave(new Leave(userId, invite.roomId()));
                }
            }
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

    /** A leave that waits for the recovery prevents no reactivation, because its room is hidden from the account. */
    private boolean hasMembership(String userId) {
        return context.gateway().getInvites(userId).stream().anyMatch(invite -> !mayLackEvents(invite.roomId()))
                || context.rooms().getRooms().stream()
                        .anyMatch(room -> needsLeave(userId, room) && !mayLackEvents(room.getId()));
    }

    private void recordEndedEvents(String userId) {
        List<EventId> eventIds = listMemberEvents(userId);
        context.gateway().getInvites(userId).forEach(invite -> eventIds.add(invite.eventId()));
        accounts.recordEndedEvents(userId, eventIds);
    }

    /** Lists every invite, because a backup may show any of them as pending, and each room's last join. */
    private List<EventId> listMemberEvents(String userId) {
        List<EventId> eventIds = new ArrayList<>();
        for (Room room : context.rooms().getRooms()) {
            boolean hasJoin = false;
            for (StateEvent event = room.getCurrentState().get(EventTypes.MEMBER, userId);
                    event != null;
                    event = event.getReplacedEvent()) {
                boolean isJoin = event.getMembership() == Membership.JOIN;
                if (isJoin ? !hasJoin : Memberships.isPresent(event.getMembership())) {
                    eventIds.add(event.getId());
                }
                hasJoin |= isJoin;
            }
        }
        return eventIds;
    }

    private boolean needsLeave(String userId, Room room) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null
                && isEnded(room, member)
                && !(member.getMembership() == Membership.INVITE && memberships.isInviteDeclined(userId, room));
    }

    private boolean isEnded(Room room, StateEvent member) {
        return isEndedByAccount(room, member)
                || (Memberships.isPresent(member.getMembership())
                        && room.getEvent(member.getPosition()).getErasure() != null
                        && precedesEndedEvent(room, member));
    }

    /** An erased event lists no deactivation, but the events that replaced it may show its order. */
    private boolean precedesEndedEvent(Room room, StateEvent member) {
        boolean hasEndedEvent = false;
        StateEvent event = room.getCurrentState().get(EventTypes.MEMBER, member.getStateKey());
        while (event != null && event.getPosition() > member.getPosition()) {
            hasEndedEvent = hasEndedEvent || isEndedByAccount(room, event);
            event = event.getReplacedEvent();
        }
        return hasEndedEvent && event != null && event.getPosition() == member.getPosition();
    }

    private boolean isEndedByAccount(Room room, StateEvent member) {
        if (!Memberships.isPresent(member.getMembership())) {
            return false;
        }
        String userId = member.getStateKey();
        EventBody body = room.getEvent(member.getPosition()).getBody();
        return accounts.isMembershipEnded(userId, member.getId(), body, member.getTimestamp())
                && !accounts.continuesKeptJoin(member)
                && (accounts.isMembershipEnded(userId, member.getId(), body, Long.MAX_VALUE)
                        || !followsReactivation(room, member));
    }

    /** Overrides the timestamp, so that a sender with a slow clock can repeat an invite after its decline. */
    private boolean followsReactivation(Room room, StateEvent member) {
        return Stream.iterate(member.getReplacedEvent(), Objects::nonNull, StateEvent::getReplacedEvent)
                .anyMatch(event -> accounts.listsLastDeactivation(
                        member.getStateKey(), room.getEvent(event.getPosition()).getBody()));
    }

    /** A delivered invite has no timestamp until a join has fetched its room. */
    private boolean isEnded(String userId, RemoteInvite invite) {
        Room room = context.rooms().findRoom(invite.roomId());
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, userId);
        return (room != null && member != null && member.getId().equals(invite.eventId()))
                ? isEnded(room, member)
                : accounts.isMembershipEnded(
                        userId, invite.eventId(), invite.strippedState().getLast(), Long.MAX_VALUE);
    }

    /** A leave would undo the lost events that are concurrent with it: the user's join, redactions and invites. */
    private boolean mayLackEvents(RoomId roomId) {
        return context.gateway().getRecovery().mayLackEvents(roomId);
    }

    /** Leaves are a millisecond apart, so that a user with many rooms does not stall the event loop. */
    private void scheduleLeave(Leave leave) {
        if (!mayLackEvents(leave.roomId) && pendingLeaves.add(leave)) {
            var _ = context.eventLoop()
                    .schedule(() -> authorLeave(leave), pendingLeaves.size() - 1, TimeUnit.MILLISECONDS);
        }
    }

    private void authorLeave(Leave leave) {
        var _ = context.gateway()
                .prepareSend(leave.roomId)
                .thenCompose(_ -> leaveIfEnded(leave))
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
        Optional<RemoteInvite> invite = memberships.findRemoteInvite(leave.userId, leave.roomId);
        Room room = context.rooms().findRoom(leave.roomId);
        boolean isEnded = invite.isPresent()
                ? isEnded(leave.userId, invite.get())
                : room != null && needsLeave(leave.userId, room);
        if (!isEnded || mayLackEvents(leave.roomId)) {
            return CompletableFuture.completedFuture(null);
        }
        invite.ifPresent(ended -> accounts.recordEndedEvents(leave.userId, List.of(ended.eventId())));
        return memberships.leaveRoom(leave.roomId, leave.userId, null);
    }
}
