package org.dunmore.weft.server.client.upgrade;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.RoomMoves;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.room.RoomPlan;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** This server's part of a room upgrade: it moves the local members and addresses, and keeps the old room closed. Every step is idempotent. */
final class RoomMigration {
    private static final String SNAPSHOT_STEP = "snapshot";

    /** Precedes the ID of a user whose first move is done. The user's settings follow once the server log is complete. */
    private static final String SETTINGS_DUE_STEP = "settings ";

    private final UpgradeServices services;
    private final ServerContext context;
    private final UpgradeLinks links;

    private final JsonTable finishedSteps;
    private final PendingMoves pendingMoves;
    private final Room room;
    private final RoomId successorId;
    private final StateEvent tombstone;

    RoomMigration(UpgradeServices services, UpgradeLinks links, Room room, UpgradeLinks.Tombstone tombstone) {

        this.services = services;
        this.links = links;
        this.room = room;
        this.tombstone = tombstone.event();
        context = services.context();
        successorId = tombstone.successorId();
        finishedSteps = new JsonTable(context.store(), Table.UPGRADE_STEPS);
        pendingMoves = new PendingMoves(context.store());
    }

    /** Returns the local members of the old room that have yet to be moved, or whose move a merge has reduced to an invite. */
    private List<String> listWaitingMembers() {
        return services.listLocalMembers(room).stream()
                .filter(userId -> !isFinished(userId) || hasCopiedInvite(userId))
                .toList();
    }

    private boolean hasCopiedInvite(String userId) {
        Room successor = context.rooms().findRoom(successorId);
        return successor != null && pendingMoves.hasCopiedJoin(successor, userId);
    }

    /** Copies the state that the upgrade saw, if a local user has created the replacement. Completes with false if a copy awaits a file. */
    CompletableFuture<Boolean> copySnapshot() {
        Room successor = findSuccessor();
        if (successor == null
                || !links.isPredecessor(room, successor)
                || isFinished(SNAPSHOT_STEP)
                || RoomTakeover.isTakeover(successor)
                || !isLocalMember(successor, tombstone.getSender())) {
            return CompletableFuture.completedFuture(true);
        }
        return new SnapshotCopier(services, links, room, successor, tombstone.getSender())
                .copyState()
                .thenApply(isComplete -> {
                    if (isComplete) {
                        markFinished(SNAPSHOT_STEP);
                    }
                    return isComplete;
                });
    }

    /**
     * Joins the waiting members that the replacement admits. Fails if its history cannot be fetched.
     *
     * @param attemptCount selects the member in whose name the history is requested, unless one is known to be invited
     */
    CompletableFuture<Void> moveMembers(int attemptCount) {
        List<String> userIds = new ArrayList<>(listWaitingMembers());
        Collections.rotate(userIds, attemptCount);
        userIds.sort(Comparator.comparing(userId ->
                services.memberships().findRemoteInvite(userId, successorId).isEmpty()));
        return SlicedLoop.runSteps(context, userIds, this::moveMember).thenCompose(_ -> finishMovesOfFormerMembers());
    }

    private CompletableFuture<Void> moveMember(String userId) {
        Room held = context.rooms().findRoom(successorId);
        if (held != null && !mayJoin(held, userId)) {
            return CompletableFuture.completedFuture(null);
        }
        return services.memberships()
                .prepareJoin(successorId, userId, List.of(Identifiers.getServerName(tombstone.getSender())))
                .thenAccept(successor -> {
                    if (hasLeft(successor, userId) || hasLeftConcurrentUpgrade(userId)) {
                        markFinished(userId);
                    } else if (isDestination(successor, userId)
                            && RoomAccess.isJoined(room, userId)
                            && isAdmitted(successor, userId)) {
                        ClientErrors.requireStorage(context);
                        joinSuccessor(successor, userId);
                    }
                });
    }

    /** The state of a room that this server is not in can lack the user's invite. */
    private boolean mayJoin(Room held, String userId) {
        return held.getServers().isJoined(context.serverName())
                ? isDestination(held, userId) && (isAdmitted(held, userId) || hasLeft(held, userId))
                : isDestination(held, userId)
                        || services.memberships()
                                .findRemoteInvite(userId, successorId)
                                .isPresent();
    }

