package org.dunmore.weft.core.view;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/**
 * Finds the invites that a server wrote on a fork after its user had left. State resolution can keep them, because it
 * orders them before the leave. The result depends on the order of arrival, so it may only restrict what this server serves.
 */
public final class ForkedInvites {
    private final StateGraph graph;

    /** By user ID, the ascending indexes of the user's own leaves among the first {@link #indexedCount} state events. */
    private final Map<String, IntArrayList> leaveIndexesByUser = new HashMap<>();

    private int indexedCount;

    public ForkedInvites(StateGraph graph) {
        this.graph = graph;
    }

    /**
     * Returns whether the invite of {@code userId} in {@code state} ignores a leave of its sender that arrived before it, or
     * that sender joined on such an invite, and so on. A sender who is joined in {@code state} ends the search.
     */
    public boolean hasForkedInvite(RoomState state, String userId) {
        StateEvent invite = state.get(EventTypes.MEMBER, userId);
        while (invite != null
                && invite.getMembership() == Membership.INVITE
                && state.getMembership(invite.getSender()) != Membership.JOIN) {
            if (ignoresEarlierLeave(invite)) {
                return true;
            }
            StateEvent join = graph.getStateEvent(invite.getFrontierBefore(), EventTypes.MEMBER, invite.getSender());
            invite = join == null ? null : Memberships.findFirstJoin(join).getReplacedEvent();
        }
        return false;
    }

    private boolean ignoresEarlierLeave(StateEvent invite) {
        for (; indexedCount < graph.getCommittedEventCount(); indexedCount++) {
            StateEvent event = graph.getEvent(indexedCount);
            if (event.getMembership() == Membership.LEAVE && event.getSender().equals(event.getStateKey())) {
                leaveIndexesByUser
                        .computeIfAbsent(event.getSender(), _ -> new IntArrayList(1))
                        .add(indexedCount);
            }
        }
        return leaveIndexesByUser
                .getOrDefault(invite.getSender(), IntArrayList.of())
                .intStream()
                .mapToObj(graph::getEvent)
                .takeWhile(leave -> leave.getPosition() < invite.getPosition())
                .anyMatch(leave -> !graph.includesEvent(invite.getFrontierBefore(), leave));
    }
}
