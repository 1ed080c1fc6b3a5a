package org.dunmore.weft.federation.erasure;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;

/** Repeats the operator's erasures on the events that a restore has brought back, from the backup or from a peer. */
final class OperatorErasures {
    private static final int EVENTS_PER_SLICE = 16;

    private final RoomRegistry rooms;
    private final BackgroundJobs jobs;
    private final BiConsumer<Room, StoredEvent> eraser;
    private final BackgroundJobs.Job job = this::eraseNextEvents;
    private final ArrayDeque<Target> uncheckedTargets = new ArrayDeque<>();

    /** The targets that their room lacked, which are checked again when it grows. */
    private final Map<RoomId, List<Target>> missingTargets = new HashMap<>();

    private record Target(RoomId roomId, EventId eventId) {}

    OperatorErasures(RoomRegistry rooms, BackgroundJobs jobs, BiConsumer<Room, StoredEvent> eraser) {
        this.eraser = eraser;
        this.rooms = rooms;
        this.jobs = jobs;
    }

    void startErasing(ReplicatedStore store) {
        rooms.getErasureCodes().forEachErasure(Table.ERASURE_CODES.createKey(), this::addTarget);
        store.addListener(Table.ERASURE_CODES, key -> rooms.getErasureCodes().forEachErasure(key, this::addTarget));
        rooms.getErasureCodes().setMissingEventListener(this::addTarget);
        rooms.addAppendListener(room -> {
            List<Target> targets = missingTargets.remove(room.getId());
            if (targets != null) {
                uncheckedTargets.addAll(targets);
                jobs.addJob(job);
            }
        });
    }

    private void addTarget(RoomId roomId, EventId eventId) {
        uncheckedTargets.add(new Target(roomId, eventId));
        jobs.addJob(job);
    }

    private boolean eraseNextEvents() {
        for (int count = 0; count < EVENTS_PER_SLICE && !uncheckedTargets.isEmpty(); count++) {
            Target target = uncheckedTargets.remove();
            Room room = rooms.findRoom(target.roomId);
            int position = room == null ? -1 : room.findPosition(target.eventId);
            if (room == null || position < 0) {
                missingTargets
                        .computeIfAbsent(target.roomId, _ -> new ArrayList<>())
                        .add(target);
            } else if (room.getEvent(position).getErasure() == null) {
                eraser.accept(room, room.getEvent(position));
            }
        }
        return !uncheckedTargets.isEmpty();
    }
}
