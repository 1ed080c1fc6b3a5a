package org.dunmore.weft.server.moderation;

import java.util.BitSet;
import java.util.function.Predicate;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/**
 * Selects the accepted events of a stolen key that are dated after the theft, or have such an event of any server in their past.
 * So a clock that was set back evades nothing, and a backlog from before the theft is spared whenever it arrives.
 */
public final class StolenEvents {
    private final Room room;
    private final Predicate<ServerCertificate> isStolenKey;
    private final long theftMillis;
    private final long nowMillis;

    /** The events that provably follow the theft. A date in the future is a wrong clock, and proves nothing of descendants. */
    private final BitSet laterPositions = new BitSet();

    private final BitSet stolenPositions = new BitSet();

    public StolenEvents(Room room, Predicate<ServerCertificate> isStolenKey, long theftMillis, long nowMillis) {
        this.room = room;
        this.isStolenKey = isStolenKey;
        this.theftMillis = theftMillis;
        this.nowMillis = nowMillis;
    }

    /** Returns whether the event at {@code position} is the thief's. Call it for all positions in ascending order. */
    public boolean scanEvent(int position) {
        StoredEvent event = room.getEvent(position);
        boolean isDatedLater = event.getTimestamp() >= theftMillis;
        boolean isLater = isDatedLater && event.getTimestamp() <= nowMillis;
        for (int parentPosition : event.getParentPositions()) {
            isLater |= laterPositions.get(parentPosition);
        }
        laterPositions.set(position, isLater);
        stolenPositions.set(
                position,
                (isLater || isDatedLater)
                        && event.isAccepted()
                        && !event.isMerge()
                        && isStolenKey.test(room.getOrigin(event).getCertificate()));
        return stolenPositions.get(position);
    }

    /** Returns the result of {@link #scanEvent} for {@code position}. */
    public boolean containsPosition(int position) {
        return stolenPositions.get(position);
    }
}