    /**
     * A server that lacks the room which two concurrent upgrades replace relies on the remaining room's invites. Any server can forge
     * those, so they move no user who has entered this migration's room by a move.
     */
    private boolean isDestination(Room successor, String userId) {
        return links.isReplacement(room, successor)
                || (!wasMoved(room, userId)
                        && streamInvitesFromRoom(successor, userId).findAny().isPresent());
    }

    /** Returns the copied invites of {@code userId} whose authors took this migration's room for a source of {@code successor}. */
    private Stream<StateWrite> streamInvitesFromRoom(Room successor, String userId) {
        return successor.getStateGraph().listEventsOfKey(EventTypes.MEMBER, userId).stream()
                .filter(event -> event.getMembership() == Membership.INVITE)
                .map(event -> new StateWrite(successor, event))
                .filter(invite -> {
                    CopyMark mark = invite.findMark();
                    return mark != null && !mark.isBackward() && mark.hasInBasis(room);
                });
    }

    /** Any member can write an invite, so the addresses follow only that of an administrator. */
    private boolean admitsAddresses() {
        Room successor = context.rooms().findRoom(successorId);
        return successor != null
                && successor.getServers().isJoined(context.serverName())
                && (links.isReplacement(room, successor)
                        || services.listLocalMembers(room).stream()
                                .flatMap(userId -> streamInvitesFromRoom(successor, userId))
                                .anyMatch(invite -> invite.getSenderLevel() >= RoomPlan.ADMINISTRATOR_LEVEL));
    }

    /** The record of a finished move does not outlast a data loss, but the user's events in the replacement do. */
    private void joinSuccessor(Room successor, String userId) {
        boolean isFirstMove = !pendingMoves.hasAnswered(successor, userId);
        StateEvent member = successor.getCurrentState().get(EventTypes.MEMBER, userId);
        boolean hasJoinedSinceStart = RoomAccess.isJoined(successor, userId)
                && member != null
                && context.gateway()
                        .getRecovery()
                        .isAuthoredSinceStart(
                                successor,
                                // Of a new room's events, only the create event is recorded as authored.
                                successor.getEvent(0).getSender().equals(userId)
                                        ? 0
                                        : org.dunmore.weft.core.view.Memberships.findFirstJoin(member)
                                                .getPosition())
                && StateWrite.findAdmission(member).getReplacedEvent() == null;
        if (!RoomAccess.isJoined(successor, userId) && (isFirstMove || hasCopiedInvite(userId))) {
            ObjectNode content = services.createMovedJoin(links, room, userId);
            if (isFirstMove) {
                content.put(RoomMoves.PROPERTY, room.getId().toString());
            }
            services.memberships().authorMemberEvent(successor, userId, userId, content);
            services.memberships().confirmJoin(successorId, userId);
        }
        if (!isFinished(userId) && (isFirstMove || hasJoinedSinceStart)) {
            markFinished(SETTINGS_DUE_STEP + userId);
        }
        finishMove(successor, userId);
    }

    /** The settings also follow the later moves, which can have finished first. */
    private void finishMove(Room successor, String userId) {
        if (mayLackRows() || isFinished(userId)) {
            return;
        }
        boolean isDue = isFinished(SETTINGS_DUE_STEP + userId);
        if (isDue || hasRecordedMove(successor, userId)) {
            boolean isCopied = services.settings()
                    .copyRoomSettings(userId, findSettingsSource(userId).getId(), successorId, !isDue);
            links.listReachableRooms(successor).stream()
                    .skip(1)
                    .filter(later -> RoomAccess.isJoined(later, userId))
                    .forEach(later ->
                            services.settings().copyRoomSettings(userId, successorId, later.getId(), !isCopied));
        }
        markFinished(userId);
    }

