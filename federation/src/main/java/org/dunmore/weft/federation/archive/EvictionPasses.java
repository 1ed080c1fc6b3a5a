package org.dunmore.weft.federation.archive;

import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;

/** A <em>pass</em> moves the eviction cursors over all old history, in any number of {@link EvictionRound}s. */
final class EvictionPasses {
    /** How often the events that were kept for lack of a second copy are examined again. */
    private static final long PASS_INTERVAL_MILLIS = 24 * 3_600_000;

    private final NodeContext context;
    private long nextPassMillis = Scheduler.DISTANT_PAST;
    private boolean isConclusive = true;

    EvictionPasses(NodeContext context) {
        this.context = context;
    }

    /** Returns whether it has rewound the cursors of all rooms. */
    boolean startNextPassIfDue() {
        boolean isDue = context.scheduler().getNow() >= nextPassMillis;
        if (isDue) {
            nextPassMillis = context.scheduler().getNow() + PASS_INTERVAL_MILLIS;
            isConclusive = true;
            context.rooms().getRooms().forEach(room -> room.getEvictedHistory().rewindCursor());
        }
        return isDue;
    }

    void recordInconclusiveCheck() {
        isConclusive = false;
    }

    /** Returns false if the current pass has kept events after an {@linkplain SecondCopyCheck#isInconclusive inconclusive} check. */
    boolean isConclusive() {
        return isConclusive;
    }
}
