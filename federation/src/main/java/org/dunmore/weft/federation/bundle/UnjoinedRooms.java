package org.dunmore.weft.federation.bundle;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomTombstone;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.gateway.OwnEventDelivery;
import org.dunmore.weft.federation.invite.Invites;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Deletes each copy of a room that has no event of this server, or that has returned after its deletion, unless a join may still use it (docs/spec/invites.md). */
public final class UnjoinedRooms {
    /** How long a repeated join or a later bundle can resume an interrupted transfer. */
    public static final long RESUME_TIMEOUT_MILLIS = 6 * 3_600_000;

    private static final long CHECK_INTERVAL_MILLIS = 60_000;
    private static final long CHECK_DELAY_MILLIS = 1000;

    /** The joins of one user in one room. */
    private static final class JoinAttempts {
        int runningCount;
        long deadlineMillis = Scheduler.DISTANT_PAST;
        boolean needsInvite;
    }

    /** The reasons to keep one room. */
    private static final class Retention {
        final Map<String, JoinAttempts> attemptsByUser = new HashMap<>();
        long importDeadlineMillis = Scheduler.DISTANT_PAST;

        /** Stands for the joins of the previous run, which are not stored. */
        long restartDeadlineMillis = Scheduler.DISTANT_PAST;
    }

    private final NodeContext context;
    private final Replicator replicator;
    private final Invites invites;
    private final RoomRecovery recovery;
    private final KnownHoldings holdings;
    private final Alarm alarm;
    private final Map<RoomId, Retention> retentions = new LinkedHashMap<>();

    UnjoinedRooms(
            NodeContext context,
            Replicator replicator,
            Invites invites,
            RoomRecovery recovery,
            KnownHoldings holdings) {
        this.context = context;
        this.replicator = replicator;
        this.invites = invites;
        this.recovery = recovery;
        this.holdings = holdings;
        alarm = new Alarm(context.scheduler(), this::deleteUnusedRooms);
        context.rooms().getRooms().stream()
                .filter(room -> !hasOwnEvent(room) || room.hasTombstone())
                .forEach(room -> getRetention(room.getId()).restartDeadlineMillis = getNow() + RESUME_TIMEOUT_MILLIS);
        context.rooms().addAppendListener(room -> {
            if (room.hasTombstone()) {
                var _ = getRetention(room.getId());
                scheduleCheck(CHECK_DELAY_MILLIS);
            }
        });
        invites.addListener(_ -> scheduleCheck(CHECK_DELAY_MILLIS));
        scheduleCheck(CHECK_INTERVAL_MILLIS);
    }

    /** Runs {@code preparation}, which obtains the history for a join, and keeps the room for as long as its outcome requires. */
    public CompletableFuture<Void> trackJoin(
            RoomId roomId, String userId, Supplier<CompletableFuture<Void>> preparation) {
        JoinAttempts attempts = getRetention(roomId).attemptsByUser.computeIfAbsent(userId, _ -> new JoinAttempts());
        attempts.runningCount++;
        attempts.needsInvite = invites.findInviteId(userId, roomId).isPresent();
        return preparation.get().whenComplete((_, failure) -> {
            attempts.runningCount--;
            attempts.deadlineMillis = getNow() + getRetentionMillis(failure);
            scheduleCheck(CHECK_DELAY_MILLIS);
        });
    }

    /** Returns whether a join or a bundle's import may be using the room. */
    public boolean isRetained(RoomId roomId) {
        return retentions.containsKey(roomId);
    }

    /** Records the progress of a bundle's import of the room. */
    void recordImport(RoomId roomId, boolean isComplete) {
        getRetention(roomId).importDeadlineMillis = getNow() + (isComplete ? 0 : RESUME_TIMEOUT_MILLIS);
        Room room = context.rooms().findRoom(roomId);
        scheduleCheck(isComplete && room != null && isUnjoined(room) ? 0 : CHECK_INTERVAL_MILLIS);
    }

    private static long getRetentionMillis(@Nullable Throwable failure) {
        return failure != null
                        && failure.getCause() instanceof RemoteFailureException remote
                        && (remote.getReason() == RemoteFailureException.Reason.FORBIDDEN
                                || remote.getReason() == RemoteFailureException.Reason.DISK_FULL)
                ? 0
                : RESUME_TIMEOUT_MILLIS;
    }

