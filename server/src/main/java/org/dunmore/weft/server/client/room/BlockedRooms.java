package org.dunmore.weft.server.client.room;

import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.http.MatrixException;

/** The rooms that the operator has closed to this server's users. A lost row blocks nothing until it returns, so that joins work in a split. */
final class BlockedRooms {
    private static final String KEY_PREFIX = "blocked_room";

    private final ReplicatedTable table;

    BlockedRooms(ServerContext context) {
        table = new ReplicatedTable(context, Table.OPERATOR_DECISIONS);
    }

    void setBlocked(RoomId roomId, boolean isBlocked) {
        table.put(JsonFields.createObject().put("blocked", isBlocked), KEY_PREFIX, roomId.toString());
    }

    boolean isBlocked(RoomId roomId) {
        var row = table.findLocal(KEY_PREFIX, roomId.toString());
        return row != null && row.path("blocked").booleanValue(false);
    }

    void requireUnblocked(RoomId roomId) {
        if (isBlocked(roomId)) {
            throw MatrixException.createForbiddenError("this server's operator has closed the room " + roomId);
        }
    }
}
