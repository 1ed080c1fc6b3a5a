package org.dunmore.weft.core.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.event.EventId;

/**
 * A record of fixed length for each accepted state event of a room, in pages. Only an uncommitted event has a permanent
 * {@link StateEvent}. The others are decoded on demand, behind a cache that all rooms share.
 */
final class EventRecords {
    // The offsets of a record's fields.
    static final int AUTH_INDEXES = 0;
    static final int NEXT_INBOUND_EDGES = AUTH_INDEXES + AuthGraph.ROLE_COUNT;
    static final int FIRST_INBOUND_EDGE = NEXT_INBOUND_EDGES + AuthGraph.ROLE_COUNT;
    static final int KEY_INDEX = FIRST_INBOUND_EDGE + 1;
    static final int FRONTIER_BEFORE = KEY_INDEX + 1;
    static final int REPLACED_INDEX = FRONTIER_BEFORE + 1;
    static final int LINEAGE_LENGTH = REPLACED_INDEX + 1;

    /** A skew-binary jump pointer along the lineage, for searches in logarithmic time. */
    static final int LINEAGE_JUMP = LINEAGE_LENGTH + 1;

    static final int POSITION = LINEAGE_JUMP + 1;

    /** Set in the stored timestamp of an event that is not a legacy event. */
    static final long CAUSAL_FLAG = 1L << 62;

    /** The last earlier event of the log with the same key, or NONE. */
    private static final int PREVIOUS_OF_KEY = POSITION + 1;

    private static final int SENDER_INDEX = PREVIOUS_OF_KEY + 1;
    private static final int TARGET_INDEX = SENDER_INDEX + 1;
    private static final int ORDINALS = TARGET_INDEX + 1;
    private static final int TIMESTAMP = ORDINALS + 1;
    private static final int ID = TIMESTAMP + 2;
    private static final int RECORD_LENGTH = ID + EventId.BYTES / Integer.BYTES;

    private final PagedIntArray fields;

    /** By key index: 1 plus the index of the last event with that key. */
    private final PagedIntArray lastEvents;

    /** By event index, the mask of its {@link StateCategory}. In the heap, so that a selection reads no page. */
    private byte[] categoryMasks = new byte[0];

    private final SizedCache<StateEvent> cache;
    private final int roomNumber;
    private final StateKeyTable keys;
    private final WorkCounter work;
    private final Consumer<StateEvent> decodeListener;
    private final List<StateEvent> uncommittedEvents = new ArrayList<>(0);
    private int size;
    private RoomVersion rootVersion = RoomVersion.MATRIX_12;

    /** {@code decodeListener} must give the power levels of an event their table source. */
    EventRecords(
            StateCaches caches,
            int roomNumber,
            StateKeyTable keys,
            WorkCounter work,
            Consumer<StateEvent> decodeListener) {
        this.roomNumber = roomNumber;
        this.keys = keys;
        this.work = work;
        this.decodeListener = decodeListener;
        fields = new PagedIntArray(caches.pages);
        lastEvents = new PagedIntArray(caches.pages);
        cache = caches.events;
    }

    int getSize() {
        return size;
    }

    boolean isRanked() {
        return getRoomVersion() == RoomVersion.WEFT_1;
    }

    /** Returns {@link RoomVersion#MATRIX_12} while the room has no root. */
    RoomVersion getRoomVersion() {
        return size > 0 ? rootVersion : RoomVersion.MATRIX_12;
    }

    int getField(int index, int field) {
        return fields.getInt(getOffset(index) + field);
    }

    void setField(int index, int field, int value) {
        fields.setInt(getOffset(index) + field, value);
    }

    byte getCategoryMask(int index) {
        return categoryMasks[index];
    }

    long getStoredTimestamp(int index) {
        return fields.getLong(getOffset(index) + TIMESTAMP);
    }

    EventId getId(int index) {
        long offset = getOffset(index) + ID;
        return new EventId(
                fields.getLong(offset),
                fields.getLong(offset + 2),
                fields.getLong(offset + 4),
                fields.getLong(offset + 6));
    }

    StateEvent getEvent(int index) {
        int committedCount = size - uncommittedEvents.size();
        if (index >= committedCount) {
            return uncommittedEvents.get(index - committedCount);
        }
        StateEvent event = cache.peek(roomNumber, index);
        if (event == null) {
            event = decodeEvent(index);
            decodeListener.accept(event);
            cache.offerValue(roomNumber, index, event);
        }
        return event;
    }

    /** Returns the indexes of the committed events with {@code keyIndex}, ascending. */
    IntArrayList listEventsOfKey(int keyIndex) {
        IntArrayList indexes = new IntArrayList(1);
        int index = keyIndex < lastEvents.getSize() ? lastEvents.getInt(keyIndex) - 1 : AuthGraph.NONE;
        for (; index != AuthGraph.NONE; index = getField(index, PREVIOUS_OF_KEY)) {
            if (index < size - uncommittedEvents.size()) {
                indexes.add(index);
            }
        }
        IntArrays.reverse(indexes.elements(), 0, indexes.size());
        return indexes;
    }

