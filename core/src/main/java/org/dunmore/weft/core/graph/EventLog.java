package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one room by position. Only caches that all rooms share are in the heap.
 *
 * <p>A full segment is one value. Until then each append stores its rows under the index of the first of them
 * in the segment. The next segment overwrites those keys, so they need no deletion and rarely outlive the memtable.
 * The <em>tail</em> is the last rows of that open segment in the heap. An append after an eviction starts a new tail.
 */
final class EventLog implements RowContext {
    private static final Compression COMPRESSION = new Compression(1, 4096);

    /** Compressing rows whose texts are in a block would cost more than writing the bytes that it saves. */
    private static final Compression NO_COMPRESSION = new Compression(1, Integer.MAX_VALUE);

    /** A room that grows slowly starts each segment this small, because a server has hundreds of such rooms. */
    private static final int INITIAL_TAIL_BYTES = 256;

    final TextStore texts;
    final ContentLengths contentLengths;

    private final KeyValueStore store;
    private final int roomNumber;
    private final RoomCaches caches;
    private final StateGraph stateGraph;

    /** The tail during an append. Otherwise it is in {@link RoomCaches#tails}, or evicted. */
    private @Nullable Segment growingTail;

    private int length;
    private int flushedLength;
    private int flushedTailBytes;
    private long loadCount;

    EventLog(KeyValueStore store, int roomNumber, RoomCaches caches, StateGraph stateGraph) {
        this.stateGraph = stateGraph;
        this.store = store;
        this.roomNumber = roomNumber;
        this.caches = caches;
        texts = new TextStore(store, roomNumber, caches);
        Integer lastSegmentStart = store.findLast(
                Table.SEGMENTS.createKey(roomNumber),
                Table.SEGMENTS.createKey(roomNumber + 1),
                (key, _) -> ByteReader.getInt(key, key.length - Integer.BYTES));
        length = lastSegmentStart == null ? 0 : lastSegmentStart + Segment.ROW_COUNT;
        Segment tail = readOpenSegment(length, Integer.MAX_VALUE);
        length += tail.rowCount;
        flushedLength = length;
        caches.tails().put(roomNumber, 0, tail);
        contentLengths = new ContentLengths(this);
    }

    int getLength() {
        return length;
    }

    /** Returns how many segments were read from the store since the start. */
    long getLoadCount() {
        return loadCount;
    }

    StoredEvent getEvent(int position) {
        Objects.checkIndex(position, length);
        int rowIndex = position & (Segment.ROW_COUNT - 1);
        boolean isOpen = position >= getOpenStart();
        Segment segment = isOpen ? findTail(position) : caches.segments().findSegment(roomNumber, position - rowIndex);
        if (segment == null) {
            byte[] row = caches.rows().get(roomNumber, position);
            if (row != null) {
                return new StoredEvent(this, row, 0, position);
            }
            segment = isOpen ? loadWholeTail() : loadSegment(position - rowIndex);
        }
        rowIndex = isOpen ? segment.rowCount - (length - position) : rowIndex;
        segment.shared = true;
        return new StoredEvent(this, segment.data.getBuffer(), segment.rowOffsets[rowIndex], position);
    }

    @Override
    public TextStore getTexts() {
        return texts;
    }

    @Override
    public String getUserId(int keyIndex) {
        return stateGraph.getKey(keyIndex).stateKey();
    }

    /** Keeps a row that later events are likely to cite, so that reading it then does not load its whole segment. */
    void retainRow(int position) {
        int rowIndex = position & (Segment.ROW_COUNT - 1);
        boolean isOpen = position >= getOpenStart();
        Segment segment = isOpen ? findTail(position) : caches.segments().findSegment(roomNumber, position - rowIndex);
        if (segment != null) {
            caches.rows()
                    .put(
                            roomNumber,
                            position,
                            segment.copyRow(isOpen ? segment.rowCount - (length - position) : rowIndex));
        }
    }

