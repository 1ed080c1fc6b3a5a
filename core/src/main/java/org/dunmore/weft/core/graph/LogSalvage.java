package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.DeletedRooms;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of one room from a store that may lack any row of any table. A row names its origin and its sender by
 * index. Where those tables are damaged, it tries the known servers and users until the event has its stored ID.
 */
public final class LogSalvage implements RowContext {
    /** A candidate for a lost room ID is tried against one event of each of this many senders. */
    private static final int MAX_PROBED_SENDERS = 64;

    private final Map<RoomId, List<String>> localUserIdsByRoom;
    private final Set<Integer> searchedSenderIndexes = new HashSet<>();
    private final Set<Integer> searchedOriginIndexes = new HashSet<>();
    private final KeyValueStore store;
    private final int roomNumber;
    private final Collection<ServerCertificate> knownCertificates;
    private final TextStore texts;
    private final ReadableRows rows;
    private final @Nullable StateGraph stateGraph;
    private final EventCodec codec = new EventCodec();
    private final Map<Integer, ServerCertificate> originsByIndex = new HashMap<>();
    private final Map<Integer, String> verifiedUserIds = new HashMap<>();
    private final Set<String> candidateUserIds = new LinkedHashSet<>();
    private final Map<List<String>, EventId> latestStateIds = new HashMap<>();

    /** The argument of the last call of {@link #getUserId}. */
    private int senderIndex;

    private int unreadableCount;
    private boolean hasCollectedUserIds;
    private boolean hasSubstituteRoomId;

    private LogSalvage(
            KeyValueStore store,
            int roomNumber,
            RoomCaches caches,
            Collection<ServerCertificate> knownCertificates,
            Map<RoomId, List<String>> localUserIdsByRoom) {
        this.localUserIdsByRoom = localUserIdsByRoom;
        this.store = store;
        this.roomNumber = roomNumber;
        this.knownCertificates = knownCertificates;
        texts = new TextStore(store, roomNumber, caches);
        stateGraph = loadStateGraph(store, roomNumber, caches);
        store.scanPrefix(Table.ORIGINS.createKey(roomNumber), (key, value) -> {
            originsByIndex.put(Table.getKeyPart(key, 1), ServerCertificate.readTrusted(new ByteReader(value)));
            return true;
        });
        rows = new ReadableRows(store, roomNumber, this);
    }

