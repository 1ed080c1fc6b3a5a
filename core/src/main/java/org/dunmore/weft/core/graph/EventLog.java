package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The rows of one room by position. Only the last segment and a shared cache are in the heap.
 *
 * <p>Each flush stores the new rows as one value, keyed by their first position, and no value spans two segments. A
 * live event therefore costs one small write, and a bulk pack one write for each segment.
 */
final class EventLog {
    private static final Compression COMPRESSION = new Compression(1, 4096);

    private final KeyValueStore store;
    private final int roomNumber;
    private final SizedCache<Segment> cache;
    private final RowWriter rowWriter = new RowWriter();
    private Segment tail;
    private int length;
    private int flushedLength;
    private int flushedTailBytes;

    EventLog(KeyValueStore store, int roomNumber, SizedCache<Segment> cache) {
        this.store = store;
        this.roomNumber = roomNumber;
        this.cache = cache;
        store.scanBackward(Table.ROWS.createKey(roomNumber), Table.ROWS.createKey(roomNumber + 1), (key, _) -> {
            length = new ByteReader(key, key.length - Integer.BYTES, key.length).readInt();
            return false;
        });
        int tailStart = length - length % Segment.ROW_COUNT;
        Segment lastSegment = loadSegment(tailStart);
        length = tailStart + lastSegment.rowCount;
        tail = lastSegment.rowCount == Segment.ROW_COUNT ? new Segment(256) : lastSegment;
        flushedLength = length;
        flushedTailBytes = tail.data.size();
    }

    int getLength() {
        return length;
    }

    StoredEvent getEvent(int position) {
        Objects.checkIndex(position, length);
        int rowIndex = position % Segment.ROW_COUNT;
        Segment segment = position >= length - tail.rowCount ? tail : getSealedSegment(position - rowIndex);
        return new StoredEvent(this, segment.data.getBuffer(), segment.rowOffsets[rowIndex], position);
    }

    byte[] getLargeContent(int position) {
        return requireNonNull(store.get(Table.LARGE_CONTENT.createKey(roomNumber, position)));
    }

    void append(NewRow row, Branch branch, boolean cutPoint) {
        byte[] content = row.event().body().content();
        if (content.length > RowWriter.MAX_INLINE_CONTENT_BYTES) {
            store.put(Table.LARGE_CONTENT.createKey(roomNumber, length), content);
        }
        tail.appendRow(rowWriter.encodeRow(row, length++, branch, cutPoint));
        if (cutPoint || tail.rowCount == Segment.ROW_COUNT) {
            flushRows();
        }
    }

    private void flushRows() {
        ByteWriter value = new ByteWriter();
        COMPRESSION.writeBlock(tail.data.getBuffer(), flushedTailBytes, tail.data.size() - flushedTailBytes, value);
        store.put(Table.ROWS.createKey(roomNumber, flushedLength), value.toByteArray());
        if (tail.rowCount == Segment.ROW_COUNT) {
            cache.put(roomNumber, length - Segment.ROW_COUNT, tail);
            tail = new Segment(tail.data.size() + tail.data.size() / 8);
        }
        flushedLength = length;
        flushedTailBytes = tail.data.size();
    }

    private Segment getSealedSegment(int startPosition) {
        Segment segment = cache.get(roomNumber, startPosition);
        if (segment == null) {
            segment = loadSegment(startPosition);
            cache.put(roomNumber, startPosition, segment);
        }
        return segment;
    }

    private Segment loadSegment(int startPosition) {
        List<byte[]> blocks = new ArrayList<>();
        store.scan(
                Table.ROWS.createKey(roomNumber, startPosition),
                Table.ROWS.createKey(roomNumber, startPosition + Segment.ROW_COUNT),
                (_, value) -> blocks.add(Compression.readBlock(new ByteReader(value), Integer.MAX_VALUE)));
        Segment segment =
                new Segment(blocks.stream().mapToInt(block -> block.length).sum());
        blocks.forEach(segment::appendRows);
        return segment;
    }
}
