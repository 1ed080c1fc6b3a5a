package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomTombstone;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.gateway.OwnEventDelivery;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Replaces each room that nobody needs from this server with a {@link RoomTombstone}: after a quarantine, or at once if space is short. */
public final class ForgottenRoomDeleter {
    private static final long MIN_CHECK_INTERVAL_MILLIS = 1000;
    private static final long MAX_CHECK_INTERVAL_MILLIS = 600_000;
    private static final long SHORT_SPACE_INTERVAL_MILLIS = 3000;
    private static final long SKIP_TIMEOUT_MILLIS = 120_000;

    /** After this running time, the own events that a new copy lacks count as lost, and the server may fork its chain. */
    private static final long RETURN_TIMEOUT_MILLIS = Eraser.DEFAULT_QUARANTINE.toMillis();

    /** Keeps a tombstone below the size limit of a row of the server log. */
    private static final int MAX_LIST_LENGTH = 400;

    // The second key part of Table.ROOM_DELETION_TIMERS.
    private static final int UNUSED_TIMER = 0;
    private static final int RETURN_TIMER = 1;

    /**
     * What other parts of the server know of a room's use.
     *
     * @param isUnused tests a room without a joined local user
     * @param startUploadScan starts a scan that reports each room which cites an upload, and returns the function that runs a slice and is false at the end
     */
    public record Usage(Predicate<Room> isUnused, Function<Consumer<Room>, BooleanSupplier> startUploadScan) {
        public Usage addCondition(Predicate<Room> condition) {
            return new Usage(isUnused.and(condition), startUploadScan);
        }
    }

    private final NodeContext context;
    private final RoomGateway gateway;
    private final BackgroundJobs jobs;
    private final StoredTimers timers;
    private final TopLevelServers topLevelServers;
    private final long quarantineMillis;
    private final Usage usage;
    private final Alarm alarm;
    private boolean isPassQueued;

    /** Until this monotonic time, each of these rooms needs no quarantine, and passes are frequent. */
    private final Map<RoomId, Long> skipDeadlinesByRoom = new HashMap<>();

    ForgottenRoomDeleter(
            NodeContext context,
            RoomGateway gateway,
            BackgroundJobs jobs,
            StoredTimers timers,
            TopLevelServers topLevelServers,
            long quarantineMillis,
            Usage usage) {
        this.context = context;
        this.gateway = gateway;
        this.jobs = jobs;
        this.timers = timers;
        this.topLevelServers = topLevelServers;
        this.quarantineMillis = quarantineMillis;
        this.usage = usage;
        alarm = new Alarm(context.scheduler(), () -> {
            isPassQueued = true;
            jobs.addJob(new Pass());
        });
    }

    void startDeleting() {
        context.store()
                .addListener(
                        Table.ROOM_TOMBSTONES,
                        key -> context.rooms().reloadTombstone(RoomId.read(new ByteReader(key, 1, key.length))));
        context.scheduler().getDisk().setShortageListener(() -> {
            if (!isPassQueued) {
                schedulePass();
            }
        });
        schedulePass();
    }

    /** Deletes the room as soon as all other conditions hold, if they do within {@link #SKIP_TIMEOUT_MILLIS}. */
    public void skipQuarantine(RoomId roomId) {
        skipDeadlinesByRoom.put(roomId, context.scheduler().getNow() + SKIP_TIMEOUT_MILLIS);
        if (!isPassQueued) {
            schedulePass();
        }
    }

