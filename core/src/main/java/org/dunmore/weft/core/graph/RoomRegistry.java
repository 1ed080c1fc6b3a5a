package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntBiFunction;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.collection.CacheBudget;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.event.Erasure;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.IdTable;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.state.Coroutine;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.DeletedRooms;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** All rooms of one server, and the authoring of that server's own events. */
public final class RoomRegistry {
    private static final long MAX_TIMESTAMP_ADVANCE_MILLIS = 300_000;

    final EventCodec codec = new EventCodec();

    final RoomCaches caches;
    private final CacheBudget cacheBudget;

    private final KeyValueStore store;
    private final ServerIdentity identity;
    private final LongSupplier wallClock;
    private final Map<RoomId, Room> roomsById = new LinkedHashMap<>();
    private final Int2ObjectMap<Room> roomsByNumber = new Int2ObjectOpenHashMap<>();
    private final List<Consumer<Room>> appendListeners = new ArrayList<>();
    private final Map<String, BiConsumer<Room, StoredEvent>> typeListeners = new HashMap<>();
    private final List<ErasureListener> erasureListeners = new ArrayList<>();
    private final List<Consumer<Room>> deletionListeners = new ArrayList<>();
    private final DeletedRooms deletedRooms;
    private final ErasureCodes erasureCodes;
    private final UrgentMessages urgentMessages;
    private final Map<RoomId, PendingRestrictions> restrictionsByRoom = new HashMap<>();
    private final List<Consumer<Room>> restrictionListeners = new ArrayList<>();
    private ToIntBiFunction<Room, String> endedPositionFinder = (_, _) -> -1;
    private ObjIntConsumer<Room> importedProofListener = (_, _) -> {};
    private BiConsumer<Room, StoredEvent> mediaUriListener = (_, _) -> {};
    private BiConsumer<Room, StoredEvent> returnedEventListener = (_, _) -> {};
    private BiConsumer<Room, String> lostJoinAuthor = (room, userId) -> authorEvent(
            room,
            new EventBody(
                    userId, EventTypes.MEMBER, userId, "{\"membership\":\"join\"}".getBytes(StandardCharsets.UTF_8)));
    private int nextRoomNumber;
    private boolean appendingOwnEvent;

    /** Loads the rooms in {@code store}. {@code wallClock} gives the timestamps of this server's events. */
    public RoomRegistry(KeyValueStore store, ServerIdentity identity, LongSupplier wallClock) {
        this(store, identity, wallClock, (_, failure) -> {
            throw failure;
        });
    }

    /** Omits each room that fails to load, unless {@code failureHandler} throws. Such a registry is for reading only. */
    public RoomRegistry(
            KeyValueStore store,
            ServerIdentity identity,
            LongSupplier wallClock,
            BiConsumer<RoomId, RuntimeException> failureHandler) {
        this.store = store;
        this.identity = identity;
        this.wallClock = wallClock;
        erasureCodes = new ErasureCodes(store);
        urgentMessages = new UrgentMessages(store);
        caches = new RoomCaches(store.createPageCache());
        cacheBudget = caches.createBudget();
        Map<Integer, RoomId> storedRooms = new TreeMap<>();
        store.scanPrefix(Table.ROOMS.createKey(), (key, value) -> {
            storedRooms.put(new ByteReader(key, 1, key.length).readInt(), RoomId.read(new ByteReader(value)));
            return true;
        });
        storedRooms.forEach((number, roomId) -> {
            try {
                urgentMessages.loadRoom(addRoom(roomId, number));
            } catch (RuntimeException e) {
                failureHandler.accept(roomId, e);
            }
        });
        deletedRooms = new DeletedRooms(store);
        nextRoomNumber = Math.max(nextRoomNumber, deletedRooms.getEndNumber());
        // A store that lost its tables but kept its write-ahead log has rows of rooms that it no longer lists.
        for (Table table : List.of(Table.SEGMENTS, Table.TAIL_ROWS)) {
            Integer lastNumber = store.findLast(
                    table.createKey(nextRoomNumber),
                    table.createKey(Integer.MAX_VALUE),
                    (key, _) -> Table.getKeyPart(key, 0));
            nextRoomNumber = lastNumber == null ? nextRoomNumber : lastNumber + 1;
        }
    }

