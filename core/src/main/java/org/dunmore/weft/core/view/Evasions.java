package org.dunmore.weft.core.view;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** Finds the ban, kick or demotion that an event ignores. */
final class Evasions {
    private final Room room;
    private final Demotions demotions;

    Evasions(Room room) {
        this.room = room;
        demotions = new Demotions(room);
    }

    /**
     * Returns the state event that took away the sender's right to send {@code event}, if the current state still denies
     * that right and the accepted {@code event} ignores it. Otherwise returns null.
     */
    @Nullable
    StateEvent findIgnoredEvent(StoredEvent event) {
        if (!event.isAccepted() || event.isMerge() || event.getFrontierBefore() == room.getCurrentFrontier()) {
            return null;
        }
        StateEvent cause = findCauseOfDenial(event.getSender(), event.getType(), event.isState());
        return cause == null
                        || cause.getPosition() == event.getPosition()
                        || !room.getStateGraph().ignoresEvent(event.getFrontierBefore(), cause)
                ? null
                : cause;
    }

    private @Nullable StateEvent findCauseOfDenial(String sender, String type, boolean isState) {
        RoomState state = room.getCurrentState();
        StateEvent member = state.get(EventTypes.MEMBER, sender);
        StateEvent removal =
                member != null && member.getMembership() == Membership.BAN ? member : Memberships.findDeparture(member);
        // A user cannot cancel a demotion by leaving.
        if (removal != null && !removal.getSender().equals(sender)) {
            return removal;
        }
        Demotions.Right right = new Demotions.SendRight(sender, type, isState);
        return type.equals(EventTypes.MEMBER) || right.isGrantedBy(state) ? null : demotions.findDemotion(right);
    }
}
