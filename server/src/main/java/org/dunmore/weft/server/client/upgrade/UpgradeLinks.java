package org.dunmore.weft.server.client.upgrade;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomMoves;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.room.RoomPlan;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The links between a room and its replacements: tombstones in one direction, and predecessors in the other. */
public final class UpgradeLinks {
    static final String TOMBSTONE_TYPE = "m.room.tombstone";

    /** Takes the place of the tombstone in a room where no member has the level for one. */
    static final String SUBSTITUTE_TYPE = "org.dunmore.weft.tombstone";

    public static final List<String> TOMBSTONE_TYPES = List.of(TOMBSTONE_TYPE, SUBSTITUTE_TYPE);
    static final String REPLACEMENT_ROOM = UpgradeRecords.REPLACEMENT_ROOM;

    /** The most tombstones of one type that are read in one room. */
    static final int MAX_TOMBSTONE_COUNT = 32;

    private static final int MAX_CACHED_SUBSTITUTES = 4096;

    private final RoomRegistry rooms;
    private final Function<Room, RoomView> views;

    /** The {@code replacement_room} of each tombstone that this server has followed, by the IDs of its room and its event. */
    private final ReplicatedTable followedLinks;

    /** The results of {@link #findEntitledSubstitute} that skip an event, as indexes of state events, or -1. */
    private final Map<SubstituteKey, Integer> entitledSubstituteIndexes = new HashMap<>();

    private final Map<RoomId, Optional<RoomId>> predecessorIds = new HashMap<>();

    private record SubstituteKey(int roomNumber, EventId eventId) {}

    record Tombstone(StateEvent event, RoomId successorId) {}

    public UpgradeLinks(ServerContext context, Function<Room, RoomView> views) {
        rooms = context.rooms();
        followedLinks = new ReplicatedTable(context, Table.UPGRADE_LINKS);
        this.views = views;
        rooms.addDeletionListener(room -> predecessorIds.remove(room.getId()));
    }

    RoomView getView(Room room) {
        return views.apply(room);
    }

    /** Like {@link #findRedaction}, but reads no content of an event that no redaction names. */
    boolean isRedacted(Room room, StateEvent event) {
        StoredEvent stored = room.getEvent(event.getPosition());
        return stored.getErasure() != null
                || (views.apply(room).isRedactionTarget(stored) && findRedaction(room, event.getPosition()) != null);
    }

    /** Returns the content of {@code event} as clients see it. */
    public ObjectNode readContent(Room room, StateEvent event) {
        RoomView view = views.apply(room);
        ShownEvent shown = view.showContent(event.getPosition(), view.createDependencies());
        return shown.redaction() == null ? Contents.parseContent(shown.body()) : Contents.redactContent(shown.body());
    }

    @Nullable
    StoredEvent findRedaction(Room room, int position) {
        RoomView view = views.apply(room);
        return view.showContent(position, view.createDependencies()).redaction();
    }

    /** Returns the room that the tombstone of the current state names. */
    @Nullable
    public RoomId findSuccessorId(Room room) {
        Tombstone tombstone = findTombstone(room);
        return tombstone == null ? null : tombstone.successorId;
    }

    @Nullable
    Tombstone findTombstone(Room room) {
        return findTombstone(room, room.getCurrentFrontier());
    }

    private @Nullable Tombstone findTombstone(Room room, int frontier) {
        return findTombstone(room, frontier, _ -> true);
    }

    /**
     * A substitute counts if the state has no {@code m.room.tombstone}, or one whose end precedes the substitute.
     *
     * @param redactionFilter selects the redactions that can end a link
     */
    private @Nullable Tombstone findTombstone(Room room, int frontier, Predicate<StoredEvent> redactionFilter) {
        StateEvent event = room.getStateGraph().getStateEvent(frontier, TOMBSTONE_TYPE, "");
        Tombstone tombstone = parseTombstone(room, event, redactionFilter);
        if (tombstone != null) {
            return tombstone;
        }
        StateEvent substitute =
                findEntitledSubstitute(room, room.getStateGraph().getStateEvent(frontier, SUBSTITUTE_TYPE, ""));
        return substitute != null && (event == null || followsEnd(room, substitute, event))
                ? parseTombstone(room, substitute, redactionFilter)
                : null;
    }

    /** A tombstone that names a room ends with its redaction. One that names none is itself the end. */
    private boolean followsEnd(Room room, StateEvent substitute, StateEvent tombstone) {
        StoredEvent redaction =
                readSuccessorId(room, tombstone) == null ? null : findRedaction(room, tombstone.getPosition());
        return room.getStateGraph().includesEvent(substitute.getFrontierBefore(), tombstone)
                && (redaction == null || views.apply(room).isInPast(redaction, substitute.getPosition()));
    }

