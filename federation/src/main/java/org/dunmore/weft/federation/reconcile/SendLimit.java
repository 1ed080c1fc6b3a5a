package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import org.dunmore.weft.core.graph.LogRange;
import org.dunmore.weft.core.graph.PackImport;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.runtime.Scheduler;

/** How much of a room's log may leave this server: an origin sends an event only when it is durable. */
final class SendLimit {
    private final Room room;
    private final Scheduler scheduler;
    private final Runnable syncListener;
    private int observedLength;
    private boolean importing;

    /** The first own event that no sync has been requested for, or -1; then the first of each requested sync. */
    private int unsyncedPosition = -1;

    private final ArrayDeque<Integer> syncingPositions = new ArrayDeque<>();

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
            scheduler.runAfterSync(() -> {
                syncingPositions.remove();
                syncListener.run();
            });
        }
    }
}
