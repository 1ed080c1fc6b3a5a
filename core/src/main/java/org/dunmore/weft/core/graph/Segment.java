package org.dunmore.weft.core.graph;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** Up to {@link #ROW_COUNT} consecutive rows, each after its varint length, as they are stored. */
final class Segment {
    static final int ROW_COUNT = 256;

    final ByteWriter data;
    final int[] rowOffsets = new int[ROW_COUNT];
    int rowCount;

    Segment(int initialCapacity) {
        data = new ByteWriter(initialCapacity);
    }

    /** Takes ownership of {@code rows}. */
    Segment(byte[] rows) {
        data = ByteWriter.wrap(rows);
        indexRows(0);
    }

    byte[] copyRow(int rowIndex) {
        int end = rowIndex + 1 < rowCount ? rowOffsets[rowIndex + 1] : data.size();
        return Arrays.copyOfRange(data.getBuffer(), rowOffsets[rowIndex], end);
    }

    /** Returns a segment that has {@code row} at {@code rowIndex}. This one stays valid for its readers. */
    Segment copyWithRow(int rowIndex, ByteWriter row) {
        Segment copy = new Segment(data.size() + row.size());
        ByteReader reader = new ByteReader(data.getBuffer(), 0, data.size());
        for (int index = 0; index < rowCount; index++) {
            ByteWriter formerRow = ByteWriter.wrap(reader.readBytes(reader.readVarint()));
            copy.appendRow(index == rowIndex ? row : formerRow);
        }
        return copy;
    }

    void appendRow(ByteWriter row) {
        data.writeVarint(row.size());
        rowOffsets[rowCount++] = data.size();
        data.writeBytes(row.getBuffer(), 0, row.size());
    }

    /** Appends rows that already carry their lengths. */
    void appendRows(byte[] rows) {
        int start = data.size();
        data.writeBytes(rows);
        indexRows(start);
    }

    private void indexRows(int start) {
        ByteReader reader = new ByteReader(data.getBuffer(), start, data.size());
        while (reader.getRemaining() > 0) {
            rowOffsets[rowCount++] = reader.skip(reader.readVarint());
        }
    }

    int getRetainedBytes() {
        return data.getBuffer().length + ROW_COUNT * Integer.BYTES;
    }
}
