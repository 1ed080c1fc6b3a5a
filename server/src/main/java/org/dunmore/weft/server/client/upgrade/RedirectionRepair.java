package org.dunmore.weft.server.client.upgrade;

import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.common.JsonFields;

/** Replaces a tombstone of {@code room} that has merged two concurrent upgrades, if a later merge cancels the one that it names. */
record RedirectionRepair(UpgradeServices services, UpgradeLinks links, Room room) {
    /** A server of 0.4.0 can repeat the tombstone after each repair, so their number is limited. */
    boolean needsRepair() {
        UpgradeLinks.Tombstone current = links.findTombstone(room);
        if (current == null || !links.namesCanceledUpgrade(room, current.event())) {
            return false;
        }
        List<StateEvent> events =
                room.getStateGraph().listEventsOfKey(current.event().getType(), "");
        return events.size() < UpgradeLinks.MAX_TOMBSTONE_COUNT;
    }

    /** Writes in the name of the highest local member who may upgrade, if there is one. */
    void repairTombstone() {
        if (needsRepair()) {
            services.findLocalUpgrader(room).ifPresent(this::replaceTombstone);
        }
    }

    private void replaceTombstone(String userId) {
        UpgradeLinks.Tombstone current = Objects.requireNonNull(links.findTombstone(room));
        List<RoomId> successorIds = links.listTombstones(room).stream()
                .map(UpgradeLinks.Tombstone::successorId)
                .toList();
        if (successorIds.isEmpty() || successorIds.contains(current.successorId())) {
            services.authorIfPermitted(room, userId, current.event().getType(), "", JsonFields.createObject());
        }
        successorIds.stream()
                .filter(successorId -> !successorId.equals(current.successorId()))
                .findFirst()
                .ifPresent(successorId -> services.authorTombstone(room, userId, successorId));
    }
}