    /** Completes with whether an upload of this server keeps {@code room}. */
    public CompletableFuture<Boolean> citesUploads(Room room) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        BooleanSupplier scan = usage.startUploadScan.apply(citingRoom -> {
            if (citingRoom.equals(room)) {
                result.complete(true);
            }
        });
        jobs.addJob(() -> {
            if (!scan.getAsBoolean()) {
                result.complete(false);
            }
            return !result.isDone();
        });
        return result;
    }

    private boolean isShortOfSpace() {
        return context.scheduler().getDisk().isShortOfSpace();
    }

    private void schedulePass() {
        isPassQueued = false;
        skipDeadlinesByRoom
                .values()
                .removeIf(deadline -> deadline < context.scheduler().getNow());
        alarm.wakeAfter(Math.clamp(
                skipDeadlinesByRoom.isEmpty() ? quarantineMillis / 10 : 0,
                MIN_CHECK_INTERVAL_MILLIS,
                isShortOfSpace() ? SHORT_SPACE_INTERVAL_MILLIS : MAX_CHECK_INTERVAL_MILLIS));
    }

    /** Removes the tombstone of a room whose new copy has all own events, or has waited for them until the timeout. */
    private void expireTombstone(Room room) {
        byte[] timerKey = Table.ROOM_DELETION_TIMERS.createKey(room.getNumber(), RETURN_TIMER);
        if (room.hasTombstone()
                && (!room.awaitsOwnEvents() || timers.measureElapsedMillis(timerKey) >= RETURN_TIMEOUT_MILLIS)) {
            context.store().delete(timerKey);
            context.rooms().deleteTombstone(room.getId());
        }
    }

    /** Starts or stops the timer of {@code room}, and returns whether it has expired. */
    private boolean updateTimer(Room room) {
        byte[] timerKey = createTimerKey(room);
        if (!isUnused(room)) {
            timers.stopTimer(timerKey);
            return false;
        }
        return timers.measureElapsedMillis(timerKey) >= quarantineMillis
                || skipDeadlinesByRoom.containsKey(room.getId())
                || isShortOfSpace();
    }

    /** The key includes the length, so any new event restarts the timer, also a join and a leave between two passes. */
    private static byte[] createTimerKey(Room room) {
        return Table.ROOM_DELETION_TIMERS.createKey(room.getNumber(), UNUSED_TIMER, room.getLength());
    }

    private boolean isUnused(Room room) {
        return !room.getServers().getAdmittingServers().contains(context.getServerName())
                && usage.isUnused.test(room)
                && room.getCurrentState().selectEvents(StateCategory.INVITE).stream()
                        .noneMatch(invite -> Identifiers.isUserOfServer(invite.getSender(), context.getServerName())
                                && !Declines.isDeclined(context.store(), invite));
    }

    /** Unlike a use of the room, these conditions do not restart its timer. A lost row may show that the room is in use. */
    private boolean mayReceiveEvents(Room room) {
        // Pending events cannot arrive while space is short.
        return (gateway.hasPendingEvents(room.getId()) && !isShortOfSpace())
                || gateway.getServerLog().mayRowsReturn()
                || !gateway.getRecovery().isReady(room.getId())
                || gateway.getRecovery().mayLackEvents(room.getId());
    }

    /** The erasure request of an earlier release has only the event's ID, which a tombstone cannot assign to the room. */
    private boolean canTombstoneConfirmErasures(Room room) {
        return topLevelServers.getServerNames(room).isEmpty()
                || gateway.getPeerStatuses().stream()
                        .anyMatch(peer -> peer.releaseKnown()
                                && !peer.missingRoomVersions().contains(RoomVersion.WEFT_2)
                                && topLevelServers.includesServer(room, peer.name()));
    }

    private void deleteRoom(Room room) {
        new RoomTombstone(
                        Stream.concat(
                                        IntStream.of(room.getServers().findRemovalPosition(context.getServerName()))
                                                .filter(position -> position >= 0)
                                                .mapToObj(position ->
                                                        room.getEvent(position).getId()),
                                        OwnEventDelivery.findHeadIds(room, context.getServerName()).stream())
                                .distinct()
                                .limit(MAX_LIST_LENGTH)
                                .toList(),
                        topLevelServers.getServerNames(room).stream()
                                .sorted()
                                .limit(MAX_LIST_LENGTH)
                                .toList())
                .writeTo(context.store(), room.getId());
        skipDeadlinesByRoom.remove(room.getId());
        context.rooms().deleteRoom(room);
        context.scheduler().runAfterSync(() -> {});
    }

    /** Examines one room in a slice, then scans the citations, and then deletes one room in a slice. */
    private final class Pass implements BackgroundJobs.Job {
        private final List<Room> rooms = context.rooms().getRooms();

        /** The rooms whose timer has expired, with their lengths before the scan. */
        private final LinkedHashMap<Room, Integer> lengthsByRoom = new LinkedHashMap<>();

        private final BooleanSupplier uploadScan = usage.startUploadScan.apply(this::keepRoom);
        private int nextIndex;
        private boolean isScanning = true;

        @Override
        public boolean runSlice() {
            if (nextIndex < rooms.size()) {
                examineRoom(rooms.get(nextIndex++));
            } else if (lengthsByRoom.isEmpty()) {
                schedulePass();
                return false;
            } else if (isScanning) {
                isScanning = uploadScan.getAsBoolean();
            } else {
                Map.Entry<Room, Integer> entry = lengthsByRoom.pollFirstEntry();
                if (isDue(entry.getKey()) && entry.getKey().getLength() == entry.getValue()) {
                    deleteRoom(entry.getKey());
                }
            }
            return true;
        }

        private void examineRoom(Room room) {
            if (!room.isDeleted()) {
                expireTombstone(room);
            }
            if (isDue(room)) {
                lengthsByRoom.put(room, room.getLength());
            }
        }

        private void keepRoom(Room room) {
            if (lengthsByRoom.remove(room) != null) {
                timers.stopTimer(createTimerKey(room));
            }
        }

        private boolean isDue(Room room) {
            return !room.isDeleted()
                    && !mayReceiveEvents(room)
                    && updateTimer(room)
                    && canTombstoneConfirmErasures(room);
        }
    }
}
