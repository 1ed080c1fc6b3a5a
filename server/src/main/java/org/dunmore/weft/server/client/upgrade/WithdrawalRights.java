package org.dunmore.weft.server.client.upgrade;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.room.RoomPlan;
import org.dunmore.weft.server.http.MatrixException;

/**
 * Decides whether this server lets a user end the upgrade of {@code room} by {@code tombstone}. Nothing demotes a user in the old room
 * who is removed or demoted in the replacement, so that user could otherwise take its addresses and move its members again.
 */
record WithdrawalRights(UpgradeLinks links, Room room, UpgradeLinks.Tombstone tombstone) {

    /** Fails if {@code userId} could end the upgrade, and lacks that right or is sealed in the last replacement, or this server cannot know. */
    void requireRight(UpgradeServices services, String userId) {
        if (!UpgradeLinks.mayUpgrade(room, userId) || outranksUpgrader(userId)) {
            return;
        }
        Room lastRoom = links.findLastUpgrade(room);
        boolean isReplaced = !lastRoom.equals(room);
        if (isReplaced && lacksRight(lastRoom, userId)) {
            throw MatrixException.createForbiddenError("the user is removed or has a level below "
                    + getRequiredLevel(userId) + " in the replacement of " + room.getId()
                    + ", and cannot change its tombstone");
        }
        if (isReplaced) {
            RoomUpgrades.requireNoSeal(lastRoom, userId);
        }
        // A server without a member receives no later ban or demotion. Neither can apply to a creator.
        if (isReplaced
                && !lastRoom.getCurrentState().getPowerLevels().isCreator(userId)
                && !lastRoom.getServers().isJoined(services.context().serverName())
                && !lastRoom.getServers().getJoinedServers().isEmpty()) {
            throw createMissingRoomError(lastRoom.getId().toString());
        }
        UpgradeLinks.Tombstone lastLink = links.findTombstone(lastRoom);
        if (lastLink != null
                && services.context().rooms().findRoom(lastLink.successorId()) == null
                && !lastLink.event().getSender().equals(userId)
                && !hasRevokedServer(services, lastLink.event().getSender())) {
            throw createMissingRoomError(lastLink.successorId().toString());
        }
    }

    /** The replacement can be lost with such a server, and its user cannot withdraw the upgrade any more. */
    private static boolean hasRevokedServer(UpgradeServices services, String userId) {
        return services.context().gateway().isServerRevoked(Identifiers.getServerName(userId));
    }

    private MatrixException createMissingRoomError(String replacementId) {
        return MatrixException.createForbiddenError("this server has no member in the replacement " + replacementId
                + "; join it before changing the tombstone of " + room.getId() + ", or ask " + getUpgraderId());
    }

    private boolean lacksRight(Room lastRoom, String userId) {
        RoomState state = lastRoom.getCurrentState();
        StateEvent member = state.get(EventTypes.MEMBER, userId);
        return state.getPowerLevels().getUserLevel(userId) < getRequiredLevel(userId)
                || (member != null
                        && (member.getMembership() == Membership.BAN || new StateWrite(lastRoom, member).isKick()));
    }

    private long getRequiredLevel(String userId) {
        PowerLevels levels = getFormerLevels();
        return Math.min(
                RoomPlan.ADMINISTRATOR_LEVEL,
                Math.max(levels.getUserLevel(userId), levels.getRequiredLevel(UpgradeLinks.TOMBSTONE_TYPE, true)));
    }

    /**
     * Returns whether a user who has lost the right in the replacement has ended an upgrade of {@code room} that {@code filter} accepts. This
     * server then keeps its addresses in that replacement, and moves nobody to a later one of {@code room}.
     */
    static boolean hasUnauthorizedEnd(UpgradeLinks links, Room room, Predicate<UpgradeLinks.Tombstone> filter) {
        List<RoomId> successorIds = links.listTombstones(room).stream()
                .map(UpgradeLinks.Tombstone::successorId)
                .toList();
        return links.streamFormerTombstones(room)
                .filter(tombstone -> !successorIds.contains(tombstone.successorId()) && filter.test(tombstone))
                .anyMatch(tombstone -> new WithdrawalRights(links, room, tombstone).hasUnauthorizedEnd());
    }

    private boolean hasUnauthorizedEnd() {
        Room successor = links.findReplacement(room, tombstone);
        if (successor == null || UpgradeLinks.isCanceledTombstone(room, tombstone.event())) {
            return false;
        }
        StateEvent event = tombstone.event();
        StateEvent replacing = room.getCurrentState().get(event.getType(), "");
        while (replacing != null && !event.equals(replacing.getReplacedEvent())) {
            replacing = replacing.getReplacedEvent();
        }
        StoredEvent redaction = links.findEndingRedaction(room, event);
        List<String> userIds = Stream.of(
                        replacing == null ? null : replacing.getSender(),
                        redaction == null ? null : redaction.getSender())
                .filter(Objects::nonNull)
                .toList();
        Room lastRoom = links.findLastUpgrade(successor);

        return userIds.stream()
                .anyMatch(userId -> !userId.equals(getUpgraderId())
                        && !outranksUpgrader(userId)
                        && (lacksRight(lastRoom, userId) || RoomUpgrades.findSealKey(lastRoom, userId) != null));
    }

    private boolean outranksUpgrader(String userId) {
        return getFormerLevels().getUserLevel(userId) > getFormerLevels().getUserLevel(getUpgraderId());
    }

    /** A user who is demoted in the replacement controls the old room's current levels, so only those before the tombstone count. */
    private PowerLevels getFormerLevels() {
        return room.getState(tombstone.event().getFrontierBefore()).getPowerLevels();
    }

    private String getUpgraderId() {
        return tombstone.event().getSender();
    }
}
