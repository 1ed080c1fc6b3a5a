package org.dunmore.weft.server.client.appservice;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;

/** Holds a room's events back while its gap arrives, because a later pack may redact them and a service cannot recall an SMS. */
final class GapWaits {
    /** How long a peer's mere claim of a gap can hold a room. */
    private static final long MAX_STALL_MILLIS = 20_000;

    /** A room that grows by this many events between two checks has received a pack, not live traffic. */
    private static final int MIN_PACK_EVENT_COUNT = 64;

    private record Gap(int roomLength, long progressMillis) {}

    private final ServerContext context;
    private final Map<Room, Gap> gapsByRoom = new HashMap<>();

    GapWaits(ServerContext context) {
        this.context = context;
        context.rooms().addDeletionListener(gapsByRoom::remove);
    }

    /** Returns whether the room must wait. The caller repeats this while it does. */
    boolean pollGap(Room room) {
        Gap gap = gapsByRoom.remove(room);
        if (!context.gateway().hasPendingEvents(room.getId())) {
            return false;
        }
        long now = context.time().getMonotonicMillis();
        long progressMillis = gap == null
                        || room.getLength() - gap.roomLength >= MIN_PACK_EVENT_COUNT
                        || context.gateway().getCatchUpState() != RoomGateway.CatchUpState.NONE
                ? now
                : gap.progressMillis;
        gapsByRoom.put(room, new Gap(room.getLength(), progressMillis));
        return now - progressMillis < MAX_STALL_MILLIS;
    }
}
