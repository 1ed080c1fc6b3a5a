package org.dunmore.weft.core.view;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** Finds the ban, kick or demotion that an event ignores. */
final class Evasions {
    private Evasions() {}

    /**
     * Returns the state event that took away the sender's right to send {@code event}, if the current state still denies
     * that right and the accepted {@code event} does not have it in its past. Otherwise returns null.
     */
    static @Nullable StateEvent findIgnoredEvent(Room room, StoredEvent event) {
        if (!event.isAccepted() || event.isMerge() || event.getFrontierBefore() == room.getCurrentFrontier()) {
            return null;
        }
        StateEvent cause = findCauseOfDenial(room, event.getBody());
        return cause == null
                        || cause.position() == event.getPosition()
                        || room.getStateGraph().includesEvent(event.getFrontierBefore(), cause)
                ? null
                : cause;
    }

    private static @Nullable StateEvent findCauseOfDenial(Room room, EventBody body) {
        RoomState state = room.getCurrentState();
        StateEvent member = state.get(EventTypes.MEMBER, body.sender());
        StateEvent removal =
                member != null && member.membership() == Membership.BAN ? member : Memberships.findDeparture(member);
        // A user cannot cancel a demotion by leaving.
        if (removal != null && !removal.sender().equals(body.sender())) {
            return removal;
        }
        if (body.type().equals(EventTypes.MEMBER) || hasRequiredLevel(state, body)) {
            return null;
        }
        StateEvent levels = state.get(EventTypes.POWER_LEVELS, "");
        while (levels != null && !hasRequiredLevel(room.getState(levels.getFrontierBefore()), body)) {
            levels = levels.getReplacedEvent();
        }
        return levels;
    }

    private static boolean hasRequiredLevel(RoomState state, EventBody body) {
        PowerLevels levels = state.getPowerLevels();
        return levels.getUserLevel(body.sender()) >= levels.getRequiredLevel(body.type(), body.isState());
    }
}
