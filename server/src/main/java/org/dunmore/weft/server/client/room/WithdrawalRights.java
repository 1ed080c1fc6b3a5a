package org.dunmore.weft.server.client.room;

import static org.dunmore.weft.core.view.UpgradeRecords.EXCLUSION_TYPE;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Decides who may end the upgrade of {@code room} by {@code tombstone}. No copy can demote a creator or an equal of the upgrader in the old
 * room, so the upgrader lists there those who have lost the right in the last replacement. The list, an <em>exclusion</em>, cancels their
 * concurrent withdrawals on every server, also on one that lacks the replacement.
 */
record WithdrawalRights(UpgradeLinks links, Room room, UpgradeLinks.Tombstone tombstone) {
    /** Keeps an exclusion below the size limit of an event. */
    private static final int MAX_EXCLUDED_USERS = 200;

    static boolean hasExclusion(Room room, String upgraderId) {
        return !room.getStateGraph().listEventsOfKey(EXCLUSION_TYPE, upgraderId).isEmpty();
    }

    /** Returns whether an exclusion in the state of {@code frontier} cancels {@code event}, which replaces or redacts the tombstone. */
    boolean cancelsEvent(StoredEvent event, int frontier) {
        StateEvent newest = room.getStateGraph().getStateEvent(frontier, EXCLUSION_TYPE, getUpgraderId());
        if (newest == null) {
            return false;
        }
        RoomView view = links.getView(room);
        StateEvent exclusion = newest.skipInLineage(listed -> view.isInPast(event, listed.getPosition()));
        for (int count = 0; exclusion != null && count < UpgradeLinks.MAX_LINK_COUNT; count++) {
            if (coversUser(exclusion, event.getSender(), event.getFrontierBefore())) {
                return !isExempt(event.getSender());
            }
            if (room.getStateGraph().includesEvent(event.getFrontierBefore(), exclusion)) {
                break;
            }
            exclusion = exclusion.getReplacedEvent();
        }
        return false;
    }

    boolean isExcluded(String userId) {
        StateEvent exclusion = room.getCurrentState().get(EXCLUSION_TYPE, getUpgraderId());
        return exclusion != null && coversUser(exclusion, userId, room.getCurrentFrontier()) && !isExempt(userId);
    }

    /**
     * Returns whether {@code exclusion} lists {@code userId}, or that user can owe the right to upgrade at {@code frontier} to a listed
     * user. The right then counts only if it precedes the exclusion, or its grantor's does.
     */
    private boolean coversUser(StateEvent exclusion, String userId, int frontier) {
        List<String> excludedIds = readExcludedIds(exclusion);
        if (excludedIds.isEmpty() || excludedIds.contains(userId)) {
            return !excludedIds.isEmpty();
        }
        int exclusionFrontier = exclusion.getFrontierBefore();
        if (mayUpgradeAt(exclusionFrontier, userId)) {
            return false;
        }
        LevelEventSearches searches = links.levelSearches;
        return searches.includesMatch(room, frontier, exclusion, null, event -> excludedIds.contains(event.getSender()))
                && !searches.includesMatch(
                        room,
                        frontier,
                        exclusion,
                        userId,
                        event -> !excludedIds.contains(event.getSender())
                                && mayUpgradeAt(exclusionFrontier, event.getSender())
                                && !mayUpgradeAt(event.getFrontierBefore(), userId)
                                && mayUpgradeAt(event.getFrontierAfter(), userId));
    }

    private boolean mayUpgradeAt(int frontier, String userId) {
        return UpgradeLinks.mayUpgrade(room.getState(frontier), userId);
    }

    private List<String> listExcludedIds() {
        StateEvent exclusion = room.getCurrentState().get(EXCLUSION_TYPE, getUpgraderId());
        return exclusion == null ? List.of() : readExcludedIds(exclusion);
    }

    /** An excluded user can redact the event on a server of 0.4.0, so a redaction has no effect. */
    private List<String> readExcludedIds(StateEvent exclusion) {
        ObjectNode content = Contents.parseContent(new StateWrite(room, exclusion).getBody());
        return tombstone
                        .successorId()
                        .toString()
                        .equals(content.path(UpgradeLinks.REPLACEMENT_ROOM).stringValue(""))
                ? content.path(UpgradeRecords.EXCLUDED_USERS)
                        .valueStream()
                        .filter(JsonNode::isString)
                        .map(JsonNode::stringValue)
                        .toList()
                : List.of();
    }

