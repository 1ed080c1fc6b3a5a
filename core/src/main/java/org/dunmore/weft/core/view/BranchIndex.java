package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;

/** State events by branch. On one branch the ancestors of any event are a prefix, and its descendants a suffix. */
final class BranchIndex {
    private final Room room;
    private final Int2ObjectMap<List<StateEvent>> branches = new Int2ObjectOpenHashMap<>(1);

    BranchIndex(Room room) {
        this.room = room;
    }

    /** Events must be added in the order of the log. */
    void addEvent(StateEvent event) {
        branches.computeIfAbsent(
                        room.getEvent(event.getPosition()).getBranchIndex(),
                        _ -> room.getStateGraph().createEventList())
                .add(event);
    }

    Collection<List<StateEvent>> getBranches() {
        return branches.values();
    }

    /** Returns the events that are neither {@code event} nor its ancestors. */
    Stream<StateEvent> streamNonAncestors(StateEvent event) {
        return getBranches().stream().flatMap(branch -> listNonAncestors(branch, event).stream());
    }

    Stream<StateEvent> streamConcurrentEvents(StateEvent event) {
        return getBranches().stream()
                .map(branch -> listNonAncestors(branch, event))
                .flatMap(suffix -> suffix.subList(0, countNonDescendants(suffix, event)).stream());
    }

    int countNonDescendants(List<StateEvent> branch, StateEvent event) {
        return countPrefix(branch, other -> !room.getStateGraph().includesEvent(other.getFrontierBefore(), event));
    }

    private List<StateEvent> listNonAncestors(List<StateEvent> branch, StateEvent event) {
        return branch.subList(
                countPrefix(branch, other -> room.getStateGraph().includesEvent(event.getFrontierAfter(), other)),
                branch.size());
    }

    /** Returns the number of elements that satisfy {@code condition}, which must hold for a prefix of {@code events}. */
    static int countPrefix(List<StateEvent> events, Predicate<StateEvent> condition) {
        int low = 0;
        int high = events.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(events.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
