package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.RoomMoves;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.keys.EncryptionPolicy;
import org.dunmore.weft.server.client.upgrade.CopyMark;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Changes of membership, and the rooms that users have forgotten. */
public final class Memberships {
    final PendingJoins pendingJoins;
    final InviteeServers inviteeServers;
    final EncryptionPolicy encryptionPolicy;
    final ForgottenRooms forgottenRooms;
    final RoomLimit roomLimit;
    final BlockedRooms blockedRooms;

    private final ServerContext context;
    private final RoomAccess rooms;
    private final Accounts accounts;
    private final Profiles profiles;

    private final DeferredLeaves deferredLeaves;

    public Memberships(
            ServerContext context,
            RoomAccess rooms,
            Accounts accounts,
            Profiles profiles,
            RemoteQueries queries,
            EncryptionPolicy encryptionPolicy) {
        this.encryptionPolicy = encryptionPolicy;
        this.context = context;
        this.rooms = rooms;
        this.accounts = accounts;
        this.profiles = profiles;
        pendingJoins = new PendingJoins(context);
        inviteeServers = new InviteeServers(context);
        forgottenRooms = new ForgottenRooms(context);
        blockedRooms = new BlockedRooms(context);
        roomLimit = new RoomLimit(context.rooms(), Runtime.getRuntime().maxMemory());
        new LegacyDeclines(context, rooms).addHandler(queries);
        deferredLeaves = new DeferredLeaves(context, rooms, this);
        context.gateway().setAccountPredicate(userId -> accounts.canBeInvited(userId) || accounts.mayLackUser(userId));
        new DeactivatedMembers(context, accounts, this).startSweeps();
        context.rooms().setLostJoinAuthor(this::authorLostJoin);
    }

    public InviteeServers getInviteeServers() {
        return inviteeServers;
    }

    private void authorLostJoin(Room room, String userId) {
        if (accounts.canBeMember(userId) && !accounts.isHolderInDoubt(userId) && !isInviteDeclined(userId, room)) {
            accounts.authorMarkedEvent(
                    room,
                    new EventBody(
                            userId,
                            EventTypes.MEMBER,
                            userId,
                            Json.MAPPER.writeValueAsBytes(createContent(userId, Membership.JOIN))));
        }
    }

    /** Returns whether the invite that the local state of {@code room} still has was declined or withdrawn. */
    public boolean isInviteDeclined(String userId, Room room) {
        return context.gateway().isInviteWithdrawn(userId, room.getId());
    }

    /** Returns whether {@code userId} has a pending or withdrawn invite to {@code roomId} that may be for a lost account with that ID. */
    public boolean isInviteWithheld(String userId, RoomId roomId) {
        if (!accounts.getProvisionalAccounts().mayBeInviteOfFormerHolder(userId, roomId)) {
            return false;
        }
        Room room = context.rooms().findRoom(roomId);
        StateEvent member = room == null ? null : room.getCurrentState().get(EventTypes.MEMBER, userId);
        if (member != null
                && (member.getMembership() == Membership.LEAVE || member.getMembership() == Membership.BAN)) {
            member = member.getReplacedEvent();
        }
        return (member != null && member.getMembership() == Membership.INVITE)
                || context.gateway().getInvites(userId).stream()
                        .anyMatch(invite -> invite.roomId().equals(roomId));
    }

    /** Returns the membership that the clients of members get: a published decline counts as a leave. */
    Membership getShownMembership(Room room, String userId) {
        return Declines.isDeclined(context.store(), room.getCurrentState().get(EventTypes.MEMBER, userId))
                ? Membership.LEAVE
                : room.getCurrentState().getMembership(userId);
    }

    /** See {@link ForgottenRooms#isForgotten}. */
    public boolean isForgotten(String userId, Room room) {
        return forgottenRooms.isForgotten(userId, room);
    }

    /** Completes with the room when this server holds its history and may author the user's join. */
    public CompletableFuture<Room> prepareJoin(RoomId roomId, String userId, List<String> candidateServers) {
        try {
            blockedRooms.requireUnblocked(roomId);
            if (context.rooms().findRoom(roomId) == null
                    && !context.gateway().getRecovery().isRecovering(roomId)) {
                roomLimit.admitRoom(userId);
            }
        } catch (MatrixException e) {
            return CompletableFuture.failedFuture(e);
        }
        CompletableFuture<Room> history = context.gateway()
                .prepareJoin(roomId, userId, candidateServers)
                .thenCompose(_ -> rooms.prepareRoom(roomId));
        return pendingJoins.failIfLeft(userId, deferredLeaves.suspendLeave(roomId, userId, history), Room::getId);
    }

    void joinRoom(Room room, String userId) {
        joinRoom(room, userId, JsonFields.createObject());
    }