    /** Returns the newest event in the lineage of {@code newest} whose sender could upgrade. Any moderator can send the type. */
    private @Nullable StateEvent findEntitledSubstitute(Room room, @Nullable StateEvent newest) {
        StateEvent event = newest;
        while (event != null && !wasEntitled(room, event)) {
            Integer index = entitledSubstituteIndexes.get(new SubstituteKey(room.getNumber(), event.getId()));
            if (index != null) {
                event = index < 0 ? null : room.getStateGraph().getEvent(index);
                break;
            }
            event = event.getReplacedEvent();
        }
        if (newest != null && !newest.equals(event)) {
            if (entitledSubstituteIndexes.size() >= MAX_CACHED_SUBSTITUTES) {
                entitledSubstituteIndexes.clear();
            }
            entitledSubstituteIndexes.put(
                    new SubstituteKey(room.getNumber(), newest.getId()), event == null ? -1 : event.getIndex());
        }
        return event;
    }

    private static boolean wasEntitled(Room room, StateEvent tombstone) {
        return mayUpgrade(room, room.getState(tombstone.getFrontierBefore()), tombstone.getSender());
    }

    private @Nullable Tombstone parseTombstone(Room room, @Nullable StateEvent event) {
        return parseTombstone(room, event, _ -> true);
    }

    /** A redaction ends the link only if its sender may upgrade. After an erasure, the link is the one that this server has stored. */
    private @Nullable Tombstone parseTombstone(
            Room room, @Nullable StateEvent event, Predicate<StoredEvent> redactionFilter) {
        if (event == null || (event.getType().equals(SUBSTITUTE_TYPE) && !isValidSubstitute(room, event))) {
            return null;
        }
        RoomId successorId = readSuccessorId(room, event);
        if (successorId == null) {
            return null;
        }
        StoredEvent redaction = findEndingRedaction(room, event);
        return redaction != null && redactionFilter.test(redaction) ? null : new Tombstone(event, successorId);
    }

    /** Returns the redaction that has ended the link of {@code tombstone}, or null. Its sender could upgrade. */
    @Nullable
    StoredEvent findEndingRedaction(Room room, StateEvent tombstone) {
        StoredEvent redaction = findRedaction(room, tombstone.getPosition());
        return redaction != null
                        && redaction.getPosition() != tombstone.getPosition()
                        && endsLink(
                                room, room.getState(redaction.getFrontierBefore()), redaction.getSender(), tombstone)
                ? redaction
                : null;
    }

    /** Returns the room that the tombstone {@code event} names, whether or not it is in force or redacted. */
    private @Nullable RoomId readSuccessorId(Room room, StateEvent event) {
        StoredEvent stored = room.getEvent(event.getPosition());
        ObjectNode content = stored.getErasure() == null
                ? Contents.parseContent(stored.getBody())
                : followedLinks.findLocal(room.getId().toString(), event.getId().toString());
        return content == null
                ? null
                : parseRoomId(content.path(REPLACEMENT_ROOM).stringValue(""));
    }

    /** Returns whether {@code tombstone} names a room whose own upgrade, of {@code room} or of a predecessor, a merge has canceled. */
    boolean namesCanceledUpgrade(Room room, StateEvent tombstone) {
        RoomId successorId = readSuccessorId(room, tombstone);
        Room successor = successorId == null ? null : rooms.findRoom(successorId);
        RoomId predecessorId =
                successor != null && isReplacement(room, successor) ? findPredecessorId(successor) : null;
        Room predecessor = predecessorId == null ? null : rooms.findRoom(predecessorId);
        return predecessor != null
                && listTombstones(predecessor).stream().noneMatch(listed -> listed.successorId.equals(successorId))
                && streamTombstoneEvents(predecessor, successorId)
                        .anyMatch(event -> !new WriteValidity(views.apply(predecessor)).isValid(event));
    }

    /** Returns those of the newest tombstones of {@code room} that name {@code successorId} and whose senders could upgrade, whether or not they are in force. */
    Stream<StateEvent> streamTombstoneEvents(Room room, @Nullable RoomId successorId) {
        return streamNewestTombstones(room)
                .filter(event -> wasEntitled(room, event) && Objects.equals(readSuccessorId(room, event), successorId));
    }