    /** Lets imports run long replays in slices. */
    public void setCoroutineFactory(Coroutine.Factory factory) {
        caches.state().setCoroutineFactory(factory);
    }

    public String getServerName() {
        return identity.certificate().name();
    }

    /** Returns the room, or null if this server holds none of its events. */
    public @Nullable Room findRoom(RoomId roomId) {
        return dropIfEmpty(roomsById.get(roomId));
    }

    public @Nullable Room findRoom(int roomNumber) {
        return dropIfEmpty(roomsByNumber.get(roomNumber));
    }

    public List<Room> getRooms() {
        return roomsById.values().stream().filter(room -> room.getLength() > 0).toList();
    }

    /** Returns the room, which is empty if this server holds none of its events yet. */
    public Room openRoom(RoomId roomId) {
        Room room = roomsById.get(roomId);
        return room != null ? room : addRoom(roomId, nextRoomNumber);
    }

    /** Releases a room from {@link #openRoom} if it received no event. */
    public void closeIfEmpty(Room room) {
        if (room.getLength() == 0) {
            roomsById.remove(room.getId());
            roomsByNumber.remove(room.getNumber());
        }
    }

    /**
     * Removes this server's copy of {@code room} in the current task's commit. Its rows are deleted later, in slices. The room
     * can be fetched again at once, and then gets a new number. No listener of this registry may call it.
     */
    public void deleteRoom(Room room) {
        room.markDeleted();
        urgentMessages.removeRoom(room);
        roomsById.remove(room.getId(), room);
        roomsByNumber.remove(room.getNumber());
        deletedRooms.addRoom(room.getNumber());
        deletionListeners.forEach(listener -> listener.accept(room));
    }

    public void deleteTombstone(RoomId roomId) {
        store.delete(RoomTombstone.createKey(roomId));
        reloadTombstone(roomId);
    }

    /** Applies a change of the stored {@link RoomTombstone} of {@code roomId} to this server's copy, if it has one. */
    public void reloadTombstone(RoomId roomId) {
        Room room = roomsById.get(roomId);
        if (room != null) {
            boolean awaitedOwnEvents = room.awaitsOwnEvents();
            room.reloadTombstone();
            if (room.getLength() > 0 && awaitedOwnEvents != room.awaitsOwnEvents()) {
                restrictionListeners.forEach(listener -> listener.accept(room));
            }
        }
    }

    public FetchedChunks getFetchedChunks() {
        return caches.fetchedChunks();
    }

    /** Returns the common limit of all caches whose entries belong to these rooms. */
    public CacheBudget getCacheBudget() {
        return cacheBudget;
    }

    public DeletedRooms getDeletedRooms() {
        return deletedRooms;
    }

    /** Registers a callback that drops its references to a deleted room, and its rows that are keyed by the room's ID. */
    public void addDeletionListener(Consumer<Room> listener) {
        deletionListeners.add(listener);
    }

    /** Registers a callback for after events were appended to a room. It must not append events itself. */
    public void addAppendListener(Consumer<Room> listener) {
        appendListeners.add(listener);
    }

    /** Registers a callback for each new accepted event of {@code type}, which runs before the append listeners. */
    public void addTypeListener(String type, BiConsumer<Room, StoredEvent> listener) {
        typeListeners.merge(type, listener, BiConsumer::andThen);
    }

    /** Returns whether the running listener was called for one event that this server has just authored. */
    public boolean isAppendingOwnEvent() {
        return appendingOwnEvent;
    }

