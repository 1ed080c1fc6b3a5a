package org.dunmore.weft.server.client.upgrade;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.room.Aliases;
import org.dunmore.weft.server.client.room.ChangeNotices;
import org.dunmore.weft.server.client.room.Memberships;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.room.RoomDirectory;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** What an upgrade reads and changes on this server. */
public record UpgradeServices(
        ServerContext context,
        RoomAccess rooms,
        Memberships memberships,
        Aliases aliases,
        RoomDirectory directory,
        SettingsCopier settings,
        ChangeNotices notices) {
    /** Copies a user's private settings for a room to its replacement. */
    @FunctionalInterface
    public interface SettingsCopier {
        /** Returns false if it skips the copy as a repetition. */
        boolean copyRoomSettings(String userId, RoomId roomId, RoomId successorId, boolean mayBeCopied);
    }

    List<String> listLocalMembers(Room room) {
        return room
                .getCurrentState()
                .listEvents(event -> event.getMembership() == Membership.JOIN
                        && Identifiers.isUserOfServer(event.getStateKey(), context.serverName()))
                .stream()
                .map(StateEvent::getStateKey)
                .filter(userId -> RoomAccess.isJoined(room, userId))
                .toList();
    }

    Optional<String> findLocalUpgrader(Room room) {
        return findHighestMember(room, userId -> UpgradeLinks.mayUpgrade(room, userId));
    }

    /** Returns the highest local member who has the level for the state {@code type}. */
    Optional<String> findLocalAuthor(Room room, String type) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        return findHighestMember(room, userId -> levels.getUserLevel(userId) >= levels.getRequiredLevel(type, true));
    }

    Optional<String> findHighestMember(Room room, Predicate<String> filter) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        return listLocalMembers(room).stream()
                .filter(filter)
                .max(Comparator.comparingLong((String userId) -> levels.getUserLevel(userId)));
    }

    /** Returns the content of a join with the name and the avatar that {@code userId} has in the old {@code room}. */
    ObjectNode createMovedJoin(UpgradeLinks links, Room room, String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member == null || member.getMembership() != Membership.JOIN || links.isRedacted(room, member)
                ? memberships.createContent(userId, Membership.JOIN)
                : links.readContent(room, member).retain("membership", "displayname", "avatar_url");
    }

    void closeRoom(Room room, String userId, RoomId successorId) {
        authorTombstone(room, userId, successorId);
        raiseMessageLevel(room, userId);
    }

    void authorTombstone(Room room, String userId, RoomId successorId) {
        boolean hasLevel = UpgradeLinks.hasTombstoneLevel(room.getCurrentState(), userId);
        rooms.authorEvent(
                room,
                userId,
                hasLevel ? UpgradeLinks.TOMBSTONE_TYPE : UpgradeLinks.SUBSTITUTE_TYPE,
                "",
                JsonFields.createObject()
                        .put("body", "This room has been replaced")
                        .put(UpgradeLinks.REPLACEMENT_ROOM, successorId.toString()));
        if (!hasLevel) {
            // Matrix clients do not show the substitute.
            announceSuccessor(room, userId, successorId);
        }
    }

    void announceSuccessor(Room room, String userId, RoomId successorId) {
        authorIfPermitted(
                room,
                userId,
                EventTypes.MESSAGE,
                null,
                JsonFields.createObject()
                        .put("msgtype", "m.notice")
                        .put("body", "This room continues in " + successorId));
    }

    void raiseMessageLevel(Room room, String userId) {
        ClosingLevels levels = new ClosingLevels(room, room.getCurrentState());
        if (!levels.isClosed()) {
            authorIfPermitted(
                    room,
                    userId,
                    EventTypes.POWER_LEVELS,
                    "",
                    LevelDocument.encodeChange(room, levels.createClosedContent()));
        }
    }

    void authorIfPermitted(Room room, String userId, String type, @Nullable String stateKey, ObjectNode content) {
        try {
            rooms.authorEvent(room, userId, type, stateKey, content);
        } catch (UnauthorizedException | MatrixException e) {
            LoggerFactory.getLogger(UpgradeServices.class)
                    .info("wrote no {} in the upgraded room {}: {}", type, room.getId(), e.getMessage());
        }
    }
}
