package org.dunmore.weft.server.client.userdata;

import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.receipt.ReceiptGate;
import org.dunmore.weft.federation.wire.ReadReceipt.ReadRange;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.unread.MessageIndex;
import org.dunmore.weft.server.client.unread.UnreadScanner;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Read receipts and the fully-read marker. Public receipts outside threads are shared with the other servers.
 * For each receipt type, a user has an unthreaded one, one for the room's main timeline and one for each thread.
 */
public final class Receipts {
    private static final String PUBLIC_TYPE = "m.read";
    private static final String PRIVATE_TYPE = "m.read.private";
    private static final List<String> MARKER_TYPES = List.of(AccountData.FULLY_READ_TYPE, PUBLIC_TYPE, PRIVATE_TYPE);
    private static final String MAIN_THREAD_ID = "main";
    private static final int MAX_CACHED_ROOMS = 4096;

    /** Beyond this many receipts of a user in a room, the oldest for a thread is archived: it only counts as read. */
    private static final int MAX_RECEIPTS_PER_USER = 1024;

    /** The first string in the key of an archived receipt. That of another receipt is a room ID. */
    static final String ARCHIVE_PREFIX = "archive";

    /** The first string in the key of the positions that a fully-read marker has covered. */
    static final String FULLY_READ_PREFIX = "fully_read";

    private final TimeSource time;
    private final RoomAccess rooms;
    private final AccountData accountData;
    private final Counter stream;
    private final Consumer<Room> changeListener;
    private final KeyValueStore store;
    private final JsonTable storedReceipts;
    private final Function<Room, RoomView> views;
    private final Function<Room, MessageIndex> messageIndexes;
    private final String serverName;
    private final ReceiptPublisher publisher;
    private final ReceiptImporter importer;
    private final ReadGaps gaps;
    private final ReceiptGate gate;
    private final Map<RoomId, RoomReceipts> receiptsByRoom = new LruMap<>(MAX_CACHED_ROOMS);

    public Receipts(
            ServerContext context,
            RoomAccess rooms,
            AccountData accountData,
            Counter stream,
            Function<Room, RoomView> views,
            Function<Room, MessageIndex> messageIndexes,
            Consumer<Room> changeListener) {
        time = context.time();
        this.rooms = rooms;
        this.accountData = accountData;
        this.stream = stream;
        this.views = views;
        this.messageIndexes = messageIndexes;
        this.changeListener = changeListener;
        store = context.store();
        storedReceipts = new JsonTable(context.store(), Table.RECEIPTS);
        serverName = context.serverName();
        gaps = new ReadGaps(store);
        gate = context.gateway().getReceipts();
        publisher = new ReceiptPublisher(context, this, gaps, views);
        importer = new ReceiptImporter(context, this, gaps);
        importer.startImports();
        context.rooms().addDeletionListener(room -> deleteReceipts(room.getId()));
        startSalvagedImports(context);
    }

    /** A sync reads no receipts while the stream has not advanced, so it cannot be what imports them. */
    private void startSalvagedImports(ServerContext context) {
        Set<RoomId> roomIds = SalvagedReceipts.listRoomIds(store);
        Consumer<Room> roomImporter = room -> {
            if (roomIds.contains(room.getId()) && getReceipts(room).salvaged.isEmpty()) {
                roomIds.remove(room.getId());
            }
        };
        context.feed().addBatchListener(roomImporter);
        roomIds.stream()
                .flatMap(roomId -> Stream.ofNullable(context.rooms().findRoom(roomId)))
                .forEach(room -> context.eventLoop().execute(() -> roomImporter.accept(room)));
    }

    /** Receipts name positions, which another copy of the room does not share. */
    private void deleteReceipts(RoomId roomId) {
        receiptsByRoom.remove(roomId);
        Stream.of(
                        storedReceipts.encodeKey(roomId.toString()),
                        storedReceipts.encodeKey(ARCHIVE_PREFIX, roomId.toString()),
                        storedReceipts.encodeKey(FULLY_READ_PREFIX, roomId.toString()))
                .forEach(prefix -> store.listKeys(prefix).forEach(store::delete));
    }