    /** A user whom a concurrent upgrade has moved first has the current settings in its room. */
    private Room findSettingsSource(String userId) {
        return links.listSuccessors(room).stream()
                .filter(other -> finishedSteps.contains(
                        room.getId().toString(), other.getId().toString(), userId))
                .flatMap(other -> Stream.of(links.findLastUpgrade(other), other))
                .filter(other -> RoomAccess.isJoined(other, userId))
                .findFirst()
                .orElse(room);
    }

    /** Copies the settings of the users who have left the old room while those waited for the server log. */
    private CompletableFuture<Void> finishMovesOfFormerMembers() {
        Room successor = findSuccessor();
        if (successor == null) {
            return CompletableFuture.completedFuture(null);
        }
        List<String> userIds = room
                .getCurrentState()
                .listEvents(event -> event.getMembership() == Membership.LEAVE
                        && Identifiers.isUserOfServer(event.getStateKey(), context.serverName()))
                .stream()
                .map(StateEvent::getStateKey)
                .filter(userId -> !isFinished(userId)
                        && (isFinished(SETTINGS_DUE_STEP + userId) || hasRecordedMove(successor, userId)))
                .toList();
        return SlicedLoop.runActions(context, userIds, userId -> finishMove(successor, userId));
    }

    /** Returns whether a release that records the copy of the settings has joined {@code userId}. Release 0.4.0 keeps no record. */
    private static boolean hasRecordedMove(Room successor, String userId) {
        return RoomAccess.isJoined(successor, userId)
                && (successor.getStateGraph().getRoomVersion() == RoomVersion.WEFT_3 || wasMoved(successor, userId));
    }

    private static boolean wasMoved(Room entered, String userId) {
        return entered.getStateGraph().listEventsOfKey(EventTypes.MEMBER, userId).stream()
                .anyMatch(event -> StateWrite.isOwnMembership(event) && RoomMoves.isMove(entered, event));
    }

    private boolean mayLackRows() {
        return context.gateway().getServerLog().mayLackRows();
    }

    private static boolean isAdmitted(Room successor, String userId) {
        Membership membership = successor.getCurrentState().getMembership(userId);
        return membership == Membership.JOIN
                || membership == Membership.INVITE
                || (membership == Membership.NONE
                        && successor.getCurrentState().getJoinRule().equals("public"));
    }

    private boolean hasLeft(Room successor, String userId) {
        StateEvent member = successor.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null
                && (Declines.isDeclined(context.store(), member)
                        || (member.getMembership() == Membership.LEAVE
                                && member.getSender().equals(userId)));
    }

    /** A user who has left the room of one upgrade, or was removed from it, is still joined to the old room. That holds for all its replacements. */
    private boolean hasLeftConcurrentUpgrade(String userId) {
        return links.listSuccessors(room).stream()
                .filter(other -> !other.getId().equals(successorId))
                .flatMap(other -> links.listReachableRooms(other).reversed().stream()
                        .filter(reached -> pendingMoves.hasAnswered(reached, userId))
                        .limit(1))
                .anyMatch(reached ->
                        !RoomAccess.isJoined(reached, userId) && !pendingMoves.hasCopiedJoin(reached, userId));
    }

    /** Moves this server's aliases and its directory entry, once it is in the replacement. */
    void moveAddresses(MovedAddresses addresses) {
        UpgradeLinks.Tombstone link = new UpgradeLinks.Tombstone(tombstone, successorId);
        if (!mayLackRows() && admitsAddresses() && links.listTombstones(room).contains(link)) {
            addresses.moveAddresses(room.getId(), link);
        }
    }

    /** See {@link ChangeRepeater#decideChanges}. */
    CompletableFuture<Boolean> decideLateChanges(ChangeRepeater repeater) {
        Room successor = findSuccessor();
        return successor == null ? CompletableFuture.completedFuture(true) : repeater.decideChanges(room, successor);
    }

    CompletableFuture<Void> repairOldRoom() {
        return findSuccessor() == null
                ? CompletableFuture.completedFuture(null)
                : services.rooms()
                        .prepareRoom(room.getId())
                        .thenRun(this::repeatRedactedTombstone)
                        .thenRun(this::keepRoomClosed);
    }