    void appendRow(NewRow row, int[] parentPositions, Branch branch, boolean cutPoint) {
        PackedBody body = row.entry().packedBody();
        if (body.textLength() > TextStore.MAX_SHORT_TEXT_BYTES) {
            texts.storeLongText(length, body);
        }
        contentLengths.recordEvent(length, body.getContentLength());
        Segment tail = growingTail != null ? growingTail : startAppend();
        tail.appendRow(caches.rowWriter().encodeRow(row, parentPositions, length++, branch, cutPoint));
        if (row.entry().signature() != null) {
            retainRow(length - 1);
            if (row.entry().sequence() > 1 && length - parentPositions[0] < Segment.ROW_COUNT) {
                // The rows of a busy chain would otherwise stay until the collector has promoted them.
                caches.rows().remove(roomNumber, parentPositions[0]);
            }
        }
        if (length - getOpenStart() == Segment.ROW_COUNT) {
            sealTail(row.blockPosition() != NewRow.NO_BLOCK, cutPoint);
        } else if (cutPoint) {
            storeTailRows(flushedLength, tail, flushedTailBytes);
            growingTail = null;
            caches.tails().put(roomNumber, 0, tail);
        }
    }

    /** Replaces the content in the row at {@code position} with that of {@code erasedBody}. */
    void eraseRow(int position, PackedBody erasedBody) {
        int rowIndex = position & (Segment.ROW_COUNT - 1);
        int startPosition = position - rowIndex;
        StoredEvent event = getEvent(position);
        ByteWriter row = caches.rowWriter().encodeWholeRow(event, erasedBody, event.getSignature());
        texts.replaceLongText(position, erasedBody);
        caches.rows().remove(roomNumber, position);
        if (position >= getOpenStart()) {
            Segment erased = loadWholeTail().copyWithRow(rowIndex, row);
            storeTailRows(startPosition, erased, 0);
            caches.tails().put(roomNumber, 0, erased);
        } else {
            Segment cached = caches.segments().findSegment(roomNumber, startPosition);
            Segment segment = cached != null ? cached : loadSegment(startPosition);
            caches.segments().removeSegment(roomNumber, startPosition);
            Segment erased = segment.copyWithRow(rowIndex, row);
            storeSegment(startPosition, erased, COMPRESSION);
            caches.segments().addSealed(roomNumber, startPosition, erased);
        }
    }

    /** Replaces each row of a segment for which {@code encoder} returns another. Writes nothing if that throws. */
    void rewriteSegment(int startPosition, Function<StoredEvent, @Nullable ByteWriter> encoder) {
        Segment segment = readSegment(startPosition);
        Segment rewritten = segment.copyWithRows(rowIndex -> {
            caches.rows().remove(roomNumber, startPosition + rowIndex);
            return encoder.apply(new StoredEvent(
                    this, segment.data.getBuffer(), segment.rowOffsets[rowIndex], startPosition + rowIndex));
        });
        if (!rewritten.hasSameRows(segment)) {
            replaceSegment(startPosition, rewritten);
        }
    }

    /** Clears {@link StoredEvent#CUT_POINT} in the rows at {@code positions}, which exclude the last row. */
    void clearCutPoints(BitSet positions) {
        for (int position = positions.nextSetBit(0); position >= 0; ) {
            int startPosition = position & -Segment.ROW_COUNT;
            Segment segment = readSegment(startPosition).copyWithRows(_ -> null);
            while (position >= 0 && position < startPosition + Segment.ROW_COUNT) {
                segment.data.getBuffer()[segment.rowOffsets[position - startPosition]] &= ~StoredEvent.CUT_POINT;
                caches.rows().remove(roomNumber, position);
                position = positions.nextSetBit(position + 1);
            }
            replaceSegment(startPosition, segment);
            store.commitWritesIfLarge();
        }
    }

    private Segment readSegment(int startPosition) {
        return startPosition == getOpenStart() ? loadWholeTail() : loadSegment(startPosition);
    }

    private void replaceSegment(int startPosition, Segment segment) {
        if (startPosition == getOpenStart()) {
            storeTailRows(startPosition, segment, 0);
            caches.tails().put(roomNumber, 0, segment);
        } else {
            caches.segments().removeSegment(roomNumber, startPosition);
            storeSegment(startPosition, segment, COMPRESSION);
        }
    }

    /** Deletes the stored rows of the tail that a full segment or an erasure has superseded. */
    void deleteSupersededRows() {
        Segment tail = loadWholeTail();
        List<byte[]> keys = new ArrayList<>();
        store.scanPrefix(Table.TAIL_ROWS.createKey(roomNumber), (key, _) -> keys.add(key));
        keys.forEach(store::delete);
        storeTailRows(getOpenStart(), tail, 0);
    }

