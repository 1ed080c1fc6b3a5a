package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/** The operator's changes to rooms. Each is an ordinary event of a local user who has the right to send it. */
public record OperatorRooms(
        ServerContext context,
        RoomAccess rooms,
        Accounts accounts,
        Memberships memberships,
        Aliases aliases,
        RoomDirectory directory) {
    /** Returns the highest joined local user whose level passes {@code levelCheck}. */
    public Optional<String> findAuthor(Room room, Predicate<Long> levelCheck) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        return RoomAccess.streamMembers(room, Long.MIN_VALUE)
                .filter(userId -> isLocal(userId) && accounts.canBeMember(userId) && !accounts.isHolderInDoubt(userId))
                .findFirst()
                .filter(userId -> levelCheck.test(levels.getUserLevel(userId)));
    }

    /** Returns the highest local user who may change the power levels. */
    public Optional<String> findAdministrator(Room room) {
        return findAuthor(room, level -> level >= getAdministratorLevel(room));
    }

    public static long getAdministratorLevel(Room room) {
        return room.getCurrentState().getPowerLevels().getRequiredLevel(EventTypes.POWER_LEVELS, true);
    }

    /** Raises {@code userId} to the level of {@link #findAdministrator}, and invites them unless they can join. Returns that author. */
    public String makeAdministrator(Room room, String userId) {
        ClientErrors.requireStorage(context);
        String authorId = findAdministrator(room)
                .orElseThrow(() -> MatrixException.createForbiddenError(
                        "no user of this server may change the power levels of " + room.getId() + "; these may: "
                                + RoomAccess.streamMembers(room, getAdministratorLevel(room))
                                        .limit(5)
                                        .toList()));
        ObjectNode invite = memberships.createContent(userId, Membership.INVITE);
        memberships.validateInvite(
                userId,
                invite,
                room.getServers().isFederated(),
                room.getStateGraph().getRoomVersion());
        Membership membership = memberships.getShownMembership(room, userId);
        if (membership == Membership.BAN) {
            throw MatrixException.createForbiddenError("user " + userId + " is banned from " + room.getId());
        }
        if (membership != Membership.JOIN
                && membership != Membership.INVITE
                && !room.getCurrentState().getJoinRule().equals("public")) {
            memberships.authorMemberEvent(room, authorId, userId, invite);
        }
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        long level = levels.isCreator(authorId)
                ? Math.max(RoomPlan.ADMINISTRATOR_LEVEL, getAdministratorLevel(room))
                : levels.getUserLevel(authorId);
        if (levels.getUserLevel(userId) < level) {
            ObjectNode content = LevelDocument.readNumericContent(room, room.getCurrentState());
            content.withObjectProperty(LevelDocument.USERS).put(userId, level);
            rooms.authorEvent(room, authorId, EventTypes.POWER_LEVELS, "", LevelDocument.encodeChange(room, content));
        }
        return authorId;
    }

    /** Deletes this server's aliases and directory entry of {@code room}, and returns the aliases. */
    public List<String> deleteAddresses(Room room) {
        directory.setPublished(room.getId(), false);
        return aliases.deleteAliases(room.getId());
    }

    /** Completes with the local users who have left {@code room} or declined its invite. With {@code forgets}, no local user can read it afterwards. */
    public CompletableFuture<List<String>> removeLocalUsers(Room room, boolean forgets) {
        List<String> removedIds = new ArrayList<>();
        List<String> userIds = streamLocalUsers(
                        room, StateCategory.JOIN, StateCategory.INVITE, StateCategory.KNOCK, StateCategory.REMOVAL)
                .toList();
        return SlicedLoop.runSteps(context, userIds, userId -> {
                    ClientErrors.requireCleanupStorage(context);
                    CompletableFuture<Void> leave = Memberships.isPresent(memberships.getShownMembership(room, userId))
                            ? memberships
                                    .leaveRoom(room.getId(), userId, "The server's operator has closed this room")
                                    .thenRun(() -> removedIds.add(userId))
                            : CompletableFuture.completedFuture(null);
                    return forgets ? leave.thenRun(() -> memberships.forgetRoom(room.getId(), userId)) : leave;
                })
                .thenApply(_ -> removedIds);
    }

    public Stream<String> streamLocalUsers(Room room, StateCategory... categories) {
        return room.getCurrentState().selectEvents(categories).stream()
                .map(StateEvent::getStateKey)
                .filter(this::isLocal);
    }

    /** While a room is blocked, no local user can join it or invite to it. */
    public void setBlocked(RoomId roomId, boolean isBlocked) {
        ClientErrors.requireCleanupStorage(context);
        memberships.blockedRooms.setBlocked(roomId, isBlocked);
    }

    public boolean isBlocked(RoomId roomId) {
        return memberships.blockedRooms.isBlocked(roomId);
    }

    /** Returns what a directory would show of {@code room}, and whether this server's does as {@code public}. */
    public ObjectNode describeRoom(Room room) {
        return directory.describeRoom(room).put("public", directory.isPublished(room.getId()));
    }

    private boolean isLocal(String userId) {
        return Identifiers.isUserOfServer(userId, context.serverName());
    }
}
