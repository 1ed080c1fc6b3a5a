package org.dunmore.weft.federation.reconcile;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Removals;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.RemovalHint;

/**
 * Tells a peer of its removal if its announced tips show that it has missed it. Nothing else would: the server that
 * wrote the removal may be down, may have delivered it to a disk that was later restored, or may not know that it
 * removed anybody.
 */
final class RemovalNotice {
    private static final int MAX_EXAMINED_TIP_COUNT = 8;

    private final LocalRoom local;
    private final RoomImporter importer;
    private final Room room;
    private final String serverName;

    /** The announcement being examined, and the newest one after it. */
    private List<EventId> tips = List.of();

    private List<EventId> newerTips = List.of();
    private int checkedLength = -1;
    private int position = -1;

    /** How many of the first {@link #tips} this server holds. Each append continues the look-ups from there. */
    private int heldTipCount;

    RemovalNotice(LocalRoom local, RoomImporter importer, String serverName) {
        this.local = local;
        this.importer = importer;
        this.serverName = serverName;
        room = local.room();
    }

    /** Returns the position of the event that was last announced to the peer as its removal, or -1. */
    int getPosition() {
        return position;
    }

    void recordTips(List<EventId> announcedTips) {
        newerTips = announcedTips;
    }

    void clear() {
        tips = List.of();
        newerTips = List.of();
        position = -1;
    }

    /** Examines each announcement of a peer that is not joined once, as soon as this server holds its tips. */
    void examineTips(Connection connection) {
        if (local.isMember(serverName)) {
            position = -1;
            return;
        }
        while (importer.getAuthorizingStream() == null
                && !connection.isThrottled()
                && selectTips()
                && checkedLength != room.getLength()) {
            checkedLength = room.getLength();
            int formerCount = heldTipCount;
            while (heldTipCount < tips.size() && room.resolveReference(tips.get(heldTipCount)) >= 0) {
                heldTipCount++;
            }
            connection.chargeOverhead(100L * (heldTipCount - formerCount + 1), "announcements");
            if (heldTipCount == tips.size()) {
                int[] tipPositions = tips.stream()
                        .mapToInt(room::resolveReference)
                        .filter(tipPosition -> tipPosition >= 0)
                        .toArray();
                tips = List.of();
                announceRemoval(connection, tipPositions);
            }
        }
    }

    private boolean selectTips() {
        if (tips.isEmpty()) {
            tips = newerTips;
            newerTips = List.of();
            checkedLength = -1;
            heldTipCount = 0;
        }
        return !tips.isEmpty();
    }

    /** Returns whether a join would give the peer the whole history. It requests none while it regards itself as joined. */
    private boolean mayRejoin() {
        int lastPosition = room.getServers().findLastPositionOfDroppedServer(serverName);
        return local.isAdmitting()
                && local.rights().isCurrentFor(serverName)
                && (local.rights().hasInvitedUser(serverName)
                        || (lastPosition >= 0
                                && local.admitsJoin(
                                        serverName, room.getEvent(lastPosition).getSender())));
    }

    /** Returns the position of a tip whose past has the removal and the signatures that cover it, or -1. */
    private int findProvableTip(Connection connection, int removalPosition, EventSet held) {
        for (EventId tipId :
                room.getTipIds().stream().limit(MAX_EXAMINED_TIP_COUNT).toList()) {
            connection.chargeOverhead(room.getLength() / 4, "history after its removal");
            int tipPosition = room.findPosition(tipId);
            EventSet past = EventSet.computeCausalPast(room, tipPosition);
            if (past.contains(room.getEvent(removalPosition)) && past.isProvableTo(held)) {
                return tipPosition;
            }
        }
        return -1;
    }

    private void announceRemoval(Connection connection, int[] tipPositions) {
        long startWorkCount = room.getWorkCount();
        int removalPosition = Removals.findUnknownRemoval(room, serverName, tipPositions);
        long cost =
                room.getWorkCount() - startWorkCount + room.getCurrentState().size();
        if (removalPosition >= 0) {
            cost += room.getLength() / 4;
            EventSet held = EventSet.computeCausalPast(room, tipPositions);
            int provablePosition = removalPosition;
            if (!EventSet.computeCausalPast(room, removalPosition).isProvableTo(held)) {
                provablePosition = mayRejoin() ? findProvableTip(connection, removalPosition, held) : -1;
            }
            if (provablePosition >= 0) {
                position = provablePosition;
                connection.sendMessage(new Announce(
                        room.getId(), List.of(room.getEvent(position).getId())));
            } else {
                Origin writer = room.getOrigin(room.getEvent(removalPosition));
                connection.sendMessage(
                        new RemovalHint(room.getId(), writer.getCertificate().name()));
            }
        }
        connection.chargeOverhead(cost, "history after its removal");
    }
}
