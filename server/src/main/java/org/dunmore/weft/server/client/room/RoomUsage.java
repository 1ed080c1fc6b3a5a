package org.dunmore.weft.server.client.room;

import static org.dunmore.weft.core.view.Memberships.findDeparture;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.common.ReplicatedTable;

/** Whether the client API still needs a room (docs/reference/disk-space.md). */
public record RoomUsage(ServerContext context, Accounts accounts, Memberships memberships) {
    /** Returns whether no local user may read {@code room} or is invited to it, and no local address or held room leads to it. */
    public boolean isUnused(Room room) {
        List<StateEvent> localMembers = new ArrayList<>();
        room.getCurrentState().forEach(event -> {
            if (event.getType().equals(EventTypes.MEMBER)
                    && Identifiers.isUserOfServer(event.getStateKey(), context.serverName())) {
                localMembers.add(event);
            }
        });
        return localMembers.stream().noneMatch(member -> isNeededBy(room, member))
                && Stream.of(Table.ROOM_ALIASES, Table.PUBLISHED_ROOMS)
                        .allMatch(table -> new ReplicatedTable(context, table)
                                .listLocal(room.getId().toString())
                                .isEmpty())
                && !hasHeldPredecessor(room);
    }

    private boolean isNeededBy(Room room, StateEvent member) {
        String userId = member.getStateKey();
        return accounts.canBeMember(userId)
                && ((Memberships.isPresent(member.getMembership()) && !memberships.isInviteDeclined(userId, room))
                        || (findDeparture(member) != null && !memberships.isForgotten(userId, room)));
    }

    public boolean hasHeldPredecessor(Room room) {
        String predecessorId = RoomAccess.getStateContent(room, EventTypes.CREATE, "")
                .at("/predecessor/room_id")
                .stringValue("");
        return !predecessorId.isEmpty()
                && context.rooms().getRooms().stream()
                        .anyMatch(other -> other.getId().toString().equals(predecessorId));
    }
}
