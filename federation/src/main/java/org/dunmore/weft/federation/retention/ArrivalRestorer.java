package org.dunmore.weft.federation.retention;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedArrival;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.erasure.BackgroundJobs;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Returns the {@link SalvagedArrival}s to {@link ArrivalTimes} as their events return, so that a rebuild restarts no lifetime. */
final class ArrivalRestorer {
    private static final long POLL_MILLIS = 500;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final BackgroundJobs jobs;
    private final ArrivalTimes arrivals;
    private final Map<Room, RoomJob> jobsByRoom = new HashMap<>();

    ArrivalRestorer(NodeContext context, RoomGateway gateway, BackgroundJobs jobs, ArrivalTimes arrivals) {
        this.context = context;
        this.gateway = gateway;
        this.jobs = jobs;
        this.arrivals = arrivals;
    }

    /** Does nothing unless the store has salvaged rows. */
    void startRestoring() {
        if (!context.store().listKeys(Table.SALVAGED_EXPIRIES.createKey()).isEmpty()) {
            context.rooms().getRooms().forEach(this::addRoom);
            context.rooms().addAppendListener(this::addRoom);
            context.rooms().addDeletionListener(jobsByRoom::remove);
        }
    }

    private void addRoom(Room room) {
        jobsByRoom.computeIfAbsent(room, RoomJob::new);
    }

    /** Applies one arrival in a slice. The stored list stays whole until the end, because a repetition changes nothing. */
    private final class RoomJob implements BackgroundJobs.Job {
        private final Room room;
        private final ArrayDeque<SalvagedArrival> remaining;
        private final Alarm alarm = new Alarm(context.scheduler(), () -> jobs.addJob(this));

        RoomJob(Room room) {
            this.room = room;
            remaining = new ArrayDeque<>(SalvagedArrival.listArrivals(context.store(), room.getId()));
            if (!remaining.isEmpty()) {
                alarm.wakeNow();
            }
        }

        @Override
        public boolean runSlice() {
            if (room.isDeleted() || remaining.isEmpty()) {
                SalvagedArrival.deleteArrivals(context.store(), room.getId());
                return false;
            }
            SalvagedArrival arrival = remaining.element();
            int[] tipPositions = arrival.tipIds().stream()
                    .mapToInt(room::findPosition)
                    .filter(position -> position >= 0)
                    .toArray();
            if (tipPositions.length < arrival.tipIds().size()
                    && gateway.getRecovery().mayLackEvents(room.getId())) {
                alarm.wakeAfter(POLL_MILLIS);
                return false;
            }
            if (tipPositions.length > 0) {
                arrivals.backdateEvents(room, findPrefixLength(tipPositions), arrival.ageMillis());
            }
            remaining.remove();
            return true;
        }

        /** The prefix ends at the first event that the replaced store may have lacked, so no new message expires early. */
        private int findPrefixLength(int[] tipPositions) {
            EventSet past = EventSet.computeCausalPast(room, tipPositions);
            int length = past.findFirstGapBound();
            while (length < room.getLength() && past.contains(room.getEvent(length))) {
                length++;
            }
            return length;
        }
    }
}
