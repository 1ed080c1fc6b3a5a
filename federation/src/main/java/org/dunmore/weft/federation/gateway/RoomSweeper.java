package org.dunmore.weft.federation.gateway;

import java.util.function.BooleanSupplier;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/** Removes the rows of deleted rooms in the background. */
public final class RoomSweeper {
    /** Lets the requests finish that were reading the room at its deletion. */
    private static final long START_DELAY_MILLIS = 30_000;

    private static final long SLICE_INTERVAL_MILLIS = 10;

    private final NodeContext context;
    private final BooleanSupplier storageAvailable;
    private final Alarm alarm;

    private RoomSweeper(NodeContext context, BooleanSupplier storageAvailable) {
        this.context = context;
        this.storageAvailable = context.scheduler().getDisk().createCleanupCheck(storageAvailable);
        alarm = new Alarm(context.scheduler(), this::runSlice);
    }

    public static void startSweeping(NodeContext context, BooleanSupplier storageAvailable) {
        Alarm alarm = new RoomSweeper(context, storageAvailable).alarm;
        context.rooms().addDeletionListener(_ -> alarm.wakeAfter(START_DELAY_MILLIS));
        if (context.rooms().getDeletedRooms().hasQueuedRows()) {
            alarm.wakeNow();
        }
    }

    private void runSlice() {
        if (!storageAvailable.getAsBoolean()) {
            alarm.wakeAfter(START_DELAY_MILLIS);
        } else if (context.rooms().getDeletedRooms().sweepSlice()) {
            alarm.wakeAfter(SLICE_INTERVAL_MILLIS);
        }
    }
}