    public void addRoutes(SessionRouter routes) {
        routes.addWriteRoute("POST", "/rooms/{roomId}/receipt/{receiptType}/{eventId}", this::postReceipt);
        routes.addWriteRoute("POST", "/rooms/{roomId}/read_markers", this::postReadMarkers);
        SeenEndpoint seenEndpoint = new SeenEndpoint(gate, this, views);
        routes.getRouter().addRoute("POST", "/_weft/client/v1/rooms/{roomId}/seen", request -> {
            Session session = routes.authenticateRequest(request);
            routes.admitWrite(session);
            Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
            return seenEndpoint.postSeenEvents(request, room, session.userId());
        });
    }

    /** Returns an {@code m.receipt} event of what {@code userId} may see after {@code sincePosition}, if anything. */
    public byte @Nullable [] renderEvent(String userId, Room room, long sincePosition) {
        ObjectNode content = JsonFields.createObject();
        for (Receipt receipt : getReceipts(room).ordered.reversed()) {
            if (receipt.streamPosition() <= sincePosition) {
                break;
            }
            if (receipt.type().equals(PUBLIC_TYPE) || receipt.userId().equals(userId)) {
                ObjectNode users =
                        content.withObjectProperty(receipt.eventId().toString()).withObjectProperty(receipt.type());
                // The format has one receipt of a user for an event, and an unthreaded one covers the most.
                if (receipt.threadId() == null || !users.has(receipt.userId())) {
                    users.putObject(receipt.userId())
                            .put("ts", receipt.timestamp())
                            .put("thread_id", receipt.threadId())
                            .removeNulls();
                }
            }
        }
        return content.isEmpty()
                ? null
                : JsonFields.serializeValue(
                        JsonFields.createObject().put("type", "m.receipt").set("content", content));
    }

    /** Returns what the user's receipts that were stamped after {@code sincePosition} cover. */
    public List<ReadMarker> getReadMarkers(String userId, Room room, long sincePosition) {
        Map<Slot, Receipt> receipts = getReceipts(room).byUser.get(userId);
        return receipts == null
                ? List.of()
                : receipts.values().stream()
                        .filter(receipt -> receipt.streamPosition() > sincePosition)
                        .map(Receipt::marker)
                        .toList();
    }

    /** Returns what the user's archived receipts cover of the threads with {@code threadRoots}. */
    public List<ReadMarker> getArchivedMarkers(String userId, Room room, IntStream threadRoots) {
        if (getReceipts(room).byUser.getOrDefault(userId, Map.of()).size() < MAX_RECEIPTS_PER_USER) {
            return List.of();
        }
        return threadRoots
                .distinct()
                .filter(threadRoot -> threadRoot >= 0)
                .mapToObj(threadRoot -> room.getEvent(threadRoot).getId().toString())
                .flatMap(threadId -> Stream.of(PUBLIC_TYPE, PRIVATE_TYPE)
                        .flatMap(
                                type -> Stream.ofNullable(findArchivedReceipt(room, userId, new Slot(type, threadId)))))
                .map(Receipt::marker)
                .toList();
    }

    public UnreadScanner createUnreadScanner(String userId, Room room) {
        return new UnreadScanner(
                views.apply(room),
                messageIndexes.apply(room),
                userId,
                getReadMarkers(userId, room, 0),
                threadRoots -> getArchivedMarkers(userId, room, threadRoots),
                accountData.getPushRules(userId));
    }

    public MessageReaders loadReaders(Room room) {
        // No server updates its count once a room is small enough for names.
        return new MessageReaders(
                views.apply(room),
                this,
                ReceiptGate.namesReaders(room) ? Map.of() : importer.loadCounts(room),
                gaps.loadGaps(room),
                gate.listSeenRecords(room));
    }

    /** Returns the joined users who have a receipt of any type. */
    List<String> listJoinedReaders(Room room) {
        return getReceipts(room).byUser.keySet().stream()
                .filter(userId -> room.getCurrentState().getMembership(userId) == Membership.JOIN)
                .toList();
    }

    /** Returns what the user's public receipts cover, except those for single threads. */
    Stream<ReadPrefix> streamPublicPrefixes(Room room, String userId) {
        Map<Slot, Receipt> slots = getReceipts(room).byUser.getOrDefault(userId, Map.of());
        return Stream.of(true, false)
                .flatMap(coversThreads -> Stream.ofNullable(slots.get(createPublicSlot(coversThreads)))
                        .map(receipt -> new ReadPrefix(
                                1, coversThreads, receipt.marker().position())));
    }

