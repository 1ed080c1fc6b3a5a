package org.dunmore.weft.server.client.room;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Declined invites to rooms that this server does not follow. The leave event must cite the invite, so it is written
 * in the background, once this server has the room's history. Until then the record here hides the invite.
 */
final class DeclinedInvites {
    /** Beyond this the oldest record is dropped, and its room goes on listing the user as invited. */
    private static final int MAX_RECORD_COUNT = 4096;

    private static final int MAX_REASON_BYTES = 1024;
    private static final int RETRY_PERIOD_SECONDS = 10;
    private static final Logger LOG = LoggerFactory.getLogger(DeclinedInvites.class);

    private final ServerContext context;
    private final RoomAccess rooms;
    private final RequestedWithdrawals withdrawals;
    private final LostInviteQueries lostInviteQueries;
    private final JsonTable table;
    private final LinkedHashMap<Key, Decline> declines = new LinkedHashMap<>();
    private final Set<Key> runningKeys = new HashSet<>();

    private record Key(String userId, RoomId roomId) {}

    /** {@code source} is the server to fetch from, or null after a refusal: then only a local user's join helps. */
    private record Decline(
            EventId inviteId,
            @Nullable String source,
            @Nullable String reason) {}

    DeclinedInvites(
            ServerContext context,
            RoomAccess rooms,
            RequestedWithdrawals withdrawals,
            LostInviteQueries lostInviteQueries) {
        this.lostInviteQueries = lostInviteQueries;
        this.withdrawals = withdrawals;
        this.context = context;
        this.rooms = rooms;
        table = new JsonTable(context.store(), Table.DECLINED_INVITES);
        table.forEach(json -> declines.put(
                new Key(
                        json.get("user_id").stringValue(),
                        RoomId.parse(json.get("room_id").stringValue())),
                new Decline(
                        EventId.parse(json.get("invite_id").stringValue()),
                        json.get("source").stringValue(null),
                        json.get("reason").stringValue(null))));
        context.eventLoop().execute(this::startAttempts);
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(
                        this::startAttempts, RETRY_PERIOD_SECONDS, RETRY_PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns whether the user has declined the invite that the local state of {@code room} still has. */
    boolean isDeclined(String userId, Room room) {
        Decline decline = declines.get(new Key(userId, room.getId()));
        // A part of the history may end with an earlier invite.
        return decline != null && (!isFollowed(room) || isPending(userId, room, decline));
    }

    void addDecline(String userId, RoomGateway.RemoteInvite invite, @Nullable String reason) {
        JsonFields.requireMaxBytes("reason", Objects.requireNonNullElse(reason, ""), MAX_REASON_BYTES);
        if (declines.size() >= MAX_RECORD_COUNT) {
            removeDecline(declines.firstEntry().getKey());
        }
        Key key = new Key(userId, invite.roomId());
        String source =
                Identifiers.getServerName(invite.strippedState().getLast().sender());
        putDecline(key, new Decline(invite.eventId(), source, reason));
        startAttempt(key);
    }

    private void startAttempts() {
        List.copyOf(declines.keySet()).forEach(this::startAttempt);
    }

    private void startAttempt(Key key) {
        Decline decline = declines.get(key);
        if (decline == null
                || (decline.source == null && !isFollowed(context.rooms().findRoom(key.roomId)))
                || !context.commitGate().isStorageAvailable()
                || !runningKeys.add(key)) {
            return;
        }
        var _ = context.gateway()
                .prepareDecline(
                        key.roomId,
                        key.userId,
                        decline.inviteId,
                        Stream.ofNullable(decline.source).toList())
                .thenCompose(_ -> rooms.prepareRoom(key.roomId))
                .thenAccept(room -> authorLeave(key, decline, room))
                .exceptionallyCompose(failure -> requestWithdrawal(key, decline, failure))
                .whenComplete((_, failure) -> {
                    runningKeys.remove(key);
                    if (decline.equals(declines.get(key))) {
                        finishAttempt(key, decline, failure == null ? null : failure.getCause());
                    }
                });
    }

    /**
     * Asks the inviter's server to end the invite after a refused fetch. The result fails with {@code fetchFailure}, or with
     * {@code UNREACHABLE} if the request must be repeated.
     */
    private CompletableFuture<Void> requestWithdrawal(Key key, Decline decline, Throwable fetchFailure) {
        if (decline.source == null
                || !decline.equals(declines.get(key))
                || !hasReason(fetchFailure, RemoteFailureException.Reason.FORBIDDEN)) {
            return CompletableFuture.failedFuture(fetchFailure);
        }
        return withdrawals
                .requestWithdrawal(decline.source, key.roomId, key.userId, decline.inviteId)
                .exceptionally(failure -> hasReason(failure, RemoteFailureException.Reason.UNREACHABLE))
                .thenCompose(isPending -> CompletableFuture.failedFuture(
                        isPending
                                ? new RemoteFailureException(
                                        RemoteFailureException.Reason.UNREACHABLE,
                                        decline.source + " has not confirmed the withdrawal")
                                : fetchFailure));
    }

    private static boolean hasReason(Throwable failure, RemoteFailureException.Reason reason) {
        return failure.getCause() instanceof RemoteFailureException remote && remote.getReason() == reason;
    }

    private void authorLeave(Key key, Decline decline, Room room) {
        if (isPending(key.userId, room, decline)) {
            ObjectNode content = JsonFields.createObject()
                    .put("membership", Membership.LEAVE.getJsonValue())
                    .put("reason", decline.reason)
                    .removeNulls();
            rooms.authorEvent(room, key.userId, EventTypes.MEMBER, key.userId, content);
        }
    }

    private void finishAttempt(Key key, Decline decline, @Nullable Throwable failure) {
        if (failure instanceof RemoteFailureException remote) {
            if (remote.getReason() == RemoteFailureException.Reason.UNREACHABLE
                    || remote.getReason() == RemoteFailureException.Reason.DISK_FULL) {
                return;
            }
            if (context.rooms().findRoom(key.roomId) != null) {
                putDecline(key, new Decline(decline.inviteId, null, decline.reason));
                return;
            }
        } else if (failure != null) {
            LOG.warn("cannot write the leave of {} in {}", key.userId, key.roomId, failure);
        } else if (awaitsInvite(context.rooms().findRoom(key.roomId), decline)) {
            if (decline.source != null) {
                lostInviteQueries.checkInvite(decline.source, key.roomId, key.userId, decline.inviteId, () -> {
                    if (decline.equals(declines.get(key))) {
                        removeDecline(key);
                    }
                });
            }
            return;
        }
        removeDecline(key);
    }

    /** Returns whether {@code room} lacks the declined invite, which its links can still deliver. */
    private boolean awaitsInvite(@Nullable Room room, Decline decline) {
        return room != null && isFollowed(room) && room.findPosition(decline.inviteId) < 0;
    }

    private boolean isFollowed(@Nullable Room room) {
        return room != null && room.getServers().isJoined(context.serverName());
    }

    /** Returns whether the user is invited by the declined invite, or by one that does not descend from it. */
    private static boolean isPending(String userId, Room room, Decline decline) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        int position = room.findPosition(decline.inviteId);
        if (member == null || member.getMembership() != Membership.INVITE || position < 0) {
            return false;
        }
        StateGraph graph = room.getStateGraph();
        StateEvent declined =
                graph.getStateEvent(room.getEvent(position).getFrontierAfter(), EventTypes.MEMBER, userId);
        return declined != null && !graph.includesEvent(member.getFrontierBefore(), declined);
    }

    private void putDecline(Key key, Decline decline) {
        declines.put(key, decline);
        table.put(
                JsonFields.createObject()
                        .put("user_id", key.userId)
                        .put("room_id", key.roomId.toString())
                        .put("invite_id", decline.inviteId.toString())
                        .put("source", decline.source)
                        .put("reason", decline.reason),
                key.userId,
                key.roomId.toString());
    }

    private void removeDecline(Key key) {
        declines.remove(key);
        table.delete(key.userId, key.roomId.toString());
    }
}