    /** Like {@link #addTypeListener}, but only for imported events of this server, which a data loss had removed. */
    public void addReturnedEventListener(String type, BiConsumer<Room, StoredEvent> listener) {
        returnedEventListener = returnedEventListener.andThen((room, event) -> {
            if (!event.isMerge() && event.getType().equals(type)) {
                listener.accept(room, event);
            }
        });
    }

    /** Sets the callback for each new accepted event that may contain an {@code mxc} URI. */
    public void setMediaUriListener(BiConsumer<Room, StoredEvent> listener) {
        mediaUriListener = listener;
    }

    public void addErasureListener(ErasureListener listener) {
        erasureListeners.add(listener);
    }

    /** Sets the callback for the position of each new event that arrived erased, with a proof. */
    public void setImportedProofListener(ObjIntConsumer<Room> listener) {
        importedProofListener = listener;
    }

    /** Sets the implementation of {@link #authorLostJoin}, which may decline to write. */
    public void setLostJoinAuthor(BiConsumer<Room, String> author) {
        lostJoinAuthor = author;
    }

    /** Writes a join of the local user {@code userId} in place of a destroyed one. May throw {@link UnauthorizedException}. */
    public void authorLostJoin(Room room, String userId) {
        lostJoinAuthor.accept(room, userId);
    }

    /** Sets the implementation of {@link Room#findLastEndedPosition}. */
    public void setEndedPositionFinder(ToIntBiFunction<Room, String> finder) {
        endedPositionFinder = finder;
    }

    int findLastEndedPosition(Room room, String userId) {
        return endedPositionFinder.applyAsInt(room, userId);
    }

    /** Registers a callback for after {@link #setRestrictions} and {@link #reloadTombstone}. */
    public void addRestrictionListener(Consumer<Room> listener) {
        restrictionListeners.add(listener);
    }

    /** Sets the result of {@link Room#getRestrictions}, also for a room that has no event yet. */
    public void setRestrictions(RoomId roomId, PendingRestrictions restrictions) {
        restrictionsByRoom.put(roomId, restrictions);
        restrictionsByRoom.remove(roomId, PendingRestrictions.NONE);
        Room room = findRoom(roomId);
        if (room != null) {
            restrictionListeners.forEach(listener -> listener.accept(room));
        }
    }

    PendingRestrictions getRestrictions(RoomId roomId) {
        return restrictionsByRoom.isEmpty()
                ? PendingRestrictions.NONE
                : restrictionsByRoom.getOrDefault(roomId, PendingRestrictions.NONE);
    }

    public UrgentMessages getUrgentMessages() {
        return urgentMessages;
    }

    public ErasureCodes getErasureCodes() {
        return erasureCodes;
    }

    /**
     * Creates a room that holds only its create event.
     *
     * @throws UnauthorizedException if {@code content} is not valid for a create event
     */
    public Room createRoom(String creator, byte[] content) {
        EventBody body = new EventBody(creator, EventTypes.CREATE, "", content);
        requireLocalSender(body);
        // Equal content in the same millisecond would give the ID of an existing room.
        for (long timestamp = wallClock.getAsLong(); ; timestamp++) {
            Event event = codec.createEvent(
                    EventId.ZERO, identity.certificate().key(), 1, EventId.ZERO, new EventId[0], timestamp, body);
            if (!roomsById.containsKey(event.getRoomId())) {
                Room room = openRoom(event.getRoomId());
                try {
                    requireAuthorized(room, event, StateGraph.EMPTY_FRONTIER);
                    appendOwnEvent(room, event, new int[0], StateGraph.EMPTY_FRONTIER);
                } finally {
                    closeIfEmpty(room);
                }
                return room;
            }
        }
    }