    /** Returns the last position that a public receipt of the user covers, or -1. */
    int findPublicPosition(Room room, String userId) {
        return streamPublicPrefixes(room, userId)
                .mapToInt(ReadPrefix::position)
                .max()
                .orElse(-1);
    }

    /** Stores a signed receipt. Other users see only the prefix of {@code range}, but a local user's counts omit all of it. */
    void storePublicRange(Room room, String userId, ReadRange range, long timestamp) {
        int prefixPosition = ReadPrefix.fromRange(room, range).position();
        List<Integer> headPositions = Identifiers.isUserOfServer(userId, serverName)
                ? range.heads().stream().map(room::findPosition).toList()
                : List.of();
        Slot slot = createPublicSlot(range.coversThreads());
        Receipt stored = getReceipts(room).byUser.getOrDefault(userId, Map.of()).get(slot);
        Receipt retained = stored != null && stored.marker().position() >= prefixPosition ? stored : null;
        updateReceipt(
                room,
                userId,
                slot,
                range.coversThreads() ? ReadMarker.UNTHREADED : ReadMarker.MAIN_TIMELINE,
                retained != null
                        ? retained.eventId()
                        : room.getEvent(prefixPosition).getId(),
                old -> old.advanceInLog(prefixPosition).addHeads(headPositions),
                retained != null ? retained.timestamp() : timestamp);
    }

    private static Slot createPublicSlot(boolean coversThreads) {
        return new Slot(PUBLIC_TYPE, coversThreads ? null : MAIN_THREAD_ID);
    }

    private @Nullable Receipt findArchivedReceipt(Room room, String userId, Slot slot) {
        ObjectNode json = slot.threadId == null ? null : storedReceipts.find(createArchiveKey(room, userId, slot));
        return json == null ? null : Receipt.fromJson(room, json);
    }

    private static String[] createArchiveKey(Room room, String userId, Slot slot) {
        return new String[] {
            ARCHIVE_PREFIX, room.getId().toString(), userId, slot.type, Objects.requireNonNull(slot.threadId)
        };
    }

    private Response postReceipt(Request request, Session session) {
        Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
        String type = request.getPathParameter("receiptType");
        if (!MARKER_TYPES.contains(type)) {
            throw MatrixException.createInvalidParameterError("receiptType must be one of " + MARKER_TYPES);
        }
        JsonFields body = JsonFields.parseOptionalBody(request);
        String threadId = body.findString("thread_id", Identifiers.MAX_BYTES);
        if (threadId != null && (threadId.isEmpty() || type.equals(AccountData.FULLY_READ_TYPE))) {
            throw MatrixException.createInvalidParameterError(
                    "thread_id must not be empty, and must be absent for m.fully_read");
        }
        StoredEvent event = RoomAccess.getVisibleOrExpiredEvent(
                views.apply(room), session.userId(), request.getPathParameter("eventId"));
        moveMarker(
                room,
                session.userId(),
                type,
                event,
                threadId,
                body.getBoolean("org.dunmore.weft.arrival_order", false));
        return Response.EMPTY_OBJECT;
    }

    private Response postReadMarkers(Request request, Session session) {
        Room room = rooms.getJoinedRoom(RoomAccess.parseRoomId(request), session.userId());
        JsonFields body = JsonFields.parseBody(request);
        Map<String, StoredEvent> eventsByType = new LinkedHashMap<>();
        for (String type : MARKER_TYPES) {
            String eventId = body.findString(type);
            if (eventId != null) {
                eventsByType.put(
                        type, RoomAccess.getVisibleOrExpiredEvent(views.apply(room), session.userId(), eventId));
            }
        }
        eventsByType.forEach((type, event) -> moveMarker(room, session.userId(), type, event, null, false));
        return Response.EMPTY_OBJECT;
    }

    /** Marks {@code event} and all earlier arrivals as read. */
    void movePublicReceipt(Room room, String userId, StoredEvent event) {
        moveMarker(room, userId, PUBLIC_TYPE, event, null, true);
    }

