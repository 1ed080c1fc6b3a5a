package org.dunmore.weft.server.client.upgrade;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.room.Aliases;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces a room that has a creator on a stolen server. The new room gets the state without the thief's changes and without that
 * server's users. It needs no right in the old room, because the thief can end those: without a tombstone, members accept invites.
 */
public final class RoomTakeover {
    /** The property of a create event's {@code predecessor} that names the stolen server. Such a room gets no copy of the tombstone's state. */
    static final String STOLEN_SERVER = "org.dunmore.weft.stolen_server";

    private static final int MAX_ALIAS_COUNT = 16;

    private final RoomUpgrades upgrades;
    private final UpgradeServices services;
    private final UpgradeLinks links;
    private final ServerContext context;
    private final Room room;
    private final String serverName;
    private final IntPredicate isStolenPosition;

    RoomTakeover(
            RoomUpgrades upgrades,
            UpgradeServices services,
            UpgradeLinks links,
            Room room,
            String serverName,
            IntPredicate isStolenPosition) {
        this.upgrades = upgrades;
        this.services = services;
        this.links = links;
        this.room = room;
        this.serverName = serverName;
        this.isStolenPosition = isStolenPosition;
        context = services.context();
    }

    static boolean isTakeover(Room successor) {
        return RoomAccess.getStateContent(successor, EventTypes.CREATE, "")
                .path("predecessor")
                .has(STOLEN_SERVER);
    }

    /** Returns whether no seal can bind the server in {@code room}. */
    public static boolean hasCreatorOn(Room room, String serverName) {
        return RoomUpgrades.listCreators(room).stream()
                .anyMatch(userId -> Identifiers.isUserOfServer(userId, serverName));
    }

    /** Returns the replacement that a takeover by a member has created, if this server holds it. */
    public Optional<Room> findSuccessor() {
        return context.rooms().getRooms().stream()
                .filter(other -> links.isPredecessor(room, other) && isTakeover(other))
                .filter(other -> !other.isSignedByRevokedKey(0)
                        && findHonestMembership(other.getEvent(0).getSender()) == Membership.JOIN)
                .min(Comparator.comparing(other -> !isLocal(other.getEvent(0).getSender())));
    }

    /**
     * Returns the local user who is to create the replacement. Returns null if the room needs none: the thief has created it, it is
     * already replaced, or under two members remain. Throws {@link MatrixException} if a member of another server has a higher level.
     */
    public @Nullable String findCreator() {
        UpgradeLinks.Tombstone tombstone = links.findTombstone(room);
        ObjectNode levels = readHonestLevels();
        Comparator<String> levelOrder = Comparator.comparingLong(userId -> getLevel(levels, userId));
        List<String> memberIds = listHonestState().stream()
                .filter(event -> event.getMembership() == Membership.JOIN)
                .map(StateEvent::getStateKey)
                .filter(userId -> !context.gateway().isServerRevoked(Identifiers.getServerName(userId)))
                .toList();
        Optional<String> creatorId = memberIds.stream().filter(this::isLocal).max(levelOrder);
        if (isStolenPosition.test(0)
                || (tombstone != null && !isStolen(tombstone.event()))
                || memberIds.size() < 2
                || creatorId.isEmpty()) {
            return null;
        }
        String highestId = memberIds.stream().max(levelOrder).orElseThrow();
        if (levelOrder.compare(highestId, creatorId.get()) > 0) {
            throw MatrixException.createForbiddenError(
                    "only the server of " + highestId + ", its highest remaining member, may replace the room");
        }
        return creatorId.get();
    }

    /** Creates the replacement. {@link #completeSuccessor} must follow. */
    public Room createSuccessor(String creatorId) {
        ClientErrors.requireStorage(context);
        if (!room.getRestrictions().isEmpty() || context.gateway().getRecovery().mayLackRooms()) {
            throw ClientErrors.createCatchingUpError("rooms", "repeat this once the recovery has finished");
        }
        List<String> creatorIds = RoomUpgrades.listCreators(room).stream()
                .filter(userId -> !Identifiers.isUserOfServer(userId, serverName))
                .toList();
        return upgrades.createSuccessor(
                room,
                creatorId,
                services.memberships()
                        .getInviteeServers()
                        .selectUpgradeVersion(room.getServers().getJoinedServers(), Set.of(), RoomVersion.MATRIX_12),
                creatorIds,
                JsonFields.createObject().put(STOLEN_SERVER, serverName),
                readHonestLevels());
    }

    /** If a local user has created {@code successor}, copies the state and closes the old room. Completes with whether servers move their users. */
    public CompletableFuture<Boolean> completeSuccessor(Room successor) {
        String creatorId = successor.getEvent(0).getSender();
        if (!isLocal(creatorId) || successor.getId().equals(links.findSuccessorId(room))) {
            return CompletableFuture.completedFuture(successor.getId().equals(links.findSuccessorId(room)));
        }
        boolean isFirstRun = successor.getCurrentState().get(EventTypes.JOIN_RULES, "") == null;
        adoptAliases(successor, creatorId);
        return new SnapshotCopier(services, links, room, successor, creatorId)
                .copyEvents(listHonestState())
                .thenCompose(_ -> services.rooms().prepareRoom(room.getId()))
                .thenApply(_ -> {
                    if (RoomAccess.isJoined(room, creatorId)
                            && UpgradeLinks.mayUpgrade(room, creatorId)
                            && links.findSuccessorId(room) == null) {
                        services.closeRoom(room, creatorId, successor.getId());
                        return true;
                    }
                    services.aliases().moveAliases(room.getId(), successor.getId(), _ -> true);
                    services.directory().moveEntry(room.getId(), successor.getId());
                    if (isFirstRun) {
                        services.announceSuccessor(room, creatorId, successor.getId());
                    }
                    return false;
                });
    }