    /**
     * Signs and appends an event of a local user that depends on every stored event. Callers first wait for federation's
     * {@code prepareSend} or {@code prepareMessage}.
     *
     * @throws UnauthorizedException if the current state does not allow the event
     * @throws MalformedDataException if a field exceeds its size limit
     */
    public StoredEvent authorEvent(Room room, EventBody body) {
        requireLocalSender(body);
        if (body.isState() || !canAuthorMessage(room)) {
            room.abortPendingImport();
        }
        int[] parentPositions = selectParents(room);
        Event event = createOwnEvent(room, parentPositions, body);
        requireAuthorized(room, event, room.getCurrentFrontier());
        int frontier = room.getCurrentFrontier();
        if (hasTooManyTips(room)) {
            while (hasTooManyTips(room) && canMerge(room)) {
                authorMerge(room);
            }
            parentPositions = hasTooManyTips(room) ? selectFirstParents(room, body.sender()) : selectParents(room);
            event = createOwnEvent(room, parentPositions, body);
            frontier = room.mergeFrontiersAfter(parentPositions);
            requireAuthorized(room, event, frontier);
        }
        return appendOwnEvent(room, event, parentPositions, frontier);
    }

    /**
     * Returns whether an event without a state key leaves a partly authorized pack valid. It does if it cites all tips, and
     * so needs no new frontier, and if the pack does not extend this server's own chain.
     */
    public boolean canAuthorMessage(Room room) {
        PackImport pending = room.getPendingImport();
        return pending == null
                || !(hasTooManyTips(room)
                        || pending.hasNewEventsOf(identity.certificate().key()));
    }

    /** Appends merge events until the room has one tip. Does nothing if this server may not start a chain. */
    public void mergeTips(Room room) {
        room.abortPendingImport();
        if (canMerge(room)) {
            do {
                authorMerge(room);
            } while (room.getChains().getTips().size() > 1);
        }
    }

    /** Appends an erasure event with at most {@link ErasureEvents#MAX_PROOFS} proofs. Requires {@link #canMerge}. */
    public void authorErasure(Room room, Map<EventId, ErasureProof> proofsByTarget) {
        authorErasure(room, ErasureEvents.createBody(proofsByTarget));
    }

    /** Appends the erasure event {@code body}. Requires {@link #canMerge}. */
    public void authorErasure(Room room, EventBody body) {
        room.abortPendingImport();
        while (hasTooManyTips(room)) {
            authorMerge(room);
        }
        authorWithoutSender(room, body);
    }

    public boolean hasAuthoredSinceStart(Room room) {
        return room.authoredBranch != null;
    }

    public @Nullable Origin findOwnOrigin(Room room) {
        return room.getChains().findOrigin(identity.certificate().key());
    }

    /**
     * Returns the branch that this server's next event extends. It stays the same while events that a restore has lost
     * come back, because to follow them would fork the chain again after every pack.
     */
    public @Nullable Branch findOwnBranch(Room room) {
        Origin origin = findOwnOrigin(room);
        return room.authoredBranch != null || origin == null ? room.authoredBranch : origin.getLatestBranch();
    }

    /** Signs an event again, which has returned without its signature after a data loss. Returns null for another key's. */
    byte @Nullable [] signOwnEvent(Room room, StoredEvent event) {
        return room.getOrigin(event).equals(findOwnOrigin(room))
                ? identity.signingKey().sign(EventCodec.getSignedBytes(event.getId()))
                : null;
    }

    /** Calls {@link Room#appendRows}, and aborts the store's writes if that or a listener fails. */
    LogRange appendRows(Room room, List<NewRow> rows) {
        try {
            return room.appendRows(rows);
        } catch (RuntimeException | Error e) {
            store.abortWrites(e);
            throw e;
        }
    }

