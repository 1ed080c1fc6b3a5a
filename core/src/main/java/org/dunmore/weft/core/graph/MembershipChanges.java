package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/**
 * Each server's recent joins, ends of joins and declined invites in one room, whether or not they are in the current state.
 * They bound the events that a server may hold although it is not joined.
 */
public final class MembershipChanges {
    private static final int MAX_CHANGES_PER_SERVER = 16;

    /**
     * The recent changes of one server.
     *
     * @param lastEvents those that no other one follows, by descending position
     * @param joinedUserIds the users whose newest change is a join. Resolution has dropped it if the server is not joined
     */
    public record Summary(List<StateEvent> lastEvents, List<String> joinedUserIds) {}

    private final StateGraph graph;

    /** The indexes of each server's changes among the first {@link #indexedEventCount} state events, descending. */
    private final Map<String, IntList> indexesByServer = new HashMap<>();

    private int indexedEventCount;

    public MembershipChanges(Room room) {
        graph = room.getStateGraph();
    }

    public Summary summarizeChanges(String serverName) {
        indexNewEvents();
        List<StateEvent> changes = indexesByServer
                .getOrDefault(serverName, IntList.of())
                .intStream()
                .mapToObj(graph::getEvent)
                .toList();
        Set<String> seenUserIds = new HashSet<>();
        return new Summary(
                RoomServers.selectMaximalEvents(graph, changes),
                changes.stream()
                        .filter(event ->
                                seenUserIds.add(event.getStateKey()) && event.getMembership() == Membership.JOIN)
                        .map(StateEvent::getStateKey)
                        .toList());
    }

    private void indexNewEvents() {
        for (; indexedEventCount < graph.getCommittedEventCount(); indexedEventCount++) {
            StateEvent event = graph.getEvent(indexedEventCount);
            if (event.getType().equals(EventTypes.MEMBER) && isChange(event)) {
                IntList indexes = indexesByServer.computeIfAbsent(
                        Identifiers.getServerName(event.getStateKey()), _ -> new IntArrayList(1));
                indexes.add(0, indexedEventCount);
                indexes.size(Math.min(indexes.size(), MAX_CHANGES_PER_SERVER));
            }
        }
    }

    /** A server fetches the room before its user changes the user's own membership. */
    private static boolean isChange(StateEvent member) {
        StateEvent replaced = member.getReplacedEvent();
        return (replaced != null && replaced.getMembership() == Membership.JOIN)
                ? member.getMembership() != Membership.JOIN
                : member.getSender().equals(member.getStateKey());
    }
}