    /** With {@code isArrivalOrder}, a receipt covers no event that arrived after {@code event}. */
    private void moveMarker(
            Room room,
            String userId,
            String type,
            StoredEvent event,
            @Nullable String threadId,
            boolean isArrivalOrder) {
        if (type.equals(AccountData.FULLY_READ_TYPE)) {
            moveFullyReadMarker(room, userId, event);
            return;
        }
        Integer threadRoot = findThreadRoot(room, threadId);
        if (threadRoot == null) {
            throw MatrixException.createInvalidParameterError(
                    "thread_id must be main or the ID of an event in the room");
        }
        List<ReadPrefix> oldPrefixes = streamPublicPrefixes(room, userId).toList();
        List<ReadRange> newGap = isArrivalOrder && type.equals(PUBLIC_TYPE) && threadId == null
                ? storeGap(room, userId, event)
                : List.of();
        storeReceipt(room, userId, new Slot(type, threadId), threadRoot, event, isArrivalOrder, time.getWallMillis());
        if (!streamPublicPrefixes(room, userId).toList().equals(oldPrefixes)) {
            publisher.publishReceipt(room, userId, newGap);
        }
    }

    /**
     * Excludes from a public receipt for {@code event} what only the user's private receipt or own message has marked as read.
     * Returns the end and the start of that gap, or an empty list.
     */
    private List<ReadRange> storeGap(Room room, String userId, StoredEvent event) {
        UnreadScanner scanner = createUnreadScanner(userId, room);
        int publicPosition = Math.max(0, findPublicPosition(room, userId));
        int privatePosition = findSlotPosition(room, userId, new Slot(PRIVATE_TYPE, null));
        int dismissedPosition = privatePosition < event.getPosition() ? privatePosition : -1;
        int mainPosition = scanner.findLastOwnMessage(
                Math.max(publicPosition, findSlotPosition(room, userId, new Slot(PRIVATE_TYPE, MAIN_THREAD_ID))));
        // A public receipt for the main timeline has not covered the replies that precede it. /unread has omitted those
        // before the first unread one.
        int unthreadedPosition =
                Math.max(findSlotPosition(room, userId, createPublicSlot(true)), scanner.findJoinPosition());
        int unreadPosition = scanner.findFirstUnreadReply(
                Math.max(unthreadedPosition, dismissedPosition), Math.min(publicPosition, event.getPosition() - 1));
        IntSummaryStatistics replies = scanner.streamUncoveredReplies(unthreadedPosition, unreadPosition - 1)
                .summaryStatistics();
        int lastPosition = Math.max(
                dismissedPosition > publicPosition ? dismissedPosition : replies.getMax(),
                scanner.findLastReceivedMessage(publicPosition, Math.min(mainPosition, event.getPosition() - 1)));
        if (lastPosition < 0) {
            return List.of();
        }
        int afterPosition = Math.min(publicPosition, replies.getMin() - 1);
        // Another server may never hold an event that is not accepted.
        while (afterPosition > 0 && !room.getEvent(afterPosition).isAccepted()) {
            afterPosition--;
        }
        List<ReadRange> ranges = List.of(
                new ReadPrefix(0, true, lastPosition).toGapEnd(views.apply(room)),
                new ReadPrefix(0, true, afterPosition).toRange(views.apply(room)));
        gaps.addGap(room, userId, afterPosition, ranges.getFirst());
        return ranges;
    }

    /** Returns the last position that the user's receipt in {@code slot} covers, or -1. */
    private int findSlotPosition(Room room, String userId, Slot slot) {
        Receipt receipt =
                getReceipts(room).byUser.getOrDefault(userId, Map.of()).get(slot);
        return receipt == null ? -1 : receipt.marker().position();
    }

    /** Returns false if the room still lacks an event that the receipt names. */
    private boolean importReceipt(Room room, ObjectNode json) {
        if (!Identifiers.isUserOfServer(json.get("user_id").stringValue(), serverName)) {
            // In another log order it could cover too much. The other servers deliver the signed receipt again.
            return true;
        }
        Slot slot =
                new Slot(json.get("type").stringValue(), json.get("thread_id").stringValue(null));
        Integer threadRoot = findThreadRoot(room, slot.threadId);
        int position = room.findPosition(EventId.parse(json.get("event_id").stringValue()));
        if (threadRoot == null || position < 0) {
            return false;
        }
        ReadMarker salvaged = SalvagedReceipts.convertMarker(room, threadRoot, json);
        if (salvaged != null) {
            updateReceipt(
                    room,
                    json.get("user_id").stringValue(),
                    slot,
                    threadRoot,
                    room.getEvent(position).getId(),
                    // A later receipt may already be stored.
                    old -> old.position() > salvaged.position()
                                    || (old.position() == salvaged.position() && salvaged.orderLength() == 0)
                            ? old.addHeads(salvaged.headPositions())
                            : salvaged.addHeads(old.headPositions()),
                    json.get("ts").longValue());
        }
        return SalvagedReceipts.hasAllEvents(room, json);
    }