    void notifyAppended(Room room, int startPosition, List<NewRow> rows) {
        int position = startPosition;
        boolean mayHaveReturned = !appendingOwnEvent && !room.replacesDeletedCopy();
        for (NewRow row : rows) {
            if (mayHaveReturned && row.accepted() && row.certificate().name().equals(getServerName())) {
                returnedEventListener.accept(room, room.getEvent(position));
            }
            BiConsumer<Room, StoredEvent> listener =
                    typeListeners.get(row.entry().packedBody().type());
            if (listener != null && row.accepted()) {
                listener.accept(room, room.getEvent(position));
            }
            if (row.entry().packedBody().mayHaveMediaUri()
                    && row.accepted()
                    && !row.entry().packedBody().isMerge()) {
                mediaUriListener.accept(room, room.getEvent(position));
            }
            if (row.accepted()) {
                urgentMessages.indexEvent(room, position, row.entry());
            }
            Erasure erasure = row.entry().packedBody().erasure();
            if (erasure != null && erasure.proof() != null) {
                importedProofListener.accept(room, position);
            }
            position++;
        }
        appendListeners.forEach(listener -> listener.accept(room));
    }

    void notifyErased(Room room, int position, EventBody formerBody) {
        erasureListeners.forEach(listener -> listener.onErased(room, position, formerBody));
    }

    /** Returns whether this server may write an event without a sender: it has a chain, or may start one. */
    public boolean canMerge(Room room) {
        return findOwnOrigin(room) != null
                || RoomServers.hasJoinedUser(
                        room.getState(room.mergeFrontiersAfter(selectParents(room))), getServerName());
    }

    private void authorMerge(Room room) {
        authorWithoutSender(room, EventBody.MERGE);
    }

    private void authorWithoutSender(Room room, EventBody body) {
        int[] parentPositions = selectParents(room);
        Event event = createOwnEvent(room, parentPositions, body);
        appendOwnEvent(room, event, parentPositions, room.mergeFrontiersAfter(parentPositions));
    }

    private boolean hasTooManyTips(Room room) {
        Branch ownBranch = findOwnBranch(room);
        int ownTipCount = ownBranch != null && ownBranch.isTip() ? 1 : 0;
        return room.getChains().getTips().size() - ownTipCount > Event.MAX_PARENTS;
    }

    /** Returns the positions of this origin's latest event, if any, and of the newest 64 other tips. */
    private int[] selectParents(Room room) {
        Branch ownBranch = findOwnBranch(room);
        IntArrayList positions = new IntArrayList();
        for (Branch tip : room.getChains().getTips()) {
            if (!tip.equals(ownBranch)) {
                positions.add(tip.getHeadPosition());
            }
        }
        positions.removeElements(0, Math.max(0, positions.size() - Event.MAX_PARENTS));
        if (ownBranch != null) {
            positions.add(0, ownBranch.getHeadPosition());
        }
        return positions.toIntArray();
    }

    /**
     * Returns the positions of 64 tips for the first event of this origin, which cannot merge the others beforehand: those
     * that hold the state which authorizes {@code sender}, and then the newest.
     */
    private static int[] selectFirstParents(Room room, String sender) {
        List<StoredEvent> tips = room.getChains().getTips().stream()
                .map(tip -> room.getEvent(tip.getHeadPosition()))
                .toList()
                .reversed();
        RoomState state = room.getCurrentState();
        Stream<StoredEvent> authorizingTips = Stream.of(
                        state.get(EventTypes.MEMBER, sender),
                        state.get(EventTypes.JOIN_RULES, ""),
                        state.get(EventTypes.POWER_LEVELS, ""))
                .filter(Objects::nonNull)
                .flatMap(event -> tips.stream()
                        .filter(tip -> room.getStateGraph().includesEvent(tip.getFrontierAfter(), event))
                        .limit(1));
        return Stream.concat(authorizingTips, tips.stream())
                .mapToInt(StoredEvent::getPosition)
                .distinct()
                .limit(Event.MAX_PARENTS)
                .sorted()
                .toArray();
    }

