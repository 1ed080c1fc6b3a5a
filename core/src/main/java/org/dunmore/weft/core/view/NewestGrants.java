package org.dunmore.weft.core.view;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;

/** Finds each sender's newest power levels event or invite in a lineage, in amortized time linear in the result. */
final class NewestGrants {
    private static final int MIN_CHECKPOINT_INTERVAL = 64;

    /** About 1 MiB. */
    private static final int MAX_CACHED_GRANTS = 262_144;

    /** The results for some events. The interval exceeds the size of a result, so memory is linear in the lineage. */
    private final Map<StateEvent, List<StateEvent>> checkpoints = new HashMap<>();

    private int cachedGrantCount;

    Collection<StateEvent> listGrants(StateEvent newest) {
        Deque<StateEvent> path = new ArrayDeque<>();
        StateEvent start = newest;
        for (; start != null && !checkpoints.containsKey(start); start = start.getReplacedEvent()) {
            path.push(start);
        }
        Map<String, StateEvent> grantsBySender = new HashMap<>();
        checkpoints.getOrDefault(start, List.of()).forEach(grant -> grantsBySender.put(grant.getSender(), grant));
        int distance = 0;
        for (StateEvent event : path) {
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
        checkpoints.put(event, List.copyOf(grants));
        cachedGrantCount += grants.size() + 1;
    }
}
