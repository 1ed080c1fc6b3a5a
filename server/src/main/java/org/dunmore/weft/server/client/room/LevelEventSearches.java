package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;

/** Searches the power levels events that an exclusion does not follow. A search tests each event once, for any number of frontiers. */
final class LevelEventSearches {
    private static final int MAX_SEARCH_COUNT = 4096;

    private final Map<Key, Search> searches = new HashMap<>();

    private record Key(
            int roomNumber, EventId exclusionId, @Nullable String userId) {}

    private static final class Search {
        /** The indexes of the matching events that follow no other match. */
        final List<Integer> firstMatchIndexes = new ArrayList<>();

        int testedCount;

        /** The room's number of state events at the last search. Listing the events of a key takes time in their number. */
        int stateEventCount;

        boolean hasMatchIn(StateGraph graph, int frontier) {
            return firstMatchIndexes.stream().anyMatch(index -> graph.includesEvent(frontier, graph.getEvent(index)));
        }
    }

    /**
     * Returns whether {@code frontier} includes a power levels event that {@code exclusion} does not follow, and that matches {@code filter}.
     *
     * @param filter must be the same for each call with this {@code exclusion} and {@code userId}, and depend only on an event and its past
     */
    boolean includesMatch(
            Room room, int frontier, StateEvent exclusion, @Nullable String userId, Predicate<StateEvent> filter) {
        Key key = new Key(room.getNumber(), exclusion.getId(), userId);
        if (searches.size() >= MAX_SEARCH_COUNT && !searches.containsKey(key)) {
            searches.clear();
        }
        Search search = searches.computeIfAbsent(key, _ -> new Search());
        StateGraph graph = room.getStateGraph();
        List<StateEvent> events = search.stateEventCount == graph.getCommittedEventCount()
                ? List.of()
                : graph.listEventsOfKey(EventTypes.POWER_LEVELS, "");
        for (; search.testedCount < events.size(); search.testedCount++) {
            StateEvent event = events.get(search.testedCount);
            if (!graph.includesEvent(exclusion.getFrontierBefore(), event)
                    && !search.hasMatchIn(graph, event.getFrontierBefore())
                    && filter.test(event)) {
                search.firstMatchIndexes.add(event.getIndex());
            }
        }
        search.stateEventCount = graph.getCommittedEventCount();
        return search.hasMatchIn(graph, frontier);
    }

    void clearSearches() {
        searches.clear();
    }
}
