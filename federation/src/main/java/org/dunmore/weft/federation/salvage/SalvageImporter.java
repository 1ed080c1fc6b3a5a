package org.dunmore.weft.federation.salvage;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Returns the {@link SalvagedEvents} to their rooms. Those behind a gap wait until a member has filled it, and are
 * {@linkplain EventReissuer sent again} if every member has been compared in vain. An evicted event is
 * fetched from an archive, and is no gap until every archive has lost it.
 */
public final class SalvageImporter {
    private static final int SLICES_PER_TASK = 4;
    private static final long POLL_MILLIS = 1000;

    /** After a pass, a room waits this multiple of the pass's duration for the next. */
    private static final int PAUSE_FACTOR = 3;

    private static final long MAX_PAUSE_MILLIS = 10_000;

    /** Each holds the evicted contents of one pack in the heap. */
    private static final int MAX_RUNNING_PASSES = 4;

    /** The copies of the rooms that have no other server. */
    public interface Archive {
        Collection<String> listReplicaNames();

        /** Returns whether the replicas that have answered have nothing more to return. */
        boolean hasReturnedRooms();
    }

    /** A pass that began at {@code startMillis} and {@code roomLength}. */
    private record RunningPass(SalvagePass pass, int roomLength, long startMillis) {}

    /** The last pass of a room, which began at {@code roomLength}. */
    private record Progress(SalvagePass pass, int roomLength, long nextPassMillis) {}

    /** {@code restrictions} were last applied at {@code frontier}. */
    private record SettledRoom(AbandonedRestrictions restrictions, int frontier) {}

    private final NodeContext context;
    private final Replicator replicator;
    private final RoomRecovery recovery;
    private final BooleanSupplier storageAvailable;

    private final Archive archive;
    private final Alarm alarm;
    private final SequencedSet<RoomId> unvisitedRoomIds;
    private final Map<RoomId, Progress> waitingRooms = new LinkedHashMap<>();

    /** The rooms that have abandoned events, and none that waits. */
    private final Map<RoomId, SettledRoom> settledRooms = new HashMap<>();

    /** A further pass starts only while all of these wait for an archive. */
    private final Map<RoomId, RunningPass> runningPasses = new LinkedHashMap<>();

    private SalvageImporter(
            NodeContext context,
            Replicator replicator,
            RoomRecovery recovery,
            BooleanSupplier storageAvailable,
            Archive archive) {
        this.context = context;
        this.replicator = replicator;
        this.recovery = recovery;
        this.storageAvailable = storageAvailable;
        this.archive = archive;
        unvisitedRoomIds = new LinkedHashSet<>(SalvagedEvents.listRoomIds(context.store()));
        alarm = new Alarm(context.scheduler(), this::runSlices);
    }

    /** Does nothing unless the store has salvaged events. */
    public static void startImport(
            NodeContext context,
            Replicator replicator,
            RoomRecovery recovery,
            BooleanSupplier storageAvailable,
            Archive archive) {
        SalvagedEvents.returnMisplacedEvents(context.store());
        SalvageImporter importer = new SalvageImporter(context, replicator, recovery, storageAvailable, archive);
        if (!importer.unvisitedRoomIds.isEmpty()) {
            recovery.setSalvageImporter(importer);
            importer.unvisitedRoomIds.forEach(
                    roomId -> context.rooms().setRestrictions(roomId, PendingRestrictions.UNREAD));
            context.rooms().addAppendListener(importer::handleAppend);
            context.rooms().addTypeListener(EventTypes.REDACTION, (room, _) -> importer.updateRestrictions(room));
            context.rooms().addDeletionListener(importer::deleteAbandonedEvents);
            importer.alarm.wakeNow();
        }
    }

    private void handleAppend(Room room) {
        SettledRoom settled = settledRooms.get(room.getId());
        if (settled != null && settled.frontier != room.getCurrentFrontier()) {
            updateRestrictions(room);
        }
    }

    private void updateRestrictions(Room room) {
        SettledRoom settled = settledRooms.get(room.getId());
        if (settled != null) {
            settledRooms.put(room.getId(), new SettledRoom(settled.restrictions, room.getCurrentFrontier()));
            context.scheduler().scheduleAction(0, () -> {
                if (!room.isDeleted()) {
                    PendingRestrictions restrictions = new PendingRestrictions(context.getServerName());
                    settled.restrictions.applyTo(restrictions, room);
                    setRestrictions(room.getId(), restrictions);
                }
            });
        }
    }

    private void deleteAbandonedEvents(Room room) {
        if (settledRooms.remove(room.getId()) != null) {
            SalvagedEvents.deleteEvents(context.store(), room.getId());
            context.rooms().setRestrictions(room.getId(), PendingRestrictions.NONE);
        }
    }

    private void setRestrictions(RoomId roomId, PendingRestrictions restrictions) {
        context.rooms().setRestrictions(roomId, restrictions.hasEvents() ? restrictions : PendingRestrictions.NONE);
    }

    /** Returns whether an answer about the room, or about all rooms if it is null, could contradict an event on this disk. */
    public boolean blocksAnswers(@Nullable RoomId roomId) {
        if (roomId == null) {
            return !unvisitedRoomIds.isEmpty();
        }
        Progress progress = waitingRooms.get(roomId);
        return unvisitedRoomIds.contains(roomId)
                || (progress != null && progress.pass.lackedRoom && getRoomLength(roomId) > 0);
    }