    /** Returns the levels in the state before the event {@code index}. */
    PowerLevels getLevelsBefore(int index) {
        return index == 0
                ? PowerLevels.NONE
                : getPowerLevels(getField(index, AUTH_INDEXES + AuthGraph.POWER_LEVELS_ROLE));
    }

    /** Returns the levels that the power levels event {@code index} sets, or the room's defaults for NONE. */
    PowerLevels getPowerLevels(int index) {
        return size == 0
                ? PowerLevels.NONE
                : getEvent(Math.max(index, 0)).change.powerLevels();
    }

    /** Appends a record and returns its index. The caller sets its edges. */
    int addRecord(
            EventId id, int position, long storedTimestamp, StateChange change, int frontierBefore, int replaced) {
        int index = size++;
        if (index == 0) {
            rootVersion = requireNonNull(change.kind().findRoomVersion());
        }
        fields.ensureSize(getOffset(size));
        int keyIndex = change.key().index();
        lastEvents.ensureSize(keyIndex + 1L);
        setField(index, PREVIOUS_OF_KEY, lastEvents.getInt(keyIndex) - 1);
        lastEvents.setInt(keyIndex, index + 1);
        setField(index, KEY_INDEX, keyIndex);
        setField(index, FRONTIER_BEFORE, frontierBefore);
        setField(index, REPLACED_INDEX, replaced);
        setField(index, LINEAGE_LENGTH, getLineageLength(replaced) + 1);
        setField(index, LINEAGE_JUMP, computeLineageJump(replaced));
        setField(index, POSITION, position);
        categoryMasks = ByteArrays.grow(categoryMasks, size);
        categoryMasks[index] = StateCategory.fromChange(change).getMask();
        setField(index, SENDER_INDEX, change.sender().index());
        setField(index, TARGET_INDEX, change.target().index());
        setField(index, ORDINALS, change.encodeOrdinals());
        fields.setLong(getOffset(index) + TIMESTAMP, storedTimestamp);
        ByteReader idReader = new ByteReader(id.toBytes());
        for (int field = ID; field < RECORD_LENGTH; field++) {
            setField(index, field, idReader.readInt());
        }
        return index;
    }

    /** Keeps the event of the last record in the heap until {@link #markCommitted}, because its levels are not stored yet. */
    StateEvent addUncommittedEvent(EventId id, StateChange change) {
        uncommittedEvents.add(new StateEvent(this, size - 1, id, change));
        return uncommittedEvents.getLast();
    }

    void markCommitted() {
        uncommittedEvents.clear();
    }

    /** Removes the uncommitted events from the index {@code newSize} on. */
    void truncate(int newSize) {
        for (int index = size - 1; index >= newSize; index--) {
            lastEvents.setInt(getField(index, KEY_INDEX), getField(index, PREVIOUS_OF_KEY) + 1);
        }
        uncommittedEvents
                .subList(uncommittedEvents.size() - (size - newSize), uncommittedEvents.size())
                .clear();
        size = newSize;

        fields.truncate(getOffset(size));
    }

    /** Returns the event of the lineage of {@code startIndex} whose own lineage has {@code length} events, or the nearest. */
    int findInLineage(int startIndex, int length) {
        int index = startIndex;
        while (getLineageLength(index) > Math.max(length, 1)) {
            int jump = getField(index, LINEAGE_JUMP);
            index = getLineageLength(jump) >= length ? jump : getField(index, REPLACED_INDEX);
        }
        return index;
    }

    int getLineageLength(int index) {
        return index == AuthGraph.NONE ? 0 : getField(index, LINEAGE_LENGTH);
    }

    private int computeLineageJump(int replaced) {
        int jump = replaced == AuthGraph.NONE ? AuthGraph.NONE : getField(replaced, LINEAGE_JUMP);
        if (jump == AuthGraph.NONE) {
            return replaced;
        }
        int secondJump = getField(jump, LINEAGE_JUMP);
        return getLineageLength(replaced) + getLineageLength(secondJump) == 2 * getLineageLength(jump)
                ? secondJump
                : replaced;
    }

    private StateEvent decodeEvent(int index) {
        work.addOperations(1, 400);
        StateChange change = StateChange.decodeChange(
                getField(index, ORDINALS),
                keys.getKey(getField(index, KEY_INDEX)),
                keys.getKey(getField(index, SENDER_INDEX)),
                keys.getKey(getField(index, TARGET_INDEX)),
                () -> index == 0
                        ? PowerLevels.createStoredDefaults()
                        : getPowerLevels(AuthGraph.NONE).createStoredLevels(() -> getLevelsBefore(index)));
        return new StateEvent(this, index, getId(index), change);
    }

    private static long getOffset(int index) {
        return (long) index * RECORD_LENGTH;
    }
}
