package org.dunmore.weft.core.view;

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
        return graph.listEventsOfKey(EventTypes.MEMBER, invite.getSender()).stream()
                .filter(event -> event.getMembership() == Membership.LEAVE
                        && event.getSender().equals(event.getStateKey()))
                .takeWhile(leave -> leave.getPosition() < invite.getPosition())
                .anyMatch(leave -> !graph.includesEvent(invite.getFrontierBefore(), leave));
    }
}
