package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.upgrade.CopyMark;
import org.dunmore.weft.server.client.upgrade.UpgradeLinks;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Resolves a remote alias without its server, for a room that this server is in. Any room can list any alias, so a listed alias
 * counts only if its server has confirmed it: by its last answer, or else by writing the event that added it.
 */
final class KnownAliases {
    private static final int MAX_LINEAGE_LENGTH = 16;

    /** Bounds the histories that one join fetches. Each upgrade adds an invite. */
    private static final int MAX_INVITED_ROOM_COUNT = 4;

    /** Larger content may be a copy of an upgrade that had no space for its mark. */
    private static final int MAX_CONFIRMING_BYTES = 16 << 10;

    private final ServerContext context;
    private final UpgradeLinks links;

    /** The last answers for aliases that a stored room lists. {@code room_id} is empty for an alias that does not exist. */
    private final JsonTable answers;

    KnownAliases(ServerContext context, UpgradeLinks links) {
        this.context = context;
        this.links = links;
        answers = new JsonTable(context.store(), Table.REMOTE_ALIASES);
    }

    /** Completes with the rooms that this server is in and whose {@code m.room.canonical_alias} lists {@code alias}. */
    CompletableFuture<List<Room>> listClaimingRooms(String alias) {
        List<Room> rooms = new ArrayList<>();
        return SlicedLoop.runSteps(context, context.rooms().getRooms(), room -> {
                    if (room.getServers().isJoined(context.serverName()) && claimsAlias(room, alias)) {
                        rooms.add(room);
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(_ -> rooms);
    }

    /** Returns the rooms of the pending invites of {@code userId} that list {@code alias} and are from its server, or none if too many do. */
    List<RoomId> listInvitedRoomIds(String alias, String userId) {
        List<RoomId> roomIds = context.gateway().getInvites(userId).stream()
                .filter(invite -> Identifiers.isUserOfServer(
                        invite.strippedState().getLast().sender(), Identifiers.getServerName(alias)))
                .filter(invite -> invite.strippedState().stream()
                        .anyMatch(body -> body.type().equals(Aliases.CANONICAL_ALIAS_TYPE)
                                && listsAlias(Contents.parseContent(body), alias)))
                .map(RoomGateway.RemoteInvite::roomId)
                .toList();
        return roomIds.size() <= MAX_INVITED_ROOM_COUNT ? roomIds : List.of();
    }

    static boolean claimsAlias(Room room, String alias) {
        return listsAlias(RoomAccess.getStateContent(room, Aliases.CANONICAL_ALIAS_TYPE, ""), alias);
    }

    /** @param roomId null if the alias's server has answered that it does not exist */
    void recordAnswer(String alias, @Nullable RoomId roomId) {
        ObjectNode row = JsonFields.createObject().put("room_id", roomId == null ? "" : roomId.toString());
        if (context.commitGate().isStorageAvailable() && !row.equals(answers.find(alias))) {
            answers.put(row, alias);
        }
    }

    /** Returns the room of {@code alias}, if exactly one of {@code claimingRooms} is confirmed, or its replacement. */
    Optional<Room> findConfirmedRoom(String alias, List<Room> claimingRooms) {
        ObjectNode answer = answers.find(alias);
        List<Room> confirmedRooms = claimingRooms.stream()
                .filter(room -> answer == null
                        ? wasAddedByItsServer(room, alias)
                        : answer.get("room_id")
                                .stringValue()
                                .equals(room.getId().toString()))
                .map(links::findLastUpgrade)
                .distinct()
                .toList();
        return confirmedRooms.size() == 1 ? Optional.of(confirmedRooms.getFirst()) : Optional.empty();
    }

    /** A server checks its own aliases that a client adds to the event, but not those that it keeps or that an upgrade copies. */
    private static boolean wasAddedByItsServer(Room room, String alias) {
        StateEvent event = room.getCurrentState().get(Aliases.CANONICAL_ALIAS_TYPE, "");
        EventBody addition = null;
        for (int count = 0; event != null; count++, event = event.getReplacedEvent()) {
            EventBody body = room.getEvent(event.getPosition()).getBody();
            if (count == MAX_LINEAGE_LENGTH || body.erasure() != null) {
                return false;
            }
            if (!listsAlias(Contents.parseContent(body), alias)) {
                break;
            }
            addition = body;
        }
        return addition != null
                && Identifiers.isUserOfServer(addition.sender(), Identifiers.getServerName(alias))
                && addition.content().length <= MAX_CONFIRMING_BYTES
                && !Contents.parseContent(addition).has(CopyMark.PROPERTY);
    }

    private static boolean listsAlias(ObjectNode content, String alias) {
        return Stream.concat(
                        Stream.of(content.path("alias")),
                        content.path("alt_aliases").valueStream())
                .anyMatch(value -> value.stringValue("").equals(alias));
    }
}
