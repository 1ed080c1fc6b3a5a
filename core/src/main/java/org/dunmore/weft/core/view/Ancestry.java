package org.dunmore.weft.core.view;

import java.util.BitSet;
import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/** Tests whether one stored event is in the causal past of another, and caches what each search learned. */
final class Ancestry {
    /**
     * Most queries are answered this close to the descendant. Computing its whole causal past reads every concurrent
     * event, which after a heal is a whole side of the split.
     */
    private static final int MAX_SEARCH_DISTANCE = 8192;

    private static final int CACHE_BYTES = 2 << 20;

    private final SizedCache<Search> searches = new SizedCache<>(CACHE_BYTES, search -> search.retainedBytes);

    Ancestry(CacheBudget budget) {
        budget.addCache(searches);
    }

    /** Returns whether {@code event} is the event at {@code descendantPosition} or one of its ancestors. */
    boolean isInPast(Room room, StoredEvent event, int descendantPosition) {
        if (event.getPosition() >= descendantPosition) {
            return event.getPosition() == descendantPosition;
        }
        Search search = openSearch(room, descendantPosition);
        while (!search.past.contains(event) && search.nextPosition >= event.getPosition()) {
            search.visitNextEvent(room);
        }
        return search.past.contains(event);
    }

    /** Returns a position below which every event is an ancestor of the event at {@code descendantPosition}. */
    int findFirstGapBound(Room room, int descendantPosition) {
        Search search = openSearch(room, descendantPosition);
        search.completeSearch(room);
        return search.past.findFirstGapBound();
    }

    private Search openSearch(Room room, int descendantPosition) {
        Search search = searches.get(room.getNumber(), descendantPosition);
        if (search == null) {
            search = new Search(room, descendantPosition);
            searches.put(room.getNumber(), descendantPosition, search);
        }
        return search;
    }

    /** A backward scan of the log. {@code past} is exact for the positions above {@code nextPosition}. */
    private static final class Search {
        final int retainedBytes;
        private final int descendantPosition;
        private final BitSet citedDistances = new BitSet();
        EventSet past;
        int nextPosition;

        Search(Room room, int descendantPosition) {
            this.descendantPosition = descendantPosition;
            retainedBytes = MAX_SEARCH_DISTANCE / Byte.SIZE
                    + Integer.BYTES * room.getChains().getBranchCount();
            past = new EventSet(room);
            nextPosition = descendantPosition;
            citedDistances.set(0);
        }

        void visitNextEvent(Room room) {
            int distance = descendantPosition - nextPosition;
            if (distance == MAX_SEARCH_DISTANCE) {
                completeSearch(room);
                return;
            }
            if (citedDistances.get(distance)) {
                StoredEvent ancestor = room.getEvent(nextPosition);
                past.add(ancestor);
                for (int parentPosition : ancestor.getParentPositions()) {
                    citedDistances.set(Math.min(descendantPosition - parentPosition, MAX_SEARCH_DISTANCE));
                }
            }
            nextPosition--;
        }

        void completeSearch(Room room) {
            if (nextPosition >= 0) {
                past = EventSet.computeCausalPast(room, descendantPosition);
                nextPosition = -1;
            }
        }
    }
}