    /** Gives each alias of the stolen server a local one with the same name, if that is free. The first becomes the main alias. */
    private void adoptAliases(Room successor, String creatorId) {
        StateEvent event = findHonestEvent(room.getCurrentState().get(Aliases.CANONICAL_ALIAS_TYPE, ""));
        if (event == null || successor.getCurrentState().get(Aliases.CANONICAL_ALIAS_TYPE, "") != null) {
            return;
        }
        ObjectNode content = links.readContent(room, event);
        List<String> aliases = Stream.concat(
                        Stream.of(content.path("alias")),
                        content.path("alt_aliases").valueStream())
                .map(alias -> alias.stringValue(""))
                .filter(alias -> !alias.isEmpty())
                .limit(MAX_ALIAS_COUNT)
                .toList();
        List<String> newAliases = aliases.stream()
                .filter(alias -> alias.endsWith(":" + serverName))
                .map(alias -> alias.substring(0, alias.length() - serverName.length()) + context.serverName())
                .filter(alias -> services.aliases().addAliasIfFree(alias, successor.getId(), creatorId))
                .toList();
        if (!newAliases.isEmpty()) {
            ObjectNode newContent = JsonFields.createObject().put("alias", newAliases.getFirst());
            Stream.concat(newAliases.stream().skip(1), aliases.stream())
                    .forEach(newContent.putArray("alt_aliases")::add);
            services.authorIfPermitted(successor, creatorId, Aliases.CANONICAL_ALIAS_TYPE, "", newContent);
        }
    }

    private List<StateEvent> listHonestState() {
        return room.getCurrentState().listEvents(_ -> true).stream()
                .filter(event -> !(event.getType().equals(EventTypes.MEMBER)
                        && event.getMembership() != Membership.BAN
                        && Identifiers.isUserOfServer(event.getStateKey(), serverName)))
                .map(this::findHonestEvent)
                .filter(Objects::nonNull)
                .toList();
    }

    private Membership findHonestMembership(String userId) {
        StateEvent member = findHonestEvent(room.getCurrentState().get(EventTypes.MEMBER, userId));
        return member == null ? Membership.NONE : member.getMembership();
    }

    /** Returns the newest event in the lineage of {@code newest} that the thief has neither written nor admitted. */
    private @Nullable StateEvent findHonestEvent(@Nullable StateEvent newest) {
        StateEvent event = newest;
        while (event != null && (isStolen(event) || isAdmittedByThief(event))) {
            event = event.getReplacedEvent();
        }
        return event == null || event.getMembership() == Membership.BAN ? event : restoreLiftedBan(event);
    }

    /** Returns the last honest ban in the lineage of {@code newest} if the thief has lifted it, and otherwise {@code newest}. */
    private StateEvent restoreLiftedBan(StateEvent newest) {
        StateEvent later = newest;
        for (StateEvent event = newest.getReplacedEvent(); event != null; event = event.getReplacedEvent()) {
            if (event.getMembership() == Membership.BAN && !isStolen(event)) {
                return isStolen(later) ? event : newest;
            }
            later = event;
        }
        return newest;
    }

    private boolean isAdmittedByThief(StateEvent event) {
        if (event.getMembership() != Membership.JOIN) {
            return false;
        }
        StateEvent admission = StateWrite.findAdmission(event);
        if (admission.getMembership() == Membership.INVITE) {
            return isStolen(admission);
        }
        StateEvent joinRule = room.getState(admission.getFrontierBefore()).get(EventTypes.JOIN_RULES, "");
        StateEvent replaced = admission.getReplacedEvent();
        return (joinRule != null && isStolen(joinRule))
                || (replaced != null && isStolen(replaced) && replaced.getMembership() == Membership.LEAVE);
    }

    /** Undoes each of the thief's entries that is still in force, and drops the stolen server's users. */
    private ObjectNode readHonestLevels() {
        ObjectNode content = LevelDocument.readNumericContent(room, room.getCurrentState());
        for (StateEvent event : room.getStateGraph()
                .listEventsOfKey(EventTypes.POWER_LEVELS, "")
                .reversed()) {
            if (isStolen(event)) {
                LevelDocument current = LevelDocument.parseContent(content);
                LevelDocument before = LevelDocument.readLevels(room, event.getFrontierBefore());
                LevelDocument after = LevelDocument.readLevels(room, event.getFrontierAfter());
                before.listDifferences(after).stream()
                        .filter(entry -> Objects.equals(current.findLevel(entry), after.findLevel(entry)))
                        .forEach(entry -> LevelDocument.setEntry(content, entry, before.findLevel(entry)));
            }
        }
        content.withObjectProperty(LevelDocument.USERS)
                .properties()
                .removeIf(entry -> Identifiers.isUserOfServer(entry.getKey(), serverName));
        return content;
    }

    private long getLevel(ObjectNode levels, String userId) {
        return room.getCurrentState().getPowerLevels().isCreator(userId)
                ? PowerLevels.INFINITE
                : levels.path(LevelDocument.USERS)
                        .path(userId)
                        .longValue(levels.path("users_default").longValue(0));
    }

    private boolean isStolen(StateEvent event) {
        return isStolenPosition.test(event.getPosition());
    }

    private boolean isLocal(String userId) {
        return Identifiers.isUserOfServer(userId, context.serverName());
    }
}