    /** Returns the position of the open segment's first row. */
    private int getOpenStart() {
        return flushedLength & -Segment.ROW_COUNT;
    }

    /** Returns the tail if it starts at or before {@code position}. */
    private @Nullable Segment findTail(int position) {
        Segment tail = growingTail != null ? growingTail : caches.tails().get(roomNumber, 0);
        return tail != null && position >= length - tail.rowCount ? tail : null;
    }

    private Segment startAppend() {
        // The cache must not hold a segment whose size changes.
        Segment cached = caches.tails().remove(roomNumber, 0);
        growingTail = cached != null ? cached : new Segment(INITIAL_TAIL_BYTES);
        flushedTailBytes = growingTail.data.size();
        return growingTail;
    }

    /** Extends the tail to the start of the open segment. */
    private Segment loadWholeTail() {
        Segment whole = findTail(getOpenStart());
        if (whole != null) {
            return whole;
        }
        whole = readOpenSegment(getOpenStart(), flushedLength);
        if (getOpenStart() + whole.rowCount != flushedLength) {
            throw new IllegalStateException("the stored rows of room %d end at position %d, expected %d"
                    .formatted(roomNumber, getOpenStart() + whole.rowCount, flushedLength));
        }
        if (growingTail == null) {
            caches.tails().put(roomNumber, 0, whole);
        } else {
            byte[] unflushedRows =
                    Arrays.copyOfRange(growingTail.data.getBuffer(), flushedTailBytes, growingTail.data.size());
            flushedTailBytes = whole.data.size();
            whole.appendRows(unflushedRows);
            growingTail = whole;
        }
        return whole;
    }

    /** Skips the values that do not continue the rows before them, which a full segment or an erasure has superseded. */
    private Segment readOpenSegment(int startPosition, int endPosition) {
        Segment segment = new Segment(INITIAL_TAIL_BYTES);
        store.scanPrefix(Table.TAIL_ROWS.createKey(roomNumber), (_, value) -> {
            ByteReader reader = new ByteReader(value);
            if (reader.readVarint() == startPosition + segment.rowCount) {
                segment.appendRows(reader.readBytes(reader.getRemaining()));
            }
            return startPosition + segment.rowCount < endPosition;
        });
        return segment;
    }

    /** Returns the stored value. */
    private byte[] storeSegment(int startPosition, Segment segment, Compression compression) {
        ByteWriter value = caches.blockBuffer();
        value.clear();
        compression.writeBlock(segment.data.getBuffer(), 0, segment.data.size(), value);
        byte[] stored = value.toByteArray();
        store.put(Table.SEGMENTS.createKey(roomNumber, startPosition), stored);
        return stored;
    }

    /** Stores the rows from {@code startPosition} on, which start at {@code startOffset} of {@code tail}. */
    private void storeTailRows(int startPosition, Segment tail, int startOffset) {
        int byteCount = tail.data.size() - startOffset;
        ByteWriter value = new ByteWriter(byteCount + 10).writeVarint(startPosition);
        value.writeBytes(tail.data.getBuffer(), startOffset, byteCount);
        store.put(Table.TAIL_ROWS.createKey(roomNumber, startPosition % Segment.ROW_COUNT), value.toByteArray());
        flushedLength = length;
    }

    private void sealTail(boolean textsInBlock, boolean endOfAppend) {
        Segment tail = loadWholeTail();
        int startPosition = length - Segment.ROW_COUNT;
        byte[] stored = storeSegment(startPosition, tail, textsInBlock ? NO_COMPRESSION : COMPRESSION);
        if (textsInBlock && !tail.shared && !endOfAppend) {
            // The cache and the pending write share one array, and the tail's buffer stays in the processor's cache.
            caches.segments().addSealed(roomNumber, startPosition, Segment.decode(stored));
            tail.clear();
        } else {
            caches.segments().addSealed(roomNumber, startPosition, tail);
            growingTail = endOfAppend ? null : new Segment(tail.data.size() + tail.data.size() / 8);
        }
        flushedLength = length;
        flushedTailBytes = 0;
    }

    private Segment loadSegment(int startPosition) {
        byte[] value = requireNonNull(store.get(Table.SEGMENTS.createKey(roomNumber, startPosition)));
        Segment segment = Segment.decode(value);
        loadCount++;
        caches.segments().addLoaded(roomNumber, startPosition, segment);
        return segment;
    }
}
