package org.dunmore.weft.core.view;

import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** The memberships from before a reactivation by data format 6, which could give an account to another person. */
@FunctionalInterface
public interface EndedMemberships {
    /** Returns the invites, and the last join in each room, that {@code userId} had before a reactivation. */
    Set<EventId> getEventIds(String userId);

    /** Returns the position of the newest ended event in the lineage of {@code member}, or -1. */
    default int findLastPosition(@Nullable StateEvent member) {
        Set<EventId> eventIds = member == null ? Set.of() : getEventIds(member.getStateKey());
        for (StateEvent event = member; event != null && !eventIds.isEmpty(); event = event.getReplacedEvent()) {
            if (eventIds.contains(event.getId())) {
                return event.getPosition();
            }
        }
        return -1;
    }
}
