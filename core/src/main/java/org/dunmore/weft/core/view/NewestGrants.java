package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** Finds each sender's newest power levels event or invite in a lineage, in amortized time linear in the result. */
final class NewestGrants {
    private static final int MIN_CHECKPOINT_INTERVAL = 64;

    /** About 1 MiB. */
    private static final int MAX_CACHED_GRANTS = 262_144;

    private final StateGraph graph;

    /** The results for some event indexes. The interval exceeds the size of a result, so memory is linear in the lineage. */
    private final Int2ObjectMap<int[]> checkpoints = new Int2ObjectOpenHashMap<>(0);

    private int cachedGrantCount;

    NewestGrants(StateGraph graph) {
        this.graph = graph;
    }

    Collection<StateEvent> listGrants(StateEvent newest) {
        List<StateEvent> path = graph.createEventList();
        StateEvent start = newest;
        for (; start != null && !checkpoints.containsKey(start.getIndex()); start = start.getReplacedEvent()) {
            path.add(start);
        }
        Map<String, StateEvent> grantsBySender = new HashMap<>();
        if (start != null) {
            Arrays.stream(checkpoints.get(start.getIndex()))
                    .mapToObj(graph::getEvent)
                    .forEach(grant -> grantsBySender.put(grant.getSender(), grant));
        }
        int distance = 0;
        for (StateEvent event : path.reversed()) {
            if (event.getType().equals(EventTypes.POWER_LEVELS) || event.getMembership() == Membership.INVITE) {
                grantsBySender.put(event.getSender(), event);
            }
            if (++distance >= MIN_CHECKPOINT_INTERVAL + grantsBySender.size()) {
                addCheckpoint(event, grantsBySender.values());
                distance = 0;
            }
        }
        return grantsBySender.values();
    }

    private void addCheckpoint(StateEvent event, Collection<StateEvent> grants) {
        if (cachedGrantCount >= MAX_CACHED_GRANTS) {
            checkpoints.clear();
            cachedGrantCount = 0;
        }
        checkpoints.put(
                event.getIndex(), grants.stream().mapToInt(StateEvent::getIndex).toArray());
        cachedGrantCount += grants.size() + 1;
    }
}