    /** Returns the links of the newest tombstones of {@code room} whose senders could upgrade, whether or not they are in force. */
    Stream<Tombstone> streamFormerTombstones(Room room) {
        return streamNewestTombstones(room)
                .filter(event -> wasEntitled(room, event))
                .flatMap(
                        event -> Stream.ofNullable(readSuccessorId(room, event)).map(id -> new Tombstone(event, id)));
    }

    /** Returns the room that {@code tombstone} names, if this server holds it and it was created to replace {@code room}. */
    @Nullable
    Room findReplacement(Room room, Tombstone tombstone) {
        Room successor = rooms.findRoom(tombstone.successorId);
        return successor != null && isReplacement(room, successor) ? successor : null;
    }

    private static Stream<StateEvent> streamNewestTombstones(Room room) {
        return TOMBSTONE_TYPES.stream()
                .flatMap(type -> room.getStateGraph().listEventsOfKey(type, "").reversed().stream()
                        .limit(MAX_TOMBSTONE_COUNT));
    }

    /** The redaction of a tombstone that was already replaced decides nothing, also if a heal cancels that replacement. */
    private static boolean endsLink(Room room, RoomState stateBefore, String senderId, StateEvent tombstone) {
        return mayUpgrade(room, stateBefore, senderId) && !isReplaced(stateBefore, tombstone);
    }

    private static boolean isReplaced(RoomState state, StateEvent tombstone) {
        StateEvent current = state.get(tombstone.getType(), "");
        return current != null && !current.equals(tombstone) && current.hasInLineage(tombstone);
    }

    /** Returns the successor of the current tombstone if that was redacted while an event that is now canceled had replaced it. */
    @Nullable
    RoomId findRedactedSuccessorId(Room room) {
        Tombstone tombstone = findTombstone(room, room.getCurrentFrontier());
        StoredEvent redaction = tombstone == null ? null : findRedaction(room, tombstone.event.getPosition());
        return tombstone != null
                        && redaction != null
                        && isReplaced(room.getState(redaction.getFrontierBefore()), tombstone.event)
                ? tombstone.successorId
                : null;
    }

    /** Stores the links of the tombstones of {@code room}, which an erasure would remove. */
    void storeLinks(Room room) {
        Stream.concat(listTombstones(room).stream(), Stream.ofNullable(findTombstone(room, room.getCurrentFrontier())))
                .forEach(tombstone -> {
                    String[] key = {
                        room.getId().toString(), tombstone.event.getId().toString()
                    };
                    if (!followedLinks.containsLocal(key)) {
                        followedLinks.put(
                                JsonFields.createObject().put(REPLACEMENT_ROOM, tombstone.successorId.toString()), key);
                    }
                });
    }

    /** A fork can claim a time at which the creators were absent, so each one who is joined must have returned after {@code event}. */
    private static boolean isValidSubstitute(Room room, StateEvent event) {
        return wasEntitled(room, event)
                && streamEntitledJoins(room, room.getCurrentState())
                        .map(org.dunmore.weft.core.view.Memberships::findFirstJoin)
                        .allMatch(join -> room.isSignedByRevokedKey(join.getPosition())
                                || room.getStateGraph().includesEvent(join.getFrontierBefore(), event));
    }

    /** Returns whether a merge has ended the effect of {@code tombstone}, as opposed to a user who replaced or redacted it. */
    static boolean isCanceledTombstone(Room room, StateEvent tombstone) {
        StateEvent current = room.getCurrentState().get(tombstone.getType(), "");
        return wasEntitled(room, tombstone)
                && (current == null
                        || !current.hasInLineage(tombstone)
                        || (tombstone.getType().equals(SUBSTITUTE_TYPE) && !isValidSubstitute(room, tombstone)));
    }

    /** Returns whether the room was replaced in the state before {@code event}. A withdrawal counts only if it precedes {@code event}. */
    boolean followsUpgrade(Room room, StateEvent event) {
        Predicate<StoredEvent> precedesEvent = redaction -> views.apply(room).isInPast(redaction, event.getPosition());
        return findTombstone(room, event.getFrontierBefore(), precedesEvent) != null;
    }