    /** Returns whether events have yet to enter the room, or any room if it is null. One without its create event has none. */
    public boolean hasPendingEvents(@Nullable RoomId roomId) {
        return roomId == null
                ? !unvisitedRoomIds.isEmpty() || waitingRooms.keySet().stream().anyMatch(this::hasPendingEvents)
                : unvisitedRoomIds.contains(roomId) || (waitingRooms.containsKey(roomId) && getRoomLength(roomId) > 0);
    }

    private void runSlices() {
        for (int count = 0; count < SLICES_PER_TASK && storageAvailable.getAsBoolean(); count++) {
            RunningPass running = runningPasses.values().stream()
                    .filter(candidate -> !candidate.pass.stubs.isFetching())
                    .findFirst()
                    .orElse(null);
            if (running == null && runningPasses.size() < MAX_RUNNING_PASSES) {
                running = startPass();
            }
            if (running == null) {
                break;
            }
            runningPasses.put(running.pass.roomId, running);
            alarm.wakeAfter(1);
            if (!running.pass.runSlice()) {
                finishPass(running);
            }
        }
        if (!unvisitedRoomIds.isEmpty() || !waitingRooms.isEmpty()) {
            alarm.wakeAfter(POLL_MILLIS);
        }
    }

    private @Nullable RunningPass startPass() {
        if (!unvisitedRoomIds.isEmpty()) {
            return createPass(unvisitedRoomIds.getFirst(), null);
        }
        for (Progress progress : waitingRooms.values()) {
            Room room = context.rooms().findRoom(progress.pass.roomId);
            if (runningPasses.containsKey(progress.pass.roomId)
                    || context.scheduler().getNow() < progress.nextPassMillis) {
                continue;
            }
            if (progress.pass.awaitsArchive) {
                return createPass(progress.pass.roomId, null);
            }
            if (room == null) {
                continue;
            }
            if (room.getLength() > progress.roomLength) {
                return createPass(room.getId(), null);
            }
            if (isGapFinal(room, progress.pass)) {
                return createPass(
                        room.getId(),
                        new EventReissuer(
                                context,
                                room,
                                progress.pass.restrictingEvents,
                                progress.pass.listJoinedSenders(),
                                progress.pass.lastExpiredId));
            }
        }
        return null;
    }

    private boolean isGapFinal(Room room, SalvagePass pass) {
        Set<String> holderNames = new HashSet<>(pass.namedServers);
        if (room.getServers().getJoinedServers().size() <= 1 || recovery.hasOldDisk()) {
            // An old disk may also lack the rows that say which events were sent again.
            holderNames.addAll(archive.listReplicaNames());
        }
        return archive.hasReturnedRooms() && recovery.hasComparedHolders(room, holderNames);
    }

    private RunningPass createPass(RoomId roomId, @Nullable EventReissuer reissuer) {
        // The first pass of a room blocks answers, so it must not wait for an archive.
        StubResolver stubs = new StubResolver(
                unvisitedRoomIds.contains(roomId)
                        ? _ -> CompletableFuture.completedFuture(Optional.empty())
                        : context.rooms().getFetchedChunks().getArchiveReader(),
                alarm::wakeNow);
        return new RunningPass(
                new SalvagePass(context, replicator, roomId, reissuer, stubs),
                getRoomLength(roomId),
                context.scheduler().getNow());
    }

    private void finishPass(RunningPass running) {
        SalvagePass pass = running.pass;
        runningPasses.remove(pass.roomId);
        boolean isFirstPass = unvisitedRoomIds.remove(pass.roomId);
        waitingRooms.remove(pass.roomId);
        applyRestrictions(pass);
        if (pass.remainingCount > 0) {
            long now = context.scheduler().getNow();
            waitingRooms.put(
                    pass.roomId,
                    new Progress(
                            pass,
                            running.roomLength,
                            now
                                    + Math.clamp(
                                            PAUSE_FACTOR * (now - running.startMillis),
                                            pass.awaitsArchive && !isFirstPass ? POLL_MILLIS : 0,
                                            MAX_PAUSE_MILLIS)));
        }
        context.rooms().getFetchedChunks().setImportPending(pass.roomId, pass.awaitsArchive);
    }

    private void applyRestrictions(SalvagePass pass) {
        Room room = context.rooms().findRoom(pass.roomId);
        if (room != null && pass.hasAbandonedEvents) {
            pass.abandonedRestrictions.applyTo(pass.restrictions, room);
            if (pass.remainingCount == 0) {
                settledRooms.put(pass.roomId, new SettledRoom(pass.abandonedRestrictions, room.getCurrentFrontier()));
            }
        }
        if (pass.lackedRoom) {
            context.rooms().setRestrictions(pass.roomId, PendingRestrictions.UNREAD);
        } else {
            setRestrictions(pass.roomId, pass.restrictions);
        }
        if (getRoomLength(pass.roomId) > 0) {
            replicator.openReplica(pass.roomId).wakeOutboundStreams();
        } else if (pass.lackedRoom) {
            new DamageReport(
                            context.scheduler().getWallMillis(),
                            DamageReport.Outcome.DAMAGED,
                            pass.roomId.toString(),
                            "is not served until a member or a backup returns its create event. Read its "
                                    + pass.remainingCount + " intact events with GET /_weft/admin/v1/rooms/"
                                    + pass.roomId + "/salvaged")
                    .writeTo(context.store());
        }
    }

    private int getRoomLength(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return room == null ? 0 : room.getLength();
    }
}
