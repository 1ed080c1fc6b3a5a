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
import java.util.function.Function;
import java.util.stream.Collectors;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.LostChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends a local user one server notice for the state changes of that user that a merge has left without effect. */
public final class LostChangeNotifier {
    private static final Logger LOG = LoggerFactory.getLogger(LostChangeNotifier.class);
    private static final long CHECK_DELAY_MILLIS = 500;

    /** How many times a check waits for events that may restore a change, or for lost records of earlier notices. */
    private static final int MAX_POSTPONEMENTS = 120;

    private static final int MAX_LISTED_CHANGES = 20;
    private static final int MAX_NAME_LENGTH = 100;

    private final ServerContext context;
    private final ServerNotices notices;
    private final Function<Room, RoomView> views;
    private final ReplicatedTable reportedEvents;

    /** The rooms with a merge that has yet to be checked. A row commits with its merge. */
    private final JsonTable unreportedMerges;

    private final Map<RoomId, Checkpoint> checkpoints = new HashMap<>();
    private final Set<EventId> reportingEventIds = new HashSet<>();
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

    record Loss(StateEvent event, String description) {}

    public LostChangeNotifier(ServerContext context, ServerNotices notices, Function<Room, RoomView> views) {
        this.context = context;
        this.notices = notices;
        this.views = views;
        reportedEvents = new ReplicatedTable(context, Table.REPORTED_CHANGES);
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
        List<Loss> losses = new ArrayList<>();
        return SlicedLoop.runSteps(context, candidates, event -> {
                    String description = changes.describeLoss(event);
                    if (description != null && isUnreported(room, event)) {
                        losses.add(new Loss(event, description));
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(_ -> sendNotices(room, losses));
    }

    /** Returns whether {@code event} is a user's own change, and no notice has named it. */
    boolean isUnreported(Room room, StateEvent event) {
        return CopyMark.findMark(room, event) == null
                && !reportedEvents.containsLocal(event.getId().toString());
    }

    /** Sends each sender one notice for the {@code losses} in {@code room} that no other call reports. */
    CompletableFuture<Void> sendNotices(Room room, List<Loss> losses) {
        List<Loss> newLosses = losses.stream()
                .filter(loss -> isUnreported(room, loss.event) && !reportingEventIds.contains(loss.event.getId()))
                .toList();
        newLosses.forEach(loss -> reportingEventIds.add(loss.event.getId()));
        Map<String, List<Loss>> lossesByUser = newLosses.stream()
                .collect(
                        Collectors.groupingBy(loss -> loss.event.getSender(), LinkedHashMap::new, Collectors.toList()));
        return SlicedLoop.runSteps(
                        context,
                        lossesByUser.entrySet(),
                        entry -> notices.sendNotice(entry.getKey(), createNotice(room, entry.getValue()))
                                .thenRun(() -> entry.getValue()
                                        .forEach(loss -> reportedEvents.put(
                                                JsonFields.createObject(),
                                                loss.event.getId().toString()))))
                .whenComplete((_, _) -> newLosses.forEach(loss -> reportingEventIds.remove(loss.event.getId())));
    }

    /** The message type is not {@code m.notice}, for which clients give no alert. */
    private ObjectNode createNotice(Room room, List<Loss> losses) {
        StringBuilder text = new StringBuilder(
                "Changes from other servers have arrived in " + findRoomName(room, losses.getFirst().event) + ".");
        ObjectNode content = JsonFields.createObject().put("msgtype", "m.text");
        ArrayNode eventIds = content.putObject("org.dunmore.weft.canceled_changes")
                .put("room_id", room.getId().toString())
                .putArray("event_ids");
        losses.stream().limit(MAX_LISTED_CHANGES).forEach(loss -> {
            text.append('\n').append(loss.description);
            eventIds.add(loss.event.getId().toString());
        });
        if (losses.size() > MAX_LISTED_CHANGES) {
            text.append("\nFurther changes of yours without effect: ")
                    .append(losses.size() - MAX_LISTED_CHANGES)
                    .append('.');
        }
        return content.put("body", text.toString());
    }

    /** Reads the state before {@code event}, because its sender may have no right to the current one. */
    private String findRoomName(Room room, StateEvent event) {
        StateEvent nameEvent = room.getState(event.getFrontierBefore()).get("m.room.name", "");
        String name = nameEvent == null
                ? ""
                : new UpgradeLinks(context, views)
                        .readContent(room, nameEvent)
                        .path("name")
                        .stringValue("");
        return name.isBlank() || name.length() > MAX_NAME_LENGTH
                ? room.getId().toString()
                : '"' + name.replaceAll("\\s", " ") + '"';
    }
}