    /** Does nothing if {@code event} covers no more than the receipt in {@code slot}. */
    private void storeReceipt(
            Room room,
            String userId,
            Slot slot,
            int threadRoot,
            StoredEvent event,
            boolean isArrivalOrder,
            long timestamp) {
        updateReceipt(
                room,
                userId,
                slot,
                threadRoot,
                event.getId(),
                old -> isArrivalOrder
                        ? old.advanceInLog(event.getPosition())
                        : old.advanceTo(views.apply(room), event.getPosition()),
                timestamp);
    }

    /** Does nothing if {@code update} returns a marker that equals its argument. */
    private void updateReceipt(
            Room room,
            String userId,
            Slot slot,
            int threadRoot,
            EventId eventId,
            UnaryOperator<ReadMarker> update,
            long timestamp) {
        String roomId = room.getId().toString();
        RoomReceipts receipts = getReceipts(room);
        Receipt replaced = receipts.byUser.getOrDefault(userId, Map.of()).get(slot);
        if (replaced == null) {
            replaced = findArchivedReceipt(room, userId, slot);
        }
        ReadMarker oldMarker = replaced == null ? ReadMarker.createEmpty(threadRoot) : replaced.marker();
        ReadMarker marker = update.apply(oldMarker);
        if (!marker.equals(oldMarker)) {
            Receipt receipt =
                    new Receipt(userId, slot.type, slot.threadId, eventId, marker, timestamp, stream.incrementAndGet());
            Receipt expired = receipts.addReceipt(receipt);
            if (expired != null) {
                storedReceipts.delete(expired.createKey(roomId));
                storedReceipts.put(
                        expired.toJson(), createArchiveKey(room, userId, new Slot(expired.type(), expired.threadId())));
            }
            storedReceipts.put(receipt.toJson(), receipt.createKey(roomId));
            changeListener.accept(room);
        }
    }

    /** Like a receipt, the marker ignores an event that covers no more than its earlier events did. */
    private void moveFullyReadMarker(Room room, String userId, StoredEvent event) {
        String roomId = room.getId().toString();
        RoomView view = views.apply(room);
        ObjectNode stored = storedReceipts.find(FULLY_READ_PREFIX, roomId, userId);
        ReadMarker oldMarker = stored == null
                ? ReadMarker.createEmpty(ReadMarker.UNTHREADED)
                : readMarker(ReadMarker.UNTHREADED, stored);
        // After an upgrade or a loss of data, the account data can be ahead of the stored positions.
        ObjectNode content = accountData.findContent(userId, roomId, AccountData.FULLY_READ_TYPE);
        int oldPosition = content == null
                ? -1
                : room.findPosition(EventId.parse(content.get("event_id").stringValue()));
        if (oldPosition >= 0) {
            oldMarker = oldMarker.advanceTo(view, oldPosition);
        }
        ReadMarker marker = oldMarker.advanceTo(view, event.getPosition());
        if (marker.position() != oldMarker.position() || marker.anchorPosition() != oldMarker.anchorPosition()) {
            accountData.storeEntry(
                    userId,
                    roomId,
                    AccountData.FULLY_READ_TYPE,
                    JsonFields.createObject().put("event_id", event.getId().toString()));
            storedReceipts.put(encodeMarker(marker), FULLY_READ_PREFIX, roomId, userId);
        }
    }

    private static ReadMarker readMarker(int threadRoot, ObjectNode json) {
        int position = json.get("log_position").intValue();
        return new ReadMarker(
                threadRoot,
                position,
                json.path("anchor_position").intValue(position),
                json.path("order_length").intValue(0),
                json.path("head_positions")
                        .valueStream()
                        .map(JsonNode::intValue)
                        .toList());
    }

