package org.dunmore.weft.core.view;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;

/** Finds the power levels event that last took a right from a user, and caches each search. */
final class Demotions {
    private static final int MAX_CACHED_SEARCHES = 256;

    private final Room room;
    private final Map<Right, Search> searches = new HashMap<>();
    private long visitedEventCount;

    /** Something that a user may do under some power levels. Equal rights share their searches. */
    sealed interface Right {
        boolean isGrantedBy(RoomState state);
    }

    record SendRight(String userId, String type, boolean isState) implements Right {
        @Override
        public boolean isGrantedBy(RoomState state) {
            PowerLevels levels = state.getPowerLevels();
            return levels.getUserLevel(userId) >= levels.getRequiredLevel(type, isState);
        }
    }

    /** The result of a search that started at the event {@code levels}. */
    private record Search(StateEvent levels, @Nullable StateEvent demotion) {}

    Demotions(Room room) {
        this.room = room;
    }

    /** Returns how many power levels events all searches have visited. */
    long getVisitedEventCount() {
        return visitedEventCount;
    }

    /** Follows replaced power levels events, from the current one, to the first before which {@code right} was granted. */
    @Nullable
    StateEvent findDemotion(Right right) {
        StateEvent current = room.getCurrentState().get(EventTypes.POWER_LEVELS, "");
        if (current == null) {
            return null;
        }
        Search cached = searches.get(right);
        StateEvent levels = current;
        for (; levels != null; levels = levels.getReplacedEvent()) {
            visitedEventCount++;
            if (cached != null && cached.levels.equals(levels)) {
                levels = cached.demotion;
                break;
            }
            if (right.isGrantedBy(room.getState(levels.getFrontierBefore()))) {
                break;
            }
        }
        if (searches.size() == MAX_CACHED_SEARCHES) {
            searches.clear();
        }
        searches.put(right, new Search(current, levels));
        return levels;
    }
}
