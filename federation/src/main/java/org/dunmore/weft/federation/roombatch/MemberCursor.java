package org.dunmore.weft.federation.roombatch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.ContentLengths;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Peer;
import org.jspecify.annotations.Nullable;

/** How much of one room's log a member holds or will get from queued batches. Each value is a length of the log. */
final class MemberCursor {
    /** Without a stored cursor, a member gets at most this many own events unrequested. */
    private static final int MAX_INITIAL_EVENT_COUNT = 64;

    private static final int MAX_VISITED_EVENT_COUNT = 4096;

    /** What a pack adds to an event's content. */
    private static final int EVENT_OVERHEAD_BYTES = 16;

    private final BatchContext context;
    private final Room room;
    private final Peer peer;

    /** The member holds the own events below it. */
    private int deliveredLength;

    /** The own events below it are delivered or in a batch. */
    private int queuedLength;

    /** The member holds the events of third servers below it, or has tips that cover them in a batch. */
    private int announcedLength;

    /** The value of the row, -1 if there is none, or null before it has been read. */
    private @Nullable Integer storedLength;

    /** Whether the member has said since its last tips that it does not hold the room, so that its receipts prove nothing. */
    private boolean lacksRoom;

    private List<EventId> batchTips = List.of();
    private List<Integer> examinedPositions = List.of();

    MemberCursor(BatchContext context, Room room, Peer peer) {
        this.context = context;
        this.room = room;
        this.peer = peer;
    }

    boolean isDelivered(int position) {
        return position < deliveredLength && !lacksRoom;
    }

    boolean lacksRoom() {
        return lacksRoom;
    }

    int getQueuedLength() {
        return queuedLength;
    }

    /** Returns the position of this server's last event, or -1. */
    int findLastOwnPosition() {
        return findLastPosition(context.node().getServerName());
    }

    boolean hasOwnEvents() {
        return findLastOwnPosition() >= queuedLength;
    }

    boolean hasThirdServerEvents() {
        return streamThirdServerHeads().findAny().isPresent();
    }

    /** Returns about the bytes of the events from {@code startPosition} on. */
    long estimateBytes(int startPosition) {
        int eventCount = room.getLength() - startPosition;
        return (long) eventCount * (ContentLengths.estimateMeanLength(room, eventCount) + EVENT_OVERHEAD_BYTES);
    }

    /** Records that the member holds the room. {@code tips} are those of its batch, or none for an announcement. */
    void recordTips(List<EventId> tips) {
        batchTips = tips;
        lacksRoom = false;
    }

    /** The member sends its first tips once it holds the room, and so gets what it has skipped. */
    void recordUnknownRoom() {
        lacksRoom = true;
        context.serverLog().revokeReceipt(room, peer.getName());
    }

    void recordQueued(int length) {
        queuedLength = Math.max(queuedLength, length);
    }

    void recordAnnounced(int length) {
        announcedLength = Math.max(announcedLength, length);
    }

    void recordDelivered(int length) {
        deliveredLength = Math.max(deliveredLength, length);
    }

    /** Like {@link #recordDelivered} for the member's own statement, after which the server log needs no copy of those events. */
    void recordConfirmed(int length) {
        recordDelivered(length);
        int ownPosition = findLastOwnPosition();
        if (ownPosition >= 0
                && ownPosition < length
                && !lacksRoom
                && context.peers().isStorageAvailable()) {
            context.serverLog().recordConfirmation(room, peer.getName(), ownPosition);
        }
    }

    /** Records that the member may lack the events from {@code length} on. */
    void recordGap(int length) {
        deliveredLength = Math.min(deliveredLength, length);
    }

    /** Records that the queued batches are void. */
    void rewindQueued() {
        queuedLength = deliveredLength;
    }

    /** Advances over the past of the member's last event, the tips of its last batch, and {@code announcedTips}. */
    void updateCursor(List<EventId> announcedTips) {
        boolean isFirstUpdate = storedLength == null;
        if (isFirstUpdate) {
            byte[] value = context.node().store().get(createKey());
            storedLength = value == null ? -1 : new ByteReader(value).readVarint();
            recordDelivered(Math.min(storedLength, room.getLength()));
            recordAnnounced(room.getLength());
        }
        List<Integer> positions = Stream.concat(
                        Stream.of(findLastPosition(peer.getName())),
                        Stream.concat(announcedTips.stream(), batchTips.stream())
                                .map(room::resolveRecentReference))
                .filter(position -> position >= 0)
                .toList();
        if (!positions.equals(examinedPositions)) {
            examinedPositions = positions;
            advanceOverPast(positions);
        }
        recordQueued(deliveredLength);
        if (isFirstUpdate && requireNonNull(storedLength) < 0) {
            recordQueued(findInitialStart());
        }
        skipOtherEvents();
    }

