package org.dunmore.weft.federation.live;

import static java.util.Objects.requireNonNull;

import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.jspecify.annotations.Nullable;

/** Detects that live traffic has filled the link to a room's parent, while the link to another site has no queue. */
final class SaturationDetector {
    /** A ping for this many events adds under 5% to their bytes. */
    private static final int BUSY_EVENT_COUNT = 24;

    private static final long MIN_SATURATED_MILLIS = 4000;

    private final RoomReplica replica;
    private long lastUnsaturatedMillis;
    private int lengthAtLastPing;

    SaturationDetector(RoomReplica replica) {
        this.replica = replica;
    }

    /** Pings both peers if the room is busy, and returns whether it should move to {@code alternative}. */
    boolean shouldLeaveLink(Peer parent, long parentSinceMillis, @Nullable Peer alternative, long now) {
        if (alternative == null || !parent.isShared() || replica.isGapReported()) {
            lastUnsaturatedMillis = now;
            return false;
        }
        boolean busy = replica.getRoom().getLength() - lengthAtLastPing >= BUSY_EVENT_COUNT;
        if (busy) {
            lengthAtLastPing = replica.getRoom().getLength();
            requireNonNull(parent.getConnection()).measureQueueDelay();
        }
        if (!parent.isPathSaturated()) {
            lastUnsaturatedMillis = now;
        } else if (busy) {
            requireNonNull(alternative.getConnection()).measureQueueDelay();
            return now - Math.max(lastUnsaturatedMillis, parentSinceMillis) > MIN_SATURATED_MILLIS
                    && !alternative.isPathSaturated();
        }
        return false;
    }
}
