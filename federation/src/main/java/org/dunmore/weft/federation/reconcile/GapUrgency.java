package org.dunmore.weft.federation.reconcile;

import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.LinkMessage.Urgency;

/** How much users wait for the gap that one outbound stream is sending. It compares no clocks. */
final class GapUrgency {
    private final Room room;
    private final boolean isJoin;

    /** The log's length at the last update, or else at the subscription. */
    private int knownLength;

    private boolean active;
    private boolean urgent;

    /** {@code isJoin} marks the history for a joining user, whose urgent messages are not news. */
    GapUrgency(Room room, boolean isJoin) {
        this.room = room;
        this.isJoin = isJoin;
        knownLength = room.getLength();
    }

    /**
     * Returns the urgency of the gap.
     *
     * @param held the events that the peer holds, or that have been selected for it
     * @param hasUnsentSelection whether some of those are still to be sent
     * @param isRelayingGap whether the room's new events are another source's gap
     */
    Urgency updateUrgency(EventSet held, boolean hasUnsentSelection, boolean isRelayingGap) {
        int length = room.getLength();
        active |= length > knownLength && !isRelayingGap && !held.contains(room.getEvent(length - 1));
        knownLength = length;
        int urgentPosition = isJoin ? -1 : room.getUrgentPosition();
        urgent = (urgent && hasUnsentSelection)
                || (urgentPosition >= 0 && !held.contains(room.getEvent(urgentPosition)));
        return urgent ? Urgency.URGENT : active ? Urgency.ACTIVE : Urgency.QUIET;
    }

    /** Records that the stream has sent all that it holds. */
    void endGap() {
        knownLength = room.getLength();
        active = false;
        urgent = false;
    }
}