    private static ObjectNode encodeMarker(ReadMarker marker) {
        ObjectNode json = JsonFields.createObject()
                .put("log_position", marker.position())
                .put("anchor_position", marker.anchorPosition())
                .put("order_length", marker.orderLength());
        if (!marker.headPositions().isEmpty()) {
            marker.headPositions().forEach(json.putArray("head_positions")::add);
        }
        return json;
    }

    private RoomReceipts getReceipts(Room room) {
        RoomReceipts loaded = receiptsByRoom.computeIfAbsent(room.getId(), roomId -> {
            RoomReceipts receipts = new RoomReceipts(new SalvagedReceipts(store, roomId));
            storedReceipts.list(roomId.toString()).stream()
                    .flatMap(json -> Stream.ofNullable(Receipt.fromJson(room, json)))
                    .sorted(Comparator.comparingLong(Receipt::streamPosition))
                    .forEach(receipts::addReceipt);
            return receipts;
        });
        loaded.salvaged.importReceipts(room.getLength(), json -> importReceipt(room, json));
        return loaded;
    }

    /** Returns the {@link ReadMarker#threadRoot} of {@code threadId}, or null if that names no event of the room. */
    private static @Nullable Integer findThreadRoot(Room room, @Nullable String threadId) {
        if (threadId == null || threadId.equals(MAIN_THREAD_ID)) {
            return threadId == null ? ReadMarker.UNTHREADED : ReadMarker.MAIN_TIMELINE;
        }
        try {
            int position = room.findPosition(EventId.parse(threadId));
            return position < 0 ? null : position;
        } catch (MalformedDataException e) {
            return null;
        }
    }

    /** The identity of a user's receipt within a room. A new receipt replaces the one with the same slot. */
    private record Slot(String type, @Nullable String threadId) {}

    private static final class RoomReceipts {
        /** In ascending order of stream positions. */
        final SequencedSet<Receipt> ordered = new LinkedHashSet<>();

        final Map<String, Map<Slot, Receipt>> byUser = new HashMap<>();
        final SalvagedReceipts salvaged;

        RoomReceipts(SalvagedReceipts salvaged) {
            this.salvaged = salvaged;
        }

        /** Returns the receipt that was removed to stay within the user's limit, if any. */
        @Nullable
        Receipt addReceipt(Receipt receipt) {
            Map<Slot, Receipt> slots = byUser.computeIfAbsent(receipt.userId(), _ -> new HashMap<>(2));
            ordered.remove(slots.put(new Slot(receipt.type(), receipt.threadId()), receipt));
            ordered.add(receipt);
            if (slots.size() <= MAX_RECEIPTS_PER_USER) {
                return null;
            }
            Receipt oldest = slots.values().stream()
                    .filter(other -> other.marker().threadRoot() >= 0)
                    .min(Comparator.comparingLong(Receipt::streamPosition))
                    .orElseThrow();
            ordered.remove(oldest);
            return slots.remove(new Slot(oldest.type(), oldest.threadId()));
        }
    }

    private record Receipt(
            String userId,
            String type,
            @Nullable String threadId,
            EventId eventId,
            ReadMarker marker,
            long timestamp,
            long streamPosition) {
        /** Returns null for a receipt whose thread does not exist. */
        static @Nullable Receipt fromJson(Room room, ObjectNode json) {
            String threadId = json.get("thread_id").stringValue(null);
            Integer threadRoot = findThreadRoot(room, threadId);
            return threadRoot == null
                    ? null
                    : new Receipt(
                            json.get("user_id").stringValue(),
                            json.get("type").stringValue(),
                            threadId,
                            EventId.parse(json.get("event_id").stringValue()),
                            readMarker(threadRoot, json),
                            json.get("ts").longValue(),
                            json.get("position").longValue());
        }

        String[] createKey(String roomId) {
            return new String[] {roomId, userId, type, Objects.requireNonNullElse(threadId, "")};
        }

        ObjectNode toJson() {
            return encodeMarker(marker)
                    .put("user_id", userId)
                    .put("type", type)
                    .put("thread_id", threadId)
                    .put("event_id", eventId.toString())
                    .put("ts", timestamp)
                    .put("position", streamPosition);
        }
    }
}