    /** Clients and servers of 0.4.0 follow no redacted tombstone. For this release, a tombstone in a replaced room decides nothing. */
    private void repeatRedactedTombstone() {
        if (successorId.equals(links.findRedactedSuccessorId(room))) {
            services.findLocalUpgrader(room).ifPresent(userId -> services.authorTombstone(room, userId, successorId));
        }
    }

    /** In the earlier room versions, concurrent levels can displace those that closed the room. A user's decision to reopen it stays. */
    private void keepRoomClosed() {
        for (StateEvent levels = room.getCurrentState().get(EventTypes.POWER_LEVELS, "");
                levels != null && links.followsUpgrade(room, levels);
                levels = levels.getReplacedEvent()) {
            if (new ClosingLevels(room, room.getState(levels.getFrontierBefore())).isClosed()) {
                return;
            }
        }
        if (links.findSuccessorId(room) != null && !new ClosingLevels(room, room.getCurrentState()).isClosed()) {
            services.findLocalUpgrader(room).ifPresent(userId -> services.raiseMessageLevel(room, userId));
        }
    }

    /** Replaces this migration's room with that of a concurrent upgrade, if that one is the first of the successors. */
    CompletableFuture<Void> mergeConcurrentUpgrade() {
        Room successor = findSuccessor();
        List<Room> successors = links.listSuccessors(room);
        if (successor == null || successors.indexOf(successor) <= 0) {
            return CompletableFuture.completedFuture(null);
        }
        RoomId remainingId = successors.getFirst().getId();
        Room lastRoom = links.findLastUpgrade(successor);
        // The server that has withdrawn a redirection may hold an event which cancels the first upgrade.
        boolean isWithdrawn = links.findSuccessorId(lastRoom) == null
                && links.streamTombstoneEvents(lastRoom, remainingId)
                        .anyMatch(event -> !UpgradeLinks.isCanceledTombstone(lastRoom, event));
        if (isWithdrawn
                || !isAdministrator(lastRoom, successors.getFirst().getEvent(0).getSender())) {
            return CompletableFuture.completedFuture(null);
        }
        // Only the predecessor's own tombstones make two upgrades concurrent.
        return (links.isPredecessor(room, successor)
                        ? redirectRoom(lastRoom.getId(), null, remainingId)
                        : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(_ -> redirectRoom(room.getId(), successorId, remainingId));
    }

    /** A user who is banned or demoted in {@code replacement} can still fork an upgrade of the old room. A former creator has 100. */
    private static boolean isAdministrator(Room replacement, String userId) {
        Membership membership = replacement.getCurrentState().getMembership(userId);
        return (membership == Membership.JOIN || membership == Membership.INVITE)
                && (UpgradeLinks.mayUpgrade(replacement, userId)
                        || replacement.getCurrentState().getPowerLevels().getUserLevel(userId)
                                >= RoomPlan.ADMINISTRATOR_LEVEL);
    }

    private CompletableFuture<Void> redirectRoom(
            RoomId roomId, @Nullable RoomId expectedSuccessorId, RoomId newSuccessorId) {
        return services.rooms().prepareRoom(roomId).thenAccept(redirected -> {
            if (Objects.equals(links.findSuccessorId(redirected), expectedSuccessorId)) {
                services.findLocalUpgrader(redirected)
                        .ifPresent(userId -> services.closeRoom(redirected, userId, newSuccessorId));
            }
        });
    }

    /** Returns the replacement if this server is in it. */
    private @Nullable Room findSuccessor() {
        Room successor = context.rooms().findRoom(successorId);
        return successor != null
                        && successor.getServers().isJoined(context.serverName())
                        && links.isReplacement(room, successor)
                ? successor
                : null;
    }

    private boolean isLocalMember(Room successor, String userId) {
        return Identifiers.isUserOfServer(userId, context.serverName()) && RoomAccess.isJoined(successor, userId);
    }

    private boolean isFinished(String step) {
        return finishedSteps.contains(room.getId().toString(), successorId.toString(), step);
    }

    private void markFinished(String step) {
        finishedSteps.put(JsonFields.createObject(), room.getId().toString(), successorId.toString(), step);
    }
}