    /** Visits each room of which {@code store} has a row. {@code certificates} may be origins that no room lists any more. */
    public static void forEachRoom(
            KeyValueStore store, List<ServerCertificate> certificates, Consumer<LogSalvage> visitor) {
        Map<ServerKey, ServerCertificate> certificatesByKey = new LinkedHashMap<>();
        certificates.forEach(certificate -> certificatesByKey.put(certificate.key(), certificate));
        store.scanPrefix(Table.ORIGINS.createKey(), (_, value) -> {
            ServerCertificate certificate = ServerCertificate.readTrusted(new ByteReader(value));
            certificatesByKey.putIfAbsent(certificate.key(), certificate);
            return true;
        });
        Map<RoomId, List<String>> localUserIdsByRoom = new LinkedHashMap<>();
        store.scanPrefix(Table.USER_ROOMS.createKey(), (key, _) -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            String userId = reader.readTrustedString();
            return localUserIdsByRoom
                    .computeIfAbsent(RoomId.read(reader), _ -> new ArrayList<>())
                    .add(userId);
        });
        RoomCaches caches = new RoomCaches(store.createPageCache());
        for (int number = findNextRoom(store, 0); number >= 0; number = findNextRoom(store, number + 1)) {
            visitor.accept(new LogSalvage(store, number, caches, certificatesByKey.values(), localUserIdsByRoom));
        }
    }

    /** Returns null if the list of rooms, the create event and the users' lists of rooms all lack it. */
    public @Nullable RoomId findRoomId() {
        byte[] stored = store.get(Table.ROOMS.createKey(roomNumber));
        EventId id = stored != null ? EventId.read(new ByteReader(stored)) : getId(0);
        return id.equals(EventId.ZERO) ? findMatchingRoomId() : new RoomId(id);
    }

    /** Returns an ID that no room has, under which the events of a room without a known ID are kept. */
    public RoomId createSubstituteRoomId() {
        hasSubstituteRoomId = true;
        return new RoomId(getId(Math.max(0, rows.findNextPosition(0))));
    }

    /** An event's ID covers its room's ID. */
    private @Nullable RoomId findMatchingRoomId() {
        Set<Integer> senderIndexes = new HashSet<>();
        return streamVerifiableRows(0)
                .filter(_ -> senderIndexes.add(senderIndex))
                .limit(MAX_PROBED_SENDERS)
                .flatMap(row -> localUserIdsByRoom.keySet().stream().filter(roomId -> verifyRow(row, roomId)))
                .findFirst()
                .orElse(null);
    }

    /** Streams the rows whose body and parents are readable. {@link #senderIndex} belongs to the current one. */
    private Stream<StoredEvent> streamVerifiableRows(int minPosition) {
        return IntStream.iterate(
                        rows.findNextPosition(minPosition),
                        position -> position >= 0,
                        position -> rows.findNextPosition(position + 1))
                .mapToObj(position -> requireNonNull(rows.findRow(position)))
                .filter(row -> !Arrays.asList(getCitedIds(row)).contains(EventId.ZERO) && readBody(row) != null);
    }

    private boolean verifyRow(StoredEvent row, RoomId roomId) {
        return findMatchingEvent(row, roomId, getCitedIds(row), requireNonNull(readBody(row))) != null;
    }

    private EventId[] getCitedIds(StoredEvent row) {
        return Arrays.stream(row.getParentPositions()).mapToObj(this::getId).toArray(EventId[]::new);
    }

    /** Returns the user with {@code keyIndex} as an event after {@code position} proves it, or "". */
    private String findSenderInLaterEvents(int keyIndex, int position, RoomId roomId) {
        if (searchedSenderIndexes.add(keyIndex)) {
            streamVerifiableRows(position + 1)
                    .filter(_ -> senderIndex == keyIndex)
                    .findFirst()
                    .ifPresent(row -> verifyRow(row, roomId));
        }
        return verifiedUserIds.getOrDefault(keyIndex, "");
    }

    /**
     * Returns the origin of an unverifiable row: the stored one, one that a later event proves, or a key of the server of
     * {@code sender}. The import tests it against the event's ID.
     */
    private @Nullable ServerCertificate findOrigin(StoredEvent row, String sender, RoomId roomId) {
        int originIndex = row.getOriginIndex();
        if (!originsByIndex.containsKey(originIndex) && searchedOriginIndexes.add(originIndex)) {
            streamVerifiableRows(row.getPosition() + 1)
                    .filter(later -> later.getOriginIndex() == originIndex)
                    .findFirst()
                    .ifPresent(later -> verifyRow(later, roomId));
        }
        return Optional.ofNullable(originsByIndex.get(originIndex))
                .or(() -> knownCertificates.stream()
                        .filter(certificate -> Identifiers.isUserOfServer(sender, certificate.name()))
                        .findFirst())
                .orElse(null);
    }

    /** Returns how many events {@link #readEvents} has found missing or unreadable. The end of the log may lack more. */
    public int getUnreadableCount() {
        return unreadableCount + rows.countMissingRows();
    }

    /** Visits the readable events that {@code holder} lacks, in order, in the groups in which they were appended. */
    public void readEvents(RoomId roomId, @Nullable Room holder, Consumer<List<SalvagedEvent>> visitor) {
        BitSet absentPositions = new BitSet();
        List<SalvagedEvent> group = new ArrayList<>();
        for (int position = rows.findNextPosition(0); position >= 0; ) {
            StoredEvent row = requireNonNull(rows.findRow(position));
            absentPositions.set(position, holder == null || !isHeld(row, holder, absentPositions));
            SalvagedEvent event = absentPositions.get(position) || row.isState() ? readEvent(row, roomId) : null;
            if (absentPositions.get(position) && event != null) {
                group.add(event);
            } else if (absentPositions.get(position)) {
                unreadableCount++;
            }
            position = rows.findNextPosition(position + 1);
            if (!group.isEmpty() && (row.isCutPoint() || position != row.getPosition() + 1)) {
                visitor.accept(group);
                group = new ArrayList<>();
            }
        }
    }

    /**
     * Gives the stubs of {@code holder}, the room in a restored backup, the contents of this log, or its chunk keys where
     * the {@link ArchiveClock} shows them to be newer. Returns whether {@code holder} has lost cut points.
     */
    public boolean salvageStubs(Room holder) {
        return holder.getEvictedHistory().salvageStubs(this);
    }

    ArchiveClock getArchiveClock() {
        return new ArchiveClock(store);
    }

    ReadableRows getRows() {
        return rows;
    }

    List<ChunkReference> listReferences(int segmentStart) {
        return ChunkReference.listReferences(store, roomNumber, segmentStart);
    }

    /** Writes the room's {@link SalvagedArrival}s to {@code target}, and its {@link SalvagedExpiry} if any event has expired. */
    public void salvageRetention(RoomId roomId, KeyValueStore target) {
        SalvagedArrival.salvageArrivals(store, roomNumber, rows, target, roomId);
        SalvagedExpiry.salvageExpiry(store, roomNumber, rows, originsByIndex::get, target, roomId);
    }

    @Override
    public TextStore getTexts() {
        return texts;
    }

    /** Returns "" for an unknown user. */
    @Override
    public String getUserId(int keyIndex) {
        senderIndex = keyIndex;
        String verified = verifiedUserIds.get(keyIndex);
        try {
            return verified != null
                    ? verified
                    : stateGraph == null ? "" : stateGraph.getKey(keyIndex).stateKey();
        } catch (RuntimeException _) {
            return "";
        }
    }

    private static boolean isHeld(StoredEvent row, Room holder, BitSet absentPositions) {
        return Arrays.stream(row.getParentPositions()).noneMatch(absentPositions::get)
                && ((row.getPosition() < holder.getLength()
                                && holder.getEvent(row.getPosition()).getId().equals(row.getId()))
                        || holder.findPosition(row.getId()) >= 0);
    }

    private @Nullable SalvagedEvent readEvent(StoredEvent row, RoomId roomId) {
        ChunkReference chunk =
                row.isEvicted() ? ChunkReference.findReference(store, roomNumber, row.getPosition()) : null;
        EventBody body = chunk != null ? readLocalBody(row) : readBody(row);
        if (body == null) {
            return null;
        }
        EventId replacedId = recordState(row, body);
        int keyIndex = senderIndex;
        EventId[] citedIds = getCitedIds(row);
        boolean isVerifiable = chunk == null && !Arrays.asList(citedIds).contains(EventId.ZERO) && !hasSubstituteRoomId;
        Event event = isVerifiable ? findMatchingEvent(row, roomId, citedIds, body) : null;
        boolean lacksSender = keyIndex >= 0 && body.sender().isEmpty();
        if (event == null && (!isVerifiable || lacksSender)) {
            String sender = lacksSender && !isVerifiable
                    ? findSenderInLaterEvents(keyIndex, row.getPosition(), roomId)
                    : body.sender();
            ServerCertificate origin = findOrigin(row, sender, roomId);
            if (sender.isEmpty()
                    ? lacksSender || (origin != null && !hasSubstituteRoomId)
                    : hasSubstituteRoomId || (origin != null && Identifiers.isUserOfServer(sender, origin.name()))) {
                // An event that lacks its sender or its room is not imported, so any origin can substitute for a lost
                // one.
                event = assembleEvent(
                        row,
                        roomId,
                        origin != null ? origin : knownCertificates.iterator().next(),
                        citedIds,
                        SalvagedEvent.replaceSender(body, sender));
            }
        }
        if (event == null) {
            return null;
        }
        ServerCertificate knownOrigin = originsByIndex.get(row.getOriginIndex());
        byte[] certificate = row.getSequence() == 1 && knownOrigin != null ? knownOrigin.encoded() : new byte[0];
        return new SalvagedEvent(
                event,
                chunk == null ? row.getSignature() : null,
                certificate,
                replacedId,
                row.isAccepted(),
                chunk == null ? null : new SalvagedEvent.Stub(chunk.key(), row.getPosition() - chunk.startPosition()),
                false);
    }

    /** Returns null if the text is missing or evicted. */
    @Nullable
    EventBody readBody(StoredEvent row) {
        return row.isEvicted() ? null : readLocalBody(row);
    }

    /** Returns {@link StoredEvent#getLocalBody}, or null if the text is missing. */
    private @Nullable EventBody readLocalBody(StoredEvent row) {
        senderIndex = -1;
        try {
            return row.getLocalBody();
        } catch (NullPointerException | IndexOutOfBoundsException | MalformedDataException _) {
            return null;
        }
    }

    /** Returns {@link SalvagedEvent#replacedId}. */
    private EventId recordState(StoredEvent row, EventBody body) {
        String stateKey = body.stateKey();
        if (stateKey == null || !row.isAccepted()) {
            return EventId.ZERO;
        }
        return Objects.requireNonNullElse(
                latestStateIds.put(List.of(body.type(), stateKey), row.getId()), EventId.ZERO);
    }

    private @Nullable Event findMatchingEvent(StoredEvent row, RoomId roomId, EventId[] citedIds, EventBody body) {
        int keyIndex = senderIndex;
        ServerCertificate storedOrigin = originsByIndex.get(row.getOriginIndex());
        for (ServerCertificate origin : storedOrigin != null ? List.of(storedOrigin) : knownCertificates) {
            Event event = assembleEvent(row, roomId, origin, citedIds, body);
            if (!matchesId(event)) {
                event = keyIndex < 0 || verifiedUserIds.containsKey(keyIndex)
                        ? null
                        : Stream.concat(
                                        listCandidateUserIds().stream(),
                                        localUserIdsByRoom.getOrDefault(roomId, List.of()).stream())
                                .filter(userId -> Identifiers.isUserOfServer(userId, origin.name()))
                                .map(userId -> SalvagedEvent.replaceSender(body, userId))
                                .map(candidate -> assembleEvent(row, roomId, origin, citedIds, candidate))
                                .filter(this::matchesId)
                                .findFirst()
                                .orElse(null);
            }
            if (event != null) {
                originsByIndex.put(row.getOriginIndex(), origin);
                if (keyIndex >= 0) {
                    verifiedUserIds.put(keyIndex, event.body().sender());
                    candidateUserIds.remove(event.body().sender());
                }
                return event;
            }
        }
        return null;
    }

    /** Returns the users whom the readable member events name, apart from those whose index is known. */
    private Set<String> listCandidateUserIds() {
        if (!hasCollectedUserIds) {
            hasCollectedUserIds = true;
            for (int position = rows.findNextPosition(0);
                    position >= 0;
                    position = rows.findNextPosition(position + 1)) {
                StoredEvent row = requireNonNull(rows.findRow(position));
                EventBody body = row.isState() && row.getType().equals(EventTypes.MEMBER) ? readBody(row) : null;
                if (body != null) {
                    candidateUserIds.add(requireNonNull(body.stateKey()));
                }
            }
        }
        return candidateUserIds;
    }

    private static Event assembleEvent(
            StoredEvent row, RoomId roomId, ServerCertificate origin, EventId[] citedIds, EventBody body) {
        int firstParent = row.getSequence() > 1 ? 1 : 0;
        return new Event(
                row.getId(),
                row.getFormat(),
                citedIds.length == 0 ? EventId.ZERO : roomId.createEventId(),
                origin.key(),
                row.getSequence(),
                firstParent == 1 ? citedIds[0] : EventId.ZERO,
                Arrays.stream(citedIds).skip(firstParent).sorted().toArray(EventId[]::new),
                row.getTimestamp(),
                body);
    }

    private boolean matchesId(Event event) {
        return SalvagedEvent.matchesId(event, codec);
    }

    public int getRoomNumber() {
        return roomNumber;
    }

    /** Returns, for each of {@code positions}, the IDs of the readable events up to it that none of those cites, latest first. */
    public Map<Integer, List<EventId>> computePrefixHeads(Set<Integer> positions, int maxHeadCount) {
        Map<Integer, List<EventId>> headsByPosition = new HashMap<>();
        NavigableMap<Integer, EventId> heads = new TreeMap<>();
        int next = rows.findNextPosition(0);
        for (int position : new TreeSet<>(positions)) {
            for (; next >= 0 && next <= position; next = rows.findNextPosition(next + 1)) {
                StoredEvent row = requireNonNull(rows.findRow(next));
                Arrays.stream(row.getParentPositions()).forEach(heads::remove);
                heads.put(next, row.getId());
            }
            headsByPosition.put(
                    position,
                    heads.descendingMap().values().stream().limit(maxHeadCount).toList());
        }
        return headsByPosition;
    }

    /** Returns {@link EventId#ZERO} if the row is unreadable. */
    public EventId getId(int position) {
        StoredEvent row = rows.findRow(position);
        return row == null ? EventId.ZERO : row.getId();
    }

    /** Returns the first room number from {@code minNumber} on, or -1. */
    private static int findNextRoom(KeyValueStore store, int minNumber) {
        int number = findNextStoredNumber(store, minNumber);
        while (number >= 0 && DeletedRooms.containsRoom(store, number)) {
            number = findNextStoredNumber(store, number + 1);
        }
        return number;
    }

    private static int findNextStoredNumber(KeyValueStore store, int minNumber) {
        return Stream.of(Table.ROOMS, Table.SEGMENTS, Table.TAIL_ROWS)
                .flatMap(table ->
                        store.listKeys(table.createKey(minNumber), table.createKey(Integer.MAX_VALUE), 1).stream())
                .mapToInt(key -> Table.getKeyPart(key, 0))
                .min()
                .orElse(-1);
    }

    /** Returns null if the table has a gap, because the later indexes would then name other users. */
    private static @Nullable StateGraph loadStateGraph(KeyValueStore store, int roomNumber, RoomCaches caches) {
        List<byte[]> keys = store.listKeys(
                Table.STATE_EVENTS.createKey(roomNumber),
                Table.STATE_EVENTS.createKey(roomNumber + 1),
                Integer.MAX_VALUE);
        try {
            return keys.isEmpty() || Table.getKeyPart(keys.getLast(), 1) != keys.size() - 1
                    ? null
                    : new StateGraph(store, roomNumber, caches.state(), _ -> EventBody.MERGE);
        } catch (RuntimeException _) {
            // Another table of the state is damaged.
            return null;
        }
    }
}
