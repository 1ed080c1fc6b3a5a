package org.dunmore.weft.core.view;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * The accepted child events of each event. {@link HistoryOrder#indexSlice} extends it, so an import does not. Readers
 * apply visibility, redactions and seals. Keys hold a hash of the parent's ID, so an erasure leaves no content here.
 */
public final class RelationIndex {
    /** Above that of the order, or this index would fall behind it and read each segment of the log again. */
    private static final int SLICE_EVENT_COUNT = 8192;

    private static final int SLICE_CONTENT_BYTES = 256 << 10;
    private static final int MAX_RECENT_EVENTS = 2048;
    private static final int MAX_PARSED_EVENTS = 64;
    private static final int HASH_BYTES = 16;

    /** A key holds 1 plus the index in this list, or 0 for any other type. */
    private static final List<String> AGGREGATED_TYPES = List.of(Relation.THREAD, Relation.REPLACE, Relation.REFERENCE);

    /** Some emoji pickers append the variation selector U+FE0F. */
    private static final List<String> ACKNOWLEDGEMENT_KEYS = List.of("✅", "✅\uFE0F");

    private final KeyValueStore store;
    private final Room room;
    private int indexedLength;
    private boolean hasRelations;

    /** What aggregation needs of a child event, without a read of the log. */
    public record Child(int position, EventId id, String sender, long timestamp) {}

    /** A range of the index. It may be read across tasks. */
    public final class Cursor {
        private byte[] startKey;
        private byte[] endKey;

        private Cursor(byte[] startKey, byte[] endKey) {
            this.startKey = startKey;
            this.endKey = endKey;
        }

        /** Removes and returns up to {@code maxCount} children. Those of one type are ordered by log position. */
        public List<Child> readChildren(boolean backward, int maxCount) {
            List<Child> children = new ArrayList<>();
            KeyValueStore.Visitor visitor = (key, value) -> {
                ByteReader reader = new ByteReader(value);
                children.add(new Child(
                        ByteReader.getInt(key, key.length - Integer.BYTES),
                        EventId.read(reader),
                        room.getStateGraph().getKey(reader.readVarint()).stateKey(),
                        reader.readLong()));
                if (backward) {
                    endKey = key;
                } else {
                    startKey = Arrays.copyOf(key, key.length + 1);
                }
                return children.size() < maxCount;
            };
            if (backward) {
                store.scanBackward(startKey, endKey, visitor);
            } else {
                store.scan(startKey, endKey, visitor);
            }
            return children;
        }
    }

    RelationIndex(KeyValueStore store, Room room) {
        this.store = store;
        this.room = room;
        byte[] progress = store.get(Table.RELATIONS.createKey(room.getNumber()));
        if (progress != null) {
            ByteReader reader = new ByteReader(progress);
            indexedLength = reader.readVarint();
            hasRelations = reader.readBoolean();
        }
    }

    /** Returns whether the room has no known relation, and its unindexed messages have no nested object. */
    public boolean isPlainRoom() {
        return !hasRelations && indexedLength >= room.getStructuredEndPosition();
    }

    public boolean hasChildren(int position) {
        return hasRelations
                && !openChildren(hashParent(room.getEvent(position).getId()), null)
                        .readChildren(false, 1)
                        .isEmpty();
    }

    /**
     * Returns the children that {@code sender} wrote with {@code type}, without waiting for the index. It examines the last
     * {@link #MAX_RECENT_EVENTS} indexed children and as many unindexed events, and parses {@link #MAX_PARSED_EVENTS}.
     */
    public Stream<StoredEvent> streamRecentChildren(StoredEvent parent, String type, String sender) {
        Stream<StoredEvent> indexed =
                openChildren(hashParent(parent.getId()), type).readChildren(true, MAX_RECENT_EVENTS).stream()
                        .filter(child -> child.sender().equals(sender))
                        .map(child -> room.getEvent(child.position()));
        Stream<StoredEvent> unindexed = IntStream.iterate(
                        room.getLength() - 1, position -> position >= indexedLength, position -> position - 1)
                .limit(MAX_RECENT_EVENTS)
                .mapToObj(room::getEvent)
                .filter(event -> event.isAccepted()
                        && !event.isMerge()
                        && event.getSender().equals(sender));
        Relation expected = new Relation(type, parent.getId());
        return Stream.concat(indexed, unindexed)
                .limit(MAX_PARSED_EVENTS)
                .filter(event -> expected.equals(Relation.fromBody(event.getLocalBody())));
    }

    /** Returns the newest indexed annotation of {@code userId} that acknowledges the parent, or null. */
    public @Nullable Child findAcknowledgement(byte[] parentHash, String userId) {
        StateKey user = room.getStateGraph().findUser(userId);
        byte[] value = user == null ? null : store.get(createAcknowledgementKey(parentHash, user.index()));
        if (value == null) {
            return null;
        }
        ByteReader reader = new ByteReader(value);
        return new Child(reader.readVarint(), EventId.read(reader), userId, reader.readLong());
    }

    public static byte[] hashParent(EventId parentId) {
        return Arrays.copyOf(Sha256.hash(parentId.toBytes()), HASH_BYTES);
    }

    /** Opens the children with {@code type}, or all if it is null. All types without an aggregation share one range. */
    public Cursor openChildren(byte[] parentHash, @Nullable String type) {
        int firstType = type == null ? -1 : AGGREGATED_TYPES.indexOf(type);
        int endType = type == null ? AGGREGATED_TYPES.size() : firstType + 1;
        return new Cursor(
                startKey(parentHash, firstType).toByteArray(),
                startKey(parentHash, endType).toByteArray());
    }

    /** Returns the least parent hash of a thread that exceeds {@code previousHash}, which may be empty, or null. */
    public byte @Nullable [] findNextThread(byte[] previousHash) {
        List<byte[]> hashes = new ArrayList<>(1);
        store.scan(
                startThreadKey(previousHash).writeByte(0).toByteArray(),
                Table.THREAD_ROOTS.createKey(room.getNumber() + 1),
                (key, _) -> !hashes.add(Arrays.copyOfRange(key, key.length - HASH_BYTES, key.length)));
        return hashes.isEmpty() ? null : hashes.getFirst();
    }

    /** Indexes a few milliseconds' worth of events, and returns whether all below {@code endPosition} are indexed. */
    public boolean indexSlice(int endPosition) {
        if (indexedLength >= endPosition) {
            return true;
        }
        int sliceEnd = Math.min(endPosition, indexedLength + SLICE_EVENT_COUNT);
        for (int byteCount = 0; indexedLength < sliceEnd && byteCount < SLICE_CONTENT_BYTES; indexedLength++) {
            StoredEvent event = room.getEvent(indexedLength);
            // An erasure event has no sender, and its origin may give it any content.
            if (event.isFlatMessage() || event.isMerge()) {
                continue;
            }
            EventBody body = event.getLocalBody();
            byteCount += body.content().length;
            Relation relation = event.isAccepted() ? Relation.fromBody(body) : null;
            if (relation != null && indexedLength > 0 && !body.type().equals(EventTypes.REDACTION)) {
                addChild(event, relation);
            }
        }
        store.put(
                Table.RELATIONS.createKey(room.getNumber()),
                new ByteWriter()
                        .writeVarint(indexedLength)
                        .writeBoolean(hasRelations)
                        .toByteArray());
        return indexedLength == endPosition;
    }

    private void addChild(StoredEvent event, Relation relation) {
        byte[] parentHash = hashParent(relation.parentId());
        ByteWriter value = new ByteWriter();
        event.getId().write(value);
        int senderIndex =
                requireNonNull(room.getStateGraph().findUser(event.getSender())).index();
        value.writeVarint(senderIndex);
        store.put(
                startKey(parentHash, AGGREGATED_TYPES.indexOf(relation.type()))
                        .writeInt(event.getPosition())
                        .toByteArray(),
                value.writeLong(event.getTimestamp()).toByteArray());
        if (relation.type().equals(Relation.THREAD)) {
            store.put(startThreadKey(parentHash).toByteArray(), new byte[0]);
        }
        if (relation.type().equals(Relation.ANNOTATION)
                && ACKNOWLEDGEMENT_KEYS.contains(Contents.parseContent(event.getLocalBody())
                        .at("/m.relates_to/key")
                        .stringValue(""))) {
            ByteWriter acknowledgement = new ByteWriter().writeVarint(event.getPosition());
            event.getId().write(acknowledgement);
            store.put(
                    createAcknowledgementKey(parentHash, senderIndex),
                    acknowledgement.writeLong(event.getTimestamp()).toByteArray());
        }
        hasRelations = true;
    }

    private byte[] createAcknowledgementKey(byte[] parentHash, int senderIndex) {
        return Table.ACKNOWLEDGEMENTS
                .startKey()
                .writeInt(room.getNumber())
                .writeBytes(parentHash)
                .writeInt(senderIndex)
                .toByteArray();
    }

    private ByteWriter startKey(byte[] parentHash, int typeIndex) {
        return Table.RELATIONS
                .startKey()
                .writeInt(room.getNumber())
                .writeBytes(parentHash)
                .writeByte(typeIndex + 1);
    }

    private ByteWriter startThreadKey(byte[] parentHash) {
        return Table.THREAD_ROOTS.startKey().writeInt(room.getNumber()).writeBytes(parentHash);
    }
}
