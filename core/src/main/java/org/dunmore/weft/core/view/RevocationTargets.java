package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** A superset of the users whom some removals and power levels events revoke. It reads each of those events once. */
final class RevocationTargets {
    private final StateGraph graph;
    private final IntSet userIdHashes = new IntOpenHashSet(0);

    /** By the first event of a branch: the indexes in the branch of the events that were added. */
    private final Map<StateEvent, BitSet> addedIndexes = new HashMap<>();

    private boolean hasLoweredDefault;

    RevocationTargets(StateGraph graph) {
        this.graph = graph;
    }

    boolean mayContainUser(String userId) {
        return hasLoweredDefault || userIdHashes.contains(userId.hashCode());
    }

    void addEvents(List<StateEvent> branch, int startIndex, int endIndex) {
        if (startIndex >= endIndex) {
            return;
        }
        BitSet added = addedIndexes.computeIfAbsent(branch.getFirst(), _ -> new BitSet());
        for (int index = added.nextClearBit(startIndex); index < endIndex; index = added.nextClearBit(index + 1)) {
            addEvent(branch.get(index));
        }
        added.set(startIndex, endIndex);
    }

    private void addEvent(StateEvent event) {
        if (event.getType().equals(EventTypes.MEMBER)) {
            userIdHashes.add(event.getStateKey().hashCode());
            return;
        }
        PowerLevels levels = graph.getPowerLevels(event);
        levels.listChangedUsers().forEach(userId -> userIdHashes.add(userId.hashCode()));
        hasLoweredDefault |= levels.getDefaultUserLevel()
                < graph.getPowerLevels(event.getReplacedEvent()).getDefaultUserLevel();
    }
}
