package org.dunmore.weft.federation.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;

/**
 * Finds the imported invites that lose to a concurrent event of this server. The inviter's server may leave the room
 * before it sees that merge, and this server must then withdraw the invite.
 */
final class CanceledInvites {
    private final NodeContext context;
    private final ObjIntConsumer<Room> listener;
    private final Alarm alarm;

    /** Holds the invites of one import, because the state cannot be resolved in the middle of it. */
    private final Map<Room, List<StateEvent>> invitesByRoom = new LinkedHashMap<>();

    /** {@code listener} receives the room and the position of each such invite. */
    CanceledInvites(NodeContext context, ObjIntConsumer<Room> listener) {
        this.context = context;
        this.listener = listener;
        alarm = new Alarm(context.scheduler(), this::examineInvites);
    }

    /** Takes an invite by another server for the remote user {@code userId}. */
    void addInvite(Room room, StoredEvent event, String userId) {
        StateEvent invite = room.getStateGraph().getStateEvent(event.getFrontierAfter(), EventTypes.MEMBER, userId);
        if (invite != null && invite.getMembership() == Membership.INVITE) {
            invitesByRoom.computeIfAbsent(room, _ -> new ArrayList<>()).add(invite);
            alarm.wakeNow();
        }
    }

    private void examineInvites() {
        invitesByRoom.forEach((room, invites) -> invites.stream()
                .filter(invite -> isCanceledByOwnEvent(room, invite))
                .forEach(invite -> listener.accept(room, invite.getPosition())));
        invitesByRoom.clear();
    }

    private boolean isCanceledByOwnEvent(Room room, StateEvent invite) {
        RoomState state = room.getCurrentState();
        StateEvent member = state.get(EventTypes.MEMBER, invite.getStateKey());
        if (member != null && (member.equals(invite) || member.hasReplaced(invite.getPosition()))) {
            return false;
        }
        return Stream.of(
                        member,
                        state.get(EventTypes.MEMBER, invite.getSender()),
                        state.get(EventTypes.POWER_LEVELS, ""))
                .filter(Objects::nonNull)
                .anyMatch(event -> Identifiers.isUserOfServer(event.getSender(), context.getServerName()));
    }
}