    /**
     * Returns the tombstones of the upgrades that are in force, which are several only if they are concurrent. It omits the canceled and the
     * withdrawn ones, and those of a room that was already replaced.
     */
    List<Tombstone> listTombstones(Room room) {
        Tombstone current = findTombstone(room, room.getCurrentFrontier());
        if (current == null) {
            return List.of();
        }
        WriteValidity validity = new WriteValidity(views.apply(room));
        List<StateEvent> events = room.getStateGraph().listEventsOfKey(current.event.getType(), "");
        // A moderator can add any number of substitutes, so the range is centered on the current tombstone.
        int endIndex = Collections.binarySearch(events, current.event, Comparator.comparingInt(StateEvent::getIndex));
        List<StateEvent> decisions = events
                .subList(
                        Math.max(0, endIndex - MAX_TOMBSTONE_COUNT),
                        Math.min(events.size(), endIndex + MAX_TOMBSTONE_COUNT))
                .stream()
                .filter(event -> (event.getType().equals(TOMBSTONE_TYPE) || wasEntitled(room, event))
                        && validity.isValid(event)
                        && (findTombstone(room, event.getFrontierBefore()) == null || isWithdrawal(room, event)))
                .toList();
        return decisions.stream()
                .filter(event -> decisions.stream()
                        .noneMatch(other -> room.getStateGraph().includesEvent(other.getFrontierBefore(), event)))
                .map(event -> parseTombstone(room, event))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns those of the newest tombstones of {@code room} that clients see with a link to another room than {@code successorId}, whether or not they are in force. */
    List<StateEvent> listLinkingEvents(Room room, RoomId successorId) {
        return streamNewestTombstones(room)
                .filter(event -> readContent(room, event).has(REPLACEMENT_ROOM)
                        && !successorId.equals(readSuccessorId(room, event)))
                .toList();
    }

    private boolean isWithdrawal(Room room, StateEvent tombstone) {
        return !isRedacted(room, tombstone) && parseTombstone(room, tombstone) == null;
    }

    static boolean mayUpgrade(Room room, String userId) {
        return mayUpgrade(room, room.getCurrentState(), userId);
    }

    private static boolean mayUpgrade(Room room, RoomState state, String userId) {
        return state.getMembership(userId) != Membership.BAN && hasUpgradeLevel(room, state, userId);
    }

    /** If no member has the level for a tombstone, the administrators inherit the right. */
    private static boolean hasUpgradeLevel(Room room, RoomState state, String userId) {
        PowerLevels levels = state.getPowerLevels();
        return hasTombstoneLevel(state, userId)
                || (levels.getUserLevel(userId)
                                >= Math.max(
                                        RoomPlan.ADMINISTRATOR_LEVEL, levels.getRequiredLevel(SUBSTITUTE_TYPE, true))
                        && streamEntitledJoins(room, state).findAny().isEmpty());
    }

    static boolean hasTombstoneLevel(RoomState state, String userId) {
        return state.getPowerLevels().getUserLevel(userId)
                >= state.getPowerLevels().getRequiredLevel(TOMBSTONE_TYPE, true);
    }

    /** A member whose join a revoked key has signed is absent. */
    private static Stream<StateEvent> streamEntitledJoins(Room room, RoomState state) {
        PowerLevels levels = state.getPowerLevels();
        return levels.listUsersAbove(levels.getRequiredLevel(TOMBSTONE_TYPE, true) - 1).stream()
                .map(userId -> state.get(EventTypes.MEMBER, userId))
                .filter(Objects::nonNull)
                .filter(member ->
                        member.getMembership() == Membership.JOIN && !room.isSignedByRevokedKey(member.getPosition()));
    }

    /** Returns the frontier of {@code room} from which an upgrade created {@code successor}. A tombstone that is sent again does not move it. */
    int getSnapshotFrontier(Room room, Room successor) {
        List<StateEvent> events = Stream.concat(
                        streamTombstoneEvents(room, successor.getId()),
                        listTombstones(room).stream()
                                .filter(tombstone -> tombstone.successorId.equals(successor.getId()))
                                .map(Tombstone::event))
                .toList();
        return events.stream()
                .filter(event -> events.stream()
                        .noneMatch(other -> room.getStateGraph().includesEvent(event.getFrontierBefore(), other)))
                .min(Comparator.comparing(StateEvent::getId))
                .orElseThrow(() -> MatrixException.createNotFoundError(
                        room.getId() + " has no tombstone for " + successor.getId()))
                .getFrontierBefore();
    }

    /** Returns {@code room} if {@code successor} was created from it, and otherwise the rooms of the concurrent upgrade that ends in {@code room}. */
    List<Room> listSources(Room room, Room successor) {
        return isPredecessor(room, successor)
                ? List.of(room)
                : listReplacedRooms(room, successor).stream().skip(1).toList();
    }

    /** Returns {@code room} and the held rooms to which tombstones lead from it. */
    List<Room> listReachableRooms(Room room) {
        List<Room> reached = new ArrayList<>(List.of(room));
        Set<Room> visited = new HashSet<>(reached);
        for (int index = 0; index < reached.size(); index++) {
            listSuccessors(reached.get(index)).stream().filter(visited::add).forEach(reached::add);
        }
        return reached;
    }

    private @Nullable RoomId findPredecessorId(Room room) {
        return predecessorIds
                .computeIfAbsent(room.getId(), _ -> Optional.ofNullable(RoomMoves.findPredecessorId(room)))
                .orElse(null);
    }

    /** Returns the predecessors that the create events claim, nearest first, as far as this server holds them. A room ID is a hash, so they form no cycle. */
    List<RoomId> listPredecessorIds(Room room) {
        List<RoomId> roomIds = new ArrayList<>();
        RoomId roomId = findPredecessorId(room);
        while (roomId != null) {
            roomIds.add(roomId);
            Room predecessor = rooms.findRoom(roomId);
            roomId = predecessor == null ? null : findPredecessorId(predecessor);
        }
        return roomIds;
    }

    /**
     * Returns whether {@code successor} was created to replace {@code room} or, by a concurrent upgrade, one of its predecessors. Any room
     * can claim a predecessor, so only those count whose tombstones lead to {@code room}.
     */
    boolean isReplacement(Room room, Room successor) {
        return isPredecessor(room, successor)
                || (!room.equals(successor)
                        && !listReplacedRooms(room, successor).isEmpty());
    }

    /**
     * Returns the rooms from the predecessor of {@code successor} to {@code room}, oldest first. It is empty unless a tombstone confirms
     * each predecessor on the way, which any room can claim.
     */
    private List<Room> listReplacedRooms(Room room, Room successor) {
        return listConfirmedChain(room).reversed().stream()
                .dropWhile(listed -> !isPredecessor(listed, successor))
                .toList();
    }

    /** Returns the room from which confirmed upgrades have led to {@code room}. */
    Room findFirstRoom(Room room) {
        return listConfirmedChain(room).getLast();
    }

    private List<Room> listConfirmedChain(Room room) {
        List<Room> chain = new ArrayList<>(List.of(room));
        for (RoomId predecessorId : listPredecessorIds(room)) {
            Room predecessor = rooms.findRoom(predecessorId);
            RoomId roomId = chain.getLast().getId();
            if (predecessor == null
                    || listTombstones(predecessor).stream()
                            .noneMatch(tombstone -> tombstone.successorId.equals(roomId))) {
                break;
            }
            chain.add(predecessor);
        }
        return chain;
    }

    /**
     * Returns the replacements of {@code room} that this server holds. The first is the one that remains after concurrent upgrades.
     * The order depends on no event but their roots, so that servers with different knowledge write no cycle of tombstones.
     */
    List<Room> listSuccessors(Room room) {
        return listTombstones(room).stream()
                .map(tombstone -> findReplacement(room, tombstone))
                .filter(Objects::nonNull)
                .distinct()
                .sorted(Comparator.comparing((Room successor) -> isPredecessor(room, successor))
                        .thenComparing(successor -> successor.getId().createEventId()))
                .toList();
    }

    /** Returns {@code room}, or the last room that its own upgrades have created. */
    public Room findLastUpgrade(Room room) {
        Room current = room;
        while (true) {
            List<Room> successors = listSuccessors(current);
            if (successors.isEmpty() || !isPredecessor(current, successors.getFirst())) {
                return current;
            }
            current = successors.getFirst();
        }
    }

    List<Room> listHeldPredecessors(Room room) {
        return listPredecessorIds(room).stream()
                .map(rooms::findRoom)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean isPredecessor(Room room, Room successor) {
        return room.getId().equals(findPredecessorId(successor));
    }

    static @Nullable RoomId parseRoomId(String text) {
        try {
            return text.isEmpty() ? null : RoomId.parse(text);
        } catch (MalformedDataException e) {
            return null;
        }
    }

    /** Returns the ID at the end of the current tombstones that lead from {@code roomId}. Unlike {@link #findLastUpgrade}, it need not be held. */
    public RoomId findNewestId(RoomId roomId) {
        SequencedSet<RoomId> roomIds = new LinkedHashSet<>();
        RoomId nextId = roomId;
        while (nextId != null && roomIds.add(nextId)) {
            Room room = rooms.findRoom(nextId);
            nextId = room == null ? null : findSuccessorId(room);
        }
        return roomIds.getLast();
    }
}