    /** The event gets {@code properties}, except for those that the server sets. */
    void joinRoom(Room room, String userId, ObjectNode properties) {
        if (!RoomAccess.isJoined(room, userId)) {
            authorMemberEvent(room, userId, userId, properties.setAll(createContent(userId, Membership.JOIN)));
        }
        confirmJoin(room.getId(), userId);
    }

    void joinForOperator(Room room, String userId, boolean allowsRejoin) {
        if (!accounts.canBeMember(userId)) {
            throw MatrixException.createForbiddenError("user " + userId + " is deactivated");
        }
        if (!allowsRejoin && hasDeparted(room, userId)) {
            throw MatrixException.createForbiddenError(
                    "user " + userId + " has left the room or was removed; \"weft user join\" joins them again");
        }
        accounts.getProvisionalAccounts().recordInvite(userId, room.getId());
        joinRoom(room, userId);
    }

    /** An upgrade copies no leave, so the newest room of the chain that names the user decides. */
    private boolean hasDeparted(Room room, String userId) {
        return Stream.iterate(room, Objects::nonNull, this::findClaimedPredecessor)
                .filter(listed -> listed.getCurrentState().get(EventTypes.MEMBER, userId) != null)
                .findFirst()
                .map(listed -> getShownMembership(listed, userId) == Membership.LEAVE)
                .orElse(false);
    }

    private @Nullable Room findClaimedPredecessor(Room room) {
        RoomId predecessorId = RoomMoves.findPredecessorId(room);
        return predecessorId == null ? null : context.rooms().findRoom(predecessorId);
    }

    /** Records that the user's own request to join has succeeded, which replaces any earlier request to leave. */
    public void confirmJoin(RoomId roomId, String userId) {
        deferredLeaves.cancelLeave(roomId, userId);
    }

    CompletableFuture<Void> leaveRoom(RoomId roomId, String userId, @Nullable String reason) {
        Room storedRoom = context.rooms().findRoom(roomId);
        boolean hasEndedInvite = storedRoom == null
                ? context.gateway().listInviteRoomIds(userId).contains(roomId)
                        && !context.gateway().getRecovery().isRecovering(roomId)
                : Declines.isDeclined(
                        context.store(), storedRoom.getCurrentState().get(EventTypes.MEMBER, userId));
        boolean hasRemoteInvite = findRemoteInvite(userId, roomId).isPresent();
        if (hasRemoteInvite) {
            requireOwnInvite(userId, roomId);
        }
        if (hasEndedInvite || hasRemoteInvite) {
            if (storedRoom != null) {
                deferredLeaves.addLeave(storedRoom, userId, reason);
            }
            pendingJoins.recordLeave(userId, roomId);
            context.gateway().declineInvite(userId, roomId);
            return CompletableFuture.completedFuture(null);
        }
        return rooms.prepareRoom(roomId).thenAccept(room -> {
            Membership membership = room.getCurrentState().getMembership(userId);
            if (membership != Membership.LEAVE && membership != Membership.BAN) {
                changeMembership(room, userId, userId, Membership.LEAVE, reason);
            } else {
                deferredLeaves.addLeave(room, userId, reason);
                pendingJoins.recordLeave(userId, roomId);
            }
        });
    }

    void forgetRoom(RoomId roomId, String userId) {
        Room room = context.rooms().findRoom(roomId);
        Membership membership =
                room == null ? Membership.NONE : room.getCurrentState().getMembership(userId);
        if ((room != null && isPresent(membership) && !isInviteDeclined(userId, room))
                || findRemoteInvite(userId, roomId).isPresent()) {
            throw new MatrixException(400, "M_UNKNOWN", "the user must leave the room before forgetting it");
        }
        if (room != null && membership != Membership.NONE) {
            forgottenRooms.markForgotten(room, userId);
            deferredLeaves.addLeave(room, userId, null);
        }
    }

    void changeMembership(Room room, String sender, String target, Membership membership, @Nullable String reason) {
        ObjectNode content = createContent(target, membership);
        authorMemberEvent(room, sender, target, reason == null ? content : content.put("reason", reason));
    }

    public StoredEvent authorMemberEvent(Room room, String sender, String target, ObjectNode content) {
        if (isPresent(Membership.parse(content.path("membership").stringValue("")))) {
            blockedRooms.requireUnblocked(room.getId());
        }
        validateInvite(
                target,
                content,
                room.getServers().isFederated(),
                room.getStateGraph().getRoomVersion());
        if (sender.equals(target)
                && Membership.parse(content.path("membership").stringValue("")) == Membership.JOIN
                && Declines.isDeclined(context.store(), room.getCurrentState().get(EventTypes.MEMBER, target))
                && !room.getCurrentState().getJoinRule().equals("public")) {
            throw createInviteError(
                    room,
                    target,
                    MatrixException.createForbiddenError(
                            "user " + target + " has declined the invite, and the join rule requires a new one"));
        }
        if (sender.equals(target) && usesInvite(room, target, content)) {
            requireOwnInvite(target, room.getId());
        }
        StoredEvent event;
        try {
            event = rooms.authorEvent(room, sender, EventTypes.MEMBER, target, content);
        } catch (UnauthorizedException e) {
            throw sender.equals(target) ? createInviteError(room, target, e) : e;
        }
        recordInvite(room, event.getBody());
        if (sender.equals(target) && !RoomAccess.isJoined(room, target)) {
            pendingJoins.recordLeave(target, room.getId());
        }
        return event;
    }

