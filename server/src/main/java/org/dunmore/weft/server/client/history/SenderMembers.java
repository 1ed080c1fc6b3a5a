package org.dunmore.weft.server.client.history;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.common.WorkQueue;
import org.dunmore.weft.server.client.render.RenderedEvent;
import org.jspecify.annotations.Nullable;

/** Finds the member events that give the senders of some events the names that they had then. A look-up may resolve state. */
public final class SenderMembers {
    private final Iterator<RenderedEvent> events;
    private final Map<String, Integer> positionsBySender = new LinkedHashMap<>();

    /** Of several {@code events} of one sender, the first counts. The viewer must be able to see them all. */
    public SenderMembers(List<RenderedEvent> events) {
        this.events = events.iterator();
    }

    /** Works for a few milliseconds, and returns whether {@link #getPositions} is complete. */
    public boolean readSlice(Room room) {
        long startNanos = System.nanoTime();
        while (events.hasNext() && System.nanoTime() - startNanos < WorkQueue.TURN_NANOS) {
            RenderedEvent event = events.next();
            positionsBySender.computeIfAbsent(
                    event.sender(), sender -> findMemberPosition(room, event.position(), sender));
        }
        return !events.hasNext();
    }

    public Map<String, Integer> getPositions() {
        return positionsBySender;
    }

    /** Returns the position of the sender's join before the event. Only a sender's own member event needs none, and stands for itself. */
    private static @Nullable Integer findMemberPosition(Room room, int position, String sender) {
        StoredEvent event = room.getEvent(position);
        if (event.isMerge()) {
            // Of the merges, clients get only declines.
            return position;
        }
        StateEvent member = room.getStateGraph().getStateEvent(event.getFrontierBefore(), EventTypes.MEMBER, sender);
        if (member == null || member.getMembership() != Membership.JOIN) {
            member = room.getStateGraph().getStateEvent(event.getFrontierAfter(), EventTypes.MEMBER, sender);
        }
        return member == null ? null : member.getPosition();
    }
}
