package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** This server's part of a room upgrade: it moves the local members and addresses, and copies state. Every step is idempotent. */
final class RoomMigration {
    private static final Logger LOG = LoggerFactory.getLogger(RoomMigration.class);
    private static final String SNAPSHOT_STEP = "snapshot";
    private static final String ADDRESSES_STEP = "addresses";

    private final RoomUpgrades.Services services;
    private final ServerContext context;
    private final UpgradeLinks links;
    private final JsonTable finishedSteps;
    private final Room room;
    private final RoomId successorId;
    private final StateEvent tombstone;
    private final List<String> upgraderIds;

    RoomMigration(RoomUpgrades.Services services, UpgradeLinks links, Room room, UpgradeLinks.Tombstone tombstone) {
        this.services = services;
        this.links = links;
        this.room = room;
        this.tombstone = tombstone.event();
        context = services.context();
        successorId = tombstone.successorId();
        finishedSteps = new JsonTable(context.store(), Table.UPGRADE_STEPS);
        upgraderIds = links.listTombstones(room).stream()
                .map(listed -> listed.event().getSender())
                .distinct()
                .toList();
    }

    /** Returns the local members of the old room that have yet to be moved. */
    List<String> listWaitingMembers() {
        return services.listLocalMembers(room).stream()
                .filter(userId -> !isFinished(userId))
                .toList();
    }

    /** Copies the state that the upgrade saw, if a local user has created the replacement. */
    CompletableFuture<Void> copySnapshot() {
        Room successor = findSuccessor();
        if (successor == null
                || !UpgradeLinks.isPredecessor(room, successor)
                || isFinished(SNAPSHOT_STEP)
                || !isLocalMember(successor, tombstone.getSender())) {
            return CompletableFuture.completedFuture(null);
        }
        StateCopier copier = new StateCopier(context.store(), links, room, successor);
        return SlicedLoop.runSteps(
                        context, copier.listSnapshot(), event -> copyEvent(copier, event, tombstone.getSender()))
                .thenRun(() -> markFinished(SNAPSHOT_STEP));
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
        return SlicedLoop.runSteps(context, userIds, this::moveMember);
    }

    private CompletableFuture<Void> moveMember(String userId) {
        Room held = context.rooms().findRoom(successorId);
        if (held != null
                && (!links.isReplacement(room, held)
                        || (held.getServers().isJoined(context.serverName())
                                && !isAdmitted(held, userId)
                                && !hasLeft(held, userId)))) {
            return CompletableFuture.completedFuture(null);
        }
        return services.memberships()
                .prepareJoin(successorId, userId, List.of(Identifiers.getServerName(tombstone.getSender())))
                .thenAccept(successor -> {
                    if (hasLeft(successor, userId)) {
                        markFinished(userId);
                    } else if (links.isReplacement(room, successor)
                            && RoomAccess.isJoined(room, userId)
                            && isAdmitted(successor, userId)) {
                        ClientErrors.requireStorage(context);
                        services.memberships().joinRoom(successor, userId, null);
                        services.settings().copyRoomSettings(userId, room.getId(), successorId);
                        markFinished(userId);
                    }
                });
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

    /** Moves this server's aliases and its directory entry, once it is in the replacement. */
    void moveAddresses() {
        Room successor = findSuccessor();
        if (successor != null && !isFinished(ADDRESSES_STEP)) {
            services.aliases().moveAliases(room.getId(), successorId);
            services.directory().moveEntry(room.getId(), successorId);
            markFinished(ADDRESSES_STEP);
        }
    }

    /** After concurrent upgrades, this room's predecessors go first: a demotion here must follow the promotion that it ends. */
    CompletableFuture<Void> copyLateChanges() {
        Room successor = findSuccessor();
        if (successor == null) {
            return CompletableFuture.completedFuture(null);
        }
        return SlicedLoop.runSteps(
                context, links.listReplacedRooms(room, successor), source -> copyChanges(source, successor));
    }

    /** Copies the changes of local senders, and all others if a local user has upgraded the room: either server may be gone. */
    private CompletableFuture<Void> copyChanges(Room source, Room successor) {
        StateCopier copier = new StateCopier(context.store(), links, source, successor);
        return SlicedLoop.runSteps(context, copier.listLateChanges(), event -> {
            String[] key = {
                source.getId().toString(), successorId.toString(), event.getId().toString()
            };
            return Stream.concat(Stream.of(event.getSender()), upgraderIds.stream())
                    .filter(userId -> isLocalMember(successor, userId) && !finishedSteps.contains(key))
                    .findFirst()
                    .map(authorId -> copyEvent(copier, event, authorId)
                            .thenRun(() -> finishedSteps.put(JsonFields.createObject(), key)))
                    .orElseGet(() -> CompletableFuture.completedFuture(null));
        });
    }

    private CompletableFuture<Void> copyEvent(StateCopier copier, StateEvent event, String authorId) {
        return services.rooms().prepareRoom(successorId).thenAccept(successor -> {
            // An unban precedes the invite of a user who has returned.
            if (authorCopy(copier, successor, event, authorId) && Memberships.isPresent(event.getMembership())) {
                var _ = authorCopy(copier, successor, event, authorId);
            }
        });
    }

    private boolean authorCopy(StateCopier copier, Room successor, StateEvent event, String authorId) {
        ObjectNode content = copier.createCopy(event);
        if (content == null) {
            return false;
        }
        ClientErrors.requireStorage(context);
        String refusal = "its sender lacks the right in that room";
        try {
            if (copier.isPermitted(event, content)) {
                services.rooms().authorEvent(successor, authorId, event.getType(), event.getStateKey(), content);
                return true;
            }
        } catch (UnauthorizedException | MatrixException e) {
            refusal = e.getMessage();
        }
        LOG.warn("did not copy {} of {} to {}: {}", event.getId(), room.getId(), successorId, refusal);
        return false;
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
        if (!isAdministrator(lastRoom, successors.getFirst().getEvent(0).getSender())) {
            return CompletableFuture.completedFuture(null);
        }
        return redirectRoom(lastRoom.getId(), null, remainingId)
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
