package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.runtime.Scheduler;

/** How much of a room's log may leave this server: an origin sends an event only when it is durable. */
final class SendLimit {
    private static final long MAX_SYNCED_TIPS_AGE_MILLIS = 1000;

    private final Room room;
    private final Scheduler scheduler;
    private final Runnable syncListener;
    private int observedLength;
    private boolean importing;

    /** The first own event that no sync has been requested for, or -1; then the first of each requested sync. */
    private int unsyncedPosition = -1;

    private final ArrayDeque<Integer> syncingPositions = new ArrayDeque<>(0);

    /** The room's tips when the last completed sync was requested, and when it completed. */
    private List<EventId> syncedTips = List.of();

    private long syncedMillis = Scheduler.DISTANT_PAST;

    /** {@code syncListener} is called whenever a sync has raised the limit. */
    SendLimit(Room room, Scheduler scheduler, int durableLength, Runnable syncListener) {
        this.room = room;
        this.scheduler = scheduler;
        this.syncListener = syncListener;
        observedLength = durableLength;
    }

    int getSendableLength() {
        int length = syncingPositions.isEmpty() ? room.getLength() : syncingPositions.element();
        return unsyncedPosition < 0 ? length : Math.min(length, unsyncedPosition);
    }

    /** Returns whether every event of the log may be sent. */
    boolean isLogSendable() {
        return getSendableLength() == room.getLength();
    }

    /**
     * Returns the newest tips whose past may be sent. While own events await the disk, those are the tips of a recent sync,
     * or none.
     */
    List<EventId> listSendableTips() {
        if (isLogSendable()) {
            return listTips();
        }
        return scheduler.getNow() - syncedMillis <= MAX_SYNCED_TIPS_AGE_MILLIS ? syncedTips : List.of();
    }

    private List<EventId> listTips() {
        return room.getChains().getTips().stream().map(Branch::getHeadId).toList();
    }

    void handleAppended() {
        if (!importing && unsyncedPosition < 0) {
            unsyncedPosition = observedLength;
        }
        observedLength = room.getLength();
    }

    /** Appends events of other servers, which need not wait for the disk. */
    LogRange commitImport(PackImport packImport) {
        importing = true;
        try {
            return packImport.commitEvents();
        } finally {
            importing = false;
        }
    }

    /** Makes the events from {@code startPosition} wait with the own event that follows them, if there is one. */
    void extendUnsyncedRange(int startPosition) {
        unsyncedPosition = Math.min(unsyncedPosition, startPosition);
    }

    void requestSync() {
        if (unsyncedPosition >= 0) {
            syncingPositions.add(unsyncedPosition);
            unsyncedPosition = -1;
            List<EventId> tips = listTips();
            scheduler.runAfterSync(() -> {
                syncedTips = tips;
                syncedMillis = scheduler.getNow();
                syncingPositions.remove();
                syncListener.run();
            });
        }
    }
}
