package org.dunmore.weft.server.client.upgrade;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link RoomMigration} for each tombstone: at the start, after each change that can affect it, and after a failure. The
 * pending work is a function of the stored rooms, so it needs no queue on disk.
 */
final class MigrationScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationScheduler.class);

    /** Batches the changes of a busy room. It doubles with each consecutive failure. */
    private static final long MIN_INTERVAL_MILLIS = 250;

    private static final long MAX_RETRY_MILLIS = 20_000;

    /** The interval after a refusal. An invite ends it early. */
    private static final long MAX_REFUSED_RETRY_MILLIS = 3_600_000;

    /** How long a peer's claim of a backlog postpones late changes, which the missing events may cancel. */
    private static final long MAX_BACKLOG_WAIT_MILLIS = 20_000;

    /** Bounds the rooms that a hostile creator can make this server join by upgrading repeatedly. Users can accept their invites meanwhile. */
    private static final int MAX_DAILY_JOINS_PER_FIRST_ROOM = 32;

    private final UpgradeServices services;
    private final ServerContext context;
    private final UpgradeLinks links;
    private final MovedAddresses addresses;
    private final ReplicatedTable decisions;

    /** The frontier of each room with a tombstone, valid or not, at its last check. */
    private final Map<RoomId, Integer> checkedFrontiers = new HashMap<>();

    /** The jobs of each room that has a tombstone, by successor. */
    private final Map<RoomId, Map<RoomId, Job>> jobsByRoom = new HashMap<>();

    /** The jobs that the next state event of a room, or an invite to it, must start. */
    private final Map<RoomId, Watch> watchesByRoom = new HashMap<>();

    /** The replacements that this server has begun to join in the current day, by the room from which they stem. */
    private final Map<RoomId, Set<RoomId>> successorIdsByFirstRoom = new HashMap<>();

    private final Set<RoomId> uncheckedRoomIds = new HashSet<>();

    private record Watch(int frontier, Set<Job> jobs) {}

    MigrationScheduler(UpgradeServices services, UpgradeLinks links) {
        this.services = services;
        this.links = links;
        context = services.context();
        addresses = new MovedAddresses(services, links);
        decisions = new ReplicatedTable(context, Table.UPGRADE_LINKS);
        services.notices().watchRecords(decisions);
    }

    void startMigrations() {
        UpgradeLinks.TOMBSTONE_TYPES.forEach(
                type -> context.rooms().addTypeListener(type, (room, _) -> scheduleChecks(room)));
        context.rooms().addTypeListener(EventTypes.REDACTION, (room, _) -> {
            if (checkedFrontiers.containsKey(room.getId())) {
                scheduleCheck(room.getId(), MIN_INTERVAL_MILLIS);
            }
        });
        context.feed().addStateListener(room -> {
            Integer checkedFrontier = checkedFrontiers.get(room.getId());
            if (checkedFrontier != null && checkedFrontier != room.getCurrentFrontier()) {
                scheduleCheck(room.getId(), MIN_INTERVAL_MILLIS);
            }
            Watch watch = watchesByRoom.get(room.getId());
            if (watch != null && watch.frontier != room.getCurrentFrontier()) {
                startWatchingJobs(room.getId());
            }
        });
        context.rooms().addDeletionListener(room -> {
            checkedFrontiers.remove(room.getId());
            jobsByRoom.remove(room.getId());
        });
        context.gateway().addInviteListener(userId -> {
            if (!watchesByRoom.isEmpty()) {
                context.gateway().getInvites(userId).forEach(invite -> startWatchingJobs(invite.roomId()));
            }
        });
        context.gateway().getServerLog().addCompletionListener(() -> {
            var _ = SlicedLoop.runActions(context, List.copyOf(context.rooms().getRooms()), room -> {
                if (checkedFrontiers.containsKey(room.getId()) || addresses.hasMoves(room)) {
                    scheduleCheck(room.getId(), 0);
                }
            });
        });
        context.rooms().getRooms().stream()
                .filter(room -> UpgradeLinks.TOMBSTONE_TYPES.stream()
                        .anyMatch(type ->
                                !room.getStateGraph().listEventsOfKey(type, "").isEmpty()))
                .forEach(room -> scheduleCheck(room.getId(), 0));
    }

    void scheduleAllChecks() {
        checkedFrontiers.keySet().forEach(roomId -> scheduleCheck(roomId, MIN_INTERVAL_MILLIS));
    }

    /** Completes when the migration of {@code roomId} to {@code successorId} has run once more. */
    CompletableFuture<Void> runMigration(RoomId roomId, RoomId successorId) {
        Job job = jobsByRoom
                .computeIfAbsent(roomId, _ -> new HashMap<>())
                .computeIfAbsent(successorId, _ -> new Job(roomId, successorId));
        job.requestRun();
        return job.nextRun;
    }

    /** Returns whether the state of {@code roomId} may lack lost events, so that no migration runs from or to it. */
    boolean awaitsRecovery(RoomId roomId) {
        RecoveryGate recovery = context.gateway().getRecovery();
        return !recovery.isReady(roomId) || (context.rooms().findRoom(roomId) != null && recovery.isRecovering(roomId));
    }

    private void startWatchingJobs(RoomId roomId) {
        Watch watch = watchesByRoom.remove(roomId);
        if (watch != null) {
            watch.jobs.forEach(Job::requestRun);
        }
    }

    /** A tombstone also changes the rooms to which the addresses of a predecessor may have moved. */
    private void scheduleChecks(Room room) {
        scheduleCheck(room.getId(), 0);
        links.listPredecessorIds(room).forEach(roomId -> scheduleCheck(roomId, MIN_INTERVAL_MILLIS));
    }

    private void scheduleCheck(RoomId roomId, long delayMillis) {
        if (uncheckedRoomIds.add(roomId)) {
            var _ = context.eventLoop()
                    .schedule(() -> queueTask(() -> checkTombstones(roomId)), delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    /** At a start, every upgraded room is due at once. */
    private void queueTask(Runnable task) {
        context.backgroundTasks().appendTask(MigrationScheduler.class.getName(), task);
    }

    private void checkTombstones(RoomId roomId) {
        uncheckedRoomIds.remove(roomId);
        Room room = context.rooms().findRoom(roomId);
        if (room == null) {
            return;
        }
        checkedFrontiers.put(roomId, room.getCurrentFrontier());
        if (context.commitGate().isStorageAvailable()) {
            links.storeLinks(room);
            if (!context.gateway().getServerLog().mayLackRows() && !addresses.returnAddresses(room)) {
                scheduleCheck(roomId, MAX_RETRY_MILLIS);
            }
            // Only a room with several tombstones can have a canceled upgrade that another room names.
            boolean hasRivals = links.streamFormerTombstones(room).count() > 1;
            for (Room reached : hasRivals ? links.listReachableRooms(room) : List.of(room)) {
                RedirectionRepair repair = new RedirectionRepair(services, links, reached);
                if (repair.needsRepair()) {
                    runRepair(reached, repair::repairTombstone);
                }
            }
            RoomReopener reopener = new RoomReopener(services, links, room);
            if (reopener.needsReopening()) {
                runRepair(room, reopener::reopenRoom);
            }
        } else {
            scheduleCheck(roomId, MAX_RETRY_MILLIS);
        }

        for (UpgradeLinks.Tombstone tombstone : links.listTombstones(room)) {
            var _ = runMigration(roomId, tombstone.successorId());
        }
    }

    private boolean admitsJoin(Room room, RoomId successorId) {
        Set<RoomId> successorIds = successorIdsByFirstRoom.computeIfAbsent(
                links.findFirstRoom(room).getId(), firstId -> {
                    var _ = context.eventLoop()
                            .schedule(() -> successorIdsByFirstRoom.remove(firstId), 1, TimeUnit.DAYS);
                    return new HashSet<>();
                });
        return successorIds.contains(successorId)
                || (successorIds.size() < MAX_DAILY_JOINS_PER_FIRST_ROOM && successorIds.add(successorId));
    }

    private void runRepair(Room room, Runnable repair) {
        if (awaitsRecovery(room.getId())) {
            scheduleCheck(room.getId(), MAX_RETRY_MILLIS);
        } else {
            var _ = services.rooms().prepareRoom(room.getId()).thenRun(repair);
        }
    }

    private final class Job {
        private final RoomId roomId;
        private final RoomId successorId;
        private final ChangeRepeater repeater = new ChangeRepeater(services, links, decisions);
        private CompletableFuture<Void> nextRun = new CompletableFuture<>();

        /** Whether a run is queued, in progress, or ended less than {@link #MIN_INTERVAL_MILLIS} ago. */
        private boolean isBusy;

        private boolean isRunRequested;
        private int failureCount;
        private long backlogWaitMillis;
        private @Nullable Future<?> retryTimer;

        Job(RoomId roomId, RoomId successorId) {
            this.roomId = roomId;
            this.successorId = successorId;
        }

        void requestRun() {
            isRunRequested = true;
            if (!isBusy) {
                isBusy = true;
                queueTask(this::startRun);
            }
        }

        private void startRun() {
            if (!jobsByRoom.getOrDefault(roomId, Map.of()).containsValue(this)) {
                // The room was deleted, and the repeater's changes do not apply to a new copy.
                nextRun.complete(null);
                return;
            }
            isRunRequested = false;
            if (retryTimer != null) {
                retryTimer.cancel(false);
            }
            CompletableFuture<Void> run = nextRun;
            nextRun = new CompletableFuture<>();
            CompletableFuture<Room> preparation = services.rooms().prepareRoom(roomId);
            // One task can end the recovery of all rooms.
            var _ = preparation
                    .thenComposeAsync(
                            this::migrateRoom,
                            preparation.isDone() ? Runnable::run : MigrationScheduler.this::queueTask)
                    .whenComplete((_, failure) -> {
                        finishRun(failure);
                        run.complete(null);
                    });
        }

        private CompletableFuture<Void> migrateRoom(Room room) {
            watchRoom(roomId);
            List<UpgradeLinks.Tombstone> tombstones = links.listTombstones(room);
            Optional<RoomMigration> migration = tombstones.stream()
                    .filter(tombstone -> tombstone.successorId().equals(successorId))
                    .findFirst()
                    .map(tombstone -> new RoomMigration(services, links, room, tombstone));
            if (migration.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            tombstones.stream()
                    .map(UpgradeLinks.Tombstone::successorId)
                    .filter(id -> context.rooms().findRoom(id) == null)
                    .forEach(this::watchRoom);
            watchRoom(successorId);
            Room successor = context.rooms().findRoom(successorId);
            if (successor == null || !links.isPredecessor(room, successor)) {
                links.listHeldPredecessors(room).forEach(predecessor -> watchRoom(predecessor.getId()));
            }
            if (successor == null
                    && (WithdrawalRights.hasUnauthorizedEnd(links, room, _ -> true)
                            || !admitsJoin(room, successorId))) {
                return CompletableFuture.failedFuture(MatrixException.createForbiddenError(
                        "a user without that right has ended an earlier upgrade, or the room's first predecessor has had "
                                + MAX_DAILY_JOINS_PER_FIRST_ROOM + " replacements in a day"));
            }
            if (!context.commitGate().isStorageAvailable() || awaitsRecovery(roomId) || awaitsRecovery(successorId)) {
                return CompletableFuture.failedFuture(new RemoteFailureException(
                        RemoteFailureException.Reason.UNREACHABLE,
                        "the disk is full, or " + roomId + " is being recovered"));
            }
            return runSteps(migration.get());
        }

        private CompletableFuture<Void> runSteps(RoomMigration migration) {
            CompletableFuture<Boolean> snapshot = migration.copySnapshot();
            CompletableFuture<Void> move = snapshot.thenCompose(_ -> migration.moveMembers(failureCount));
            // One member's failed join must not delay a ban.
            return move.exceptionally(_ -> null)
                    .thenRun(() -> migration.moveAddresses(addresses))
                    .thenCompose(_ -> decideAfterBacklog(migration))
                    .thenCompose(isDecided -> move.thenRun(() -> {
                        if (!isDecided || !snapshot.join()) {
                            throw MatrixException.createNotFoundError("a change of " + roomId
                                    + " awaits its repetition, or a copy the verification of a file");
                        }
                    }));
        }

        private CompletableFuture<Boolean> decideAfterBacklog(RoomMigration migration) {
            if (context.gateway().hasPendingEvents(roomId) && backlogWaitMillis < MAX_BACKLOG_WAIT_MILLIS) {
                backlogWaitMillis += MIN_INTERVAL_MILLIS;
                isRunRequested = true;
                return CompletableFuture.completedFuture(true);
            }
            backlogWaitMillis = 0;
            return migration
                    .decideLateChanges(repeater)
                    .thenCompose(isDecided -> migration
                            .repairOldRoom()
                            .thenCompose(_ -> migration.mergeConcurrentUpgrade())
                            .thenApply(_ -> isDecided));
        }

        private void watchRoom(RoomId watchedId) {
            Room room = context.rooms().findRoom(watchedId);
            int frontier = room == null ? StateGraph.EMPTY_FRONTIER : room.getCurrentFrontier();
            watchesByRoom
                    .computeIfAbsent(watchedId, _ -> new Watch(frontier, new HashSet<>()))
                    .jobs
                    .add(this);
        }

        private void finishRun(@Nullable Throwable failure) {
            failureCount = failure == null ? 0 : failureCount + 1;
            if (failure != null) {
                Throwable cause = ClientErrors.mapException(Objects.requireNonNullElse(failure.getCause(), failure));
                if (!(cause instanceof MatrixException)) {
                    LOG.error("cannot migrate {} to {}", roomId, successorId, cause);
                } else if (failureCount == 1) {
                    LOG.info("the migration of {} to {} will be retried: {}", roomId, successorId, cause.getMessage());
                }
                boolean isRefused = cause instanceof MatrixException error
                        && error.getErrorCode().equals("M_FORBIDDEN");
                long delayMillis = (long) Math.min(
                        Math.scalb((double) MIN_INTERVAL_MILLIS, failureCount),
                        isRefused ? (double) MAX_REFUSED_RETRY_MILLIS : (double) MAX_RETRY_MILLIS);
                retryTimer = context.eventLoop().schedule(this::requestRun, delayMillis, TimeUnit.MILLISECONDS);
            }
            var _ = context.eventLoop().schedule(this::endInterval, MIN_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }

        private void endInterval() {
            isBusy = false;
            if (isRunRequested) {
                requestRun();
            }
        }
    }
}