    private void scheduleCheck(long delayMillis) {
        if (!retentions.isEmpty()) {
            alarm.wakeAfter(delayMillis);
        }
    }

    private void deleteUnusedRooms() {
        Set<RoomId> invitedRoomIds =
                retentions.values().stream().anyMatch(retention -> getNow() < retention.restartDeadlineMillis)
                        ? invites.listInvitedRoomIds()
                        : Set.of();
        for (RoomId roomId : List.copyOf(retentions.keySet())) {
            Retention retention = getRetention(roomId);
            if (retention.attemptsByUser.values().stream().anyMatch(attempts -> attempts.runningCount > 0)) {
                continue;
            }
            Room room = context.rooms().findRoom(roomId);
            if (room == null || !isUnjoined(room)) {
                retentions.remove(roomId);
            } else if (!mayResumeTransfer(room, retention, invitedRoomIds)
                    && !mayLackOwnEvents(room)
                    && !(room.hasTombstone() && replicator.openReplica(roomId).hasPendingEvents())
                    && !hasOfflineInvite(room)) {
                retentions.remove(roomId);
                context.rooms().deleteRoom(room);
                context.scheduler().runAfterSync(() -> {});
            }
        }
        scheduleCheck(CHECK_INTERVAL_MILLIS);
    }

    private boolean mayResumeTransfer(Room room, Retention retention, Set<RoomId> invitedRoomIds) {
        return getNow() < retention.importDeadlineMillis
                || (getNow() < retention.restartDeadlineMillis
                        && (invitedRoomIds.contains(room.getId())
                                || room.getCurrentState().getJoinRule().equals("public")))
                || retention.attemptsByUser.entrySet().stream()
                        .anyMatch(entry -> getNow() < entry.getValue().deadlineMillis
                                && (!entry.getValue().needsInvite
                                        || invites.findInviteId(entry.getKey(), room.getId())
                                                .isPresent()));
    }

    /** After a data loss, this server's events can follow a partial copy. */
    private boolean mayLackOwnEvents(Room room) {
        return !recovery.isServing(room.getId())
                || !room.getRestrictions().isEmpty()
                || recovery.isIncomplete(room.getId())
                || (recovery.mayLackEvents(room.getId()) && !holdings.holdsAllStoredHeads(room));
    }

    /** A copy from a bundle may be the only record of its invite, and no link may exist to fetch it again. */
    private boolean hasOfflineInvite(Room room) {
        return holdings.hasStoredHeads(room.getId())
                && room.getCurrentState().selectEvents(StateCategory.INVITE).stream()
                        .map(StateEvent::getStateKey)
                        .anyMatch(userId -> Identifiers.isUserOfServer(userId, context.getServerName())
                                && !invites.isInviteWithdrawn(userId, room.getId()));
    }

    private boolean isUnjoined(Room room) {
        return !hasOwnEvent(room) || (room.hasTombstone() && isObsoleteCopy(room));
    }

    /**
     * Returns whether a new copy of a deleted room shows no membership that this server should resume. One from before the
     * server's removal stays only while it names a member that can complete it on a link.
     */
    private boolean isObsoleteCopy(Room room) {
        String serverName = context.getServerName();
        if (room.awaitsOwnEvents()) {
            return holdings.hasStoredHeads(room.getId())
                    || room.getServers().getJoinedServers().stream().allMatch(serverName::equals);
        }
        RoomTombstone tombstone = RoomTombstone.readFrom(context.store(), room.getId());
        return tombstone != null
                && !room.getServers().getAdmittingServers().contains(serverName)
                && tombstone.ownHeadIds().containsAll(OwnEventDelivery.findHeadIds(room, serverName));
    }

    private boolean hasOwnEvent(Room room) {
        return room.getServers().findLatestBranch(context.getServerName()) != null;
    }

    private Retention getRetention(RoomId roomId) {
        return retentions.computeIfAbsent(roomId, _ -> new Retention());
    }

    private long getNow() {
        return context.scheduler().getNow();
    }
}
