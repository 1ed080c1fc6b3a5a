package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.LostChanges;
import org.dunmore.weft.server.client.upgrade.CopyMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a local user one server notice for the state changes of that user that a merge has left without effect. */
public final class LostChangeNotifier {
    private static final Logger LOG = LoggerFactory.getLogger(LostChangeNotifier.class);
    private static final long CHECK_DELAY_MILLIS = 500;

    /** How many times a check waits for events that may restore a change, or for lost records of earlier notices. */
    private static final int MAX_POSTPONEMENTS = 120;

    private final ServerContext context;
    private final ChangeNotices notices;
    private final ReplicatedTable reportedEvents;

    /** The rooms with a merge that has yet to be checked. A row commits with its merge. */
    private final JsonTable unreportedMerges;

    private final Map<RoomId, Checkpoint> checkpoints = new HashMap<>();

    private final Set<RoomId> markedRoomIds = new HashSet<>();
    private final Set<RoomId> scheduledRoomIds = new HashSet<>();

    /** A room's frontier and its count of state events at the last check. */
    private record Checkpoint(int frontier, int eventCount) {
        static final Checkpoint EMPTY = new Checkpoint(StateGraph.EMPTY_FRONTIER, 0);

        Checkpoint(Room room) {
            this(room.getCurrentFrontier(), room.getStateGraph().getCommittedEventCount());
        }

        /** Returns whether each later state event follows all others. Such an event cancels nothing. */
        boolean isFollowedSequentially(StateGraph graph) {
            int expectedFrontier = frontier;
            for (int index = eventCount; index < graph.getCommittedEventCount(); index++) {
                StateEvent event = graph.getEvent(index);
                if (event.getFrontierBefore() != expectedFrontier) {
                    return false;
                }
                expectedFrontier = event.getFrontierAfter();
            }
            return true;
        }
    }

    public LostChangeNotifier(ServerContext context, ChangeNotices notices) {
        this.context = context;
        this.notices = notices;

        reportedEvents = new ReplicatedTable(context, Table.REPORTED_CHANGES);
        notices.watchRecords(reportedEvents);
        unreportedMerges = new JsonTable(context.store(), Table.UNREPORTED_MERGES);
    }

    /** Also reports the losses that the previous run has stored but not reported. */
    public void startChecks() {
        context.rooms().addAppendListener(this::handleAppend);
        context.rooms().addDeletionListener(room -> checkpoints.remove(room.getId()));
        List<Room> rooms = context.rooms().getRooms().stream()
                .filter(LevelDocument::storesDeltas)
                .toList();
        rooms.forEach(room -> {
            checkpoints.put(
                    room.getId(),
                    unreportedMerges.contains(room.getId().toString()) ? Checkpoint.EMPTY : new Checkpoint(room));
            scheduledRoomIds.add(room.getId());
            scheduleCheck(room.getId(), 0, true);
        });
    }

    private void handleAppend(Room room) {
        if (room.isDeleted() || !LevelDocument.storesDeltas(room)) {
            return;
        }
        Checkpoint checkpoint = checkpoints.getOrDefault(room.getId(), Checkpoint.EMPTY);
        if (checkpoint.frontier == room.getCurrentFrontier()) {
            return;
        }
        if (!scheduledRoomIds.contains(room.getId()) && checkpoint.isFollowedSequentially(room.getStateGraph())) {
            checkpoints.put(room.getId(), new Checkpoint(room));
            return;
        }
        if (markedRoomIds.add(room.getId())) {
            unreportedMerges.put(JsonFields.createObject(), room.getId().toString());
        }
        if (scheduledRoomIds.add(room.getId())) {
            scheduleCheck(room.getId(), 0, false);
        }
    }

    private void scheduleCheck(RoomId roomId, int postponementCount, boolean isFirstCheck) {
        // The offset spreads the checks of many rooms.
        var _ = context.eventLoop()
                .schedule(
                        () -> checkRoom(roomId, postponementCount, isFirstCheck),
                        CHECK_DELAY_MILLIS + scheduledRoomIds.size(),
                        TimeUnit.MILLISECONDS);
    }

    private void checkRoom(RoomId roomId, int postponementCount, boolean isFirstCheck) {
        Room room = context.rooms().findRoom(roomId);
        if (room == null) {
            scheduledRoomIds.remove(roomId);
        } else if (!context.commitGate().isStorageAvailable()
                || room.awaitsOwnEvents()
                || !context.gateway().getServerLog().areRoomsReady()
                || (postponementCount < MAX_POSTPONEMENTS
                        && (context.gateway().hasPendingEvents(roomId)
                                || context.gateway().getServerLog().mayLackRows()
                                || context.gateway().getRecovery().isRecovering(roomId)))) {
            scheduleCheck(roomId, postponementCount + 1, isFirstCheck);
        } else {
            var _ = CompletableFuture.completedFuture(room)
                    .thenCompose(_ -> reportLosses(room, isFirstCheck))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            LOG.error("cannot report the canceled changes of {}", roomId, failure);
                        }
                        scheduledRoomIds.remove(roomId);
                        markedRoomIds.remove(roomId);
                        if (failure == null && unreportedMerges.contains(roomId.toString())) {
                            unreportedMerges.delete(roomId.toString());
                        }
                        handleAppend(room);
                    });
        }
    }

    private CompletableFuture<Void> reportLosses(Room room, boolean isFirstCheck) {
        Checkpoint older =
                Objects.requireNonNullElse(checkpoints.put(room.getId(), new Checkpoint(room)), Checkpoint.EMPTY);
        LostChanges changes = new LostChanges(room);
        Set<StateEvent> candidates =
                new LinkedHashSet<>(changes.listCandidates(context.serverName(), older.frontier, older.eventCount));
        if (isFirstCheck) {
            candidates.addAll(
                    changes.listCandidates(context.serverName(), StateGraph.EMPTY_FRONTIER, Integer.MAX_VALUE));
        }
        List<ChangeNotices.Item> losses = new ArrayList<>();
        return SlicedLoop.runSteps(context, candidates, event -> {
                    String description = changes.describeLoss(event);
                    if (description != null && isUnreported(room, event)) {
                        losses.add(new ChangeNotices.Item(event, description));
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(_ -> sendNotices(room, losses));
    }

    /** Returns whether {@code event} is a user's own change or its repetition, and no notice has named it. */
    private boolean isUnreported(Room room, StateEvent event) {
        CopyMark mark = CopyMark.findMark(room, event);
        return (mark == null || mark.isRepetition())
                && !notices.isValidRecord(reportedEvents.findLocal(event.getId().toString()));
    }

    private CompletableFuture<Void> sendNotices(Room room, List<ChangeNotices.Item> losses) {
        Map<String, List<ChangeNotices.Item>> lossesByUser = losses.stream()
                .collect(Collectors.groupingBy(
                        loss -> loss.event().getSender(), LinkedHashMap::new, Collectors.toList()));
        return SlicedLoop.runSteps(
                context,
                lossesByUser.entrySet(),
                entry -> notices.sendNotice(
                                entry.getKey(),
                                room,
                                name -> "Changes from other servers have arrived in " + name + ".",
                                entry.getValue())
                        .thenAccept(row -> entry.getValue()
                                .forEach(loss -> reportedEvents.put(
                                        row, loss.event().getId().toString()))));
    }
}
