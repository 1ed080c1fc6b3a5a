package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.JOIN_RULES_ROLE;
import static org.dunmore.weft.core.state.AuthGraph.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.dunmore.weft.core.auth.AuthRules;
import org.dunmore.weft.core.auth.Membership;
import org.jspecify.annotations.Nullable;

/** The live events of a region in the lineage of the winning join rule, as they were before a sweep's last step. */
final class JoinRuleLineage {
    private final AuthGraph graph;
    private final ReplayCache cache;

    /** Oldest first. */
    private final List<Entry> entries = new ArrayList<>();

    /** @param newestActive {@code event} or the newest active event that precedes it in the lineage */
    private record Entry(StateEvent event, @Nullable StateEvent newestActive) {}

    /** @param active the slots of the events whose restrictions apply */
    JoinRuleLineage(AuthGraph graph, ReplayRegion region, Verdicts verdicts, BitSet active, int winner) {
        this.graph = graph;
        cache = region.cache;
        List<StateEvent> events = new ArrayList<>();
        for (int index = winner; region.findSlot(index) != NONE; ) {
            events.add(graph.getEvent(index));
            index = verdicts.skipCanceledEvents(
                    AuthGraph.getIndex(events.getLast().getReplacedEvent()));
        }
        StateEvent newestActive = null;
        for (StateEvent event : events.reversed()) {
            newestActive = active.get(region.findSlot(event.index)) ? event : newestActive;
            entries.add(new Entry(event, newestActive));
        }
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns whether the room was closed to the join or knock {@code event}, whose sender has {@code membership}. */
    boolean excludesEntry(StateEvent event, Membership membership) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cache.isAncestor(event.index, entries.get(middle).event.index)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        StateEvent closing = low == 0 ? null : entries.get(low - 1).newestActive;
        StateEvent own = graph.findEvent(graph.getAuthIndex(event.index, JOIN_RULES_ROLE));
        return closing != null
                && (own == null || !own.hasInLineage(closing))
                && rejectsEntry(closing, event, membership)
                && rejectsEntry(entries.get(low - 1).event, event, membership);
    }

    private static boolean rejectsEntry(StateEvent joinRules, StateEvent event, Membership membership) {
        return AuthRules.findStateViolation(
                        event.change, event.getLevelsBefore(), joinRules.change.joinRule(), membership, membership)
                != null;
    }
}