    /** Writes the exclusion if it has changed, and the tombstone again if clients see a canceled end of it. Only the upgrader's server does. */
    void repairTombstone(RoomUpgrades.Services services) {
        String upgraderId = getUpgraderId();
        Room lastRoom = links.findLastUpgrade(room);
        if (!Identifiers.isUserOfServer(upgraderId, services.context().serverName())
                || !RoomAccess.isJoined(room, upgraderId)) {
            return;
        }
        List<String> userIds = listUsersToExclude(lastRoom);
        if (!lastRoom.equals(room) && !userIds.equals(listExcludedIds())) {
            ObjectNode content = JsonFields.createObject()
                    .put(UpgradeLinks.REPLACEMENT_ROOM, tombstone.successorId().toString());
            userIds.forEach(content.putArray(UpgradeRecords.EXCLUDED_USERS)::add);
            services.authorIfPermitted(room, upgraderId, EXCLUSION_TYPE, upgraderId, content);
        }
        if (showsCanceledEnd() && UpgradeLinks.hasTombstoneLevel(room.getCurrentState(), upgraderId)) {
            services.authorTombstone(room, upgraderId, tombstone.successorId());
        }
    }

    /** A listed user could unban others, so banned users are listed too, unless all are banned. */
    private List<String> listUsersToExclude(Room lastRoom) {
        RoomState state = room.getCurrentState();
        PowerLevels levels = state.getPowerLevels();
        long upgradeLevel =
                Math.min(RoomPlan.ADMINISTRATOR_LEVEL, levels.getRequiredLevel(UpgradeLinks.TOMBSTONE_TYPE, true));
        Predicate<String> isBanned = userId -> state.getMembership(userId) == Membership.BAN;
        List<String> userIds = levels.listUsersAbove(upgradeLevel - 1).stream()
                .filter(userId -> !isExempt(userId) && lacksRight(lastRoom, userId))
                .filter(userId -> UpgradeLinks.hasUpgradeLevel(state, userId))
                .sorted(Comparator.comparing(isBanned::test).thenComparing(Comparator.naturalOrder()))
                .limit(MAX_EXCLUDED_USERS)
                .toList();
        return userIds.stream().allMatch(isBanned) ? List.of() : userIds;
    }

    private boolean showsCanceledEnd() {
        StateEvent event = tombstone.event();
        StoredEvent redaction = links.findRedaction(room, event.getPosition());
        return event.getType().equals(UpgradeLinks.TOMBSTONE_TYPE)
                && (!event.equals(room.getCurrentState().get(UpgradeLinks.TOMBSTONE_TYPE, ""))
                        || (redaction != null && cancelsEvent(redaction, room.getCurrentFrontier())));
    }

    /** Fails if {@code userId} could end the upgrade, and lacks that right or is sealed in the last replacement, or this server cannot know. */
    void requireRight(RoomUpgrades.Services services, String userId) {
        if (!UpgradeLinks.mayUpgrade(room, userId) || outranksUpgrader(userId)) {
            return;
        }
        Room lastRoom = links.findLastUpgrade(room);
        boolean isReplaced = !lastRoom.equals(room);
        if (isExcluded(userId) || (isReplaced && lacksRight(lastRoom, userId))) {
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
    private static boolean hasRevokedServer(RoomUpgrades.Services services, String userId) {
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

    private boolean isExempt(String userId) {
        return userId.equals(getUpgraderId()) || outranksUpgrader(userId);
    }

    private boolean outranksUpgrader(String userId) {
        return getFormerLevels().getUserLevel(userId) > getFormerLevels().getUserLevel(getUpgraderId());
    }

    /** A user whom no copy can demote controls the old room's current levels, so only those before the tombstone count. */
    private PowerLevels getFormerLevels() {
        return room.getState(tombstone.event().getFrontierBefore()).getPowerLevels();
    }

    private String getUpgraderId() {
        return tombstone.event().getSender();
    }
}