    /** Writes the row if it is absent, or would have own events sent again. */
    void storeCursor() {
        if (storedLength != null
                && deliveredLength > storedLength
                && (storedLength < 0 || findLastOwnPosition() >= storedLength)
                && context.peers().isStorageAvailable()) {
            storedLength = deliveredLength;
            context.node()
                    .store()
                    .put(
                            createKey(),
                            new ByteWriter().writeVarint(deliveredLength).toByteArray());
        }
    }

    void deleteCursor() {
        if (storedLength != null && storedLength >= 0 && context.peers().isStorageAvailable()) {
            context.node().store().delete(createKey());
        }
    }

    /** Passes the member's name and the room's number of each stored cursor to {@code consumer}. */
    static void forEachStoredCursor(KeyValueStore store, ObjIntConsumer<String> consumer) {
        store.streamKeys(Table.BATCH_CURSORS.createKey()).forEach(key -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            int roomNumber = reader.readInt();
            consumer.accept(reader.readTrustedString(), roomNumber);
        });
    }

    private void advanceOverPast(List<Integer> positions) {
        boolean seeksOwnEvent = findLastOwnPosition() >= deliveredLength;
        IntSortedSet unheldHeads = new IntRBTreeSet(streamThirdServerHeads().toArray());
        IntSortedSet frontier = new IntRBTreeSet(positions);
        for (int count = 0; count < MAX_VISITED_EVENT_COUNT && !frontier.isEmpty(); count++) {
            int position = frontier.lastInt();
            seeksOwnEvent &= position >= deliveredLength;
            if (!seeksOwnEvent && (unheldHeads.isEmpty() || position < unheldHeads.lastInt())) {
                break;
            }
            frontier.remove(position);
            unheldHeads.remove(position);
            StoredEvent event = room.getEvent(position);
            if (isOwn(event)) {
                recordConfirmed(position + 1);
            }
            IntStream.of(event.getParentPositions()).forEach(frontier::add);
        }
        if (unheldHeads.isEmpty()) {
            recordAnnounced(room.getLength());
        }
    }

    /** Returns the position of the first own event that the member may lack, or the log's length if those are many. */
    private int findInitialStart() {
        int startPosition = room.getLength();
        int position = findLastOwnPosition();
        for (int count = 0; position >= queuedLength; count++) {
            if (count == MAX_INITIAL_EVENT_COUNT) {
                return room.getLength();
            }
            startPosition = position;
            StoredEvent event = room.getEvent(position);
            position = event.getSequence() > 1 ? event.getParentPositions()[0] : -1;
        }
        return startPosition;
    }

    private void skipOtherEvents() {
        if (!hasOwnEvents()) {
            queuedLength = room.getLength();
            return;
        }
        int endPosition = queuedLength + MAX_VISITED_EVENT_COUNT;
        while (queuedLength < endPosition && !isOwn(room.getEvent(queuedLength))) {
            queuedLength++;
        }
    }

    private IntStream streamThirdServerHeads() {
        return room.getChains().getOrigins().stream()
                .filter(origin -> !origin.getCertificate().name().equals(peer.getName())
                        && !origin.getCertificate().name().equals(context.node().getServerName()))
                .mapToInt(origin -> origin.getLatestBranch().getHeadPosition())
                .filter(position -> position >= announcedLength);
    }

    private boolean isOwn(StoredEvent event) {
        return room.getOrigin(event)
                .getCertificate()
                .name()
                .equals(context.node().getServerName());
    }

    private int findLastPosition(String serverName) {
        Branch branch = room.getServers().findLatestBranch(serverName);
        return branch == null ? -1 : branch.getHeadPosition();
    }

    private byte[] createKey() {
        return Table.BATCH_CURSORS
                .startKey()
                .writeInt(room.getNumber())
                .writeString(peer.getName())
                .toByteArray();
    }
}
