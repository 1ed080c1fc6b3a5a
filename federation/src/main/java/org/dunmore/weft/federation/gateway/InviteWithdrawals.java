package org.dunmore.weft.federation.gateway;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.federation.wire.Message.Invite;

/** The withdrawals that follow from a room's log. Any member's bundle can deliver an invite, so it must also end it. */
public final class InviteWithdrawals {
    private InviteWithdrawals() {}

    /** Returns a withdrawal for each ended invite that a user of {@code serverName} did not answer, unless that server is joined. */
    public static List<Invite> listWithdrawals(Room room, String serverName) {
        if (room.getLength() == 0 || room.getServers().isJoined(serverName)) {
            return List.of();
        }
        StateGraph graph = room.getStateGraph();
        RoomState state = room.getCurrentState();
        List<StateEvent> memberEvents = IntStream.range(0, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .filter(event -> event.getMembership() != Membership.NONE
                        && Identifiers.isUserOfServer(event.getStateKey(), serverName)
                        && state.getMembership(event.getStateKey()) != Membership.INVITE)
                .collect(Collectors.toCollection(graph::createEventList));
        Set<StateEvent> answeredInvites = new HashSet<>();
        for (StateEvent event : memberEvents) {
            StateEvent replaced = event.getSender().equals(event.getStateKey()) ? event.getReplacedEvent() : null;
            while (replaced != null && replaced.getMembership() == Membership.INVITE && answeredInvites.add(replaced)) {
                replaced = replaced.getReplacedEvent();
            }
        }
        return memberEvents.stream()
                .filter(event -> event.getMembership() == Membership.INVITE && !answeredInvites.contains(event))
                .map(event ->
                        new Invite(room.getId(), event.getId(), StrippedState.buildForWithdrawal(event.getStateKey())))
                .toList();
    }
}