    private Event createOwnEvent(Room room, int[] parentPositions, EventBody body) {
        Branch ownBranch = findOwnBranch(room);
        EventId[] cited = new EventId[parentPositions.length];
        Arrays.setAll(
                cited,
                i -> i == 0 && ownBranch != null
                        ? ownBranch.getHeadId()
                        : room.getEvent(parentPositions[i]).getId());
        int sequence = ownBranch == null ? 1 : ownBranch.getHeadSequence() + 1;
        return room.createEvent(
                Event.CURRENT_FORMAT, identity.certificate().key(), sequence, cited, selectTimestamp(room, body), body);
    }

    /** Timestamps order concurrent state events, so one should not lose where the event that it replaces would win. */
    private long selectTimestamp(Room room, EventBody body) {
        long now = wallClock.getAsLong();
        String stateKey = body.stateKey();
        StateEvent replaced = stateKey == null ? null : room.getCurrentState().get(body.type(), stateKey);
        return replaced == null
                ? now
                : Math.clamp(replaced.getTimestamp() + 1, now, now + MAX_TIMESTAMP_ADVANCE_MILLIS);
    }

    /** Appends a merge event, or an event that the state of {@code frontier} authorizes. */
    private StoredEvent appendOwnEvent(Room room, Event event, int[] parentPositions, int frontier) {
        int position = room.getLength();
        byte[] signature = identity.signingKey().sign(EventCodec.getSignedBytes(event.id()));
        int[] references = new int[parentPositions.length];
        Arrays.setAll(references, index -> index);
        Pack.Entry entry = new Pack.Entry(
                event.origin(), event.sequence(), references, event.timestamp(), event.body(), signature);
        int frontierAfter = event.body().isState() ? addOwnStateEvent(room, frontier, event) : frontier;
        NewRow row = new NewRow(
                new IdTable(List.of(event.id()), 1),
                0,
                entry,
                parentPositions,
                identity.certificate(),
                room.getStateGraph().findUser(event.body().sender()),
                true,
                FlatContent.isFlat(entry.packedBody()),
                frontier,
                frontierAfter,
                NewRow.NO_BLOCK);
        appendingOwnEvent = true;
        try {
            appendRows(room, List.of(row));
        } finally {
            appendingOwnEvent = false;
        }
        StoredEvent stored = room.getEvent(position);
        room.authoredBranch = room.getChains().getBranch(stored.getBranchIndex());
        return stored;
    }

    /** Servers would disagree on an event that holds where it is appended, and is canceled where its frontier is resolved. */
    private static int addOwnStateEvent(Room room, int frontier, Event event) {
        StateGraph graph = room.getStateGraph();
        int frontierAfter = graph.addStateEvent(frontier, event, room.getLength());
        if (graph.getState(frontier).cancelsAppendedEvent(graph.getEventOfFrontier(frontierAfter))) {
            graph.rollback();
            throw new UnauthorizedException(
                    "the room version " + graph.getRoomVersion().getIdentifier()
                            + " would cancel this change, because a concurrent promotion of its target to at least the sender's level"
                            + " still counts; ask a user with a higher level, or upgrade the room");
        }
        return frontierAfter;
    }

    private void requireLocalSender(EventBody body) {
        if (!Identifiers.isUserOfServer(body.sender(), getServerName())) {
            throw new UnauthorizedException("sender is not a user of " + getServerName());
        }
    }

    private static void requireAuthorized(Room room, Event event, int frontier) {
        String violation = room.getStateGraph().findViolation(frontier, event);
        if (violation != null) {
            throw new UnauthorizedException(violation);
        }
    }

    private Room addRoom(RoomId roomId, int number) {
        Room room = new Room(this, store, roomId, number);
        roomsById.put(roomId, room);
        roomsByNumber.put(number, room);
        nextRoomNumber = number + 1;
        return room;
    }

    private static @Nullable Room dropIfEmpty(@Nullable Room room) {
        return room == null || room.getLength() == 0 ? null : room;
    }
}