    /** Returns whether the user's own member event with {@code content} ends an invite, or has no other right than that. */
    private boolean usesInvite(Room room, String userId, ObjectNode content) {
        if (room.getCurrentState().getMembership(userId) != Membership.INVITE) {
            return false;
        }
        Room predecessor = findClaimedPredecessor(room);
        return Membership.parse(content.path("membership").stringValue("")) != Membership.JOIN
                || !(room.getCurrentState().getJoinRule().equals("public")
                        || (predecessor != null && RoomAccess.isJoined(predecessor, userId)));
    }

    /** Throws a 503 if the invite of {@code userId} to {@code roomId} may be for a lost account with that ID. */
    private void requireOwnInvite(String userId, RoomId roomId) {
        if (accounts.canBeMember(userId)
                && accounts.getProvisionalAccounts().mayBeInviteOfFormerHolder(userId, roomId)) {
            throw ClientErrors.createCatchingUpError(
                    "this invite may be for an account that a data loss has removed; retry later, or ask the server's"
                            + " operator to run \"weft user join\"");
        }
    }

    /** An invite that this server has just authored follows its user's account, unless it copies an earlier one. */
    private void recordInvite(Room room, EventBody body) {
        if (body.type().equals(EventTypes.MEMBER) && body.stateKey() != null) {
            ObjectNode content = Contents.parseContent(body);
            if (Membership.parse(content.path("membership").stringValue("")) == Membership.INVITE
                    && !content.has(CopyMark.PROPERTY)) {
                accounts.getProvisionalAccounts().recordInvite(body.stateKey(), room.getId());
            }
        }
    }

    /** Returns {@code refusal}, or a retryable error if an invite that would authorize the user is on its way. */
    private RuntimeException createInviteError(Room room, String userId, RuntimeException refusal) {
        return awaitsInvite(room, userId)
                ? new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE,
                        "room " + room.getId() + " has not yet received the invite of " + userId)
                : refusal;
    }

    /** Returns whether {@code room} lacks a delivered invite of {@code userId}, which its links can still bring. */
    private boolean awaitsInvite(Room room, String userId) {
        return room.getServers().isJoined(context.serverName())
                && findRemoteInvite(userId, room.getId())
                        .filter(invite -> room.findPosition(invite.eventId()) < 0)
                        .isPresent();
    }

    /** Appends a planned event of a new room, which may be the creator's join. */
    void appendInitialEvent(Room room, EventBody body) {
        rooms.appendEvent(room, body);
        recordInvite(room, body);
    }

    /** Returns the content of a member event, with the display name of a local user who joins or is invited. */
    public ObjectNode createContent(String target, Membership membership) {
        ObjectNode content = JsonFields.createObject().put("membership", membership.getJsonValue());
        return isPresent(membership) ? content.setAll(profiles.getLocalProfile(target)) : content;
    }

    /**
     * Refuses an invite that nobody can accept: its user does not exist, or is remote and the room is not {@code federated}
     * or has a {@code version} that the user's server lacks.
     */
    void validateInvite(String userId, ObjectNode content, boolean federated, RoomVersion version) {
        if (Membership.parse(content.path("membership").stringValue("")) != Membership.INVITE) {
            return;
        }
        if (!Accounts.hasValidLocalpart(userId)) {
            throw MatrixException.createInvalidParameterError(
                    "user " + userId + " cannot exist: a username consists of a-z, 0-9 and ._=/+-");
        }
        boolean isLocal = Identifiers.getServerName(userId).equals(context.serverName());
        if (!isLocal && !federated) {
            throw MatrixException.createForbiddenError(
                    "m.federate is false in this room, and user " + userId + " belongs to another server");
        }
        if (!isLocal && context.gateway().isServerRevoked(Identifiers.getServerName(userId))) {
            throw MatrixException.createForbiddenError("user " + userId + " belongs to a server whose key is revoked");
        }
        if (isLocal && !accounts.canBeInvited(userId)) {
            accounts.requireKnownUser(userId);
            throw MatrixException.createInvalidParameterError("user " + userId + " does not exist or is deactivated");
        }
        inviteeServers.requireVersionSupport(userId, version);
    }

    public static boolean isPresent(Membership membership) {
        return membership == Membership.JOIN || membership == Membership.INVITE || membership == Membership.KNOCK;
    }

    public Optional<RoomGateway.RemoteInvite> findRemoteInvite(String userId, RoomId roomId) {
        return context.gateway().getInvites(userId).stream()
                .filter(invite -> invite.roomId().equals(roomId))
                .findAny();
    }
}
